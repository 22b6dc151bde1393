package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
)

// Another holder replaces a stalled read within milliseconds. If every replaced call were canceled, a node could
// stall all reads and leave none unserved. So some replaced calls are observed: they continue, without a reader
// that waits for them, until their result can be recorded. A node cannot tell them from calls that are needed.
const (
	// maxObservationCount bounds the memory of observed responses to 16 MiB.
	maxObservationCount = 64
	// After an observation that a node has served, one in resampleDivisor of its replaced calls is observed.
	resampleDivisor = 8
)

// getObservationWeight returns the part of Scheduler.observations that one takes, so that they leave three quarters of
// the connections to the calls that are needed.
func (scheduler *Scheduler) getObservationWeight() int64 {
	maxCount := max(scheduler.config.Pool.GetMaxConnections()/4, 1)
	return int64((maxObservationCount + maxCount - 1) / maxCount)
}

// observationState admits one observation at a time, of the calls of a lane or of the dials of a link.
type observationState struct {
	isActive  atomic.Bool
	wasServed atomic.Bool
}

// tryStartObservation reports whether an observation may start. If so, endObservation must follow once.
func (scheduler *Scheduler) tryStartObservation(state *observationState) bool {
	if state.wasServed.Load() && rand.N(resampleDivisor) != 0 {
		return false
	}
	wasActive := state.isActive.Swap(true)
	if wasActive {
		return false
	}
	isAdmitted := scheduler.observations.TryAcquire(scheduler.getObservationWeight())
	state.isActive.Store(isAdmitted)
	return isAdmitted
}

func (scheduler *Scheduler) endObservation(state *observationState, isServed bool) {
	state.wasServed.Store(isServed)
	state.isActive.Store(false)
	scheduler.observations.Release(scheduler.getObservationWeight())
}

func (call *call) getObservationState() *observationState {
	return &call.link.lanes[call.lane].observation
}

func (call *call) isObservable() bool {
	recorder := call.session.getRecorder()
	return call.direction == directionRead && recorder != nil && recorder.GetReadDeadline() != nil &&
		call.requests[0].getHolder().Tier != TierLastResort
}

// observeOrCancel takes a call of which no request is needed any longer. The session's mutex is held.
func (call *call) observeOrCancel() {
	phase, _ := call.getPhase()
	isCandidate := phase == phaseSent && call.hasFallenBehind() && call.getAbortCause() == nil && call.isObservable()
	if isCandidate {
		call.isObserved = call.session.scheduler.tryStartObservation(call.getObservationState())
	}
	if !call.isObserved {
		call.abort(context.Canceled)
		return
	}
	call.permit.Release()
	call.takeLease().Release()
	call.session.neededCalls.Done()
}

func (call *call) hasFallenBehind() bool {
	for index := range call.requests {
		if call.requests[index].isSuperseded {
			return true
		}
	}
	return call.isStalled.Load()
}

// reviewObservedCall ends call at the deadline of a piece challenge of its size.
func (session *Session) reviewObservedCall(call *call, now time.Time) {
	if timeout := session.getRecorder().GetReadDeadline().GetTimeout(call.size); call.getAge(now) >= timeout {
		call.abort(fmt.Errorf("observed call to node at %s is unanswered after %s: %w",
			call.node.Address, timeout, piecerpc.ErrTimeout))
	}
}

// observeDial takes a call that was canceled while it waited for a dial, which the pool continues. It records
// an unserved read if that dial fails. The goroutine ends with the dial, and so with the pool at the latest.
func (call *call) observeDial() {
	scheduler := call.session.scheduler
	state := &call.link.dialObservation
	isStarted := call.isObservable() && scheduler.tryStartObservation(state)
	if !isStarted {
		return
	}
	endpoint := call.rpc.Node
	alias := call.node.Alias
	read := servicereport.Read{Result: servicereport.Unserved, RequestedBytes: call.requests[0].getPieceSize()}
	go func() {
		err := scheduler.config.Pool.Connect(context.Background(), endpoint)
		if err != nil && classifyError(err) == OutcomeUnanswered {
			scheduler.config.Recorder.RecordRead(alias, read)
		}
		scheduler.endObservation(state, err == nil)
	}()
}
