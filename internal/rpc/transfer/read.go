package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// RangeStripeCount is the largest range that SplitStripes returns: 128 KiB of a piece. That amortizes a
	// call and its proof, and takes a quarter of a second at 4 Mbit/s.
	RangeStripeCount = 32
	// maxBusyCount "busy" answers of one holder, with the pauses between them, last about a minute.
	maxBusyCount = 24
	// orderAgeMargin covers the delivery of an order, and the lag of its signer's clock behind a node's.
	orderAgeMargin = 5 * time.Minute
)

// Segment describes the pieces of one segment. It must not be copied after its first use.
type Segment struct {
	ID       ids.SegmentID
	Root     ids.Hash
	Geometry merkle.Geometry

	// ordersReceivedAt is zero unless a Source holds presigned orders for the segment.
	ordersReceivedAt time.Time
	// invalidPieces have been found missing or corrupt by a read.
	invalidPieces pieceSet
	// requestedPieces have had a request that has not failed, servedPieces a response.
	requestedPieces pieceSet
	servedPieces    pieceSet
	// holderPlan is nil unless a long read is from hard disks.
	holderPlan atomic.Pointer[holderPlan]
}

// hasOldOrders reports whether an honest node may find the presigned orders expired.
func (segment *Segment) hasOldOrders() bool {
	return !segment.ordersReceivedAt.IsZero() &&
		time.Since(segment.ordersReceivedAt) >= order.TransferLifetime-orderAgeMargin
}

// Tier is the caller's preference for a holder. Speed decides only within a tier.
type Tier uint8

const (
	// TierPreferred is for a healthy holder.
	TierPreferred Tier = iota
	// TierFallback is for a holder that is expected to answer, but should be spared.
	TierFallback
	// tierFailing replaces the tiers above while the node's link is failing, or the node is suspected.
	tierFailing
	// TierLastResort is for an offline holder or a lost slot. Its failure is not held against the node.
	TierLastResort
)

// Holder is a node that holds one piece.
type Holder struct {
	Node *fleet.Node
	// Order is nil if the scheduler is to sign it. A session does not mix both kinds.
	Order  *order.Order
	Number ids.PieceNumber
	Tier   Tier
	// HasNeededRoot is set if a range from this holder spares the caller the computation of its piece root.
	HasNeededRoot bool
}

// Range is the verified shares of one piece. Its slices are valid until Read.Release.
type Range struct {
	Data      []byte
	Path      []byte
	PieceRoot ids.Hash
	Number    ids.PieceNumber
	// NodeTime is the duration of the dial and the call.
	NodeTime time.Duration

	// dataBuffer owns Data, unless it is nil. call owns the rest.
	dataBuffer *bufferpool.Buffer
	call       *call
}

// Failure describes a holder that did not serve a read.
type Failure struct {
	Holder  Holder
	Outcome Outcome
	Err     error
	// IsRefused is set for wrong bytes, and for an error status that no load of the node explains.
	IsRefused bool
	// Data holds the share that failed its proof, if the read has one stripe.
	Data []byte
}

// Read requests the same stripes from any RequiredCount of Holders. It is added to one session, once, and
// its parameters do not change afterward, because an observed call can outlast the session.
type Read struct {
	Segment *Segment
	// Stripes is a valid range of the segment's geometry.
	Stripes merkle.StripeRange
	// PlannedEnd is the stripe before which the caller plans to read all, or 0. Holders then read those together.
	PlannedEnd int
	// Holders have distinct piece numbers. Reads may share the slice.
	Holders       []Holder
	RequiredCount int
	// Traffic, if not nil, is increased by the piece bytes that each request has moved, when it ends.
	Traffic *atomic.Uint64
	// Tag is for the caller.
	Tag any

	// Ranges and Failures are set when the read is listed in Events.
	Ranges   []Range
	Failures []Failure

	rangeSize int
	hasEnded  bool
	// holderStates is indexed like Holders.
	holderStates []holderState
	// pendingCount counts the requests in progress, and expectedCount those that are not superseded.
	pendingCount  int
	expectedCount int
}

type holderState struct {
	// isTaken is set while the holder has a request, and after it has served or failed one.
	isTaken   bool
	busyCount uint8
	// stallCount counts the requests that ended while the holder was silent.
	stallCount uint8
	// hasTimedOut is set once a request has gone unanswered on a congested downlink.
	hasTimedOut bool
	// hasYielded is set once yieldConnection has ended a request.
	hasYielded bool
}

// SplitStripes divides stripes at the multiples of RangeStripeCount, where proofs are shortest.
func SplitStripes(stripes merkle.StripeRange) (ranges []merkle.StripeRange) {
	for first := stripes.First; first < stripes.GetEnd(); {
		count := min(RangeStripeCount-first%RangeStripeCount, stripes.GetEnd()-first)
		ranges = append(ranges, merkle.StripeRange{First: first, Count: count})
		first += count
	}
	return ranges
}

// IsComplete reports whether the read has RequiredCount ranges.
func (read *Read) IsComplete() bool { return len(read.Ranges) >= read.RequiredCount }

// Release recycles the memory of Ranges, and empties it.
func (read *Read) Release() {
	for index := range read.Ranges {
		read.Ranges[index].dataBuffer.Release()
		read.Ranges[index].call.removeReference()
	}
	read.Ranges = nil
}

// AddReads starts reads. Their requests to one node share calls.
func (session *Session) AddReads(reads ...*Read) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	plan := session.newPlan(directionRead)
	totalSize := 0
	for _, read := range reads {
		if err := read.Segment.Geometry.ValidateRange(read.Stripes); err != nil || len(read.Holders) > ids.TotalPieces {
			panic(
				fmt.Sprintf("read of segment %s with %d holders is invalid: %v",
					read.Segment.ID, len(read.Holders), err),
			)
		}
		_, read.rangeSize = read.Segment.Geometry.GetByteRange(read.Stripes)
		read.holderStates = make([]holderState, len(read.Holders))
		read.Ranges = make([]Range, 0, read.RequiredCount)
		totalSize += read.rangeSize + requestOverhead
	}
	plan.lane = selectLane(totalSize)
	plan.spareNodes(reads)
	for _, read := range reads {
		plan.planHolders(read)
		plan.requestPlannedRanges(read)
		session.advanceRead(read, plan)
	}
	plan.creditDuplicateBudget()
	session.submitPlan(plan)
}

// RunReads runs reads in a session of their own. It returns those that have ended before ctx, which the caller
// releases.
func (scheduler *Scheduler) RunReads(ctx context.Context, config SessionConfig, reads ...*Read) (ended []*Read) {
	session := scheduler.NewSession(config)
	defer session.Close()
	session.AddReads(reads...)
	for len(ended) < len(reads) {
		events, err := session.Wait(ctx)
		if err != nil {
			break
		}
		ended = append(ended, events.Reads...)
	}
	return ended
}

// advanceRead ends read, or requests the ranges that it neither has nor expects.
func (session *Session) advanceRead(read *Read, plan *plan) {
	missingCount := read.RequiredCount - len(read.Ranges) - read.expectedCount
	isPossible := len(read.Holders)-len(read.Failures) >= read.RequiredCount
	switch {
	case read.IsComplete(), !isPossible, session.isClosed:
		read.hasEnded = true
		session.events.Reads = append(session.events.Reads, read)
		session.hasObsoleteRequests = session.hasObsoleteRequests || read.pendingCount > 0
	case missingCount > 0:
		candidates := plan.rankHolders(make([]candidate, 0, ids.TotalPieces), read)
		for _, candidate := range candidates[:min(missingCount, len(candidates))] {
			plan.requestRange(read, candidate.getHolderIndex())
		}
	}
}

func (plan *plan) requestRange(read *Read, holderIndex uint8) {
	state := &read.holderStates[holderIndex]
	state.isTaken = true
	read.Segment.requestedPieces.add(read.Holders[holderIndex].Number)
	read.pendingCount++
	read.expectedCount++
	isRetry := state.busyCount > 0 || plan.session.config.IsRetry
	plan.addRequest(read.Holders[holderIndex].Node, request{read: read, holderIndex: holderIndex, isRetry: isRetry})
}

func (request *request) getHolder() *Holder { return &request.read.Holders[request.holderIndex] }

func (session *Session) applyReadResults(call *call, plan *plan) {
	plan.lane = call.lane
	nodeTime := call.getNodeTime(call.endedAt)
	if call.outcome == OutcomeOK {
		call.recordServedRead()
		session.busySince = time.Time{}
	} else if call.outcome == OutcomeBusy && session.busySince.IsZero() {
		session.busySince = call.endedAt
	}
	hasBusyExpired := session.config.BusyTimeout > 0 && call.outcome == OutcomeBusy &&
		call.endedAt.Sub(session.busySince) >= session.config.BusyTimeout
	for index := range call.requests {
		request := &call.requests[index]
		read := request.read
		if read.hasEnded {
			continue
		}
		read.pendingCount--
		if !request.isSuperseded {
			read.expectedCount--
		}
		var result piecerpc.GetResult
		if call.err == nil {
			result = call.rpc.GetResults[index]
		}
		if request.outcome == OutcomeOK {
			call.referenceCount.Add(1)
			read.Ranges = append(read.Ranges, Range{
				Data:      result.Data,
				Path:      result.Proof[len(result.Proof)-merkle.PathSize:],
				PieceRoot: request.pieceRoot,
				Number:    request.getHolder().Number,
				NodeTime:  nodeTime,

				dataBuffer: call.rpc.TakeDataBuffer(index),
				call:       call,
			})
		} else {
			if call.isStalled.Load() {
				read.holderStates[request.holderIndex].stallCount++
			}
			number := request.getHolder().Number
			if request.outcome != OutcomeCanceled && !read.Segment.servedPieces.contains(number) {
				read.Segment.requestedPieces.remove(number)
			}
			read.addFailure(request, result.Data, session.config.CallTimeout == 0 && !hasBusyExpired, call.isThrottled())
		}
		session.advanceRead(read, plan)
	}
}

// addFailure lists the holder of a failed request in Failures, or makes it a candidate again.
func (read *Read) addFailure(request *request, data []byte, retriesBusy, retriesTimeout bool) {
	state := &read.holderStates[request.holderIndex]
	failure := Failure{
		Holder: *request.getHolder(), Outcome: request.outcome, Err: request.err, IsRefused: request.isRefused,
	}
	switch request.outcome {
	case OutcomeCanceled:
		state.isTaken = false
		return
	case OutcomeBusy:
		state.busyCount++
		if state.busyCount < maxBusyCount && retriesBusy {
			state.isTaken = false
			return
		}
	case OutcomeUnanswered:
		if retriesTimeout && !state.hasTimedOut {
			state.hasTimedOut = true
			state.isTaken = false
			return
		}
	case OutcomeMissing, OutcomeCorrupt:
		read.Segment.invalidPieces.add(failure.Holder.Number)
		if read.Stripes.Count == 1 && len(data) == read.rangeSize {
			failure.Data = bytes.Clone(data)
		}
	case OutcomeLocal:
		// The next call waits for a connection, because the pool is now saturated.
		if retriesBusy && errors.Is(request.err, piecerpc.ErrConnectionLimit) {
			state.isTaken = false
			return
		}
	case OutcomeOK, OutcomeRejected:
	}
	read.Failures = append(read.Failures, failure)
}
