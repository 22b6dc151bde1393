package reputation

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// Status is a node's position in the verdict process. The values are part of the
// stored format.
type Status uint8

const (
	// StatusGood is the initial status.
	StatusGood Status = iota
	// StatusSuspended follows a violation, and ends with the verdict on the Sample.
	StatusSuspended
	// StatusSuspendedByOperator ends only by Reinstate.
	StatusSuspendedByOperator
	// StatusDisqualified ends only by Overturn.
	StatusDisqualified
)

// OwnedFacts are the facts that Record.GetFacts determines.
const OwnedFacts = fleet.Contained | fleet.ContainmentOverdue | fleet.Suspended | fleet.Disqualified | fleet.Unvetted

// Record is the audit history of one node. The zero value is a new node.
type Record struct {
	Score Score
	// Passed and Failed count closed challenges.
	Passed, Failed uint64
	// LastPassAt is 0 until the first pass at feature.Version2.
	LastPassAt clustertime.Time
	// RandomPassed counts the passes of randomly drawn challenges, the first of
	// which was at FirstPassAt.
	RandomPassed uint64
	FirstPassAt  clustertime.Time
	Vetted       bool

	Status Status
	// StatusChangedAt and StatusReason describe the last change of Status.
	StatusChangedAt clustertime.Time
	StatusReason    string
	// HasWithdrawnFailure is a stored field of feature.Version3.
	HasWithdrawnFailure bool

	// Pending and Failures are ordered oldest first.
	Pending  []PendingChallenge
	Failures []Failure

	// ScrubReportCount is the number of pieces that the node has reported as
	// damaged since ScrubWindowStart.
	ScrubReportCount int64
	ScrubWindowStart clustertime.Time

	// ExitPieceCount is the number of pieces that the node held when its exit started, or 0 if that is not known.
	ExitPieceCount int64

	Sample Sample
}

// Clone returns a deep copy.
func (record *Record) Clone() *Record {
	clone := *record
	clone.Pending = slices.Clone(record.Pending)
	clone.Failures = slices.Clone(record.Failures)
	clone.Sample.Unproven = slices.Clone(record.Sample.Unproven)
	return &clone
}

// GetFacts returns those of OwnedFacts that hold.
func (record *Record) GetFacts() (facts fleet.Facts) {
	for index := range record.Pending {
		if record.Pending[index].Attributed {
			facts |= fleet.Contained
		}
		if record.Pending[index].Overdue {
			facts |= fleet.ContainmentOverdue
		}
	}
	switch record.Status {
	case StatusGood:
	case StatusSuspended, StatusSuspendedByOperator:
		facts |= fleet.Suspended
	case StatusDisqualified:
		facts |= fleet.Disqualified
	}
	if !record.Vetted {
		facts |= fleet.Unvetted
	}
	return facts
}

// IsAudited reports whether the node gets new challenges at featureVersion. During StatusSuspended they
// would add nothing to the Sample, and would mark the pieces of a temporarily missing disk lost.
func (record *Record) IsAudited(featureVersion uint32) bool {
	switch record.Status {
	case StatusGood:
		return true
	case StatusSuspended:
		return featureVersion == feature.Version3
	case StatusSuspendedByOperator:
		return featureVersion >= feature.Version3
	default:
		return false
	}
}

// ListDisclosedChallenges returns the pending challenges that the node may learn beside its issuedCount issued
// ones. Only an exit at feature.Version3 has left more.
func (record *Record) ListDisclosedChallenges(issuedCount int) []PendingChallenge {
	return record.Pending[:min(len(record.Pending), max(0, MaxOpenChallenges-issuedCount))]
}

// FindPending returns the pending challenge with id, or nil.
func (record *Record) FindPending(id ChallengeID) *PendingChallenge {
	for index := range record.Pending {
		if record.Pending[index].ID == id {
			return &record.Pending[index]
		}
	}
	return nil
}

// RecordFirstAttempt closes a newly issued challenge, or turns it into a pending challenge. The
// caller records each challenge once, after marking the slot lost on a failure.
func (record *Record) RecordFirstAttempt(policy *Policy, challenge Challenge, attempt Attempt) {
	if record.Status == StatusDisqualified {
		return
	}
	if !attempt.leavesPending() {
		record.closeChallenge(policy, challenge, attempt)
		return
	}
	index := len(record.Pending)
	// A challenge that the node knows must not take the position of a later one that is still unsent.
	for policy.FeatureVersion >= feature.Version3 && index > 0 && record.Pending[index-1].ID > challenge.ID {
		index--
	}
	record.Pending = slices.Insert(record.Pending, index, PendingChallenge{
		Challenge: challenge, OpenedAt: attempt.Time, LastAttemptAt: attempt.Time,
		PassedAtLastAttempt: record.Passed, Attributed: attempt.Attributable, MarkedLost: attempt.Outcome.IsFailure(),
	})
}

// ClassifyRetry returns the outcome to record for an attempt at the pending challenge id: an
// unanswered attempt becomes a failure once the pending challenge has expired. It is separate
// from RecordRepeat because a failure marks the slot lost first.
func (record *Record) ClassifyRetry(policy *Policy, id ChallengeID, attempt Attempt) Outcome {
	pending := record.FindPending(id)
	switch {
	case pending == nil || attempt.Outcome != OutcomeUnanswered || !attempt.Attributable || !attempt.NodeOnline:
		return attempt.Outcome
	case pending.OnlineAge >= policy.Deadline:
		return OutcomeDeadlineExceeded
	case record.IsSuspended(), record.hasFailedPiece(pending.Challenge):
		// After a disk has hung, neither failures beyond MaxFailures nor a second lost mark could be withdrawn.
		return OutcomeUnanswered
	case pending.OnlineAge >= policy.Overdue && pending.SelectiveAttempts >= SelectiveAttemptLimit:
		return OutcomeWithheld
	default:
		return OutcomeUnanswered
	}
}

// RecordRepeat records an attempt at the pending challenge id, with the outcome from
// ClassifyRetry, or at a challenge of a verdict or a withdrawable failure. It has no effect on another id.
func (record *Record) RecordRepeat(policy *Policy, id ChallengeID, attempt Attempt) {
	if attempt.Outcome == OutcomeVoid {
		return
	}
	pending := record.FindPending(id)
	if pending == nil {
		record.recordRecheck(policy, id, attempt)
		return
	}
	if attempt.leavesPending() {
		record.advancePending(policy, pending, attempt)
		return
	}
	challenge := pending.Challenge
	passedNothing := pending.SelectiveAttempts == 0
	record.Pending = slices.DeleteFunc(record.Pending, func(other PendingChallenge) bool { return other.ID == id })
	record.closeChallenge(policy, challenge, attempt)
	// Exit and repair can remove an unresponsive node's pieces before it owes enough
	// challenges to violate another rule.
	if attempt.Outcome == OutcomeDeadlineExceeded && passedNothing && record.Status == StatusGood {
		record.setStatus(StatusSuspended, attempt.Time,
			"no challenge was answered during "+policy.Deadline.String()+" online")
	}
}

func (record *Record) advancePending(policy *Policy, pending *PendingChallenge, attempt Attempt) {
	step := policy.limitClockStep(attempt.Time.Sub(pending.LastAttemptAt), attempt.NodeOnline)
	passedOthers := record.Passed > pending.PassedAtLastAttempt
	pending.LastAttemptAt = attempt.Time
	pending.PassedAtLastAttempt = record.Passed
	pending.MarkedLost = pending.MarkedLost || attempt.Outcome.IsFailure()
	if attempt.LacksOnlyWorkersRoute {
		pending.Overdue = false
	}
	if !attempt.Attributable {
		return
	}
	pending.Attributed = true
	pending.Age += step
	if attempt.NodeOnline {
		pending.OnlineAge += step
		pending.Overdue = pending.Overdue || pending.Age >= policy.Overdue
		if passedOthers {
			pending.SelectiveAttempts++
		}
	}
	if pending.Age >= policy.AbsenceLimit {
		record.DisqualifyWithoutVerdict(policy, attempt.Time, "a challenge was unanswered for "+policy.AbsenceLimit.String())
	}
}

func (record *Record) closeChallenge(policy *Policy, challenge Challenge, attempt Attempt) {
	switch {
	case attempt.Outcome == OutcomePassed:
		record.recordPass(policy, challenge, attempt.Time)
	case attempt.Outcome.IsFailure():
		record.recordFailure(policy, challenge, attempt)
	}
}

func (record *Record) countPass(policy *Policy, now clustertime.Time) {
	record.Passed++
	if policy.FeatureVersion >= feature.Version2 {
		record.LastPassAt = now
	}
}

func (record *Record) recordPass(policy *Policy, challenge Challenge, now clustertime.Time) {
	record.countPass(policy, now)
	if challenge.Directed || !record.IsAudited(policy.FeatureVersion) {
		return
	}
	record.Score = max(0, record.Score-PassWeight)
	if record.IsSuspended() {
		return
	}
	if record.RandomPassed == 0 {
		record.FirstPassAt = now
	}
	record.RandomPassed++
	if record.Score == 0 && record.RandomPassed >= policy.VettingPasses &&
		now.Sub(record.FirstPassAt) >= policy.VettingPeriod {
		record.Vetted = true
	}
}

func (record *Record) hasFailedPiece(challenge Challenge) bool {
	return slices.ContainsFunc(record.Failures, func(failure Failure) bool {
		return !failure.Cleared && failure.Piece == challenge.Piece && failure.Generation == challenge.Generation
	})
}

// recordFailure counts a piece once, however many challenges name it.
func (record *Record) recordFailure(policy *Policy, challenge Challenge, attempt Attempt) {
	if record.hasFailedPiece(challenge) {
		return
	}
	record.Failed++
	record.evictFailure(policy, challenge.Directed)
	record.Failures = append(record.Failures, Failure{
		Challenge: challenge, Time: attempt.Time, Cause: attempt.Outcome, PieceCount: attempt.PieceCount,
	})
	if !challenge.Directed {
		record.Score += FailureWeight
	}
	if record.Status != StatusGood {
		return
	}
	if reason := record.findViolation(policy, ScoreLimit, attempt.Time); reason != "" {
		record.setStatus(StatusSuspended, attempt.Time, reason)
	}
}
