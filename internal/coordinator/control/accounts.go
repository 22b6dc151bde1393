package control

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// MaxBucketsPerKey bounds the list that is searched on every request of the key.
const MaxBucketsPerKey = 100

// IsKeyValid reports whether key, which may be nil, authenticates requests at now, unless it has passed its expiry date.
func IsKeyValid(key *controlpb.AccessKey, now clustertime.Time) bool {
	return key != nil && !key.Revoked && !hasExpired(key.ExpiresAt, now)
}

func (change *Change) createAccount(command *controlpb.CreateAccount) (uint64, error) {
	state := change.state
	if err := validateName("account name", command.Name); err != nil {
		return 0, err
	}
	if err := validateQuota(command.QuotaBytes); err != nil {
		return 0, err
	}
	if state.FindAccount(command.Name) != nil {
		return 0, fmt.Errorf("account %q: %w", command.Name, controlerror.ErrAlreadyExists)
	}
	state.counters.LastAccountId++
	state.accounts.put(change.Store, &controlpb.Account{
		Id: state.counters.LastAccountId, Name: command.Name, CreatedAt: int64(change.Time),
		QuotaBytes: command.QuotaBytes, RequestsPerSecond: command.RequestsPerSecond,
	})
	return state.counters.LastAccountId, nil
}

func validateQuota(quotaBytes int64) error {
	if quotaBytes < 0 {
		return newInvalidArgument("quota is %d bytes, expected 0 (unlimited) or more", quotaBytes)
	}
	return nil
}

func (change *Change) requireAccount(name string) (*controlpb.Account, error) {
	account := change.state.FindAccount(name)
	if account == nil {
		return nil, fmt.Errorf("account %q: %w", name, controlerror.ErrNotFound)
	}
	if !IsAccountActive(account) {
		return nil, fmt.Errorf("account %q is being deleted: %w", name, controlerror.ErrNotFound)
	}
	return account, nil
}

func (change *Change) updateAccount(command *controlpb.UpdateAccount) (uint64, error) {
	account, err := change.requireAccount(command.Name)
	if err != nil {
		return 0, err
	}
	if err := validateQuota(command.GetQuotaBytes()); err != nil {
		return 0, err
	}
	account = proto.CloneOf(account)
	if command.Suspended != nil {
		account.Suspended = *command.Suspended
	}
	if command.QuotaBytes != nil {
		account.QuotaBytes = *command.QuotaBytes
	}
	if command.RequestsPerSecond != nil {
		account.RequestsPerSecond = *command.RequestsPerSecond
	}
	change.putAccount(account)
	return account.Id, nil
}

func (change *Change) createKey(command *controlpb.CreateKey) (uint64, error) {
	account, err := change.requireAccount(command.AccountName)
	if err != nil {
		return 0, err
	}
	key, err := newKeyRecord(account.Id, command)
	if err != nil {
		return 0, err
	}
	return account.Id, change.insertKey(key)
}

func newKeyRecord(account uint64, command *controlpb.CreateKey) (*controlpb.AccessKey, error) {
	if len(command.BucketNames) > MaxBucketsPerKey {
		return nil, newInvalidArgument("key names %d buckets, expected at most %d",
			len(command.BucketNames), MaxBucketsPerKey)
	}
	for _, name := range command.BucketNames {
		if err := ValidateBucketName(name); err != nil {
			return nil, err
		}
	}
	return &controlpb.AccessKey{
		Id: command.Id, AccountId: account, ReadOnly: command.ReadOnly, BucketNames: command.BucketNames,
		Permissions: slices.Compact(slices.Sorted(slices.Values(command.Permissions))),
		Prefix:      command.Prefix, Lifetime: command.Lifetime,
	}, validateKeyScope(command)
}

func validateKeyScope(command *controlpb.CreateKey) error {
	switch {
	case slices.Contains(command.Permissions, controlpb.Permission_PERMISSION_UNSPECIFIED):
		return newInvalidArgument("a permission is unspecified")
	case command.ReadOnly && len(command.Permissions) > 0:
		return newInvalidArgument("a read-only key lists %d permissions, expected none", len(command.Permissions))
	case len(command.Prefix) > objectlimit.MaxKeySize:
		return newInvalidArgument("prefix has %d bytes, expected at most %d", len(command.Prefix), objectlimit.MaxKeySize)
	case command.Prefix != "" && slices.Contains(command.Permissions, controlpb.Permission_PERMISSION_CONFIGURE):
		return newInvalidArgument("a key with a prefix cannot have the permission configure, which covers whole buckets")
	default:
		return validateDuration("key lifetime", command.Lifetime)
	}
}

// insertKey gives key the earliest of its own expiry, the end of its lifetime and the expiry of its parent.
func (change *Change) insertKey(key *controlpb.AccessKey) error {
	if err := validateName("access key ID", key.Id); err != nil {
		return err
	}
	if change.state.GetKey(key.Id) != nil {
		return fmt.Errorf("access key %q: %w", key.Id, controlerror.ErrAlreadyExists)
	}
	key.CreatedAt = int64(change.Time)
	if !key.IsCustomerIssued {
		key.SecretsGeneration = uint32(change.GetSecretsGeneration())
	}
	if key.Lifetime != 0 {
		change.limitLifetime(key, key.Lifetime)
	}
	change.limitExpiry(key, change.state.GetKey(key.ParentId))
	change.state.keys.put(change.Store, key)
	return nil
}

func (change *Change) requireKey(id string) (*controlpb.AccessKey, error) {
	key := change.state.GetKey(id)
	if key == nil {
		return nil, fmt.Errorf("access key %q: %w", id, controlerror.ErrNotFound)
	}
	return key, nil
}

func (change *Change) rotateKey(command *controlpb.RotateKey) (uint64, error) {
	oldKey, err := change.requireKey(command.OldId)
	if err != nil {
		return 0, err
	}
	newKey, err := change.newRotatedKey(oldKey, command)
	if err != nil {
		return 0, err
	}
	if err := change.insertKey(newKey); err != nil {
		return 0, err
	}
	change.replaceKey(oldKey, newKey, command.Grace)
	return oldKey.AccountId, nil
}

func (change *Change) newRotatedKey(oldKey *controlpb.AccessKey, command *controlpb.RotateKey) (*controlpb.AccessKey, error) {
	if !change.isKeyAccepted(oldKey) {
		return nil, newDenial("rotate access key %q: it is revoked or expired", oldKey.Id)
	}
	return &controlpb.AccessKey{
		Id:          command.NewId,
		AccountId:   oldKey.AccountId,
		ReadOnly:    oldKey.ReadOnly,
		BucketNames: oldKey.BucketNames,
		Permissions: oldKey.Permissions,
		Prefix:      oldKey.Prefix,
		Lifetime:    oldKey.Lifetime,
		ParentId:    oldKey.ParentId,
	}, validateDuration("rotation grace", command.Grace)
}
