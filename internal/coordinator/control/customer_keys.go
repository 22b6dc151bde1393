package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// MaxCustomerKeys bounds the records that an account adds to the memory of every coordinator.
	MaxCustomerKeys = 1000
	// maxCustomerKeysSize bounds their bytes, which one entry can rewrite. A usual key has 150, and the largest 7,500.
	maxCustomerKeysSize = 256 << 10
	// minSelfRotationGrace exceeds the retries of a call. A caller whose response was lost needs its old key to
	// fetch the new secret.
	minSelfRotationGrace = 5 * time.Minute
)

// CheckKeyManager returns rpcerror.ErrPermissionDenied unless key may manage keys.
func CheckKeyManager(key *controlpb.AccessKey) error {
	switch {
	case !key.HasPermission(controlpb.Permission_PERMISSION_MANAGE_KEYS):
		return newDenial("access key %s lacks the permission manage-keys", key.Id)
	case key.SuccessorId != "":
		return newDenial("access key %s has been rotated, and %s manages its keys", key.Id, key.SuccessorId)
	default:
		return nil
	}
}

func newDenial(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), rpcerror.ErrPermissionDenied)
}

// changeCustomerKey authorizes the caller again, so that no change follows its revocation in the log.
func (change *Change) changeCustomerKey(command *controlpb.ChangeCustomerKey) error {
	caller := change.state.GetKey(command.CallerId)
	account := change.state.GetAccount(ids.AccountID(caller.GetAccountId()))
	if !change.isKeyAccepted(caller) || !IsAccountActive(account) {
		return fmt.Errorf("access key %q is revoked or expired: %w", command.CallerId, rpcerror.ErrUnauthenticated)
	}
	if account.Suspended {
		return fmt.Errorf("account %q: %w", account.Name, controlerror.ErrAccountSuspended)
	}
	if err := CheckKeyManager(caller); err != nil {
		return err
	}
	switch operation := command.GetOperation().GetOperation().(type) {
	case *controlpb.KeyOperation_CreateKey:
		return change.createCustomerKey(caller, operation.CreateKey)
	case *controlpb.KeyOperation_RotateKey:
		return change.rotateCustomerKey(caller, operation.RotateKey)
	case *controlpb.KeyOperation_RevokeKey:
		keys, err := change.state.ListKeysRevokedBy(caller, operation.RevokeKey.Id, change.Time, change.FeatureVersion)
		change.markRevoked(keys)
		return err
	default:
		return newInvalidArgument("key change has no known operation")
	}
}

// createCustomerKey gives the restrictions that command omits the values of caller.
func (change *Change) createCustomerKey(caller *controlpb.AccessKey, command *controlpb.CreateKey) error {
	command = proto.CloneOf(command)
	command.Prefix = cmp.Or(command.Prefix, caller.Prefix)
	if len(command.BucketNames) == 0 {
		command.BucketNames = caller.BucketNames
	}
	key, err := newKeyRecord(caller.AccountId, command)
	if err != nil {
		return err
	}
	if len(key.Permissions) == 0 && !key.ReadOnly {
		key.Permissions = slices.DeleteFunc(key.ListPermissions(), func(permission controlpb.Permission) bool {
			return !caller.HasPermission(permission)
		})
		if len(key.Permissions) == 0 {
			return newInvalidArgument("access key %s has none of the default permissions, expected a list", caller.Id)
		}
	}
	if !isScopeWithin(key, caller) {
		return newDenial("the new key would have a permission, a bucket or a prefix outside those of access key %s", caller.Id)
	}
	endDate := change.state.ToWallTime(int64(change.Time) + key.Lifetime)
	if callerDate := change.state.GetExpiryDate(caller); key.Lifetime != 0 && expiresLater(endDate, callerDate) {
		return newDenial("key lifetime is %s, but access key %s expires in %s", time.Duration(key.Lifetime), caller.Id,
			time.Duration(key.Lifetime-(endDate-callerDate)).Truncate(time.Second))
	}
	key.ParentId = caller.Id
	return change.insertCustomerKey(caller, key, caller.Id)
}

func (change *Change) rotateCustomerKey(caller *controlpb.AccessKey, command *controlpb.RotateKey) error {
	oldKey, err := change.state.findManagedKey(caller, command.OldId, change.FeatureVersion)
	if err != nil {
		return err
	}
	newKey, err := change.newRotatedKey(oldKey, command)
	if err != nil {
		return err
	}
	isSelfRotation := oldKey.Id == caller.Id
	switch {
	case isSelfRotation && oldKey.IsReplaced:
		return newDenial("access key %s has already been rotated", oldKey.Id)
	case isSelfRotation && time.Duration(command.Grace) < minSelfRotationGrace:
		return newInvalidArgument("the grace of the calling key is %s, expected at least %s; revoke it with the new key",
			time.Duration(command.Grace), minSelfRotationGrace)
	case change.state.outlivesKey(oldKey, caller):
		return newDenial("access key %s expires after the calling key %s", oldKey.Id, caller.Id)
	case !change.state.findDescendants(caller)[oldKey.Id]:
		newKey.ParentId = caller.Id // A revocation of caller must reach each secret that it has learned.
	}
	issuerID := caller.Id
	retireKey := change.replaceKey
	if isSelfRotation {
		issuerID = oldKey.IssuerId
		retireKey = change.succeedKey
	}
	if err := change.insertCustomerKey(caller, newKey, issuerID); err != nil {
		return err
	}
	retireKey(oldKey, newKey, command.Grace)
	return nil
}

// insertCustomerKey adds key, which expires no later than caller.
func (change *Change) insertCustomerKey(caller, key *controlpb.AccessKey, issuerID string) error {
	if change.FeatureVersion >= feature.Version5 {
		key.IssuerId = issuerID
	}
	evictedKeys, err := change.selectEvictedKeys(key)
	if err != nil {
		return err
	}
	key.IsCustomerIssued = true
	change.limitExpiry(key, caller)
	key.SecretsGeneration = caller.SecretsGeneration // A thief of that master key must gain no key of the next.
	if err := change.insertKey(key); err != nil {
		return err
	}
	for _, evicted := range evictedKeys {
		change.state.keys.remove(change.Store, evicted)
	}
	return nil
}

// selectEvictedKeys returns the oldest invalid keys that no revocation needs, and whose deletion makes room for newKey.
// Coordinators choose the IDs of customers' keys at random, so none is issued again.
func (change *Change) selectEvictedKeys(newKey *controlpb.AccessKey) ([]*controlpb.AccessKey, error) {
	keyCount := 1
	totalSize := proto.Size(newKey)
	var invalidKeys []*controlpb.AccessKey
	keys := change.state.ListKeys(ids.AccountID(newKey.AccountId))
	requiredIDs := findRequiredIDs(keys, change.Time, change.FeatureVersion)
	for _, key := range keys {
		isExempt := isVersion4Predecessor(key) && requiredIDs[key.Id] && !IsKeyValid(key, change.Time)
		if !key.IsCustomerIssued || isExempt {
			continue
		}
		keyCount++
		totalSize += proto.Size(key)
		if !requiredIDs[key.Id] {
			invalidKeys = append(invalidKeys, key)
		}
	}
	slices.SortStableFunc(invalidKeys, func(left, right *controlpb.AccessKey) int {
		return cmp.Compare(left.CreatedAt, right.CreatedAt)
	})
	evictedCount := 0
	for ; keyCount > MaxCustomerKeys || totalSize > maxCustomerKeysSize; evictedCount++ {
		if evictedCount == len(invalidKeys) {
			return nil, fmt.Errorf("%d valid keys would have %d bytes, expected at most %d and %d: %w",
				keyCount, totalSize, MaxCustomerKeys, maxCustomerKeysSize, controlerror.ErrTooManyKeys)
		}
		keyCount--
		totalSize -= proto.Size(invalidKeys[evictedCount])
	}
	return invalidKeys[:evictedCount], nil
}
