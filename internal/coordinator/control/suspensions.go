package control

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// maxSuspensionCount bounds the record of an account. Merging the two oldest suspensions only postpones expiries.
const maxSuspensionCount = 8

// IsAccountServed reports whether the requests of account, which may be nil, are accepted.
func IsAccountServed(account *controlpb.Account) bool {
	return IsAccountActive(account) && !account.Suspended
}

// putAccount stores a changed copy of an account, with the intervals in which it was not served.
// Lifecycle rules do not count those.
func (change *Change) putAccount(account *controlpb.Account) {
	if change.FeatureVersion >= feature.Version5 && IsAccountServed(account) != IsAccountServed(change.state.accounts.get(account.Id)) {
		recordSuspension(account, int64(change.Time))
	}
	change.state.accounts.put(change.Store, account)
}

// recordSuspension starts or ends a suspension at the control time now.
func recordSuspension(account *controlpb.Account, now int64) {
	switch count := len(account.Suspensions); {
	case !IsAccountServed(account):
		account.Suspensions = append(account.Suspensions, &controlpb.Suspension{StartedAt: now})
	case count == 0: // It began before feature.Version5, at an unknown time.
		account.Suspensions = []*controlpb.Suspension{{StartedAt: account.CreatedAt, EndedAt: now}}
	default:
		account.Suspensions[count-1].EndedAt = now
	}
	if len(account.Suspensions) > maxSuspensionCount {
		account.Suspensions[1].StartedAt = account.Suspensions[0].StartedAt
		account.Suspensions = account.Suspensions[1:]
	}
}

// GetUploadGrace returns the time after now for which no multipart upload of bucket expires. Its owner can add no
// part during a suspension, and has a whole timeout after it.
func (state *State) GetUploadGrace(id ids.BucketID, timeout time.Duration, now clustertime.Time) time.Duration {
	account := state.GetAccount(ids.AccountID(state.GetBucket(id).GetAccountId()))
	switch count := len(account.GetSuspensions()); {
	case account != nil && !IsAccountServed(account):
		return timeout
	case count == 0:
		return 0
	default:
		return max(0, timeout-now.Sub(clustertime.Time(account.Suspensions[count-1].EndedAt)))
	}
}
