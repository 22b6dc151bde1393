package transfer

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
)

// minUnservedAge is the age from which a stalled call counts as unserved although another holder has made it
// unnecessary. It is well above the time after which a loaded node answers "busy".
const minUnservedAge = 3 * time.Second

// getRecorder returns nil if the session's reads are not recorded.
func (session *Session) getRecorder() *servicereport.Recorder {
	if session.config.IsUnrecorded {
		return nil
	}
	return session.scheduler.config.Recorder
}

// recordService passes the reads of a finished call to the recorder.
func (call *call) recordService() {
	recorder := call.session.getRecorder()
	if recorder == nil {
		return
	}
	if call.outcome == OutcomeCanceled {
		if phase, _ := call.getPhase(); phase == phaseDialing {
			call.observeDial()
		}
	}
	recorder.RecordBackgroundBytes(call.node.Alias, call.rpc.BackgroundSize)
	isSlow := recorder.IsSlow(call.size, call.getOccupancy(call.getAge(call.endedAt)))
	for index := range call.requests {
		request := &call.requests[index]
		read := servicereport.Read{
			Result:         call.getServiceResult(index),
			IsRetry:        request.isRetry,
			IsSlow:         isSlow,
			IsCustomer:     call.session.config.IsCustomer,
			IsBackground:   call.getPriority() == piecerpc.Background,
			IsUrgent:       call.session.isPromoted.Load(),
			Stripes:        request.read.Stripes,
			EndsPiece:      request.read.Stripes.GetEnd() == request.read.Segment.Geometry.GetStripeCount(),
			RequestedBytes: request.getPieceSize(),
		}
		if request.outcome == OutcomeOK {
			read.VerifiedBytes = read.RequestedBytes
		}
		recorder.RecordRead(call.node.Alias, read)
	}
}

// getPriority returns the priority with which the call was sent, or else that of its session.
func (call *call) getPriority() piecerpc.Priority {
	if phase, _ := call.getPhase(); phase == phaseSent {
		return call.rpc.Priority
	}
	return call.session.getPriority()
}

func (call *call) getServiceResult(index int) servicereport.Result {
	switch outcome := call.requests[index].outcome; {
	case outcome == OutcomeOK:
		return servicereport.Served
	case outcome == OutcomeLocal || call.isFailureExempt(index):
		return servicereport.Abandoned
	case outcome == OutcomeCanceled && (!call.isStalled.Load() || call.getAge(call.endedAt) < minUnservedAge):
		return servicereport.Abandoned
	case call.requests[index].isRefused:
		return servicereport.Refused
	case outcome == OutcomeBusy:
		return servicereport.Busy
	default:
		return servicereport.Unserved
	}
}

// isFailureExempt reports whether the failure of a request says nothing new about the node. The node's
// statement that an order has expired is believed only if the order's age confirms it.
func (call *call) isFailureExempt(index int) bool {
	if call.direction != directionRead {
		return false
	}
	request := &call.requests[index]
	hasExpired := call.err == nil && call.rpc.GetResults[index].Status == piecerpc.StatusExpiredOrder
	return request.getHolder().Tier == TierLastResort || (hasExpired && request.read.Segment.hasOldOrders())
}

// countTraffic adds each run of requests with one counter at once, because all cores share the counters.
func (call *call) countTraffic() {
	var byteCount uint64
	for index := range call.requests {
		counter := call.requests[index].getTrafficCounter()
		if call.hasUsedLink(&call.requests[index]) {
			byteCount += uint64(call.requests[index].getPieceSize())
		}
		if index+1 < len(call.requests) && call.requests[index+1].getTrafficCounter() == counter {
			continue
		}
		if counter != nil {
			counter.Add(byteCount)
		}
		byteCount = 0
	}
}

// hasUsedLink reports whether the piece of an ended request may have crossed the link.
func (call *call) hasUsedLink(request *request) bool {
	if phase, _ := call.getPhase(); phase != phaseSent {
		return false
	}
	switch request.outcome {
	case OutcomeOK, OutcomeCorrupt:
		return true
	case OutcomeCanceled, OutcomeUnanswered:
		return !call.isStalled.Load() && !errors.Is(call.err, piecerpc.ErrRefused)
	case OutcomeLocal:
		return false
	default:
		return call.direction == directionWrite
	}
}

func (request *request) getTrafficCounter() *atomic.Uint64 {
	if request.read != nil {
		return request.read.Traffic
	}
	return request.write.Traffic
}
