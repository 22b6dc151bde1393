package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/linkshare"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// callPhase says what a call that has not ended is waiting for.
type callPhase uint8

const (
	// phaseWaiting is any delay within this process: the link's window, the process's own link, or
	// SessionConfig.Admit.
	phaseWaiting callPhase = iota
	phaseDialing
	phaseSent
)

// request is one piece of a call. Exactly one of read and write is set.
type request struct {
	read  *Read
	write *Write
	// holderIndex is the index in read.Holders.
	holderIndex uint8
	isRetry     bool
	// isSuperseded is set once another holder has been asked instead. The session's mutex guards it.
	isSuperseded bool

	// These fields are set when the call ends.
	outcome Outcome
	// isRefused is Failure.IsRefused.
	isRefused bool
	err       error
	pieceRoot ids.Hash
}

// call is one request of the piece protocol. Its link starts it at most once, and it is delivered to its
// session exactly once.
type call struct {
	session   *Session
	link      *link
	node      *fleet.Node
	region    *regionState
	direction direction
	lane      laneKind
	requests  []request
	// size counts piece bytes and requestOverhead.
	size      int
	createdAt time.Time
	// ctx and cancel are nil for a call that needs no goroutine: a small one on an open connection, which the
	// process's own link admits at once. start may set them, with mutex held.
	ctx    context.Context
	cancel context.CancelFunc

	// The peer's mutex guards these two fields.
	rank        rank
	wasLinkIdle bool

	// isReplaced is set once every request is superseded or reported as a straggler. The session's mutex guards it.
	isReplaced bool
	// isOverdue is set by detectOverdue. The session's mutex guards it.
	isOverdue bool
	// hasSpareDial is set once dialSpareHolder has acted on the call. The session's mutex guards it.
	hasSpareDial bool
	// isObserved is set once the call continues only for the recorder. The session's mutex guards it.
	isObserved bool
	// The session's mutex guards these two fields.
	downlinkSample  downlinkSample
	downlinkVerdict downlinkVerdict
	// isStalled is set while the node is silent for far longer than the session's other nodes.
	isStalled atomic.Bool
	// isInAdmit is set while the call is in waitInAdmit, and admitDuration is the time that it has waited there.
	isInAdmit     atomic.Bool
	admitDuration atomic.Int64
	// batchWindowSize is the call's part of Session.batchWindow.
	batchWindowSize atomic.Int64

	// mutex guards the following fields. No other mutex is acquired while it is held.
	mutex          sync.Mutex
	phase          callPhase
	phaseStartedAt time.Time
	dialDuration   time.Duration
	abortCause     error
	lease          linkshare.Lease
	throttleLease  linkshare.Lease

	// These fields belong to the goroutine that runs the call, until the call is delivered.
	rpc               piecerpc.Call
	items             callItems
	startsReadAhead   bool
	permit            *linkshare.Permit
	stopWatching      func()
	pin               piecerpc.Pin
	handshakeDuration time.Duration
	endedAt           time.Time
	err               error
	// outcome is OutcomeOK if that of any request is, and servedSize is the size of those requests.
	outcome    Outcome
	servedSize int
	// nodeDelay is the part of a served call's duration that exceeds the round trip.
	nodeDelay time.Duration
	// queueDelay is the result of measureQueueDelay for a served small call.
	queueDelay time.Duration
	// completedSizeAtSend is the completed size of the call's window when the call was sent.
	completedSizeAtSend int64

	// referenceCount counts the session, until it has handled the call, and each Range of the results.
	referenceCount atomic.Int32
	// requests uses inlineRequest, or pooledRequests until the session has handled the call.
	inlineRequest  [1]request
	pooledRequests *bufferpool.Slice[request]
}

// callPool holds zero calls. They would be half of the garbage of small transfers.
var callPool = sync.Pool{New: func() any { return new(call) }}

func newCall(session *Session, link *link, node *fleet.Node) *call {
	created := callPool.Get().(*call)
	created.session = session
	created.link = link
	created.node = node
	created.requests = created.inlineRequest[:0]
	created.rpc.Node = piecerpc.Node{ID: node.ID, Address: node.Address}
	created.referenceCount.Store(1)
	return created
}

var requestSlices bufferpool.SlicePool[request]

func (call *call) appendRequest(added request) {
	// The calls of a repair batch have hundreds of requests, which doubling would copy eight times.
	const growthFactor = 4
	if count := len(call.requests); count == cap(call.requests) {
		call.reserveRequests(growthFactor * count)
	}
	call.requests = append(call.requests, added)
}

func (call *call) reserveRequests(capacity int) {
	grown := requestSlices.Get(min(capacity, maxCallRequests))
	count := copy(grown.Items, call.requests)
	call.pooledRequests.Release()
	call.pooledRequests = grown
	call.requests = grown.Items[:count]
}

func (call *call) releaseRequests() {
	call.pooledRequests.Release()
	call.pooledRequests = nil
	call.requests = nil
}

// removeReference recycles only a call that its response has completed. The reader of the connection may still
// hold one that ended in any other way.
func (call *call) removeReference() {
	if call.referenceCount.Add(-1) > 0 {
		return
	}
	call.rpc.Release()
	if call.err == nil && call.ctx == nil {
		recycleCall(call)
	}
}

func recycleCall(unused *call) {
	*unused = call{}
	callPool.Put(unused)
}

func (call *call) getPhase() (phase callPhase, since time.Time) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	return call.phase, call.phaseStartedAt
}

func (call *call) setPhase(phase callPhase) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	now := time.Now()
	if call.phase == phaseDialing {
		call.dialDuration = now.Sub(call.phaseStartedAt)
	}
	call.phase = phase
	call.phaseStartedAt = now
}

// getNodeTime returns the time for which the call has been waiting for its node in all phases.
func (call *call) getNodeTime(now time.Time) time.Duration {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.phase == phaseWaiting {
		return call.dialDuration
	}
	return call.dialDuration + now.Sub(call.phaseStartedAt)
}

// getAge returns the time for which the call has been waiting for its node in the current phase.
func (call *call) getAge(now time.Time) time.Duration {
	phase, since := call.getPhase()
	if phase == phaseWaiting {
		return 0
	}
	return now.Sub(since)
}

func (call *call) getAbortCause() error {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	return call.abortCause
}

func (request *request) getPieceSize() int {
	if request.read != nil {
		return request.read.rangeSize
	}
	return request.write.Segment.Geometry.PieceLength
}

// abort ends the call with cause, unless it has already ended. It does not block.
func (call *call) abort(cause error) {
	call.mutex.Lock()
	isFirst := call.abortCause == nil
	if isFirst {
		call.abortCause = cause
	}
	cancel := call.cancel
	call.mutex.Unlock()
	if !isFirst {
		return
	}
	if call.link.withdrawCall(call) {
		call.endUnsent(cause)
		return
	}
	if cancel != nil {
		cancel()
	}
	call.rpc.Cancel()
}

// endUnsent delivers a call that has been removed from the queue of its link. It does not block.
func (call *call) endUnsent(cause error) {
	call.endedAt = time.Now()
	call.failRequests(cause)
	select {
	case call.session.completions <- &call.rpc:
	default:
		go func() { call.session.completions <- &call.rpc }()
	}
}

// finish verifies the results of an active call that has ended with err, and returns it to its link.
func (call *call) finish(err error) {
	call.endedAt = time.Now()
	switch {
	case errors.Is(err, context.Canceled) && call.getAbortCause() != nil:
		call.failRequests(call.getAbortCause())
	case err != nil:
		call.failRequests(err)
	case call.direction == directionRead:
		call.verifyRanges()
	default:
		call.verifyReceipts()
	}
	call.items.release()
	call.summarizeOutcomes()
	call.recordResponsiveness()
	call.recordLinkLatency()
	call.returnPermit()
	call.returnLease()
	call.admitWaitersAfterOutage()
	call.releaseThrottle()
	call.leaveBatchWindow()
	call.countTraffic()
	call.link.completeCall(call)
	if call.direction == directionRead {
		call.recordService()
	}
}

func (call *call) failRequests(err error) {
	call.err = err
	call.outcome = classifyError(err)
	for index := range call.requests {
		call.requests[index].outcome = call.outcome
		call.requests[index].err = err
	}
}

func (call *call) hasConnectionFailed() bool {
	return call.outcome == OutcomeUnanswered && call.getAbortCause() == nil
}

func (call *call) summarizeOutcomes() {
	if call.err != nil {
		return
	}
	call.outcome = OutcomeLocal
	for index := range call.requests {
		request := &call.requests[index]
		if request.outcome == OutcomeOK {
			call.servedSize += request.getPieceSize() + requestOverhead
		} else if !call.isFailureExempt(index) {
			call.outcome = request.outcome
		}
	}
	if call.servedSize > 0 {
		call.outcome = OutcomeOK
	}
}

func (call *call) returnLease() {
	lease := call.takeLease()
	if call.outcome == OutcomeOK {
		lease.Complete(call.session.scheduler.getLinkLatency(call.size))
	} else {
		lease.Release()
	}
}

func (call *call) returnPermit() {
	permit := call.permit
	if permit == nil {
		return
	}
	duration := call.getAge(call.endedAt)
	isSlow := duration > getTransferTime(call.size, linkshare.TargetBytesPerSecond)
	switch {
	case call.outcome == OutcomeOK:
		permit.Complete(call.servedSize, call.getOccupancy(duration))
	case errors.Is(call.err, piecerpc.ErrConnectionLost) && isSlow:
		// A node closes the connection of a transfer that is too slow.
		permit.Complete(call.size, duration)
	default:
		permit.Release()
	}
}
