package control

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// The methods in this file repeat, in a backup, a revocation that may have followed it.
// Each is idempotent, and ignores a record that the backup lacks.

// RestoreKeyRevocation revokes the access key id.
func (change *Change) RestoreKeyRevocation(id string) {
	if key := proto.CloneOf(change.state.GetKey(id)); key != nil {
		key.Revoked = true
		change.state.keys.put(change.Store, key)
	}
}

// RestoreKeyExpiry makes the access key id expire within remainingGrace, or revokes it if that has ended.
func (change *Change) RestoreKeyExpiry(id string, remainingGrace time.Duration) {
	if remainingGrace <= 0 {
		change.RestoreKeyRevocation(id)
		return
	}
	key := proto.CloneOf(change.state.GetKey(id))
	expiresAt := int64(change.Time.Add(remainingGrace))
	if key != nil && (key.ExpiresAt == 0 || expiresAt < key.ExpiresAt) {
		key.ExpiresAt = expiresAt
		change.state.keys.put(change.Store, key)
	}
}

// RestoreTokenRevocation removes the join token with digest.
func (change *Change) RestoreTokenRevocation(digest string) {
	if token := change.state.GetJoinToken(digest); token != nil {
		change.state.joinTokens.remove(change.Store, token)
	}
}

// RestoreAccountSuspension suspends the account id.
func (change *Change) RestoreAccountSuspension(id ids.AccountID) {
	if account := proto.CloneOf(change.state.GetAccount(id)); IsAccountActive(account) {
		account.Suspended = true
		change.state.accounts.put(change.Store, account)
	}
}

// DisableDeletedAccount suspends the account id and revokes its keys. It keeps the
// data, because the purpose of the restore may be to undo the deletion.
func (change *Change) DisableDeletedAccount(id ids.AccountID) {
	change.RestoreAccountSuspension(id)
	for _, key := range change.state.ListKeys(id) {
		change.RestoreKeyRevocation(key.Id)
	}
}
