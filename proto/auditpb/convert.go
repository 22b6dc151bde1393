package auditpb

import (
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

// Validate returns an error unless the fields have the lengths and ranges that
// GetChallenge requires.
func (stripe *Stripe) Validate() error {
	_, segmentErr := ids.SegmentIDFromBytes(stripe.GetSegmentId())
	_, rootErr := ids.HashFromBytes(stripe.GetRoot())
	if err := errors.Join(segmentErr, rootErr); err != nil {
		return err
	}
	if count := len(stripe.Aliases); len(stripe.PieceNumbers) != count || len(stripe.Generations) != count {
		return fmt.Errorf("stripe has %d aliases, %d piece numbers and %d generations, expected equal counts",
			count, len(stripe.PieceNumbers), len(stripe.Generations))
	}
	for _, number := range stripe.PieceNumbers {
		if number >= ids.TotalPieces {
			return fmt.Errorf("piece number is %d, expected less than %d", number, ids.TotalPieces)
		}
	}
	return nil
}

// GetChallenge returns the challenge of the holder at index in a valid stripe.
func (stripe *Stripe) GetChallenge(index int, id reputation.ChallengeID) reputation.Challenge {
	return reputation.Challenge{
		ID:         id,
		Piece:      ids.PieceID{Segment: ids.SegmentID(stripe.SegmentId), Number: ids.PieceNumber(stripe.PieceNumbers[index])},
		Generation: stripe.Generations[index], Root: ids.Hash(stripe.Root),
		PieceSize: stripe.PieceSize, ShareSize: stripe.ShareSize, StripeIndex: stripe.StripeIndex, Directed: stripe.Directed,
	}
}

// GetShard returns the shard of a valid stripe's segment.
func (stripe *Stripe) GetShard() ids.ShardID { return ids.SegmentID(stripe.SegmentId).Shard() }

// AddHolder appends a holder to the parallel lists.
func (stripe *Stripe) AddHolder(alias, pieceNumber, generation uint32) {
	stripe.Aliases = append(stripe.Aliases, alias)
	stripe.PieceNumbers = append(stripe.PieceNumbers, pieceNumber)
	stripe.Generations = append(stripe.Generations, generation)
}

// FilterHolders returns a copy of stripe with the holders for whose index keep
// returns true. keep is called once per holder, in order.
func (stripe *Stripe) FilterHolders(keep func(index int) bool) *Stripe {
	result := &Stripe{
		SegmentId: stripe.SegmentId, Root: stripe.Root, PieceSize: stripe.PieceSize, ShareSize: stripe.ShareSize,
		StripeIndex: stripe.StripeIndex, Directed: stripe.Directed,
	}
	for index, alias := range stripe.Aliases {
		if keep(index) {
			result.AddHolder(alias, stripe.PieceNumbers[index], stripe.Generations[index])
		}
	}
	return result
}

// NewStripe returns the stripe that has only the challenge of alias.
func NewStripe(alias ids.NodeAlias, challenge reputation.Challenge) *Stripe {
	stripe := &Stripe{
		SegmentId: challenge.Piece.Segment[:], Root: challenge.Root[:], PieceSize: challenge.PieceSize,
		ShareSize: challenge.ShareSize, StripeIndex: challenge.StripeIndex, Directed: challenge.Directed,
	}
	stripe.AddHolder(uint32(alias), uint32(challenge.Piece.Number), challenge.Generation)
	return stripe
}

// NewPiece returns the wire form of the piece id on alias.
func NewPiece(alias ids.NodeAlias, id ids.PieceID, generation uint32) *Piece {
	return &Piece{Alias: uint32(alias), SegmentId: id.Segment[:], Number: uint32(id.Number), Generation: generation}
}

// ParseID returns the validated ID of the piece.
func (piece *Piece) ParseID() (ids.PieceID, error) {
	segment, err := ids.SegmentIDFromBytes(piece.GetSegmentId())
	if err == nil && piece.Number >= ids.TotalPieces {
		err = fmt.Errorf("piece number is %d, expected less than %d", piece.Number, ids.TotalPieces)
	}
	return ids.PieceID{Segment: segment, Number: ids.PieceNumber(piece.GetNumber())}, err
}

// NewCounters returns the stored form of the counters of standing.
func NewCounters(standing *reputation.Standing) *Counters {
	return &Counters{
		Score: int64(standing.Score), Passed: standing.Passed, RandomPassed: standing.RandomPassed,
		FirstPassAt: int64(standing.FirstPassAt), Vetted: standing.Vetted,
	}
}

// CopyTo sets the corresponding fields of standing.
func (counters *Counters) CopyTo(standing *reputation.Standing) {
	standing.Score, standing.Passed = reputation.Score(counters.GetScore()), counters.GetPassed()
	standing.RandomPassed, standing.Vetted = counters.GetRandomPassed(), counters.GetVetted()
	standing.FirstPassAt = clustertime.Time(counters.GetFirstPassAt())
}

// NewHistory returns the stored form of everything in standing but its counters.
func NewHistory(standing *reputation.Standing) *History {
	history := &History{
		Failed: standing.Failed, Status: uint32(standing.Status), StatusChangedAt: int64(standing.StatusChangedAt),
		StatusReason: standing.StatusReason, ScrubReportCount: standing.ScrubReportCount, ScrubWindowStart: int64(standing.ScrubWindowStart),
	}
	for _, debt := range standing.Debts {
		history.Debts = append(history.Debts, &Debt{
			Challenge: newChallenge(debt.Challenge), OpenedAt: int64(debt.OpenedAt), LastAttemptAt: int64(debt.LastAttemptAt),
			Age: int64(debt.Age), OnlineAge: int64(debt.OnlineAge), SelectiveAttempts: debt.SelectiveAttempts,
			PassedAtLastAttempt: debt.PassedAtLastAttempt, Attributed: debt.Attributed, Overdue: debt.Overdue, MarkedLost: debt.MarkedLost,
		})
	}
	for _, failure := range standing.Failures {
		history.Failures = append(history.Failures, &Failure{
			Challenge: newChallenge(failure.Challenge), Time: int64(failure.Time), Cause: uint32(failure.Cause),
			PieceCount: failure.PieceCount, Cleared: failure.Cleared, RecheckAttempts: failure.RecheckAttempts,
		})
	}
	return history
}

// CopyTo sets the corresponding fields of standing.
func (history *History) CopyTo(standing *reputation.Standing) {
	standing.Failed, standing.Status = history.GetFailed(), reputation.Status(history.GetStatus())
	standing.StatusChangedAt, standing.StatusReason = clustertime.Time(history.GetStatusChangedAt()), history.GetStatusReason()
	standing.ScrubReportCount, standing.ScrubWindowStart = history.GetScrubReportCount(), clustertime.Time(history.GetScrubWindowStart())
	standing.Debts, standing.Failures = nil, nil
	for _, debt := range history.GetDebts() {
		standing.Debts = append(standing.Debts, reputation.Debt{
			Challenge: debt.Challenge.toChallenge(), OpenedAt: clustertime.Time(debt.OpenedAt), LastAttemptAt: clustertime.Time(debt.LastAttemptAt),
			Age: time.Duration(debt.Age), OnlineAge: time.Duration(debt.OnlineAge), SelectiveAttempts: debt.SelectiveAttempts,
			PassedAtLastAttempt: debt.PassedAtLastAttempt, Attributed: debt.Attributed, Overdue: debt.Overdue, MarkedLost: debt.MarkedLost,
		})
	}
	for _, failure := range history.GetFailures() {
		standing.Failures = append(standing.Failures, reputation.Failure{
			Challenge: failure.Challenge.toChallenge(), Time: clustertime.Time(failure.Time), Cause: reputation.Outcome(failure.Cause),
			PieceCount: failure.PieceCount, Cleared: failure.Cleared, RecheckAttempts: failure.RecheckAttempts,
		})
	}
}

func newChallenge(challenge reputation.Challenge) *Challenge {
	return &Challenge{
		Id: uint64(challenge.ID), SegmentId: challenge.Piece.Segment[:], PieceNumber: uint32(challenge.Piece.Number),
		Generation: challenge.Generation, Root: challenge.Root[:], PieceSize: challenge.PieceSize,
		ShareSize: challenge.ShareSize, StripeIndex: challenge.StripeIndex, Directed: challenge.Directed,
	}
}

func (challenge *Challenge) toChallenge() reputation.Challenge {
	result := reputation.Challenge{
		ID: reputation.ChallengeID(challenge.GetId()), Piece: ids.PieceID{Number: ids.PieceNumber(challenge.GetPieceNumber())},
		Generation: challenge.GetGeneration(), PieceSize: challenge.GetPieceSize(), ShareSize: challenge.GetShareSize(),
		StripeIndex: challenge.GetStripeIndex(), Directed: challenge.GetDirected(),
	}
	copy(result.Piece.Segment[:], challenge.GetSegmentId())
	copy(result.Root[:], challenge.GetRoot())
	return result
}
