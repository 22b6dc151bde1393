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

// evictFailure makes room for a failure whose Challenge.Directed is isDirected.
func (record *Record) evictFailure(policy *Policy, isDirected bool) {
	if record.IsSuspended() && policy.FeatureVersion == feature.Version3 {
		record.evictVersion3Failure(isDirected)
		return
	}
	record.keepLatestFailures(MaxFailures - 1)
}

func (record *Record) keepLatestFailures(count int) {
	if excessCount := len(record.Failures) - count; excessCount > 0 {
		record.Failures = slices.Clone(record.Failures[excessCount:])
	}
}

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
	if record.isProvingSample() {
		return false
	}
	if record.Status == StatusSuspended {
		return !record.isRecheckDue(policy, now)
	}
	return now.Sub(failure.Time) <= FailureWindow
}

// recordLateAnswer records an attempt at the withdrawable failure id, and reports whether it was an answer.
func (record *Record) recordLateAnswer(policy *Policy, id ChallengeID, attempt Attempt) bool {
	index := slices.IndexFunc(record.Failures, func(failure Failure) bool {
		return failure.ID == id && record.isWithdrawable(policy, &failure, attempt.Time)
	})
	if index < 0 || attempt.Outcome == OutcomeUnanswered {
		return false
	}
	switch {
	case !attempt.Outcome.IsFailure():
		record.subtractWeight(index)
		record.Failures = slices.Delete(record.Failures, index, index+1)
		record.Failed--
		record.countPass(policy, attempt.Time)
	case attempt.Attributable:
		record.Failures[index].Cause = attempt.Outcome
	default:
		return false
	}
	return true
}
