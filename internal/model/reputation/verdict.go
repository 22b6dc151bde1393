package reputation

import (
	"fmt"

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
func (record *Record) findViolation(policy *Policy, scoreLimit Score, windowEnd clustertime.Time) string {
	if record.Score >= scoreLimit {
		return fmt.Sprintf("audit score is %.1f, limit %.1f", record.Score.ToFloat(), scoreLimit.ToFloat())
	}
	// The largest count in the window is the denominator, so that a node does not
	// violate a rule by shrinking.
	var failedCount, pieceCount int64
	hasPassedSinceFailure := false
	for index := range record.Failures {
		if failure := &record.Failures[index]; !failure.Cleared && windowEnd.Sub(failure.Time) <= FailureWindow {
			failedCount++
			pieceCount = max(pieceCount, failure.PieceCount)
			hasPassedSinceFailure = hasPassedSinceFailure || record.LastPassAt >= failure.Time
		}
	}
	// An exit can remove most pieces before the first failure.
	if policy.FeatureVersion >= feature.Version4 || failedCount <= maxExitFailureCount {
		pieceCount = max(pieceCount, record.ExitPieceCount)
	}
	checkedCount := failedCount
	if hasPassedSinceFailure {
		checkedCount = 0
	}
	return findPieceRuleViolation(policy, failedCount, checkedCount, pieceCount)
}

// findPieceRuleViolation takes the number of checks that failedCount is a part of, or 0 if it is not recorded.
func findPieceRuleViolation(policy *Policy, failedCount, checkedCount, pieceCount int64) string {
	for _, rule := range pieceRules {
		if failedCount < rule.minimumCount || failedCount*rule.divisor < pieceCount {
			continue
		}
		heldCount := max(pieceCount, failedCount)
		switch {
		case policy.FeatureVersion < feature.Version5:
			return fmt.Sprintf("%d of %d pieces failed", failedCount, heldCount)
		case checkedCount < failedCount:
			return fmt.Sprintf("%d of the checked pieces failed (a sample of the %d held)", failedCount, heldCount)
		default:
			return fmt.Sprintf("%d of the last %d checked pieces failed (a sample of the %d held)", failedCount, checkedCount, heldCount)
		}
	}
	return ""
}

func (record *Record) setStatus(status Status, now clustertime.Time, reason string) {
	record.Status = status
	record.StatusChangedAt = now
	record.StatusReason = reason
	record.HasWithdrawnFailure = false
	record.trimFailures()
	record.resetRecheckAttempts()
}

func (record *Record) resetRecheckAttempts() {
	for index := range record.Failures {
		record.Failures[index].RecheckAttempts = 0
	}
}

func (record *Record) isRecheckDue(policy *Policy, now clustertime.Time) bool {
	return record.Status == StatusSuspended && now.Sub(record.StatusChangedAt) >= policy.DisqualifyDelay
}

func (failure *Failure) needsRecheck() bool {
	return !failure.Cleared && failure.RecheckAttempts < recheckAttemptLimit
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
		record.Sample = Sample{}
	}
}

// DisqualifyWithoutVerdict is Disqualify for an absent or retired node. From feature.Version5 the node keeps its pending
// challenges, and an exit its drawn sample, because no later draw has the pieces that have been replaced. The node must
// answer them after Overturn, with restarted clocks.
func (record *Record) DisqualifyWithoutVerdict(policy *Policy, now clustertime.Time, reason string) {
	pendingChallenges := record.Pending
	sample := record.Sample
	record.Disqualify(now, reason)
	if policy.FeatureVersion < feature.Version5 {
		return
	}
	record.Pending = pendingChallenges
	for index := range record.Pending {
		pending := &record.Pending[index]
		pending.Age = 0
		pending.OnlineAge = 0
		pending.Overdue = false
	}
	if record.ExitPieceCount > 0 && sample.Size > 0 {
		record.Sample = sample
	}
}

// GetEvidenceStart returns the time from which failures stand against a disqualified node. Older ones are bit rot. A
// node that has violated a rule gains nothing by staying offline until it is disqualified for that.
func (record *Record) GetEvidenceStart(policy *Policy) clustertime.Time {
	start := record.StatusChangedAt.Add(-FailureWindow - policy.DisqualifyDelay)
	if record.Score == 0 || len(record.Failures) == 0 {
		return start
	}
	lastFailureAt := record.Failures[len(record.Failures)-1].Time
	if record.findViolation(policy, ScoreLimit, lastFailureAt) == "" {
		return start
	}
	return min(start, lastFailureAt.Add(-FailureWindow))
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

// Reinstate ends a suspension and resets the score. Pending and evidence remain. It accepts the final sample of an exit
// only if the node has failed it, which the operator then overrides. It has no effect on a node that is not suspended.
func (record *Record) Reinstate(policy *Policy, now clustertime.Time, reason string) {
	if !record.IsSuspended() {
		return
	}
	record.clearVerdict(now, reason)
	sample := &record.Sample
	needsProof := policy.FeatureVersion >= feature.Version5 && sample.IsVacated && sample.RepetitionCount == 0
	if sample.Stage == SampleDisclosed && !needsProof {
		record.acceptSample()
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
