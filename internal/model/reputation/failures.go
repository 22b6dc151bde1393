package reputation

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

func (failure *Failure) hasWeight() bool { return !failure.Cleared && !failure.Directed }

// subtractWeight takes from the score what remains of the failure at index. Passes cancel the oldest
// failures first, so the proof of an old, deliberate failure does not offset a later one.
func (record *Record) subtractWeight(index int) {
	if !record.Failures[index].hasWeight() {
		return
	}
	remainder := record.Score
	for _, later := range record.Failures[index+1:] {
		if later.hasWeight() {
			remainder -= FailureWeight
		}
	}
	record.Score -= min(max(remainder, 0), FailureWeight)
}

// evictFailure removes one of MaxFailures failures. A suspended node keeps the last half of those that
// preceded its suspension, and a uniform sample of the later ones, so deliberate failures cannot displace
// real ones. The evicted one leaves its score, because no recheck can clear it.
func (record *Record) evictFailure(policy *Policy) {
	evictedIndex := 0
	if record.IsSuspended() && policy.FeatureVersion >= feature.Version3 {
		evictedIndex = record.selectEvictedFailure()
		record.subtractWeight(evictedIndex)
	}
	record.Failures = slices.Delete(record.Failures, evictedIndex, evictedIndex+1)
}

func (record *Record) selectEvictedFailure() int {
	selectedIndex := slices.IndexFunc(record.Failures, func(failure Failure) bool {
		return failure.Time > record.StatusChangedAt
	})
	if selectedIndex < 0 || selectedIndex > MaxFailures/2 {
		return 0
	}
	for index := selectedIndex; index < len(record.Failures); index++ {
		if record.Failures[index].ID.getHash() > record.Failures[selectedIndex].ID.getHash() {
			selectedIndex = index
		}
	}
	return selectedIndex
}

// hasUnprovenSample reports whether the failures since the suspension are a sample, of which several have failed
// their recheck. Each stands for many evicted ones, since deliberate failures dilute the sample. One may be bit rot.
func (record *Record) hasUnprovenSample() bool {
	var sampledCount, unprovenCount int
	for _, failure := range record.Failures {
		if failure.Time <= record.StatusChangedAt {
			continue
		}
		sampledCount++
		if !failure.Cleared && !failure.needsRecheck() {
			unprovenCount++
		}
	}
	return len(record.Failures) == MaxFailures && sampledCount >= MaxFailures/2 && unprovenCount > 1
}

// getHash is Fibonacci hashing.
func (id ChallengeID) getHash() uint64 { return uint64(id) * 0x9e3779b97f4a7c15 }

// ListWithdrawableFailures returns the challenges that failed only by a timeout, and whose proof would
// withdraw that failure. A hung disk behind a page cache cannot be told from a selective stall until it answers.
func (record *Record) ListWithdrawableFailures(policy *Policy, now clustertime.Time) (challenges []Challenge) {
	for index := range record.Failures {
		if failure := &record.Failures[index]; record.isWithdrawable(policy, failure, now) {
			challenges = append(challenges, failure.Challenge)
		}
	}
	return challenges
}

func (record *Record) isWithdrawable(policy *Policy, failure *Failure, now clustertime.Time) bool {
	if policy.FeatureVersion < feature.Version3 || failure.Cleared || !failure.Cause.isExpiry() {
		return false
	}
	if record.Status == StatusSuspended {
		return !record.isRecheckDue(policy, now)
	}
	return now.Sub(failure.Time) <= FailureWindow
}

// recordLateAnswer records an attempt at the withdrawable failure id. The last withdrawal ends a
// suspension that the remaining failures do not justify.
func (record *Record) recordLateAnswer(policy *Policy, id ChallengeID, attempt Attempt) {
	index := slices.IndexFunc(record.Failures, func(failure Failure) bool {
		return failure.ID == id && record.isWithdrawable(policy, &failure, attempt.Time)
	})
	if index < 0 || attempt.Outcome == OutcomeUnanswered {
		return
	}
	if attempt.Outcome.IsFailure() {
		if attempt.Attributable {
			record.Failures[index].Cause = attempt.Outcome
		}
		return
	}
	record.subtractWeight(index)
	record.Failures = slices.Delete(record.Failures, index, index+1)
	record.Failed--
	record.countPass(policy, attempt.Time)
	if record.Status == StatusSuspended && len(record.ListWithdrawableFailures(policy, attempt.Time)) == 0 &&
		record.findViolation(ScoreLimit/2, record.StatusChangedAt) == "" {
		record.setStatus(StatusGood, attempt.Time, "it has proven the pieces for which it had timed out")
	}
}
