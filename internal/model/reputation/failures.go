package reputation

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

const withdrawalReason = "it has proven the pieces for which it had timed out"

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

// evictFailure makes room for a failure whose Challenge.Directed is isDirected. A suspended node keeps the
// failures that preceded its suspension, and a uniform sample of the later ones. One that leaves the sample
// also leaves the score, because no recheck can clear it.
func (record *Record) evictFailure(policy *Policy, isDirected bool) {
	if !record.IsSuspended() || policy.FeatureVersion < feature.Version3 {
		record.keepLatestFailures(MaxFailures - 1)
		return
	}
	sampleSize := RandomSampleSize
	if isDirected {
		sampleSize = MaxFailures
	}
	indexes := record.listSampledIndexes(isDirected)
	if len(indexes) < sampleSize {
		return
	}
	evictedIndex := slices.MaxFunc(indexes, func(left, right int) int {
		return cmp.Compare(record.Failures[left].ID.getHash(), record.Failures[right].ID.getHash())
	})
	record.subtractWeight(evictedIndex)
	record.Failures = slices.Delete(record.Failures, evictedIndex, evictedIndex+1)
}

// listSampledIndexes returns the indexes of the directed, or of the random, failures since the suspension.
// The samples are separate, because a node's owner can cause directed challenges of the pieces that it has.
func (record *Record) listSampledIndexes(isDirected bool) (indexes []int) {
	for index := range record.Failures {
		if failure := &record.Failures[index]; failure.Time > record.StatusChangedAt && failure.Directed == isDirected {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// hasUnprovenSample reports whether the random failures since the suspension are a sample, of which over
// maxUnprovenCount have failed their recheck. Every random challenge of a lost piece fails, so deliberate
// failures cannot dilute the lost pieces in that sample below their fraction of the node's pieces.
func (record *Record) hasUnprovenSample() bool {
	indexes := record.listSampledIndexes(false)
	unprovenCount := 0
	for _, index := range indexes {
		if failure := &record.Failures[index]; !failure.Cleared && !failure.needsRecheck() {
			unprovenCount++
		}
	}
	return len(indexes) >= RandomSampleSize && unprovenCount > maxUnprovenCount
}

// discardSamples reduces the failures of a suspension that has ended to at most MaxFailures.
func (record *Record) discardSamples() {
	if len(record.Failures) > MaxFailures {
		record.Failures = slices.DeleteFunc(record.Failures, func(failure Failure) bool { return failure.Cleared })
		record.keepLatestFailures(MaxFailures)
	}
}

func (record *Record) keepLatestFailures(count int) {
	if excessCount := len(record.Failures) - count; excessCount > 0 {
		record.Failures = slices.Clone(record.Failures[excessCount:])
	}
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

// recordLateAnswer records an attempt at the withdrawable failure id. If any such failure was withdrawn, the
// answer to the last one ends a suspension that the remaining failures do not justify.
func (record *Record) recordLateAnswer(policy *Policy, id ChallengeID, attempt Attempt) {
	index := slices.IndexFunc(record.Failures, func(failure Failure) bool {
		return failure.ID == id && record.isWithdrawable(policy, &failure, attempt.Time)
	})
	if index < 0 || attempt.Outcome == OutcomeUnanswered {
		return
	}
	switch {
	case !attempt.Outcome.IsFailure():
		record.subtractWeight(index)
		record.Failures = slices.Delete(record.Failures, index, index+1)
		record.Failed--
		record.countPass(policy, attempt.Time)
		record.HasWithdrawnFailure = record.Status == StatusSuspended
	case attempt.Attributable:
		record.Failures[index].Cause = attempt.Outcome
	default:
		return
	}
	if record.HasWithdrawnFailure && len(record.ListWithdrawableFailures(policy, attempt.Time)) == 0 &&
		record.findViolation(ScoreLimit/2, record.StatusChangedAt) == "" {
		record.setStatus(StatusGood, attempt.Time, withdrawalReason)
	}
}
