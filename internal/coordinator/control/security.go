package control

import (
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const revocationKeyType = 'v'

// securityModule holds the revoked certificates, the access lock, the active secrets, the order keys and the admin log.
type securityModule struct {
	// revocations is stored among the core tables.
	revocations       recordTable[string, *securitypb.Revocation]
	revocationChanges broadcast[struct{}]
	orderKeys         broadcast[*securitypb.OrderKeys]
	activeSecrets     atomic.Pointer[securitypb.ActiveSecrets]
	accessLock        atomic.Pointer[securitypb.AccessLock]
}

func newSecurityModule() *securityModule {
	module := &securityModule{}
	module.revocations.keyType = revocationKeyType
	module.revocations.getKey = func(revocation *securitypb.Revocation) string {
		return makeRevocationKey(pki.Role(revocation.Role), revocation.Name)
	}
	module.revocationChanges.publish(struct{}{})
	module.orderKeys.publish(&securitypb.OrderKeys{})
	return module
}

func makeRevocationKey(role pki.Role, name string) string { return string(role) + "/" + name }

func (module *securityModule) Load(store kv.Reader) error {
	keys := &securitypb.OrderKeys{}
	encoded, _, err := store.Get(orderKeysKey)
	if err == nil {
		err = proto.Unmarshal(encoded, keys)
	}
	if err != nil {
		return fmt.Errorf("load the order keys: %w", err)
	}
	// A key must not become visible before the revocations that preceded it.
	if err := module.revocations.load(store); err != nil {
		return err
	}
	if err := module.loadActiveSecrets(store); err != nil {
		return err
	}
	if err := module.loadAccessLock(store); err != nil {
		return err
	}
	module.revocationChanges.publish(struct{}{})
	module.orderKeys.publish(keys)
	return nil
}

func (module *securityModule) Apply(change *Change, command *securitypb.Command) (any, error) {
	switch operation := command.Operation.(type) {
	case *securitypb.Command_RevokeCertificate:
		change.revokeCertificate(operation.RevokeCertificate)
		return nil, nil
	case *securitypb.Command_StartRotation:
		return change.startRotation(operation.StartRotation), nil
	case *securitypb.Command_AdvanceRotation:
		change.advanceRotation(operation.AdvanceRotation)
		return nil, nil
	case *securitypb.Command_ActivateNodeKeys:
		change.activateNodeKeys(operation.ActivateNodeKeys)
		return nil, nil
	case *securitypb.Command_ActivateSecrets:
		return change.activateSecrets(operation.ActivateSecrets), nil
	case *securitypb.Command_RevokeOutdatedKeys:
		change.revokeOutdatedKeys()
		return nil, nil
	case *securitypb.Command_LockAccess:
		change.lockAccess(operation.LockAccess)
		return nil, nil
	case *securitypb.Command_UnlockAccess:
		return change.unlockAccess(operation.UnlockAccess), nil
	case *securitypb.Command_RecordChange:
		return nil, recordAdminChange(change.Store, operation.RecordChange)
	default:
		return newInvalidArgument("security command has no operation"), nil
	}
}

func (change *Change) revokeCertificate(revocation *securitypb.Revocation) {
	if change.state.IsRevoked(pki.Role(revocation.Role), revocation.Name) {
		return
	}
	revocation = proto.CloneOf(revocation)
	revocation.RevokedAt = int64(change.Time)
	change.state.security.revocations.put(change.Store, revocation)
	change.state.security.revocationChanges.publish(struct{}{})
}

// IsRevoked reports whether the certificates with role and name are revoked.
func (state *State) IsRevoked(role pki.Role, name string) bool {
	return role != "" && state.security.revocations.get(makeRevocationKey(role, name)) != nil
}

// ListRevocations returns the revocations in order of role and name.
func (state *State) ListRevocations() []*securitypb.Revocation {
	return state.security.revocations.listAll()
}

// WatchRevocations returns a channel that is closed at the next revocation.
func (state *State) WatchRevocations() <-chan struct{} {
	_, changed := state.security.revocationChanges.get()
	return changed
}

// adminChangePrefix precedes the ID of each logged change. The log is not kept in memory.
var adminChangePrefix = []byte{byte(TagSecurity), 'l'}

func recordAdminChange(store kv.Transaction, record *securitypb.AdminChange) error {
	key := slices.Concat(adminChangePrefix, record.Id)
	_, isRecorded, err := store.Get(key)
	// A delayed retry of the first record must not erase the outcome.
	if err == nil && (!isRecorded || record.Outcome != "") {
		store.Set(key, encodeRecord(record))
	}
	return err
}

// ReadAdminChanges returns the first limit changes in store whose ID exceeds afterID.
func ReadAdminChanges(store kv.Reader, afterID []byte, limit int) ([]*securitypb.AdminChange, error) {
	return ReadRecords[*securitypb.AdminChange](store, adminChangePrefix, slices.Concat(afterID, []byte{0}), limit)
}
