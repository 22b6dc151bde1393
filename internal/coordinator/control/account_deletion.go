package control

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// IsAccountActive reports whether account exists and its deletion has not started.
func IsAccountActive(account *controlpb.Account) bool {
	return account != nil && account.Phase == controlpb.AccountPhase_ACCOUNT_PHASE_ACTIVE
}

func isDeletionPending(account *controlpb.Account) bool {
	return account.GetPhase() == controlpb.AccountPhase_ACCOUNT_PHASE_DELETION_PENDING
}

// isPurgeDue is false under the access lock, during which the operator repeats a lost undelete.
func (state *State) isPurgeDue(account *controlpb.Account, now clustertime.Time) bool {
	return isDeletionPending(account) && hasExpired(account.PurgeAt, now) && state.GetAccessLock() == nil
}

// ListAccountsDueForPurge returns the accounts whose deletion grace has ended at now.
func (state *State) ListAccountsDueForPurge(now clustertime.Time) []*controlpb.Account {
	return state.accounts.listMatching(func(account *controlpb.Account) bool { return state.isPurgeDue(account, now) })
}

// cloneWithPhase returns a copy of account that has phase and no grace period.
func cloneWithPhase(account *controlpb.Account, phase controlpb.AccountPhase) *controlpb.Account {
	account = proto.CloneOf(account)
	account.Phase = phase
	account.PurgeAt = 0
	account.DeletionGrace = 0
	account.HasLockedVersions = false
	return account
}

// getAccountIndexName gives a deleted account a key that is not UTF-8, which no request can name.
func getAccountIndexName(account *controlpb.Account) string {
	if account.Phase == controlpb.AccountPhase_ACCOUNT_PHASE_DELETED {
		return fmt.Sprint("\xff", account.Id)
	}
	return account.Name
}

// FindLatestAccount returns the newest account with name, which may be deleted.
func (state *State) FindLatestAccount(name string) *controlpb.Account {
	if account := state.FindAccount(name); account != nil {
		return account
	}
	accounts := state.accounts.listMatching(func(account *controlpb.Account) bool { return account.Name == name })
	if len(accounts) == 0 {
		return nil
	}
	return accounts[len(accounts)-1]
}

func (change *Change) deleteAccount(command *controlpb.DeleteAccount) (uint64, error) {
	state := change.state
	account := state.FindLatestAccount(command.Name)
	if account == nil {
		return 0, fmt.Errorf("account %q: %w", command.Name, controlerror.ErrNotFound)
	}
	if !IsAccountActive(account) && !isDeletionPending(account) {
		return account.Id, nil
	}
	buckets := state.ListBuckets(ids.AccountID(account.Id))
	if len(buckets) > 0 && !command.Purge {
		return 0, newInvalidArgument("account %q has %d buckets, expected 0 without purge", account.Name, len(buckets))
	}
	grace := settings.AccountDeletionGrace.Get(change.GetSettings())
	// Only the shards know whether a version is locked, so the proposer of PurgeAccount asks them.
	mayHaveLocks := len(state.ListLockableBuckets(ids.AccountID(account.Id))) > 0
	switch {
	case grace == 0 && !mayHaveLocks || change.FeatureVersion < feature.Version4:
		change.purgeAccount(account)
	case IsAccountActive(account) || int64(change.Time.Add(grace)) < account.PurgeAt:
		change.startDeletionGrace(account, grace)
	}
	return account.Id, nil
}

func (change *Change) startDeletionGrace(account *controlpb.Account, grace time.Duration) {
	account = cloneWithPhase(account, controlpb.AccountPhase_ACCOUNT_PHASE_DELETION_PENDING)
	account.PurgeAt = int64(change.Time.Add(grace))
	account.DeletionGrace = int64(grace)
	change.putAccount(account)
}

// ObserveLoss implements LossObserver. Every grace period starts again, because a recovery takes
// its time from a wall clock, and the lost entries may have canceled the deletion. Lifecycle
// rules are paused, because those entries may have removed a rule or extended a retention.
func (core *coreModule) ObserveLoss(change *Change) error {
	for _, account := range core.state.accounts.listMatching(isDeletionPending) {
		change.startDeletionGrace(account, time.Duration(account.DeletionGrace))
	}
	if len(core.state.buckets.listMatching(hasLifecycleRules)) == 0 {
		return nil
	}
	return change.setSettings(map[string]string{settings.LifecyclePaused.GetName(): "true"})
}

func (change *Change) undeleteAccount(command *controlpb.UndeleteAccount) (uint64, error) {
	account := change.state.FindLatestAccount(command.Name)
	if account == nil {
		return 0, fmt.Errorf("account %q: %w", command.Name, controlerror.ErrNotFound)
	}
	if !IsAccountActive(account) && !isDeletionPending(account) {
		return 0, fmt.Errorf("the deletion grace of account %q has ended: %w", command.Name, controlerror.ErrNotFound)
	}
	change.putAccount(cloneWithPhase(account, controlpb.AccountPhase_ACCOUNT_PHASE_ACTIVE))
	return account.Id, nil
}

func (change *Change) purgeAccountIfDue(command *controlpb.PurgeAccount) {
	account := change.state.GetAccount(ids.AccountID(command.AccountId))
	switch {
	case !change.state.isPurgeDue(account, change.Time), account.PurgeAt != command.ExpectedPurgeAt:
	case command.Postponement == 0:
		change.purgeAccount(account)
	default:
		account = proto.CloneOf(account)
		account.PurgeAt = int64(change.Time.Add(min(time.Duration(command.Postponement), maxLifetime)))
		account.HasLockedVersions = true
		change.state.accounts.put(change.Store, account)
	}
}

// purgeAccount records the whole decision in one entry, so that any leader can complete it.
func (change *Change) purgeAccount(account *controlpb.Account) {
	state := change.state
	id := ids.AccountID(account.Id)
	for _, key := range state.ListKeys(id) {
		key = proto.CloneOf(key)
		key.Revoked = true
		state.keys.put(change.Store, key)
	}
	for _, bucket := range state.ListBuckets(id) {
		bucket = proto.CloneOf(bucket)
		bucket.Phase = controlpb.BucketPhase_BUCKET_PHASE_REMOVING
		bucket.DeletionAttempt++ // Fences the unseals of a deletion in progress.
		state.buckets.put(change.Store, bucket)
	}
	state.accounts.put(change.Store, cloneWithPhase(account, controlpb.AccountPhase_ACCOUNT_PHASE_DELETING))
	change.finishAccountDeletion(id)
}

// finishAccountDeletion frees the name of an account that is being deleted and has no bucket left.
func (change *Change) finishAccountDeletion(id ids.AccountID) {
	state := change.state
	account := state.GetAccount(id)
	if account.GetPhase() != controlpb.AccountPhase_ACCOUNT_PHASE_DELETING || len(state.ListBuckets(id)) > 0 {
		return
	}
	state.accounts.remove(change.Store, account)
	state.accounts.put(change.Store, cloneWithPhase(account, controlpb.AccountPhase_ACCOUNT_PHASE_DELETED))
}
