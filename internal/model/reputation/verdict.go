package reputation

import (
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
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
func (standing *Standing) findViolation(scoreLimit Score, windowEnd clustertime.Time) string {
	if standing.Score >= scoreLimit {
		return fmt.Sprintf("audit score is %.1f, limit %.1f", standing.Score.ToFloat(), scoreLimit.ToFloat())
	}
	// The largest count in the window is the denominator, so that a node does not
	// violate a rule by shrinking.
	var failedCount, pieceCount int64
	for index := range standing.Failures {
		if failure := &standing.Failures[index]; !failure.Cleared && windowEnd.Sub(failure.Time) <= FailureWindow {
			failedCount++
			pieceCount = max(pieceCount, failure.PieceCount)
		}
	}
	for _, rule := range pieceRules {
		if failedCount >= rule.minimumCount && failedCount*rule.divisor >= pieceCount {
			return fmt.Sprintf("%d of %d pieces failed", failedCount, max(pieceCount, failedCount))
		}
	}
	return ""
}

func (standing *Standing) setStatus(status Status, now clustertime.Time, reason string) {
	standing.Status, standing.StatusChangedAt, standing.StatusReason = status, now, reason
	for index := range standing.Failures {
		standing.Failures[index].RecheckAttempts = 0
	}
}

// ListDueRechecks returns the failed challenges that a suspended node is to be
// asked once more.
func (standing *Standing) ListDueRechecks(policy *Policy, now clustertime.Time) (due []Challenge) {
	if !standing.isRecheckDue(policy, now) {
		return nil
	}
	for index := range standing.Failures {
		if failure := &standing.Failures[index]; failure.needsRecheck() {
			due = append(due, failure.Challenge)
		}
	}
	return due
}

func (standing *Standing) isRecheckDue(policy *Policy, now clustertime.Time) bool {
	return standing.Status == StatusSuspended && now.Sub(standing.StatusChangedAt) >= policy.DisqualifyDelay
}

func (failure *Failure) needsRecheck() bool {
	return !failure.Cleared && failure.RecheckAttempts < recheckAttemptLimit
}

// recordRecheck records an attempt at the failed challenge id. The last recheck
// reinstates or disqualifies the node. An attempt that is not attributable is ignored.
func (standing *Standing) recordRecheck(policy *Policy, id ChallengeID, attempt Attempt) {
	if !attempt.Attributable || !standing.isRecheckDue(policy, attempt.Time) {
		return
	}
	remainingCount := 0
	for index := range standing.Failures {
		failure := &standing.Failures[index]
		if failure.ID == id && failure.needsRecheck() {
			standing.applyRecheck(failure, attempt)
		}
		if failure.needsRecheck() {
			remainingCount++
		}
	}
	if remainingCount > 0 {
		return
	}
	// Half the limit, so that producing one of eleven pieces does not clear a node.
	switch reason := standing.findViolation(ScoreLimit/2, standing.StatusChangedAt); {
	case !slices.ContainsFunc(standing.Failures, func(failure Failure) bool { return failure.Cleared && failure.RecheckAttempts > 0 }):
		standing.Disqualify(attempt.Time, standing.StatusReason+", and no piece passed the recheck")
	case reason != "":
		standing.Disqualify(attempt.Time, reason+" after the recheck")
	default:
		standing.setStatus(StatusGood, attempt.Time, "the recheck of its failed pieces passed")
	}
}

func (standing *Standing) applyRecheck(failure *Failure, attempt Attempt) {
	switch {
	case attempt.Outcome == OutcomePassed:
		failure.Cleared = true
		failure.RecheckAttempts++
		standing.Passed++
		if !failure.Directed {
			standing.Score = max(0, standing.Score-FailureWeight)
		}
	case attempt.Outcome.IsFailure():
		failure.RecheckAttempts = recheckAttemptLimit
	case attempt.Outcome == OutcomeUnanswered && attempt.NodeOnline:
		failure.RecheckAttempts++
	}
}

// Disqualify ends the node's membership, and with it the node's debts.
func (standing *Standing) Disqualify(now clustertime.Time, reason string) {
	if standing.Status != StatusDisqualified {
		standing.setStatus(StatusDisqualified, now, reason)
		standing.Debts = nil
	}
}

// Suspend suspends the node until Reinstate. It also holds a suspension by verdict,
// which then no longer leads to disqualification. It has no effect on a disqualified
// node.
func (standing *Standing) Suspend(now clustertime.Time, reason string) {
	if standing.Status != StatusDisqualified {
		standing.setStatus(StatusSuspendedByOperator, now, reason)
	}
}

// IsSuspended reports whether the node is suspended by a verdict or by an operator.
func (standing *Standing) IsSuspended() bool {
	return standing.Status == StatusSuspended || standing.Status == StatusSuspendedByOperator
}

// Reinstate ends a suspension and resets the score. Debts and evidence remain. It
// has no effect on a node that is not suspended.
func (standing *Standing) Reinstate(now clustertime.Time, reason string) {
	if !standing.IsSuspended() {
		return
	}
	standing.setStatus(StatusGood, now, reason)
	standing.Score = 0
	for index := range standing.Failures {
		standing.Failures[index].Cleared = true
	}
}

// AcceptScrubReports returns how many of reportCount pieces that the node reports
// as damaged are marked lost without penalty, and records them. A lost piece leaves
// the sample, so none is accepted while a failure or a debt is being followed up:
// otherwise a node could report the rest of what it dropped once it is challenged.
func (standing *Standing) AcceptScrubReports(reportCount, pieceCount int64, now clustertime.Time) int64 {
	if standing.Score > 0 || len(standing.Debts) > 0 || standing.Status != StatusGood {
		return 0
	}
	if standing.ScrubReportCount == 0 || now.Sub(standing.ScrubWindowStart) > FailureWindow {
		standing.ScrubWindowStart, standing.ScrubReportCount = now, 0
	}
	allowance := max(minimumScrubAllowance, pieceCount/scrubAllowanceDivisor)
	acceptedCount := max(0, min(reportCount, allowance-standing.ScrubReportCount))
	standing.ScrubReportCount += acceptedCount
	return acceptedCount
}
