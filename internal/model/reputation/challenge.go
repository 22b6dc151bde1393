package reputation

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ChallengeID identifies a challenge in the cluster. IDs are never reused.
type ChallengeID uint64

// Challenge asks a node for one share and its Merkle proof. It is self-contained:
// the answer can be verified after the segment's record has changed or is gone.
type Challenge struct {
	ID         ChallengeID
	Piece      ids.PieceID
	Generation uint32
	Root       ids.Hash
	// PieceSize and ShareSize are the geometry that Root commits to.
	PieceSize   uint32
	ShareSize   uint32
	StripeIndex uint32
	// ExtraStripeCount further shares are requested if a repair found the range wrong, because the proof of
	// a range does not identify the wrong share. It exists from feature.Version3 on.
	ExtraStripeCount uint32
	// Directed is set if a report chose the piece. Only randomly drawn challenges
	// change the score or count toward vetting.
	Directed bool
}

// Outcome is the result of one attempt at a challenge. The values are part of the
// stored format.
type Outcome uint8

const (
	// OutcomeVoid means that the record no longer listed the piece when the
	// challenge was issued, or that no attempt was made.
	OutcomeVoid Outcome = iota
	// OutcomePassed means that the share had a valid proof.
	OutcomePassed
	// OutcomeUnanswered covers timeouts, refused connections, rejected orders and
	// every unclassified error. The challenge becomes pending.
	OutcomeUnanswered
	// OutcomeNotFound means that the node said it lacks the piece.
	OutcomeNotFound
	// OutcomeInvalidProof means that the share did not verify against the root.
	OutcomeInvalidProof
	// OutcomeDeadlineExceeded means that a pending challenge reached Policy.Deadline.
	OutcomeDeadlineExceeded
	// OutcomeWithheld means that an overdue pending challenge reached SelectiveAttemptLimit.
	OutcomeWithheld
)

// IsFailure reports whether the outcome marks the slot lost and counts against
// the node.
func (outcome Outcome) IsFailure() bool { return outcome >= OutcomeNotFound }

func (outcome Outcome) isExpiry() bool {
	return outcome == OutcomeDeadlineExceeded || outcome == OutcomeWithheld
}

func (outcome Outcome) String() string {
	names := [...]string{"void", "passed", "unanswered", "not_found", "invalid_proof", "deadline_exceeded", "withheld"}
	if int(outcome) < len(names) {
		return names[outcome]
	}
	return fmt.Sprintf("outcome_%d", outcome)
}

// Attempt is one try at a challenge, with its circumstances.
type Attempt struct {
	Outcome Outcome
	Time    clustertime.Time
	// NodeOnline is whether the node was sending heartbeats.
	NodeOnline bool
	// Attributable is whether a timeout is the node's fault: the worker reached
	// another node in the same round, and the circuit breaker is closed.
	Attributable bool
	// BreakerOpen is whether the circuit breaker is open. A failure then marks the slot lost but
	// remains a pending challenge, and counts only if it recurs after the circuit breaker is closed.
	BreakerOpen bool
	// LacksOnlyWorkersRoute is whether an unserving node has proven the share to a coordinator. It clears PendingChallenge.Overdue.
	LacksOnlyWorkersRoute bool
	// PieceCount is the number of pieces that the node holds.
	PieceCount int64
}

func (attempt Attempt) leavesPending() bool {
	return attempt.Outcome == OutcomeUnanswered || attempt.BreakerOpen && attempt.Outcome.IsFailure()
}

// PendingChallenge is a challenge that the node has not answered.
type PendingChallenge struct {
	Challenge
	OpenedAt      clustertime.Time
	LastAttemptAt clustertime.Time
	// Age and OnlineAge advance only across attributable unanswered attempts.
	// Invariant: OnlineAge <= Age.
	Age, OnlineAge time.Duration
	// SelectiveAttempts counts the unanswered attempts before each of which the node
	// had passed another challenge since the previous one.
	SelectiveAttempts uint32
	// PassedAtLastAttempt is Record.Passed at LastAttemptAt.
	PassedAtLastAttempt uint64
	// Attributed is set by the first attributable unanswered attempt. Only such a
	// pending challenge contains the node, so a disconnected worker cannot stop uploads.
	Attributed bool
	// Overdue is set by an attributable attempt that the node, while online, leaves
	// unanswered at an Age of at least Policy.Overdue.
	Overdue bool
	// MarkedLost is set by a failure under an open circuit breaker. A pass then clears the slot.
	MarkedLost bool
}

// GetAge returns the Age that an attributable attempt at now would leave for an offline node.
func (pending *PendingChallenge) GetAge(policy *Policy, now clustertime.Time) time.Duration {
	return pending.Age + policy.limitClockStep(now.Sub(pending.LastAttemptAt), false)
}

// Failure is the evidence of one failed piece.
type Failure struct {
	Challenge
	Time  clustertime.Time
	Cause Outcome
	// PieceCount is the number of pieces that the node held at Time.
	PieceCount int64
	// Cleared is set by a later valid proof or by an operator.
	Cleared bool
	// RecheckAttempts counts the attempts at it for the current verdict.
	RecheckAttempts uint32
	// IsStoredAgain is whether repair had stored the piece on the node again when a sample was sealed. A proof
	// then does not clear the failure.
	IsStoredAgain bool
	// SlotCheckedAt is a stored field of feature.Version3.
	SlotCheckedAt clustertime.Time
}
