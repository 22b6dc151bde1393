package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// quorumPieces is the number of receipts at which the grace period starts. It is the threshold of
	// background repair, and reachable without any one region. The coordinator raises it if the fastest
	// nodes could be too concentrated for the placement rules.
	quorumPieces = 60
	// The grace period is as long as the time to the quorum, between minGrace and longGrace. Beyond that it
	// is a quarter of that time, up to maxGrace.
	minGrace  = 2 * time.Millisecond
	longGrace = 100 * time.Millisecond
	maxGrace  = 5 * time.Second
	// A second log entry costs little beside large pieces, so their grace period is shorter.
	largePieceLength       = 512 << 10
	largePieceGraceDivisor = 4
	// graceMargin covers the noise in the predictions of fast nodes.
	graceMargin = 20 * time.Millisecond

	// With the minimum reached at time t and no quorum, the upload stops waiting after quorumTimeoutFactor*t:
	// for stragglers after at least minStragglerTimeout, and for other puts after at least minQuorumTimeout.
	quorumTimeoutFactor = 10
	minStragglerTimeout = 2 * time.Second
	minQuorumTimeout    = 20 * time.Second

	// After the commit, puts that make progress continue for twice the time so far, and at least
	// minLateWindow. Stragglers continue for stragglerWindow.
	minLateWindow   = 20 * time.Second
	stragglerWindow = time.Second

	// slackBytesPerSecond lets the pieces of a small upload pass those of large ones in a node's queue.
	slackBytesPerSecond = 100e6
)

type pieceCountKey struct{}

// WithPieceCount returns a context whose uploads store only pieceCount random pieces of each segment, and
// wait for all of them. The lab creates the segments of an aged fleet with it. 0 has no effect.
func WithPieceCount(ctx context.Context, pieceCount int) context.Context {
	return context.WithValue(ctx, pieceCountKey{}, pieceCount)
}

// GetSlack returns the Slack of a session that precedingSize bytes of the same object precede or accompany.
func GetSlack(precedingSize int) time.Duration {
	return getTransferTime(precedingSize, slackBytesPerSecond)
}

// StoreRequest describes the upload of one segment.
type StoreRequest struct {
	Begin *metadatapb.BeginSegmentResponse
	// Plaintext is not referenced after NewStore returns.
	Plaintext []byte
	// TargetGroup is the result of AssignTargetGroup that the request for Begin had.
	TargetGroup uint64
	Resolve     Resolver
	// SelectNodes completes request with the bucket and the key, and sends it.
	SelectNodes func(ctx context.Context, request *metadatapb.SelectMoreNodesRequest) (*metadatapb.Orders, error)
	// ReportMemory, if not nil, receives the bytes that the pieces still occupy, whenever a receipt has freed
	// one. It is called within the methods of the Store.
	ReportMemory func(size int)
}

// Store is the upload of one segment. Its methods are called in this order, not concurrently: Send, then
// SendRemaining after each refused commit, then CollectLateReceipts if a commit succeeded, then Close.
type Store struct {
	engine  *Engine
	request StoreRequest
	segment Segment
	encoded *segment.Encoded
	// batch is nil until Send has started the puts.
	batch *uploadBatch
	inbox writeInbox
	// handledEvents is storage for inbox.
	handledEvents []writeEvent
	startedAt     time.Time
	// sendDeadline leaves a quarter of the ticket's lifetime for the commit.
	sendDeadline time.Time

	puts []*piecePut
	// numbers lists the pieces to store.
	numbers        []ids.PieceNumber
	pieces         [ids.TotalPieces]pieceProgress
	confirmedCount int
	quorum         int
	// slowestPrediction is the longest predicted duration among the confirmed puts.
	slowestPrediction time.Duration
	selectionCount    int
	// ignoresSuspicion is set once replacing the puts that are only overdue or suspected has been ruled out.
	ignoresSuspicion bool
	// hasLateReplacements is set if puts started after half of the quorum, so that the upload is already slow.
	hasLateReplacements bool
	lastFailure         error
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
		engine:       engine,
		request:      request,
		segment:      Segment{ID: id, Root: encoded.Root, Geometry: encoded.Layout.Geometry},
		encoded:      encoded,
		inbox:        writeInbox{ready: make(chan struct{}, 1)},
		sendDeadline: sendDeadline,
		receipts:     newReceipts(),
	}, nil
}

func newReceipts() *metadatapb.Receipts {
	return &metadatapb.Receipts{
		PieceNumbers: make([]byte, 0, ids.TotalPieces),
		Aliases:      make([]uint32, 0, ids.TotalPieces),
		KeyVersions:  make([]uint32, 0, ids.TotalPieces),
		Macs:         make([]byte, 0, ids.TotalPieces*order.MACSize),
	}
}

// Send puts the pieces, and returns the message to commit once all have answered
// or the quorum and its grace period have passed. It returns
// objecterror.ErrTooFewPieces with fewer than ids.MinimumCommitPieces receipts.
func (store *Store) Send(ctx context.Context) (*metadatapb.UploadedSegment, error) {
	targets, err := store.parseTargets(ctx, store.request.Begin.GetOrders())
	if err != nil {
		return nil, err
	}
	store.expireBlockingDialFailures(targets)
	sufficientCount := int(store.request.Begin.GetSufficientReceiptCount())
	store.quorum = min(max(quorumPieces, sufficientCount), len(targets))
	if pieceCount, _ := ctx.Value(pieceCountKey{}).(int); pieceCount > 0 {
		rand.Shuffle(
			len(targets), func(left, right int) { targets[left], targets[right] = targets[right], targets[left] },
		)
		store.quorum = min(pieceCount, len(targets))
		targets = targets[:store.quorum]
	}
	for _, target := range targets {
		store.numbers = append(store.numbers, target.Number)
	}
	defer requesttrace.BeginSpan(ctx, requesttrace.WritePieces).End()
	store.startFirstPuts(targets)
	hasQuorum := store.waitForQuorum(ctx)
	store.traceSlowestTarget(ctx)
	if hasQuorum && !store.hasLateReplacements {
		store.waitForGrace(ctx)
	}
	store.handleEvents()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if store.confirmedCount < ids.MinimumCommitPieces {
		return nil, fmt.Errorf(
			"%w: %d of %d puts of segment %s succeeded, expected at least %d; last failure: %s",
			objecterror.ErrTooFewPieces,
			store.confirmedCount,
			len(store.puts),
			store.segment.ID,
			ids.MinimumCommitPieces,
			fmt.Sprint(store.lastFailure),
		)
	}
	return store.takeReceipts(), nil
}

// expireBlockingDialFailures ensures that no cached dial failure refuses an upload that has no spare node.
// Fewer than ids.TotalPieces targets mean that the coordinator had no further node to select.
func (store *Store) expireBlockingDialFailures(targets []Holder) {
	if len(targets) >= ids.TotalPieces {
		return
	}
	pool := store.engine.scheduler.config.Pool
	connectedCount := 0
	for _, target := range targets {
		if pool.GetConnectionStatus(target.Node.ID).State == piecerpc.Connected {
			connectedCount++
		}
	}
	if connectedCount >= ids.MinimumCommitPieces {
		return
	}
	for _, target := range targets {
		pool.ExpireDialFailure(target.Node.ID)
	}
}

// SendRemaining follows a commit of refused that had too few valid receipts, which only a coordinator can tell.
// It returns the receipts of refused with at least one more, or nil if no further put succeeds.
func (store *Store) SendRemaining(ctx context.Context, refused *metadatapb.UploadedSegment) *metadatapb.UploadedSegment {
	store.receipts = proto.CloneOf(refused.GetReceipts())
	store.quorum = len(store.numbers)
	defer requesttrace.BeginSpan(ctx, requesttrace.WritePieces).End()
	refusedCount := store.confirmedCount
	for _, put := range store.puts {
		put.suspectedAt = time.Time{} // Each is awaited now.
	}
	for {
		store.waitForQuorum(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case store.confirmedCount > refusedCount:
			return store.takeReceipts()
		case !store.HasPendingPieces(), !time.Now().Before(store.sendDeadline):
			return nil
		}
	}
}

func (store *Store) parseTargets(ctx context.Context, orders *metadatapb.Orders) ([]Holder, error) {
	return store.engine.parseOrders(ctx, store.request.Resolve, order.ActionPut, store.segment.ID, orders)
}

// waitForQuorum replaces the puts that have failed or are late, and reports whether the quorum was reached.
func (store *Store) waitForQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithDeadline(ctx, store.sendDeadline)
	defer cancel()
	var quorumTimer, stragglerTimer <-chan time.Time
	var stragglerTimeout time.Duration
	isAwaited := (*pieceProgress).isPending
	hasSpareNodes := true
	for store.confirmedCount < store.quorum {
		for hasSpareNodes && store.needsReplacements() {
			hasSpareNodes = store.replacePuts(ctx)
		}
		if store.countPieces(isAwaited) == 0 {
			return false
		}
		if quorumTimer == nil && store.confirmedCount >= ids.MinimumCommitPieces {
			timeout := quorumTimeoutFactor * time.Since(store.startedAt)
			stragglerTimeout = max(minStragglerTimeout, timeout)
			quorumTimer = time.After(max(minQuorumTimeout, timeout))
			stragglerTimer = time.After(stragglerTimeout)
		}
		if stragglerTimer != nil && store.haveAllPendingPutsTimedOut(stragglerTimeout) {
			return false
		}
		select {
		case <-store.inbox.ready:
			store.handleEvents()
		case <-stragglerTimer:
			isAwaited = (*pieceProgress).isExpected
		case <-quorumTimer:
			return false
		case <-ctx.Done():
			store.lastFailure = fmt.Errorf(
				"%d puts were unfinished after %s: this machine's link or the nodes are too slow",
				store.countPieces((*pieceProgress).isPending), time.Since(store.startedAt).Round(time.Millisecond),
			)
			return false
		}
	}
	return true
}

// waitForGrace waits only for the puts that were predicted to be about as fast as those of the quorum. That
// usually saves the second log entry, by which the other receipts are added after the commit.
func (store *Store) waitForGrace(ctx context.Context) {
	quorumLatency := time.Since(store.startedAt)
	grace := max(minGrace, min(quorumLatency, longGrace), min(quorumLatency/4, maxGrace))
	if store.segment.Geometry.PieceLength >= largePieceLength {
		grace /= largePieceGraceDivisor
	}
	timer := time.NewTimer(min(grace, time.Until(store.sendDeadline)))
	defer timer.Stop()
	maxPrediction := store.slowestPrediction*5/4 + graceMargin
	isAwaited := func(put *piecePut) bool { return !put.isLate && put.predictedDuration <= maxPrediction }
	for store.hasPendingPut(isAwaited) {
		select {
		case <-store.inbox.ready:
			store.handleEvents()
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// HasPendingPieces reports whether CollectLateReceipts could return any.
func (store *Store) HasPendingPieces() bool { return store.countPieces((*pieceProgress).isPending) > 0 }

// CollectLateReceipts lets the remaining puts finish, and returns their receipts, or nil. It does not wait for
// stragglers once memoryNeeded is closed.
func (store *Store) CollectLateReceipts(ctx context.Context, memoryNeeded <-chan struct{}) *metadatapb.UploadedSegment {
	window := min(max(2*time.Since(store.startedAt), minLateWindow), time.Until(store.sendDeadline))
	ctx, cancel := context.WithTimeout(ctx, window)
	defer cancel()
	stragglerTimer := time.After(stragglerWindow)
	isPredictable := func(put *piecePut) bool { return put.predictedDuration != unpredictable }
	for ctx.Err() == nil && store.hasPendingPut(isPredictable) {
		select {
		case <-store.inbox.ready:
			store.handleEvents()
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil && store.HasPendingPieces() {
		select {
		case <-store.inbox.ready:
			store.handleEvents()
		case <-stragglerTimer:
			cancel()
		case <-memoryNeeded:
			cancel()
		case <-ctx.Done():
		}
	}
	store.handleEvents()
	if len(store.receipts.GetPieceNumbers()) == 0 {
		return nil
	}
	return store.takeReceipts()
}

// Close cancels the remaining puts and releases the pieces.
func (store *Store) Close() {
	if store.batch != nil {
		store.cancelPuts((*piecePut).isActive)
		store.batch.leave()
		store.request.ReportMemory = nil
		store.handleEvents()
		store.recordQueueDelay()
	}
	// The call of another store may still read a piece. The garbage collector then frees them.
	if !slices.ContainsFunc(store.puts, (*piecePut).isActive) {
		store.encoded.Release()
	}
}

func (store *Store) takeReceipts() *metadatapb.UploadedSegment {
	receipts := store.receipts
	store.receipts = &metadatapb.Receipts{}
	return &metadatapb.UploadedSegment{
		Ticket:   store.request.Begin.GetTicket(),
		Size:     uint32(store.encoded.Layout.PlaintextSize),
		Root:     store.encoded.Root[:],
		Receipts: receipts,
	}
}
