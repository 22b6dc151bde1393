package rebuild

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// A call is small enough that a customer's call behind it waits about a millisecond.
	maxCallPieces = 512
	maxCallBytes  = 1 << 20
)

// pieceRef names one piece of a job.
type pieceRef struct {
	job    *job
	number ids.PieceNumber
	// outputIndex is set for a put.
	outputIndex uint8
}

// transfer is one call to one node.
type transfer struct {
	call      piecerpc.Call
	node      *fleet.Node
	pieces    []pieceRef
	byteCount int64
	// precedingBytes is the size of the round's earlier transfers to the same node.
	precedingBytes int64
	startedAt      time.Time
	isStraggling   bool
	// reservation is nil unless the exchange has a window.
	reservation *bandwidth.Reservation
}

func (current *transfer) getDuration(base time.Duration, bytesPerSecond int64) time.Duration {
	return base + time.Duration(current.precedingBytes+current.byteCount)*time.Second/time.Duration(bytesPerSecond)
}

// countTraffic adds the bytes of the pieces to a counter of their leases. All cores share
// those counters, so each run of pieces with one lease is added at once.
func (current *transfer) countTraffic(getCounter func(*lease) *atomic.Uint64) {
	var byteCount uint64
	for index, piece := range current.pieces {
		byteCount += uint64(piece.job.layout.PieceLength)
		if index+1 == len(current.pieces) || current.pieces[index+1].job.lease != piece.job.lease {
			getCounter(piece.job.lease).Add(byteCount)
			byteCount = 0
		}
	}
}

// completeCall reports whether the call succeeded. exchange.close cancels it, which is
// cheaper than a context registration per call.
func (current *transfer) completeCall(pool *piecerpc.Pool) bool {
	// The window must not see the worker's own delays before and after the call.
	sentAt := time.Now()
	if pool.Do(context.Background(), &current.call) != nil {
		current.reservation.Release(0)
		return false
	}
	current.reservation.Release(time.Since(sentAt))
	return true
}

// transferPlan groups pieces into as few transfers per node as the limits allow.
type transferPlan struct {
	byteLimit int64
	// open is the last transfer of each node, indexed by alias.
	open      []*transfer
	transfers []*transfer
}

func newTransferPlan(nodes *fleet.Table, bandwidthLimit int64) *transferPlan {
	plan := &transferPlan{byteLimit: maxCallBytes, open: make([]*transfer, nodes.GetAliasLimit())}
	if bandwidthLimit != 0 {
		plan.byteLimit = min(plan.byteLimit, bandwidth.GetLeaseSize(bandwidthLimit))
	}
	return plan
}

func (plan *transferPlan) addPiece(node *fleet.Node, piece pieceRef) {
	byteCount := int64(piece.job.layout.PieceLength)
	last := plan.open[node.Alias]
	if last == nil || len(last.pieces) == maxCallPieces || last.byteCount+byteCount > plan.byteLimit {
		next := &transfer{node: node}
		if last != nil {
			next.precedingBytes = last.precedingBytes + last.byteCount
		}
		last, plan.open[node.Alias] = next, next
		plan.transfers = append(plan.transfers, next)
	}
	last.pieces = append(last.pieces, piece)
	last.byteCount += byteCount
}
