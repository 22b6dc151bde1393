package verify

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/merkle"
	"github.com/nimbara/nimbara/internal/order"
	"github.com/nimbara/nimbara/internal/piecerpc"
)

const (
	// batchBytes is the size at which a call takes no further piece.
	batchBytes = 1 << 20
	// orderLifetime only has to outlast one call and the error of the time estimate.
	orderLifetime = time.Hour
	// offlineTimeoutDivisor shortens the handshake timeout for a node that is already offline.
	offlineTimeoutDivisor = 5
	// retryDelay outlasts the pool's cache of failed dials.
	retryDelay = 600 * time.Millisecond
)

// nodeState serializes the calls to one node, so that a frozen node costs its
// timeouts once and holds the memory of at most one call.
type nodeState struct {
	mutex         sync.Mutex
	isUnreachable bool
}

func (run *verifier) getNodeState(alias ids.NodeAlias) *nodeState {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.nodes[alias] == nil {
		run.nodes[alias] = &nodeState{}
	}
	return run.nodes[alias]
}

// readNode sets the outcomes of reads. It fails only for a fault of this process.
func (run *verifier) readNode(ctx context.Context, node *fleet.Node, reads []pieceRead) error {
	state := run.getNodeState(node.Alias)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for len(reads) > 0 && !state.isUnreachable {
		count, byteCount := run.measureBatch(reads)
		err := run.readBatch(ctx, node, reads[:count], byteCount)
		if err != nil && ctx.Err() == nil && node.Facts.IsReachable() {
			time.Sleep(retryDelay)
			err = run.readBatch(ctx, node, reads[:count], byteCount)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if errors.Is(err, piecerpc.ErrLocal) {
			return fmt.Errorf("read from node %s: %w", node.ID, err)
		}
		state.isUnreachable = err != nil
		reads = reads[count:]
	}
	return nil
}

// measureBatch returns the number of reads in the next call, and their size.
func (run *verifier) measureBatch(reads []pieceRead) (count int, byteCount int64) {
	for count < min(len(reads), piecerpc.MaxItems) && byteCount < batchBytes {
		size := reads[count].segment.GetPieceSize()
		if run.config.FirstShareOnly {
			size = min(size, reads[count].segment.GetShareSize()+merkle.MaxProofSize)
		}
		byteCount += int64(size) + merkle.PathSize
		count++
	}
	return count, byteCount
}

func (run *verifier) readBatch(ctx context.Context, node *fleet.Node, reads []pieceRead, byteCount int64) error {
	call := &piecerpc.Call{Node: piecerpc.Node{ID: node.ID, Address: node.Address}, Priority: piecerpc.Background}
	// Connecting first keeps the nodes that never answer from occupying the memory limit.
	if err := run.connectNode(ctx, call.Node, node.Facts); err != nil {
		return err
	}
	if err := run.memory.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer run.memory.Release(byteCount)

	keys, expiry := run.config.Cluster.GetKeyring(), run.config.Cluster.GetControlTime().Add(orderLifetime)
	call.Gets = make([]piecerpc.GetItem, len(reads))
	for index, read := range reads {
		call.Gets[index].Order = order.Order{
			Action:     order.ActionGet,
			Piece:      ids.PieceID{Segment: read.segment.GetID(), Number: read.number},
			SizeLimit:  read.segment.GetPieceSize(),
			Expiry:     expiry,
			KeyVersion: node.KeyVersion,
		}
		if run.config.FirstShareOnly {
			call.Gets[index].StripeCount = 1
		}
		keys.SignOrder(node.ID, &call.Gets[index].Order)
	}
	callContext, cancel := context.WithTimeout(ctx, run.config.NodeTimeout)
	defer cancel()
	if err := run.config.Pool.Do(callContext, call); err != nil {
		return err
	}
	defer call.Release()
	for index, read := range reads {
		*read.outcome = run.classifyResult(read, call.GetResults[index])
	}
	return nil
}

func (run *verifier) connectNode(ctx context.Context, node piecerpc.Node, facts fleet.Facts) error {
	timeout := run.config.NodeTimeout
	if !facts.IsReachable() {
		timeout /= offlineTimeoutDivisor
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return run.config.Pool.Connect(ctx, node)
}

func (run *verifier) classifyResult(read pieceRead, result piecerpc.GetResult) pieceOutcome {
	switch result.Status {
	case piecerpc.StatusOK:
		geometry := merkle.Geometry{PieceLength: int(read.segment.GetPieceSize()), ShareSize: int(read.segment.GetShareSize())}
		stripes := geometry.GetFullRange()
		if run.config.FirstShareOnly {
			stripes.Count = 1
		}
		if merkle.VerifyRange(read.segment.GetRoot(), geometry, read.number, stripes, result.Data, result.Proof) != nil {
			return pieceCorrupt
		}
		return pieceVerified
	case piecerpc.StatusNotFound:
		return pieceMissing
	case piecerpc.StatusCorrupt:
		return pieceCorrupt
	default:
		return pieceUnread
	}
}
