package reputation

// This file has the verdicts of feature versions 1 to 3. Only their log entries reach it, and its
// results must not change.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

const (
	// MaxUnsentChallenges were pending for an exiting node beyond MaxOpenChallenges.
	MaxUnsentChallenges = 16
	// maxExitFailureCount is the largest failure count that pieceRules divide by Record.ExitPieceCount.
	maxExitFailureCount = 10
	// maxExitScore is the highest score with which a node exits without a recheck.
	maxExitScore = 2 * FailureWeight
	// failureSampleSize random failures of a suspension are kept for its recheck, and maxUnprovenCount of a
	// full sample may fail it.
	failureSampleSize = 512
	maxUnprovenCount  = 2

	withdrawalReason = "it has proven the pieces for which it had timed out"
)

// EvaluateVersion3Exit suspends a node that has no pieces left, if its score exceeds maxExitScore.
func (record *Record) EvaluateVersion3Exit(now clustertime.Time) {
	if record.Status == StatusGood && record.Score > maxExitScore {
		record.setStatus(StatusSuspended, now, fmt.Sprintf("audit score is %.1f at its exit", record.Score.ToFloat()))
	}
}

// recordVersion3LateAnswer is recordLateAnswer. If any failure was withdrawn, the answer to the last
// withdrawable one also ends a suspension that the remaining failures do not justify.
func (record *Record) recordVersion3LateAnswer(policy *Policy, id ChallengeID, attempt Attempt) {
	isAnswered := record.recordLateAnswer(policy, id, attempt)
	if !isAnswered {
		return
	}
	if !attempt.Outcome.IsFailure() {
		record.HasWithdrawnFailure = record.Status == StatusSuspended
	}
	if record.HasWithdrawnFailure && len(record.ListWithdrawableFailures(policy, attempt.Time)) == 0 &&
		record.findViolation(policy, ScoreLimit/2, record.StatusChangedAt) == "" {
		record.setStatus(StatusGood, attempt.Time, withdrawalReason)
	}
}

// recordVersion3Recheck records an attempt at the failed challenge id. The last recheck
// reinstates or disqualifies the node. An attempt that is not attributable is ignored.
func (record *Record) recordVersion3Recheck(policy *Policy, id ChallengeID, attempt Attempt) {
	if !record.isRecheckDue(policy, attempt.Time) {
		record.recordVersion3LateAnswer(policy, id, attempt)
		return
	}
	if !attempt.Attributable {
		return
	}
	remainingCount := 0
	for index := range record.Failures {
		failure := &record.Failures[index]
		if failure.ID == id && failure.needsRecheck() {
			record.applyRecheck(policy, index, attempt)
		}
		// A node cannot postpone its verdict by failing further challenges.
		isLate := policy.FeatureVersion >= feature.Version3 &&
			failure.Time > record.StatusChangedAt.Add(policy.DisqualifyDelay)
		if failure.needsRecheck() && !isLate {
			remainingCount++
		}
	}
	if remainingCount > 0 {
		return
	}
	hasPassedRecheck := slices.ContainsFunc(record.Failures, func(failure Failure) bool {
		return failure.Cleared && failure.RecheckAttempts > 0
	})
	hasUnansweredFailure := slices.ContainsFunc(record.Failures, func(failure Failure) bool {
		return !failure.Cleared && failure.Cause.isExpiry()
	})
	// Half the limit, so that producing one of eleven pieces does not clear a node.
	switch reason := record.findViolation(policy, ScoreLimit/2, record.StatusChangedAt); {
	case !hasPassedRecheck && hasUnansweredFailure && record.HasWithdrawnFailure && reason == "":
		// recordVersion3LateAnswer gives this verdict to a node that answers them with OutcomeNotFound.
		record.setStatus(StatusGood, attempt.Time, withdrawalReason)
	case !hasPassedRecheck:
		record.Disqualify(attempt.Time, record.StatusReason+", and no piece passed the recheck")
	case policy.FeatureVersion >= feature.Version2 && !record.hasClearedMostFailures(attempt.Time),
		policy.FeatureVersion >= feature.Version3 && !record.hasClearedMostFailures(record.StatusChangedAt):
		record.Disqualify(attempt.Time, record.StatusReason+", and at most half of them passed the recheck")
	case policy.FeatureVersion >= feature.Version3 && record.hasUnprovenSample():
		record.Disqualify(attempt.Time, record.StatusReason+", and a sample of its later failures failed the recheck")
	case reason != "":
		record.Disqualify(attempt.Time, reason+" after the recheck")
	default:
		record.setStatus(StatusGood, attempt.Time, "the recheck of its failed pieces passed")
	}
}

// hasClearedMostFailures reports whether over half of the failures of the suspension, up to
// endTime, have passed their recheck. Otherwise one piece, such as that of a repair that
// was not committed, would take a node from 6 failures to 5 and clear it.
func (record *Record) hasClearedMostFailures(endTime clustertime.Time) bool {
	var recheckedCount, clearedCount int
	for _, failure := range record.Failures {
		isInWindow := record.StatusChangedAt.Sub(failure.Time) <= FailureWindow && failure.Time <= endTime
		if failure.RecheckAttempts == 0 || !isInWindow {
			continue
		}
		recheckedCount++
		if failure.Cleared {
			clearedCount++
		}
	}
	return recheckedCount == 0 || 2*clearedCount > recheckedCount
}

// evictVersion3Failure keeps the failures that preceded the suspension, and a uniform sample of the later
// ones. One that leaves the sample also leaves the score, because no recheck can clear it.
func (record *Record) evictVersion3Failure(isDirected bool) {
	sampleSize := failureSampleSize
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
	return len(indexes) >= failureSampleSize && unprovenCount > maxUnprovenCount
}

// trimFailures reduces the failures of a suspension that has ended to at most MaxFailures.
func (record *Record) trimFailures() {
	if len(record.Failures) > MaxFailures {
		record.Failures = slices.DeleteFunc(record.Failures, func(failure Failure) bool { return failure.Cleared })
		record.keepLatestFailures(MaxFailures)
	}
}

// getHash is Fibonacci hashing.
func (id ChallengeID) getHash() uint64 { return uint64(id) * 0x9e3779b97f4a7c15 }
