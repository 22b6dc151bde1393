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
		ID: id,
		Piece: ids.PieceID{
			Segment: ids.SegmentID(stripe.SegmentId),
			Number:  ids.PieceNumber(stripe.PieceNumbers[index]),
		},
		Generation:       stripe.Generations[index],
		Root:             ids.Hash(stripe.Root),
		PieceSize:        stripe.PieceSize,
		ShareSize:        stripe.ShareSize,
		StripeIndex:      stripe.StripeIndex,
		ExtraStripeCount: stripe.ExtraStripeCount,
		Directed:         stripe.Directed,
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
		StripeIndex: stripe.StripeIndex, ExtraStripeCount: stripe.ExtraStripeCount, Directed: stripe.Directed,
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
		ExtraStripeCount: challenge.ExtraStripeCount,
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

// NewCounters returns the stored form of the counters of reputation.
func NewCounters(record *reputation.Record) *Counters {
	return &Counters{
		Score: int64(record.Score), Passed: record.Passed, RandomPassed: record.RandomPassed,
		FirstPassAt: int64(record.FirstPassAt), LastPassAt: int64(record.LastPassAt), Vetted: record.Vetted,
	}
}

// CopyTo sets the corresponding fields of reputation.
func (counters *Counters) CopyTo(record *reputation.Record) {
	record.Score = reputation.Score(counters.GetScore())
	record.Passed = counters.GetPassed()
	record.RandomPassed = counters.GetRandomPassed()
	record.Vetted = counters.GetVetted()
	record.FirstPassAt = clustertime.Time(counters.GetFirstPassAt())
	record.LastPassAt = clustertime.Time(counters.GetLastPassAt())
}

// NewHistory returns the stored form of everything in reputation but its counters.
func NewHistory(record *reputation.Record) *History {
	history := &History{
		Failed:           record.Failed,
		Status:           uint32(record.Status),
		StatusChangedAt:  int64(record.StatusChangedAt),
		StatusReason:     record.StatusReason,
		ScrubReportCount: record.ScrubReportCount,
		ScrubWindowStart: int64(record.ScrubWindowStart),
		ExitPieceCount:   record.ExitPieceCount,

		HasWithdrawnFailure: record.HasWithdrawnFailure,
		Sample:              newSample(&record.Sample),
	}
	for _, pending := range record.Pending {
		history.PendingChallenges = append(history.PendingChallenges, &PendingChallenge{
			Challenge:           newChallenge(pending.Challenge),
			OpenedAt:            int64(pending.OpenedAt),
			LastAttemptAt:       int64(pending.LastAttemptAt),
			Age:                 int64(pending.Age),
			OnlineAge:           int64(pending.OnlineAge),
			SelectiveAttempts:   pending.SelectiveAttempts,
			PassedAtLastAttempt: pending.PassedAtLastAttempt,
			Attributed:          pending.Attributed,
			Overdue:             pending.Overdue,
			MarkedLost:          pending.MarkedLost,
		})
	}
	for _, failure := range record.Failures {
		history.Failures = append(history.Failures, &Failure{
			Challenge: newChallenge(failure.Challenge), Time: int64(failure.Time), Cause: uint32(failure.Cause),
			PieceCount: failure.PieceCount, Cleared: failure.Cleared, RecheckAttempts: failure.RecheckAttempts,
			SlotCheckedAt: int64(failure.SlotCheckedAt), IsStoredAgain: failure.IsStoredAgain,
		})
	}
	return history
}

// CopyTo sets the corresponding fields of reputation.
func (history *History) CopyTo(record *reputation.Record) {
	record.Failed = history.GetFailed()
	record.Status = reputation.Status(history.GetStatus())
	record.StatusChangedAt = clustertime.Time(history.GetStatusChangedAt())
	record.StatusReason = history.GetStatusReason()
	record.ScrubReportCount = history.GetScrubReportCount()
	record.ScrubWindowStart = clustertime.Time(history.GetScrubWindowStart())
	record.ExitPieceCount = history.GetExitPieceCount()
	record.HasWithdrawnFailure = history.GetHasWithdrawnFailure()
	record.Sample = history.GetSample().toSample()
	record.Pending = nil
	record.Failures = nil
	for _, pending := range history.GetPendingChallenges() {
		record.Pending = append(record.Pending, reputation.PendingChallenge{
			Challenge:           pending.Challenge.toChallenge(),
			OpenedAt:            clustertime.Time(pending.OpenedAt),
			LastAttemptAt:       clustertime.Time(pending.LastAttemptAt),
			Age:                 time.Duration(pending.Age),
			OnlineAge:           time.Duration(pending.OnlineAge),
			SelectiveAttempts:   pending.SelectiveAttempts,
			PassedAtLastAttempt: pending.PassedAtLastAttempt,
			Attributed:          pending.Attributed,
			Overdue:             pending.Overdue,
			MarkedLost:          pending.MarkedLost,
		})
	}
	for _, failure := range history.GetFailures() {
		record.Failures = append(record.Failures, reputation.Failure{
			Challenge:       failure.Challenge.toChallenge(),
			Time:            clustertime.Time(failure.Time),
			Cause:           reputation.Outcome(failure.Cause),
			PieceCount:      failure.PieceCount,
			Cleared:         failure.Cleared,
			RecheckAttempts: failure.RecheckAttempts,
			SlotCheckedAt:   clustertime.Time(failure.SlotCheckedAt),
			IsStoredAgain:   failure.IsStoredAgain,
		})
	}
}

func newChallenge(challenge reputation.Challenge) *Challenge {
	return &Challenge{
		Id: uint64(challenge.ID), SegmentId: challenge.Piece.Segment[:], PieceNumber: uint32(challenge.Piece.Number),
		Generation: challenge.Generation, Root: challenge.Root[:], PieceSize: challenge.PieceSize,
		ShareSize: challenge.ShareSize, StripeIndex: challenge.StripeIndex, Directed: challenge.Directed,
		ExtraStripeCount: challenge.ExtraStripeCount,
	}
}

func (challenge *Challenge) toChallenge() reputation.Challenge {
	result := reputation.Challenge{
		ID:               reputation.ChallengeID(challenge.GetId()),
		Piece:            ids.PieceID{Number: ids.PieceNumber(challenge.GetPieceNumber())},
		Generation:       challenge.GetGeneration(),
		PieceSize:        challenge.GetPieceSize(),
		ShareSize:        challenge.GetShareSize(),
		StripeIndex:      challenge.GetStripeIndex(),
		ExtraStripeCount: challenge.GetExtraStripeCount(),
		Directed:         challenge.GetDirected(),
	}
	copy(result.Piece.Segment[:], challenge.GetSegmentId())
	copy(result.Root[:], challenge.GetRoot())
	return result
}
