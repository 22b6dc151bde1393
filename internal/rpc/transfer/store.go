package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// quorumPieces is the number of receipts at which the grace period starts.
	// It is above the repair threshold, and reachable without any one region.
	quorumPieces = 60
	// The grace period is as long as the time to the quorum, within these bounds.
	minGrace = 2 * time.Millisecond
	maxGrace = 5 * time.Second

	// With the minimum reached at time t and no quorum, pending puts get a
	// replacement after replacementFactor*t, and the upload stops waiting after
	// timeoutFactor*t.
	replacementFactor   = 2
	minReplacementDelay = 10 * time.Millisecond
	timeoutFactor       = 10
	minQuorumTimeout    = 2 * time.Second

	// maxPutCount bounds the puts of one segment, replacements included.
	maxPutCount = 3 * ids.TotalPieces
	// maxSelectionCount bounds the requests for other nodes.
	maxSelectionCount = 16

	// After the commit, puts continue for twice the time so far, within these bounds.
	minLateWindow = time.Second
	maxLateWindow = 10 * time.Second
)

// StoreRequest describes the upload of one segment.
type StoreRequest struct {
	Begin *metadatapb.BeginSegmentResponse
	// Plaintext is not referenced after NewStore returns.
	Plaintext []byte
	// MaxPieces, if not 0, stores only that many random pieces and waits for all of them.
	MaxPieces int
	Resolve   Resolver
	// SelectNodes completes request with the bucket and the key, and sends it.
	SelectNodes func(ctx context.Context, request *metadatapb.SelectMoreNodesRequest) (*metadatapb.Orders, error)
}

// pieceWrite is one put.
type pieceWrite struct {
	call   piecerpc.Call
	items  [1]piecerpc.PutItem
	target assignment
	state  writeState
}

type writeState uint8

const (
	writePending writeState = iota
	writeStored
	writeFailed
)

// Store is the upload of one segment. Its methods are called in this order, not
// concurrently: Send, then CollectLateReceipts if the commit succeeded, then Close.
type Store struct {
	engine    *Engine
	request   StoreRequest
	id        ids.SegmentID
	encoded   *segment.Encoded
	startedAt time.Time
	// quorumLatency is 0 until the quorum is reached.
	quorumLatency time.Duration
	// sendDeadline leaves a quarter of the ticket's lifetime for the commit.
	sendDeadline time.Time

	writes []*pieceWrite
	done   chan *piecerpc.Call
	// numbers lists the pieces to store.
	numbers        []ids.PieceNumber
	isConfirmed    [ids.TotalPieces]bool
	pendingCounts  [ids.TotalPieces]int
	confirmedCount int
	quorum         int
	selectionCount int
	lastFailure    error
	// receipts holds those that have not been returned yet.
	receipts *metadatapb.Receipts
}

// NewStore encodes the segment. The caller must close the result.
func (engine *Engine) NewStore(request StoreRequest) (*Store, error) {
	sendDeadline := time.Now().Add(time.Duration(request.Begin.GetTimeoutNanos()) / 4 * 3)
	id, err := ids.SegmentIDFromBytes(request.Begin.GetSegmentId())
	if err != nil {
		return nil, err
	}
	key, err := parseKey(request.Begin.GetSegmentKey())
	if err != nil {
		return nil, fmt.Errorf("segment %s: %w", id, err)
	}
	encoded, err := segment.Encode(key, id, request.Plaintext)
	if err != nil {
		return nil, err
	}
	request.Plaintext = nil
	return &Store{
		engine: engine, request: request, id: id, encoded: encoded, sendDeadline: sendDeadline,
		done: make(chan *piecerpc.Call, maxPutCount), receipts: &metadatapb.Receipts{},
	}, nil
}

// Send puts the pieces, and returns the message to commit once all have answered
// or the quorum and its grace period have passed. It returns
// objecterror.ErrTooFewPieces with fewer than ids.MinimumCommitPieces receipts.
func (store *Store) Send(ctx context.Context) (*metadatapb.UploadedSegment, error) {
	store.engine.transferCount.Add(1)
	defer store.engine.transferCount.Add(-1)
	assignments, err := store.engine.parseOrders(ctx, store.request.Resolve, order.ActionPut, store.id, store.request.Begin.GetOrders())
	if err != nil {
		return nil, err
	}
	store.quorum = min(quorumPieces, len(assignments))
	if store.request.MaxPieces > 0 {
		rand.Shuffle(len(assignments), func(left, right int) { assignments[left], assignments[right] = assignments[right], assignments[left] })
		store.quorum = min(store.request.MaxPieces, len(assignments))
		assignments = assignments[:store.quorum]
	}
	for _, target := range assignments {
		store.numbers = append(store.numbers, target.order.Piece.Number)
	}
	store.startedAt = time.Now()
	store.startWrites(assignments)
	if store.waitForQuorum(ctx) {
		store.quorumLatency = time.Since(store.startedAt)
		store.waitForGrace(ctx)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if store.confirmedCount < ids.MinimumCommitPieces {
		return nil, fmt.Errorf("%w: %d of %d puts of segment %s succeeded, expected at least %d; last failure: %s",
			objecterror.ErrTooFewPieces, store.confirmedCount, len(store.writes), store.id, ids.MinimumCommitPieces, fmt.Sprint(store.lastFailure))
	}
	return store.takeReceipts(), nil
}

// waitForQuorum replaces failed and stalled puts, and reports whether the quorum was reached.
func (store *Store) waitForQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithDeadline(ctx, store.sendDeadline)
	defer cancel()
	var replacementTimer, quorumTimer <-chan time.Time
	var replacementDelay time.Duration
	canReplaceFailures := true
	for store.confirmedCount < store.quorum {
		if canReplaceFailures && len(store.done) == 0 && store.confirmedCount+store.countPendingPieces() < store.quorum {
			canReplaceFailures = store.replaceWrites(ctx, false)
			continue
		}
		if store.countPendingPieces() == 0 && len(store.done) == 0 {
			return false
		}
		if quorumTimer == nil && store.confirmedCount >= ids.MinimumCommitPieces {
			elapsed := time.Since(store.startedAt)
			replacementDelay = max(minReplacementDelay, replacementFactor*elapsed)
			replacementTimer, quorumTimer = time.After(replacementDelay), time.After(max(minQuorumTimeout, timeoutFactor*elapsed))
		}
		select {
		case call := <-store.done:
			store.handleResult(store.writes[call.Tag])
		case <-replacementTimer:
			if store.drainResults(); store.confirmedCount < store.quorum {
				store.replaceWrites(ctx, true)
			}
			replacementDelay *= 2
			replacementTimer = time.After(replacementDelay)
		case <-quorumTimer:
			store.drainResults()
			return false
		case <-ctx.Done():
			store.lastFailure = fmt.Errorf("%d puts were unanswered after %s", store.countPendingPieces(), time.Since(store.startedAt).Round(time.Millisecond))
			return false
		}
	}
	return true
}

// waitForGrace does not wait for nodes that left an earlier put unanswered or
// answered it slowly. Their receipts are added after the commit.
func (store *Store) waitForGrace(ctx context.Context) {
	timer := time.NewTimer(min(max(store.quorumLatency, minGrace), maxGrace, time.Until(store.sendDeadline)))
	defer timer.Stop()
	defer store.drainResults()
	for store.hasResponsivePendingWrite() {
		select {
		case call := <-store.done:
			store.handleResult(store.writes[call.Tag])
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// HasPendingPieces reports whether CollectLateReceipts could return any.
func (store *Store) HasPendingPieces() bool { return store.countPendingPieces() > 0 }

// CollectLateReceipts lets the remaining puts finish, until a short timeout, the
// end of ctx or the closing of interrupt. It returns their receipts, or nil.
func (store *Store) CollectLateReceipts(ctx context.Context, interrupt <-chan struct{}) *metadatapb.UploadedSegment {
	ctx, cancel := context.WithTimeout(ctx, min(max(2*time.Since(store.startedAt), minLateWindow), maxLateWindow))
	defer cancel()
	for ctx.Err() == nil && store.HasPendingPieces() {
		select {
		case call := <-store.done:
			store.handleResult(store.writes[call.Tag])
		case <-interrupt:
			cancel()
		case <-ctx.Done():
		}
	}
	store.drainResults()
	now := store.engine.getMonotonicTime()
	for _, write := range store.writes {
		if write.state == writePending && !store.isConfirmed[write.target.order.Piece.Number] {
			write.target.latency.recordPut(now, false)
		}
	}
	if len(store.receipts.GetPieceNumbers()) == 0 {
		return nil
	}
	return store.takeReceipts()
}

// Close cancels the remaining puts and releases the pieces.
func (store *Store) Close() {
	for _, write := range store.writes {
		if write.state == writePending {
			write.call.Cancel()
		}
	}
	store.encoded.Release()
}

func (store *Store) takeReceipts() *metadatapb.UploadedSegment {
	receipts := store.receipts
	store.receipts = &metadatapb.Receipts{}
	return &metadatapb.UploadedSegment{
		Ticket: store.request.Begin.GetTicket(), Size: uint32(store.encoded.Layout.PlaintextSize), Root: store.encoded.Root[:], Receipts: receipts,
	}
}

func (store *Store) drainResults() {
	for len(store.done) > 0 {
		store.handleResult(store.writes[(<-store.done).Tag])
	}
}

func (store *Store) handleResult(write *pieceWrite) {
	number := write.target.order.Piece.Number
	store.pendingCounts[number]--
	if !errors.Is(write.call.Err, piecerpc.ErrLocal) {
		write.target.latency.recordPut(store.engine.getMonotonicTime(), write.call.Err == nil)
		write.target.latency.recordPutLatency(time.Since(store.startedAt), store.quorumLatency)
	}
	if err := write.checkReceipt(); err != nil {
		write.state, store.lastFailure = writeFailed, err
		return
	}
	write.state = writeStored
	if store.isConfirmed[number] {
		return // Garbage collection removes the second copy.
	}
	store.isConfirmed[number] = true
	store.confirmedCount++
	receipts, receipt := store.receipts, &write.call.PutResults[0].Receipt
	receipts.PieceNumbers = append(receipts.PieceNumbers, byte(number))
	receipts.Aliases = append(receipts.Aliases, write.target.alias)
	receipts.KeyVersions = append(receipts.KeyVersions, uint32(receipt.KeyVersion))
	receipts.Macs = append(receipts.Macs, receipt.MAC[:]...)
}
