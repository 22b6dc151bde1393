package challenge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// pieceRead is a validated auditpb.PieceChallenge.
type pieceRead struct {
	node     piecerpc.Node
	order    order.Order
	root     ids.Hash
	geometry merkle.Geometry
	stripes  merkle.StripeRange
	priority piecerpc.Priority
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
		node: piecerpc.Node{ID: nodeID, Address: challenge.Address},
		order: order.Order{
			Action: order.ActionGet, Piece: piece, SizeLimit: challenge.PieceSize,
			Expiry: clustertime.Time(challenge.OrderExpiry), KeyVersion: uint16(challenge.KeyVersion),
		},
		root:     root,
		geometry: geometry,
		stripes:  merkle.StripeRange{Count: int(challenge.StripeCount)},
	}
	copy(read.order.MAC[:], challenge.OrderMac)
	return read, geometry.ValidateRange(read.stripes)
}

// PieceReader executes piece challenges. It bypasses transfer.Scheduler, because a wait in
// this process's queue must not count against the node. It is safe for concurrent use.
type PieceReader struct {
	Pool *piecerpc.Pool
	// Priority is that of most of the process's own reads.
	Priority piecerpc.Priority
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
	read.priority = reader.Priority
	_, requestedBytes := read.geometry.GetByteRange(read.stripes)
	result := &auditpb.PieceChallengeResult{
		Alias: challenge.Alias, RequestedBytes: uint64(requestedBytes), IsRouteCheck: challenge.IsRouteCheck,
	}
	deadline := time.Now().Add(time.Duration(challenge.ResponseTimeoutNanos))
	for _, stripes := range transfer.SplitStripes(read.stripes) {
		_, byteCount := read.geometry.GetByteRange(stripes)
		deadline = deadline.Add(time.Duration(int64(byteCount) * int64(time.Second) / challenge.MinimumBytesPerSecond))
		err = reader.readRange(ctx, read, stripes, deadline)
		// A node declines background reads for customers whose reads nobody reports.
		if errors.Is(err, piecerpc.ErrBusy) && read.priority == piecerpc.Background {
			read.priority = piecerpc.Foreground
			err = reader.readRange(ctx, read, stripes, deadline)
		}
		if err != nil {
			break
		}
		result.VerifiedBytes += uint64(byteCount)
	}
	if errors.Is(err, piecerpc.ErrLocal) {
		return nil, err
	}
	return result, ctx.Err()
}

func (reader PieceReader) readRange(
	ctx context.Context, read *pieceRead, stripes merkle.StripeRange, deadline time.Time,
) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	item := piecerpc.GetItem{Order: read.order, FirstStripe: uint32(stripes.First), StripeCount: uint32(stripes.Count)}
	call := &piecerpc.Call{Node: read.node, Priority: read.priority, Gets: []piecerpc.GetItem{item}}
	done := make(chan *piecerpc.Call, 1)
	reader.Pool.Start(ctx, call, done)
	<-done
	if call.Err != nil {
		return call.Err
	}
	defer call.Release()
	answer := call.GetResults[0]
	if answer.Status != piecerpc.StatusOK {
		return fmt.Errorf("get piece %s: %s", read.order.Piece, answer.Status)
	}
	return merkle.VerifyRange(read.root, read.geometry, read.order.Piece.Number, stripes, answer.Data, answer.Proof)
}
