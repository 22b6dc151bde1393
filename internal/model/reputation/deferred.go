package reputation

import "github.com/nimbara/nimbara/internal/model/clustertime"

const (
	// deferredFailureLimit is the number of consecutive failures that suspend a node.
	deferredFailureLimit = 11
	// confirmationRetryCount retries give other workers the time to pass a challenge that
	// a faulty one has failed.
	confirmationRetryCount = 3
)

// HasDeferredVerdict reports whether the failures that the circuit breaker keeps pending
// would suspend the node. latestPassAt is the last pass of any node. A failure counts only
// if a pass follows it, which shows that orders and verification work.
func (record *Record) HasDeferredVerdict(policy *Policy, latestPassAt clustertime.Time) bool {
	failureCount := 0
	for index := range record.Pending {
		pending := &record.Pending[index]
		confirmedAt := pending.OpenedAt.Add(confirmationRetryCount * policy.GetRetryInterval(true))
		if pending.MarkedLost && min(pending.LastAttemptAt, latestPassAt) >= confirmedAt {
			failureCount++
		}
	}
	return failureCount >= deferredFailureLimit
}
