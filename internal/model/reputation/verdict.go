package reputation

import (
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

// The pieces that a node may report as damaged in one FailureWindow: the larger of
// minimumScrubAllowance and 1/scrubAllowanceDivisor of what it holds.
const (
	minimumScrubAllowance = 5
	scrubAllowanceDivisor = 100
)

// ToFloat returns the score in natural logarithm units.
func (score Score) ToFloat() float64 { return float64(score) / 1e6 }

// findViolation describes the rule that the node violates, or returns "". It counts
// the failures from FailureWindow before windowEnd on.
func (record *Record) findViolation(scoreLimit Score, windowEnd clustertime.Time) string {
	if record.Score >= scoreLimit {
		return fmt.Sprintf("audit score is %.1f, limit %.1f", record.Score.ToFloat(), scoreLimit.ToFloat())
	}
	// The largest count in the window is the denominator, so that a node does not
	// violate a rule by shrinking.
	var failedCount, pieceCount int64
	for index := range record.Failures {
		if failure := &record.Failures[index]; !failure.Cleared && windowEnd.Sub(failure.Time) <= FailureWindow {
			failedCount++
			pieceCount = max(pieceCount, failure.PieceCount)
		}
	}
	// An exit can remove most pieces before the first failure.
	if failedCount <= maxExitFailureCount {
		pieceCount = max(pieceCount, record.ExitPieceCount)
	}
	for _, rule := range pieceRules {
		if failedCount >= rule.minimumCount && failedCount*rule.divisor >= pieceCount {
			return fmt.Sprintf("%d of %d pieces failed", failedCount, max(pieceCount, failedCount))
		}
	}
	return ""
}

func (record *Record) setStatus(status Status, now clustertime.Time, reason string) {
	record.Status = status
	record.StatusChangedAt = now
	record.StatusReason = reason
	record.HasWithdrawnFailure = false
	record.discardSamples()
	for index := range record.Failures {
		record.Failures[index].RecheckAttempts = 0
	}
}

// ListDueRechecks returns the next recheckBatchSize failed challenges that a suspended node is to be
// asked once more.
func (record *Record) ListDueRechecks(policy *Policy, now clustertime.Time) (due []Challenge) {
	if !record.isRecheckDue(policy, now) {
		return nil
	}
	for index := range record.Failures {
		if failure := &record.Failures[index]; failure.needsRecheck() && len(due) < recheckBatchSize {
			due = append(due, failure.Challenge)
		}
	}
	return due
}

func (record *Record) isRecheckDue(policy *Policy, now clustertime.Time) bool {
	return record.Status == StatusSuspended && now.Sub(record.StatusChangedAt) >= policy.DisqualifyDelay
}

func (failure *Failure) needsRecheck() bool {
	return !failure.Cleared && failure.RecheckAttempts < recheckAttemptLimit
}

// recordRecheck records an attempt at the failed challenge id. The last recheck
// reinstates or disqualifies the node. An attempt that is not attributable is ignored.
func (record *Record) recordRecheck(policy *Policy, id ChallengeID, attempt Attempt) {
	if !record.isRecheckDue(policy, attempt.Time) {
		record.recordLateAnswer(policy, id, attempt)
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
	switch reason := record.findViolation(ScoreLimit/2, record.StatusChangedAt); {
	case !hasPassedRecheck && hasUnansweredFailure && record.HasWithdrawnFailure && reason == "":
		// recordLateAnswer gives this verdict to a node that answers those challenges with OutcomeNotFound.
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

// NeedsExitVerdict reports whether the node has too many recent failures to exit without
// a recheck. An exit removes the pieces from which further challenges would be drawn. At
// 0.01% loss, this score needs three failures within 255 challenges.
func (record *Record) NeedsExitVerdict() bool {
	return record.Status == StatusGood && record.Score > 2*FailureWeight
}

// JudgeExit suspends a node that has no pieces left, if it NeedsExitVerdict.
func (record *Record) JudgeExit(now clustertime.Time) {
	if record.NeedsExitVerdict() {
		record.setStatus(StatusSuspended, now, fmt.Sprintf("audit score is %.1f at its exit", record.Score.ToFloat()))
	}
}

func (record *Record) applyRecheck(policy *Policy, index int, attempt Attempt) {
	failure := &record.Failures[index]
	switch {
	case attempt.Outcome == OutcomePassed:
		if policy.FeatureVersion >= feature.Version3 {
			record.subtractWeight(index)
		} else if !failure.Directed {
			record.Score = max(0, record.Score-FailureWeight)
		}
		failure.Cleared = true
		failure.RecheckAttempts++
		record.countPass(policy, attempt.Time)
	case attempt.Outcome.IsFailure():
		failure.RecheckAttempts = recheckAttemptLimit
	case attempt.Outcome == OutcomeUnanswered && attempt.NodeOnline:
		failure.RecheckAttempts++
	}
}

// Disqualify ends the node's membership, and with it the node's pending challenges.
func (record *Record) Disqualify(now clustertime.Time, reason string) {
	if record.Status != StatusDisqualified {
		record.setStatus(StatusDisqualified, now, reason)
		record.Pending = nil
	}
}

// Suspend suspends the node until Reinstate. It also holds a suspension by verdict,
// which then no longer leads to disqualification. It has no effect on a disqualified
// node.
func (record *Record) Suspend(now clustertime.Time, reason string) {
	if record.Status != StatusDisqualified {
		record.setStatus(StatusSuspendedByOperator, now, reason)
	}
}

// IsSuspended reports whether the node is suspended by a verdict or by an operator.
func (record *Record) IsSuspended() bool {
	return record.Status == StatusSuspended || record.Status == StatusSuspendedByOperator
}

// Reinstate ends a suspension and resets the score. Pending and evidence remain. It
// has no effect on a node that is not suspended.
func (record *Record) Reinstate(now clustertime.Time, reason string) {
	if record.IsSuspended() {
		record.clearVerdict(now, reason)
	}
}

// Overturn ends a disqualification and resets the score. It has no effect on another node.
func (record *Record) Overturn(now clustertime.Time, reason string) {
	if record.Status == StatusDisqualified {
		record.clearVerdict(now, reason)
	}
}

func (record *Record) clearVerdict(now clustertime.Time, reason string) {
	record.setStatus(StatusGood, now, reason)
	record.Score = 0
	for index := range record.Failures {
		record.Failures[index].Cleared = true
	}
}

// AcceptScrubReports returns how many of reportCount pieces that the node reports
// as damaged are marked lost without penalty, and records them. A lost piece leaves
// the sample, so none is accepted while a failure or a pending challenge is being followed up:
// otherwise a node could report the rest of what it dropped once it is challenged.
func (record *Record) AcceptScrubReports(reportCount, pieceCount int64, now clustertime.Time) int64 {
	if record.Score > 0 || len(record.Pending) > 0 || record.Status != StatusGood {
		return 0
	}
	if record.ScrubReportCount == 0 || now.Sub(record.ScrubWindowStart) > FailureWindow {
		record.ScrubWindowStart = now
		record.ScrubReportCount = 0
	}
	allowance := max(minimumScrubAllowance, pieceCount/scrubAllowanceDivisor)
	acceptedCount := max(0, min(reportCount, allowance-record.ScrubReportCount))
	record.ScrubReportCount += acceptedCount
	return acceptedCount
}
