package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// IsAccountActive reports whether account exists and its deletion has not started.
func IsAccountActive(account *controlpb.Account) bool {
	return account != nil && account.Phase == controlpb.AccountPhase_ACCOUNT_PHASE_ACTIVE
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

// deleteAccount records the whole decision in one entry, so that any leader can complete it.
func (change *Change) deleteAccount(command *controlpb.DeleteAccount) (uint64, error) {
	state := change.state
	account := state.FindLatestAccount(command.Name)
	if account == nil {
		return 0, fmt.Errorf("account %q: %w", command.Name, controlerror.ErrNotFound)
	}
	if !IsAccountActive(account) {
		return account.Id, nil
	}
	id := ids.AccountID(account.Id)
	buckets := state.ListBuckets(id)
	if len(buckets) > 0 && !command.Purge {
		return 0, newInvalidArgument("account %q has %d buckets, expected 0 without purge", account.Name, len(buckets))
	}
	for _, key := range state.ListKeys(id) {
		key = proto.CloneOf(key)
		key.Revoked = true
		state.keys.put(change.Store, key)
	}
	for _, bucket := range buckets {
		bucket = proto.CloneOf(bucket)
		bucket.Phase = controlpb.BucketPhase_BUCKET_PHASE_REMOVING
		bucket.DeletionAttempt++ // Fences the unseals of a deletion in progress.
		state.buckets.put(change.Store, bucket)
	}
	account = proto.CloneOf(account)
	account.Phase = controlpb.AccountPhase_ACCOUNT_PHASE_DELETING
	state.accounts.put(change.Store, account)
	change.finishAccountDeletion(id)
	return account.Id, nil
}

// finishAccountDeletion frees the name of an account that is being deleted and has no bucket left.
func (change *Change) finishAccountDeletion(id ids.AccountID) {
	state := change.state
	account := state.GetAccount(id)
	if account.GetPhase() != controlpb.AccountPhase_ACCOUNT_PHASE_DELETING || len(state.ListBuckets(id)) > 0 {
		return
	}
	state.accounts.remove(change.Store, account)
	account = proto.CloneOf(account)
	account.Phase = controlpb.AccountPhase_ACCOUNT_PHASE_DELETED
	state.accounts.put(change.Store, account)
}
