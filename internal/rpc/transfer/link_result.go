package transfer

import "time"

const (
	// A node that fails is a last choice for a period that doubles between these bounds.
	minFailurePeriod = 4 * time.Second
	maxFailurePeriod = time.Minute
	// After "busy", a lane sends nothing for a period that doubles between these bounds, and then one call at
	// a time until one is served.
	minBusyPause = 100 * time.Millisecond
	maxBusyPause = 2 * time.Second
)

// completeCall updates the estimates with an active call that has ended, and frees its part of the window.
func (link *link) completeCall(completed *call) {
	var dropped, waiting []*call
	link.updateLink(func() {
		lane := &link.lanes[completed.lane]
		switch completed.outcome {
		case OutcomeOK:
			link.recordSuccess(completed)
		case OutcomeBusy:
			lane.pause.extendPeriod(minBusyPause, maxBusyPause, completed.endedAt)
		case OutcomeMissing, OutcomeCorrupt, OutcomeRejected:
			link.failures.extendPeriod(minFailurePeriod, maxFailurePeriod, completed.endedAt)
		case OutcomeUnanswered:
			link.peer.recordTimeout(completed.endedAt)
			if completed.hasConnectionFailed() {
				// Each queued call would wait for the same timeout in turn.
				dropped = lane.queued
				lane.queued = nil
				waiting = lane.retainWaitingCalls()
			}
		case OutcomeCanceled:
			link.recordCancellation(completed)
		case OutcomeLocal:
		}
		removeCall(&lane.active, completed)
		lane.activeSize -= completed.size
		if link.peer.links[directionWrite].failures.isActive(completed.endedAt) {
			completed.session.scheduler.failedTargets.Store(link.peer, completed.node.Alias)
		}
	})
	for _, call := range dropped {
		call.endUnsent(completed.err)
	}
	for _, call := range waiting {
		call.abort(completed.err)
		call.removeReference()
	}
}

// retainWaitingCalls returns the small calls that wait for the process's own link, each with a reference.
// It omits those by which the node is evaluated, for which the failure of another call does not stand in.
func (lane *lane) retainWaitingCalls() (waiting []*call) {
	for _, call := range lane.active {
		phase, _ := call.getPhase()
		if phase == phaseWaiting && call.lane == laneSmall && call.session.config.CallTimeout == 0 {
			call.referenceCount.Add(1)
			waiting = append(waiting, call)
		}
	}
	return waiting
}

func (peer *peer) recordTimeout(now time.Time) {
	for index := range peer.links {
		peer.links[index].failures.extendPeriod(minFailurePeriod, maxFailurePeriod, now)
	}
}

func (link *link) recordSuccess(call *call) {
	now := call.endedAt
	lane := &link.lanes[call.lane]
	_, sentAt := call.getPhase()
	link.failures = backoff{}
	lane.pause = backoff{}
	link.peer.roundTrip.observeHandshake(call.handshakeDuration, now)
	// The response to a put follows its whole transfer, so it is only an upper bound of the round trip.
	isRoundTrip := call.wasLinkIdle && call.direction == directionRead
	link.peer.roundTrip.addSample(call.rpc.RespondedAt.Sub(sentAt), isRoundTrip, now)
	call.nodeDelay = max(now.Sub(sentAt)-link.getRoundTrip(), 0)
	if call.lane == laneSmall {
		link.latency.addSample(now.Sub(sentAt), link.typical, now)
		call.queueDelay = link.latency.measureQueueDelay(now.Sub(sentAt), now)
		lane.lastCompletedAt = now
		return
	}
	duration := now.Sub(link.getServiceStart(sentAt))
	if call.wasLinkIdle {
		// This bounds the error from a round trip that is estimated too high.
		duration = max(duration, now.Sub(sentAt)/32)
	}
	link.rate.addSample(call.servedSize, duration, now)
	link.rate.contributeToTypical(link.typical, now)
	link.rate.raisePeak(call.servedSize, now.Sub(sentAt))
	if call.direction == directionRead {
		link.responses.addResponse(call)
	}
	call.session.scheduler.seeks.recordCall(call)
	lane.lastCompletedAt = getLaterTime(lane.lastCompletedAt, now)
}

// recordCancellation keeps what an overdue call has shown. Otherwise a node whose calls always lose to their
// duplicates would keep its estimate.
func (link *link) recordCancellation(call *call) {
	now := call.endedAt
	phase, sentAt := call.getPhase()
	switch {
	case call.isStalled.Load():
		link.peer.recordTimeout(now)
	case phase != phaseSent:
	case call.lane == laneSmall:
		if age := now.Sub(sentAt); age > 2*link.latency.getLatency(link.getRoundTrip(), now) {
			link.latency.addSample(2*age, link.typical, now)
		}
	case link.lanes[laneBulk].active[0] == call:
		elapsed := now.Sub(link.getServiceStart(sentAt))
		if elapsed > getTransferTime(call.size, link.rate.getRate(link.typical, now)) {
			link.rate.addSample(call.size/2, elapsed, now)
		}
	}
}
