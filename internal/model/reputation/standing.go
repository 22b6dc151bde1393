package reputation

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// Status is a node's position in the verdict process. The values are part of the
// stored format.
type Status uint8

const (
	// StatusGood is the initial status.
	StatusGood Status = iota
	// StatusSuspended follows a verdict, and ends with the recheck.
	StatusSuspended
	// StatusSuspendedByOperator ends only by Reinstate.
	StatusSuspendedByOperator
	// StatusDisqualified is final.
	StatusDisqualified
)

// OwnedFacts are the facts that Standing.GetFacts determines.
const OwnedFacts = fleet.Contained | fleet.ContainmentOverdue | fleet.Suspended | fleet.Disqualified | fleet.Unvetted

// Standing is the audit history of one node. The zero value is a new node.
type Standing struct {
	Score Score
	// Passed and Failed count closed challenges.
	Passed, Failed uint64
	// RandomPassed counts the passes of randomly drawn challenges, the first of
	// which was at FirstPassAt.
	RandomPassed uint64
	FirstPassAt  clustertime.Time
	Vetted       bool

	Status Status
	// StatusChangedAt and StatusReason describe the last change of Status.
	StatusChangedAt clustertime.Time
	StatusReason    string

	// Debts and Failures are ordered oldest first.
	Debts    []Debt
	Failures []Failure

	// ScrubReportCount is the number of pieces that the node has reported as
	// damaged since ScrubWindowStart.
	ScrubReportCount int64
	ScrubWindowStart clustertime.Time
}

// Clone returns a deep copy.
func (standing *Standing) Clone() *Standing {
	clone := *standing
	clone.Debts, clone.Failures = slices.Clone(standing.Debts), slices.Clone(standing.Failures)
	return &clone
}

// GetFacts returns those of OwnedFacts that hold.
func (standing *Standing) GetFacts() (facts fleet.Facts) {
	for index := range standing.Debts {
		if standing.Debts[index].Attributed {
			facts |= fleet.Contained
		}
		if standing.Debts[index].Overdue {
			facts |= fleet.ContainmentOverdue
		}
	}
	switch standing.Status {
	case StatusGood:
	case StatusSuspended, StatusSuspendedByOperator:
		facts |= fleet.Suspended
	case StatusDisqualified:
		facts |= fleet.Disqualified
	}
	if !standing.Vetted {
		facts |= fleet.Unvetted
	}
	return facts
}

// FindDebt returns the debt with id, or nil.
func (standing *Standing) FindDebt(id ChallengeID) *Debt {
	for index := range standing.Debts {
		if standing.Debts[index].ID == id {
			return &standing.Debts[index]
		}
	}
	return nil
}

// RecordFirstAttempt closes a newly issued challenge, or turns it into a debt. The
// caller records each challenge once, after marking the slot lost on a failure.
func (standing *Standing) RecordFirstAttempt(policy *Policy, challenge Challenge, attempt Attempt) {
	if standing.Status == StatusDisqualified {
		return
	}
	if !attempt.leavesDebt() {
		standing.closeChallenge(policy, challenge, attempt)
		return
	}
	standing.Debts = append(standing.Debts, Debt{
		Challenge: challenge, OpenedAt: attempt.Time, LastAttemptAt: attempt.Time,
		PassedAtLastAttempt: standing.Passed, Attributed: attempt.Attributable, MarkedLost: attempt.Outcome.IsFailure(),
	})
}

// ClassifyRetry returns the outcome to record for an attempt at the debt id: an
// unanswered attempt becomes a failure once the debt has expired. It is separate
// from RecordRepeat because a failure marks the slot lost first.
func (standing *Standing) ClassifyRetry(policy *Policy, id ChallengeID, attempt Attempt) Outcome {
	debt := standing.FindDebt(id)
	switch {
	case debt == nil || attempt.Outcome != OutcomeUnanswered || !attempt.Attributable || !attempt.NodeOnline:
		return attempt.Outcome
	case debt.OnlineAge >= policy.Deadline:
		return OutcomeDeadlineExceeded
	case debt.OnlineAge >= policy.Overdue && debt.SelectiveAttempts >= SelectiveAttemptLimit:
		return OutcomeWithheld
	default:
		return OutcomeUnanswered
	}
}

// RecordRepeat records an attempt at the debt id, with the outcome from
// ClassifyRetry, or the recheck of the failure id. It has no effect if id is neither.
func (standing *Standing) RecordRepeat(policy *Policy, id ChallengeID, attempt Attempt) {
	if attempt.Outcome == OutcomeVoid {
		return
	}
	debt := standing.FindDebt(id)
	if debt == nil {
		standing.recordRecheck(policy, id, attempt)
		return
	}
	if attempt.leavesDebt() {
		standing.advanceDebt(policy, debt, attempt)
		return
	}
	challenge, passedNothing := debt.Challenge, debt.SelectiveAttempts == 0
	standing.Debts = slices.DeleteFunc(standing.Debts, func(other Debt) bool { return other.ID == id })
	standing.closeChallenge(policy, challenge, attempt)
	// Exit and repair can remove a silent node's pieces before it owes enough
	// challenges to violate another rule.
	if attempt.Outcome == OutcomeDeadlineExceeded && passedNothing && standing.Status == StatusGood {
		standing.setStatus(StatusSuspended, attempt.Time, "no challenge was answered during "+policy.Deadline.String()+" online")
	}
}

func (standing *Standing) advanceDebt(policy *Policy, debt *Debt, attempt Attempt) {
	step := policy.limitClockStep(attempt.Time.Sub(debt.LastAttemptAt), attempt.NodeOnline)
	passedOthers := standing.Passed > debt.PassedAtLastAttempt
	debt.LastAttemptAt, debt.PassedAtLastAttempt = attempt.Time, standing.Passed
	debt.MarkedLost = debt.MarkedLost || attempt.Outcome.IsFailure()
	if !attempt.Attributable {
		return
	}
	debt.Attributed = true
	debt.Age += step
	if attempt.NodeOnline {
		debt.OnlineAge += step
		debt.Overdue = debt.Overdue || debt.Age >= policy.Overdue
		if passedOthers {
			debt.SelectiveAttempts++
		}
	}
	if debt.Age >= policy.AbsenceLimit {
		standing.Disqualify(attempt.Time, "a challenge was unanswered for "+policy.AbsenceLimit.String())
	}
}

func (standing *Standing) closeChallenge(policy *Policy, challenge Challenge, attempt Attempt) {
	switch {
	case attempt.Outcome == OutcomePassed:
		standing.recordPass(policy, challenge, attempt.Time)
	case attempt.Outcome.IsFailure():
		standing.recordFailure(challenge, attempt)
	}
}

func (standing *Standing) recordPass(policy *Policy, challenge Challenge, now clustertime.Time) {
	standing.Passed++
	if challenge.Directed || standing.Status != StatusGood {
		return
	}
	standing.Score = max(0, standing.Score-PassWeight)
	if standing.RandomPassed == 0 {
		standing.FirstPassAt = now
	}
	standing.RandomPassed++
	if standing.Score == 0 && standing.RandomPassed >= policy.VettingPasses && now.Sub(standing.FirstPassAt) >= policy.VettingPeriod {
		standing.Vetted = true
	}
}

// recordFailure counts a piece once, however many challenges name it.
func (standing *Standing) recordFailure(challenge Challenge, attempt Attempt) {
	if slices.ContainsFunc(standing.Failures, func(failure Failure) bool {
		return !failure.Cleared && failure.Piece == challenge.Piece && failure.Generation == challenge.Generation
	}) {
		return
	}
	standing.Failed++
	if len(standing.Failures) == MaxFailures {
		standing.Failures = slices.Delete(standing.Failures, 0, 1)
	}
	standing.Failures = append(standing.Failures, Failure{
		Challenge: challenge, Time: attempt.Time, Cause: attempt.Outcome, PieceCount: attempt.PieceCount,
	})
	if !challenge.Directed {
		standing.Score += FailureWeight
	}
	if standing.Status != StatusGood {
		return
	}
	if reason := standing.findViolation(ScoreLimit, attempt.Time); reason != "" {
		standing.setStatus(StatusSuspended, attempt.Time, reason)
	}
}
