package control

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/securitypb"
)

var accessLockKey = []byte{byte(TagSecurity), 'a'}

func (module *securityModule) loadAccessLock(store kv.Reader) error {
	encoded, isLocked, err := store.Get(accessLockKey)
	if err != nil {
		return err
	}
	var lock *securitypb.AccessLock
	if isLocked {
		lock = &securitypb.AccessLock{}
		if err := proto.Unmarshal(encoded, lock); err != nil {
			return fmt.Errorf("decode the access lock: %w", err)
		}
	}
	module.accessLock.Store(lock)
	return nil
}

// lockAccess also replaces the order key without a grace. The lost entries may have rotated it,
// and nodes then refuse the orders of the coordinators that still have those entries.
func (change *Change) lockAccess(lock *securitypb.AccessLock) {
	change.state.incarnation.recordRecountedFleet(change)
	lock = proto.CloneOf(lock)
	lock.LockedAt = int64(change.Time)
	change.Store.Set(accessLockKey, encodeRecord(lock))
	change.state.security.accessLock.Store(lock)
	change.activateOrderKeys(&securitypb.OrderKeys{Current: change.newOrderKey()})
}

func (change *Change) unlockAccess(request *securitypb.UnlockAccessRequest) error {
	lock := change.state.GetAccessLock()
	if lock != nil && lock.LockedAt != request.LockedAt {
		return fmt.Errorf("locked_at is %d, expected %d: %w", request.LockedAt, lock.LockedAt, controlerror.ErrConflict)
	}
	change.Store.Delete(accessLockKey)
	change.state.security.accessLock.Store(nil)
	change.state.incarnation.observeUnlock(change)
	return nil
}

// GetAccessLock returns nil while access is unlocked.
func (state *State) GetAccessLock() *securitypb.AccessLock { return state.security.accessLock.Load() }

// CheckUnlocked returns controlerror.ErrAccessLocked while access keys and join tokens are locked.
func (state *State) CheckUnlocked() error {
	if state.GetAccessLock() != nil {
		return controlerror.ErrAccessLocked
	}
	return nil
}

// CheckCertificate refuses the certificates with role and name if they are revoked or locked.
func (state *State) CheckCertificate(role pki.Role, name string) error {
	// The lock is read first, because the repeated revocations precede its end.
	lock := state.GetAccessLock()
	switch {
	case state.IsRevoked(role, name):
		return NewRevokedError(name)
	case lock == nil || isExemptFromLock(lock, role, name):
		return nil
	default:
		return fmt.Errorf("%w with the bundle of admin %q", controlerror.ErrAccessLocked, lock.AdminName)
	}
}

// NewRevokedError returns the refusal of the revoked certificate with name.
func NewRevokedError(name string) error {
	return fmt.Errorf("the certificate of %q is revoked: %w", name, rpcerror.ErrPermissionDenied)
}

func isExemptFromLock(lock *securitypb.AccessLock, role pki.Role, name string) bool {
	if role == pki.RoleCoordinator {
		return lock.AdminName == "" || slices.Contains(lock.CoordinatorNames, name)
	}
	return role == pki.RoleAdmin && (lock.AdminName == "" || lock.AdminName == name)
}
