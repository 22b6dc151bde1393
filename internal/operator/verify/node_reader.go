package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// batchBytes is the size at which a batch takes no further piece.
	batchBytes = 1 << 20
	// offlineTimeoutDivisor shortens the handshake timeout for a node that is already offline.
	offlineTimeoutDivisor = 5
	// maxAttempts calls that time out last longer than the cluster takes to mark a
	// frozen node offline.
	maxAttempts = 5
	// An online node that failed all attempts is skipped, or if it answers is not retried, for skipFactor retry delays.
	skipFactor = 60
	// busyTimeout is as long as a download waits for a busy holder. It has its own retries, so no attempt follows it.
	busyTimeout = time.Minute
)

// errRefused reports a call in which the node answered that it cannot serve some pieces.
var errRefused = errors.New("node did not serve a piece")

// nodeState serializes the calls to one node, so that a frozen node costs its
// timeouts once and holds the memory of at most one batch.
type nodeState struct {
	mutex sync.Mutex
	// isFailing is set while the last batch failed. The next then gets one attempt.
	isFailing bool
	// retryAfter follows the last batch that failed all attempts. Until then each batch gets one attempt, so a node
	// that serves only some batches does not cost the retry delays for each of the others.
	retryAfter time.Time
	// skipUntil is set while the last batch had no answer.
	skipUntil time.Time

	// lastError is the last failure that left a piece unread. verifier.mutex guards it and wasUnreachable.
	lastError      string
	wasUnreachable bool
}

func (state *nodeState) isSkipped(facts fleet.Facts) bool {
	return !state.skipUntil.IsZero() && (!facts.IsReachable() || time.Now().Before(state.skipUntil))
}

func (run *verifier) getNode(alias ids.NodeAlias) *fleet.Node {
	view, _ := run.config.Cluster.GetView()
	return view.Nodes.GetNode(alias)
}

func (run *verifier) getNodeState(alias ids.NodeAlias) *nodeState {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.nodes[alias] == nil {
		run.nodes[alias] = &nodeState{isFailing: run.config.HasFailed != nil && run.config.HasFailed(alias)}
	}
	return run.nodes[alias]
}

// readNode sets the outcomes of reads. It fails only for a fault of this process.
func (run *verifier) readNode(ctx context.Context, alias ids.NodeAlias, reads []pieceRead) error {
	state := run.getNodeState(alias)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := run.nodePermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer run.nodePermits.Release(1)
	for len(reads) > 0 {
		node := run.getNode(alias)
		if node == nil || state.isSkipped(node.Facts) {
			return nil
		}
		attemptLimit := maxAttempts
		if state.isFailing || time.Now().Before(state.retryAfter) {
			attemptLimit = 1
		}
		count, byteCount := run.measureBatch(reads)
		var err error
		isAdmitted := run.config.DelayBudget.RunCall(alias, func() {
			err = run.readWithRetries(ctx, node, reads[:count], byteCount, attemptLimit)
		})
		if !isAdmitted {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if errors.Is(err, piecerpc.ErrLocal) {
			return fmt.Errorf("read from node %s: %w", node.ID, err)
		}
		state.isFailing = err != nil
		if err != nil && attemptLimit > 1 {
			state.retryAfter = time.Now().Add(skipFactor * run.config.RetryDelay)
		}
		state.skipUntil = time.Time{}
		if err != nil && !errors.Is(err, errRefused) {
			state.skipUntil = time.Now().Add(skipFactor * run.config.RetryDelay)
		}
		if err != nil {
			run.recordFailure(state, err)
		}
		reads = reads[count:]
	}
	return nil
}

func (run *verifier) recordFailure(state *nodeState, err error) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	state.lastError = err.Error()
	state.wasUnreachable = state.wasUnreachable || !errors.Is(err, errRefused)
}

// readWithRetries repeats the unread part of reads, and returns the last failure. It
// reorders reads.
func (run *verifier) readWithRetries(
	ctx context.Context, node *fleet.Node, reads []pieceRead, byteCount int64, attemptLimit int,
) error {
	for attempt := 1; ; attempt++ {
		err := run.readBatch(ctx, node, reads, byteCount)
		if err == nil || attempt == attemptLimit || errors.Is(err, piecerpc.ErrLocal) || errors.Is(err, piecerpc.ErrBusy) ||
			!run.getNode(node.Alias).Facts.IsReachable() {
			return err
		}
		if err := poll.SleepFor(ctx, poll.GetBackoffDelay(attempt-1, run.config.RetryDelay, time.Minute)); err != nil {
			return err
		}
		// The node may have moved or rotated its key.
		node = run.getNode(node.Alias)
		run.config.Pool.ExpireDialFailure(node.ID)
		reads = slices.DeleteFunc(reads, func(read pieceRead) bool { return *read.outcome != pieceUnread })
	}
}

func (run *verifier) isFirstShareEnough(read pieceRead) bool {
	needsAllShares := run.config.NeedsAllShares
	return run.config.FirstShareOnly && (needsAllShares == nil || !needsAllShares(*read.segment, read.number))
}

// measureBatch returns the number of reads in the next batch, and their size.
func (run *verifier) measureBatch(reads []pieceRead) (count int, byteCount int64) {
	for count < min(len(reads), piecerpc.MaxItems) && byteCount < batchBytes {
		size := reads[count].segment.GetPieceSize()
		if run.isFirstShareEnough(reads[count]) {
			size = min(size, reads[count].segment.GetShareSize()+merkle.MaxProofSize)
		}
		byteCount += int64(size) + merkle.PathSize
		count++
	}
	return count, byteCount
}

func (run *verifier) readBatch(ctx context.Context, node *fleet.Node, reads []pieceRead, byteCount int64) error {
	// Connecting first keeps the nodes that never answer from occupying the memory limit.
	if err := run.connectNode(ctx, piecerpc.Node{ID: node.ID, Address: node.Address}, node.Facts); err != nil {
		return err
	}
	if err := run.memory.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer run.memory.Release(byteCount)

	session := run.scheduler.NewSession(transfer.SessionConfig{
		Priority:    piecerpc.Background,
		IdleTimeout: run.config.NodeTimeout,
		BusyTimeout: busyTimeout,
	})
	defer session.Close()
	ranges := run.splitReads(node, reads)
	session.AddReads(ranges...)
	var lastFailure error
	for pendingCount := len(ranges); pendingCount > 0; {
		events, err := session.Wait(ctx)
		if err != nil {
			return err
		}
		pendingCount -= len(events.Reads)
		for _, ended := range events.Reads {
			lastFailure = cmp.Or(ended.Tag.(*pieceProgress).addRange(ended), lastFailure)
			ended.Release()
		}
		if lastFailure != nil && !errors.Is(lastFailure, errRefused) {
			break // Each further call would wait for the same timeout.
		}
	}
	return lastFailure
}

// pieceProgress combines the ranges of one piece.
type pieceProgress struct {
	segment         transfer.Segment
	holders         [1]transfer.Holder
	outcome         *pieceOutcome
	unverifiedCount int
}

func (run *verifier) splitReads(node *fleet.Node, reads []pieceRead) (ranges []*transfer.Read) {
	pieces := make([]pieceProgress, len(reads))
	for index, read := range reads {
		geometry, err := merkle.NewGeometry(int(read.segment.GetPieceSize()), int(read.segment.GetShareSize()))
		if err != nil {
			*read.outcome = pieceCorrupt
			continue
		}
		stripes := geometry.GetFullRange()
		if run.isFirstShareEnough(read) {
			stripes.Count = 1
		}
		piece := &pieces[index]
		piece.segment = transfer.Segment{ID: read.segment.GetID(), Root: read.segment.GetRoot(), Geometry: geometry}
		piece.holders[0] = transfer.Holder{Node: node, Number: read.number}
		piece.outcome = read.outcome
		for _, part := range transfer.SplitStripes(stripes) {
			piece.unverifiedCount++
			ranges = append(ranges, &transfer.Read{
				Segment: &piece.segment, Stripes: part, PlannedEnd: stripes.GetEnd(),
				Holders: piece.holders[:], RequiredCount: 1, Tag: piece,
			})
		}
	}
	return ranges
}

// addRange returns the failure of a range that remains unread.
func (piece *pieceProgress) addRange(ended *transfer.Read) error {
	if ended.IsComplete() {
		piece.unverifiedCount--
		if piece.unverifiedCount == 0 {
			*piece.outcome = pieceVerified
		}
		return nil
	}
	switch failure := ended.Failures[0]; failure.Outcome {
	case transfer.OutcomeMissing:
		*piece.outcome = pieceMissing
	case transfer.OutcomeCorrupt:
		*piece.outcome = pieceCorrupt
	case transfer.OutcomeRejected:
		return fmt.Errorf("%w: %w", errRefused, failure.Err)
	default:
		return failure.Err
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
