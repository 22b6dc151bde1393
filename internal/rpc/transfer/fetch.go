package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// medianCount is the number of verified pieces at which a fetch knows its
	// median latency.
	medianCount = ids.RequiredPieces/2 + 1
	// minHedgeDelay is the shortest time between the median and a hedge. Shorter
	// differences are caused by scheduling.
	minHedgeDelay = 500 * time.Microsecond
	// Before the median is known, a fetch hedges after initialHedgeDelay plus the
	// time to receive its bytes at slowBytesPerSecond.
	initialHedgeDelay  = 250 * time.Millisecond
	slowBytesPerSecond = 2 << 20
	// maxHedgeShift already makes a hedge request every remaining holder.
	maxHedgeShift = 6
	// fetchTimeout bounds a fetch whose nodes send just enough to avoid the
	// pool's stall timeout.
	fetchTimeout = 2 * time.Minute

	// A segment of at least minLargeStripeCount is read from its data pieces, which need
	// no decoding. Consecutive windows then go to the same nodes, whose disks read ahead.
	minLargeStripeCount = 16
	// Beyond maxConcentratedReadCount concurrent reads, which are the windows of two
	// downloads, a segment is hot and its reads are spread over all holders.
	maxConcentratedReadCount = 8
)

// ErrSourcesExhausted is returned when every holder was tried and fewer than 29
// returned a valid piece.
var ErrSourcesExhausted = errors.New("too few readable pieces")

// BadPiece is a piece that its holder lacked or returned corrupt.
type BadPiece struct {
	Number ids.PieceNumber
	Alias  uint32
}

// pieceRead is the call for one piece of a fetch.
type pieceRead struct {
	call        piecerpc.Call
	items       [1]piecerpc.GetItem
	holderIndex uint32
	startedAt   time.Duration
	// latency is set for a verified piece.
	latency    time.Duration
	isComplete bool
	// isHedged is set if another piece was requested because of this one.
	isHedged bool
}

// fetch reads one stripe range of 29 pieces.
type fetch struct {
	source     *Source
	stripes    merkle.StripeRange
	startedAt  time.Duration
	candidates []uint32
	reads      []*pieceRead
	done       chan *piecerpc.Call

	pendingCount  int
	verifiedCount int
	ranges        segment.Ranges
	badPieces     []BadPiece
	lastFailure   error

	// maxLatency is that of the slowest verified piece so far.
	maxLatency          time.Duration
	median              time.Duration
	hedgeCount          int
	hedgeDelay          time.Duration
	wasHedgeUnnecessary bool
}

// Read appends the plaintext of stripes to plaintext, decoded only from pieces
// that match the segment root. It also returns, with or without an error, the
// bad pieces that this Source had not seen before. The errors are
// ErrSourcesExhausted, segment.ErrAuthentication and that of ctx.
func (source *Source) Read(ctx context.Context, plaintext []byte, stripes merkle.StripeRange) ([]byte, []BadPiece, error) {
	source.engine.transferCount.Add(1)
	defer source.engine.transferCount.Add(-1)
	prefersDataPieces := false
	if source.Layout.GetStripeCount() >= minLargeStripeCount {
		readCount := &source.engine.largeReadCounts[source.root[0]]
		prefersDataPieces = readCount.Add(1) <= maxConcentratedReadCount
		defer readCount.Add(-1)
	}
	fetch := fetch{
		source:     source,
		stripes:    stripes,
		startedAt:  source.engine.getMonotonicTime(),
		candidates: source.rankHolders(prefersDataPieces),
		reads:      make([]*pieceRead, 0, len(source.holders)),
		done:       make(chan *piecerpc.Call, len(source.holders)),
	}
	defer fetch.finish()
	err := fetch.run(ctx)
	if err == nil {
		source.engine.hedgeFactor.recordFetch(fetch.wasHedgeUnnecessary)
		plaintext, err = segment.Decode(plaintext, source.key, source.ID, source.Layout, stripes, &fetch.ranges)
	}
	return plaintext, fetch.badPieces, err
}

func (fetch *fetch) run(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	_, length := fetch.source.Layout.GetByteRange(fetch.stripes)
	fetch.hedgeDelay = initialHedgeDelay + time.Duration(ids.RequiredPieces*length)*time.Second/slowBytesPerSecond
	hedgeTimer := time.NewTimer(fetch.hedgeDelay)
	defer hedgeTimer.Stop()
	fetch.startReads(ids.RequiredPieces)
	for fetch.verifiedCount < ids.RequiredPieces {
		if fetch.verifiedCount+fetch.pendingCount < ids.RequiredPieces {
			return fetch.newExhaustionError()
		}
		select {
		case call := <-fetch.done:
			fetch.handleResult(fetch.reads[call.Tag])
			if fetch.verifiedCount == medianCount && fetch.median == 0 {
				fetch.median = fetch.maxLatency
				fetch.hedgeDelay = max(minHedgeDelay, fetch.source.engine.hedgeFactor.scale(fetch.median)-fetch.median)
				hedgeTimer.Reset(fetch.hedgeDelay)
			}
		case <-hedgeTimer.C:
			if fetch.getElapsedTime() > fetchTimeout {
				fetch.lastFailure = fmt.Errorf("%d nodes did not answer within %s", fetch.pendingCount, fetchTimeout)
				return fetch.newExhaustionError()
			}
			// A queued result means that this goroutine is late, not a node.
			if len(fetch.done) > 0 {
				hedgeTimer.Reset(minHedgeDelay)
				continue
			}
			fetch.hedge()
			hedgeTimer.Reset(fetch.hedgeDelay)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (fetch *fetch) getElapsedTime() time.Duration {
	return fetch.source.engine.getMonotonicTime() - fetch.startedAt
}

// startReads requests the next count candidates, or all that remain.
func (fetch *fetch) startReads(count int) {
	reads := make([]pieceRead, min(max(count, 0), len(fetch.candidates)))
	startedAt := fetch.getElapsedTime()
	for index := range reads {
		read, holderIndex := &reads[index], fetch.candidates[index]
		holder := &fetch.source.holders[holderIndex]
		read.holderIndex, read.startedAt = holderIndex, startedAt
		read.items[0] = piecerpc.GetItem{Order: holder.order, FirstStripe: uint32(fetch.stripes.First), StripeCount: uint32(fetch.stripes.Count)}
		read.call.Node, read.call.Gets, read.call.Tag = holder.endpoint, read.items[:], len(fetch.reads)
		fetch.reads = append(fetch.reads, read)
	}
	// finish cancels the calls.
	fetch.source.engine.startCalls(len(reads), func(index int) *piecerpc.Call { return &reads[index].call }, fetch.done)
	fetch.candidates, fetch.pendingCount = fetch.candidates[len(reads):], fetch.pendingCount+len(reads)
}

// hedge requests a substitute for every missing piece, and a quarter more,
// because the substitutes' nodes may be stalled too. Each further hedge shows
// that many nodes are, and requests four times as many.
func (fetch *fetch) hedge() {
	for _, read := range fetch.reads {
		read.isHedged = !read.isComplete
	}
	missingCount := ids.RequiredPieces - fetch.verifiedCount
	fetch.startReads((missingCount + missingCount/4 + 1) << min(2*fetch.hedgeCount, maxHedgeShift))
	fetch.hedgeCount++
	fetch.hedgeDelay = min(2*max(fetch.hedgeDelay, fetch.median), fetchTimeout/8)
}

func (fetch *fetch) handleResult(read *pieceRead) {
	read.isComplete = true
	fetch.pendingCount--
	holder := &fetch.source.holders[read.holderIndex]
	latency := fetch.getElapsedTime() - read.startedAt
	if err := fetch.verify(read, holder); err != nil {
		fetch.lastFailure = err
		read.call.Release()
		fetch.startReads(fetch.countUncoveredPieces())
		return
	}
	read.latency = max(1, latency)
	fetch.maxLatency = max(fetch.maxLatency, read.latency)
	fetch.ranges[holder.order.Piece.Number] = read.call.GetResults[0].Data
	fetch.verifiedCount++
	fetch.wasHedgeUnnecessary = fetch.wasHedgeUnnecessary || read.isHedged
}

// countUncoveredPieces returns how many missing pieces have no timely call.
func (fetch *fetch) countUncoveredPieces() int {
	count := ids.RequiredPieces - fetch.verifiedCount
	for _, read := range fetch.reads {
		if !read.isComplete && !read.isHedged {
			count--
		}
	}
	return count
}

// verify returns nil if read holds a valid piece, and otherwise records the failure.
func (fetch *fetch) verify(read *pieceRead, holder *assignment) (err error) {
	source, number := fetch.source, holder.order.Piece.Number
	isNodeFault, isPieceBad := true, false
	if err = read.call.Err; err != nil {
		isNodeFault = !errors.Is(err, piecerpc.ErrLocal)
	} else if result := read.call.GetResults[0]; result.Status != piecerpc.StatusOK {
		err = fmt.Errorf("node at %s answered %q for piece %d", holder.endpoint.Address, result.Status, number)
		isPieceBad = result.Status == piecerpc.StatusNotFound || result.Status == piecerpc.StatusCorrupt || result.Status == piecerpc.StatusInvalidRange
		isNodeFault = result.Status != piecerpc.StatusExpiredOrder
	} else if err = merkle.VerifyRange(source.root, source.Layout.Geometry, number, fetch.stripes, result.Data, result.Proof); err != nil {
		isPieceBad = true
	} else {
		return nil
	}
	if isNodeFault {
		holder.latency.recordStall(source.engine.getMonotonicTime())
	}
	if isPieceBad && source.markBad(read.holderIndex) {
		fetch.badPieces = append(fetch.badPieces, BadPiece{Number: number, Alias: holder.alias})
	}
	return err
}

func (fetch *fetch) newExhaustionError() error {
	err := fmt.Errorf("%w: at most %d of the %d listed pieces of segment %s are readable, expected %d",
		ErrSourcesExhausted, min(fetch.verifiedCount+fetch.pendingCount, ids.RequiredPieces-1), len(fetch.source.holders), fetch.source.ID, ids.RequiredPieces)
	if fetch.lastFailure == nil {
		return err
	}
	return fmt.Errorf("%w; last failure: %s", err, fetch.lastFailure.Error())
}

// finish cancels the outstanding calls, updates the latency estimates and
// releases the responses.
func (fetch *fetch) finish() {
	now := fetch.source.engine.getMonotonicTime()
	for _, read := range fetch.reads {
		estimate := fetch.source.holders[read.holderIndex].latency
		if !read.isComplete {
			read.call.Cancel()
		}
		if read.latency > 0 && fetch.median > 0 {
			estimate.recordRead(now, read.latency, fetch.median)
		} else if read.isHedged && errors.Is(read.call.Err, context.Canceled) {
			estimate.recordStall(now)
		}
		read.call.Release()
	}
}
