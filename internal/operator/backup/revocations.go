package backup

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

// restoreAccessRevocations applies every entry of revocations except the certificates.
func restoreAccessRevocations(change *control.Change, revocations clustersetup.Revocations, wallTime time.Time) {
	for _, accessKey := range revocations.AccessKeys {
		change.RestoreKeyRevocation(accessKey)
	}
	for _, rotation := range revocations.RotatedKeys {
		change.RestoreKeyExpiry(rotation.AccessKey, rotation.ExpiresAt.Sub(wallTime))
	}
	for _, digest := range revocations.JoinTokens {
		change.RestoreTokenRevocation(digest)
	}
	for _, suspension := range revocations.Suspensions {
		if suspension.IsSuspended {
			change.RestoreAccountSuspension(suspension.Account)
		}
	}
	for _, account := range revocations.DeletedAccounts {
		change.DisableDeletedAccount(account)
	}
}
