package challenge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// retryDelay separates the requests of an extended challenge.
const retryDelay = 250 * time.Millisecond

// pieceRead is a validated auditpb.PieceChallenge.
type pieceRead struct {
	node     fleet.Node
	order    order.Order
	root     ids.Hash
	geometry merkle.Geometry
	stripes  merkle.StripeRange
	// plannedEnd is the last result of drawPlannedEnd.
	plannedEnd int
}

// drawPlannedEnd returns the transfer.Read.PlannedEnd of the next range. It is that of a short, a partial or a whole
// download, so that a node cannot neglect any of them.
func (read *pieceRead) drawPlannedEnd(stripes merkle.StripeRange) int {
	if read.plannedEnd >= stripes.GetEnd() {
		return read.plannedEnd
	}
	remainingCount := read.geometry.GetStripeCount() - stripes.GetEnd()
	readAheadCounts := [...]int{0, rand.N(remainingCount + 1), remainingCount}
	read.plannedEnd = stripes.GetEnd() + readAheadCounts[rand.N(len(readAheadCounts))]
	return read.plannedEnd
}

func parsePieceChallenge(challenge *auditpb.PieceChallenge) (*pieceRead, error) {
	nodeID, nodeErr := ids.NodeIDFromBytes(challenge.NodeId)
	root, rootErr := ids.HashFromBytes(challenge.Root)
	piece, pieceErr := (&auditpb.Piece{SegmentId: challenge.SegmentId, Number: challenge.PieceNumber}).ParseID()
	geometry, geometryErr := merkle.NewGeometry(int(challenge.PieceSize), int(challenge.ShareSize))
	if err := errors.Join(nodeErr, rootErr, pieceErr, geometryErr); err != nil {
		return nil, err
	}
	if rate := challenge.MinimumBytesPerSecond; rate <= 0 {
		return nil, fmt.Errorf("minimum_bytes_per_second is %d, expected a positive value", rate)
	}
	read := &pieceRead{
		node: fleet.Node{Alias: ids.NodeAlias(challenge.Alias), ID: nodeID, Address: challenge.Address},
		order: order.Order{
			Action: order.ActionGet, Piece: piece, SizeLimit: challenge.PieceSize,
			Expiry: clustertime.Time(challenge.OrderExpiry), KeyVersion: uint16(challenge.KeyVersion),
		},
		root:     root,
		geometry: geometry,
		stripes:  merkle.StripeRange{First: int(challenge.FirstStripe), Count: int(challenge.StripeCount)},
	}
	copy(read.order.MAC[:], challenge.OrderMac)
	return read, geometry.ValidateRange(read.stripes)
}

// PieceReader executes piece challenges. A wait in this process's queues does
// not count against the node. It is safe for concurrent use.
type PieceReader struct {
	Scheduler *transfer.Scheduler
}

// ReadPiece reads the challenged piece range by range, until a range is missing, wrong or
// late. It returns an error only if the read says nothing about the node.
func (reader PieceReader) ReadPiece(
	ctx context.Context, challenge *auditpb.PieceChallenge,
) (*auditpb.PieceChallengeResult, error) {
	read, err := parsePieceChallenge(challenge)
	if err != nil {
		return nil, fmt.Errorf("piece challenge of node %d: %w", challenge.Alias, err)
	}
	_, requestedBytes := read.geometry.GetByteRange(read.stripes)
	result := &auditpb.PieceChallengeResult{
		Alias: challenge.Alias, RequestedBytes: uint64(requestedBytes), IsRouteCheck: challenge.IsRouteCheck,
		IsExtended: challenge.IsExtended,
	}
	readRange := reader.readRange
	if challenge.IsExtended {
		readRange = reader.readRangeWithRetries
	}
	remainingTime := time.Duration(challenge.ResponseTimeoutNanos)
	for _, stripes := range transfer.SplitStripes(read.stripes) {
		_, byteCount := read.geometry.GetByteRange(stripes)
		remainingTime += time.Duration(int64(byteCount) * int64(time.Second) / challenge.MinimumBytesPerSecond)
		answer := readRange(ctx, read, stripes, remainingTime)
		if answer.outcome == transfer.OutcomeLocal {
			return nil, fmt.Errorf("piece challenge of node %d: %w",
				challenge.Alias, cmp.Or(ctx.Err(), piecerpc.ErrLocal))
		}
		if answer.outcome != transfer.OutcomeOK {
			result.IsRefused = answer.isRefused
			break
		}
		remainingTime -= answer.nodeTime
		result.DurationNanos += int64(answer.nodeTime)
		result.VerifiedBytes += uint64(byteCount)
	}
	return result, nil
}

// readRangeWithRetries repeats a request that is neither served nor refused until timeout has passed.
func (reader PieceReader) readRangeWithRetries(
	ctx context.Context, read *pieceRead, stripes merkle.StripeRange, timeout time.Duration,
) answer {
	deadline := time.Now().Add(timeout)
	for {
		result := reader.readRange(ctx, read, stripes, time.Until(deadline))
		isFinal := result.outcome == transfer.OutcomeOK || result.outcome == transfer.OutcomeLocal || result.isRefused
		if isFinal || time.Until(deadline) <= retryDelay {
			return result
		}
		if poll.SleepFor(ctx, retryDelay) != nil {
			return answer{outcome: transfer.OutcomeLocal}
		}
	}
}

// readRange returns an answer whose data is no longer valid.
func (reader PieceReader) readRange(
	ctx context.Context, read *pieceRead, stripes merkle.StripeRange, timeout time.Duration,
) answer {
	ended := reader.Scheduler.RunReads(ctx, newSessionConfig(timeout), &transfer.Read{
		Segment:       &transfer.Segment{ID: read.order.Piece.Segment, Root: read.root, Geometry: read.geometry},
		Stripes:       stripes,
		PlannedEnd:    read.drawPlannedEnd(stripes),
		Holders:       []transfer.Holder{{Node: &read.node, Number: read.order.Piece.Number, Order: &read.order}},
		RequiredCount: 1,
	})
	if len(ended) == 0 {
		return answer{outcome: transfer.OutcomeLocal}
	}
	defer ended[0].Release()
	return getAnswer(ended[0])
}
