package transfer

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// A bulk call is overdue after 1.5 times its expected transfer time plus overdueMargin.
	overdueMargin = 20 * time.Millisecond
	// A dial counts as two round trips, and at least as dialLatencyFactor typical calls. It costs both sides
	// far more CPU than a call, so the noisy latencies of a busy process must not cause dials, which would make
	// it busier (journal/fleet-scale.md).
	dialLatencyFactor = 3
)

// forecast predicts the calls that follow a known backlog on one link.
type forecast struct {
	// startDelay is the time until the first byte after the backlog arrives. It is negative for bytes that
	// are already arriving.
	startDelay     time.Duration
	bytesPerSecond float64
	// queueDelay is the part of startDelay for which a call would wait in this process.
	queueDelay time.Duration
	// uncertainty is two round trips for a bulk call on a link whose rate is only assumed, and otherwise 0.
	uncertainty time.Duration
	isFailing   bool
	// isSlowLink is the result of link.isSlow.
	isSlowLink bool
}

func (forecast *forecast) predictCompletion(byteCount int) time.Duration {
	return forecast.startDelay + getTransferTime(byteCount, forecast.bytesPerSecond)
}

// getRoundTrip assumes that a node without a sample is no farther than the typical one. Otherwise a read would wait
// long for a dead holder before it asked an unknown one. The mutex is held.
func (link *link) getRoundTrip() time.Duration {
	if measured := link.peer.roundTrip.minimum; measured != 0 {
		return measured
	}
	return min(initialRoundTrip, link.typical.getLatency())
}

// getServiceStart returns when the bytes of a bulk call that was sent at sentAt began to arrive.
func (link *link) getServiceStart(sentAt time.Time) time.Time {
	return getLaterTime(link.lanes[laneBulk].lastCompletedAt, sentAt.Add(link.getRoundTrip()))
}

func getLaterTime(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}

// getBulkService returns the forecast whose bytes start with those of the oldest active bulk call. If that
// call is overdue, it is assumed to be half complete. The mutex is held.
func (link *link) getBulkService(now time.Time) forecast {
	service := forecast{
		startDelay:     link.getRoundTrip(),
		bytesPerSecond: link.rate.getRate(link.typical, now),
	}
	active := link.lanes[laneBulk].active
	if len(active) == 0 {
		return service
	}
	oldest := active[0]
	switch phase, since := oldest.getPhase(); phase {
	case phaseWaiting:
	case phaseDialing:
		service.startDelay += now.Sub(since)
	case phaseSent:
		elapsed := now.Sub(link.getServiceStart(since))
		service.startDelay = -elapsed
		if elapsed > getTransferTime(oldest.size, service.bytesPerSecond)*3/2+overdueMargin {
			service.bytesPerSecond = float64(oldest.size) / (2 * elapsed.Seconds())
		}
	}
	return service
}

// getSmallDelay returns the expected duration of a small call. The mutex is held.
func (link *link) getSmallDelay(now time.Time) time.Duration {
	lane := &link.lanes[laneSmall]
	latency := link.latency.getLatency(link.getRoundTrip(), now)
	if len(lane.active) > 0 {
		latency = max(latency, now.Sub(getLaterTime(lane.activeSince, lane.lastCompletedAt)))
	}
	return latency * time.Duration(1+min(len(lane.queued), 1))
}

// getForecast predicts the calls of one rank that would be queued now.
func (link *link) getForecast(connection piecerpc.ConnectionStatus, kind laneKind, rank rank, now time.Time) forecast {
	link.peer.mutex.Lock()
	defer link.peer.mutex.Unlock()
	link.peer.roundTrip.observeHandshake(connection.HandshakeDuration, now)
	roundTrip := link.getRoundTrip()
	lane := &link.lanes[kind]

	result := link.getBulkService(now)
	if kind == laneSmall {
		result.startDelay = link.getSmallDelay(now)
		if connection.HasUnansweredCalls {
			// This outlasts the cancellation of a duplicated call, and covers both directions.
			result.startDelay = max(result.startDelay, now.Sub(connection.ProgressAt))
		}
	} else {
		backlogSize := lane.activeSize + sumSizes(lane.queued[:lane.findPosition(rank)])
		result.startDelay = max(roundTrip, result.predictCompletion(backlogSize))
		result.queueDelay = max(0, result.startDelay-roundTrip-queueTarget)
	}
	if kind == laneBulk && !link.rate.hasSample() {
		result.uncertainty = 2 * roundTrip
	}
	pause := max(0, lane.pause.endsAt.Sub(now))
	result.queueDelay += pause
	result.startDelay += pause + link.getDialDelay(connection, now)
	result.isSlowLink = link.isSlow()
	result.isFailing = link.failures.isActive(now)
	return result
}

func (link *link) getDialDelay(connection piecerpc.ConnectionStatus, now time.Time) time.Duration {
	if connection.State == piecerpc.Connected {
		return 0
	}
	delay := max(2*link.getRoundTrip(), dialLatencyFactor*link.typical.getLatency())
	if connection.State == piecerpc.Expected {
		delay = delay * 3 / 4
	}
	if !connection.ProgressAt.IsZero() {
		delay = max(delay, now.Sub(connection.ProgressAt))
	}
	return delay
}

// callForecast predicts a call that is queued or active.
type callForecast struct {
	remaining time.Duration
	roundTrip time.Duration
	// bytesPerSecond is the link's estimate without regard to overdue calls.
	bytesPerSecond float64
	// usualDuration is the time that the call would take by those estimates, if it were alone on the link.
	usualDuration time.Duration
	// oldestAge is the age of the oldest active call of the lane, or 0.
	oldestAge time.Duration
}

func (link *link) getCallForecast(call *call, now time.Time) callForecast {
	link.peer.mutex.Lock()
	defer link.peer.mutex.Unlock()
	result := callForecast{
		roundTrip:      link.getRoundTrip(),
		bytesPerSecond: link.rate.getRate(link.typical, now),
	}
	result.usualDuration = link.latency.getLatency(result.roundTrip, now)
	if call.lane == laneBulk {
		result.usualDuration = result.roundTrip + getTransferTime(call.size, result.bytesPerSecond)
	}
	lane := &link.lanes[call.lane]
	if len(lane.active) > 0 {
		result.oldestAge = lane.active[0].getAge(now)
	}
	activeIndex := slices.Index(lane.active, call)
	queuedIndex := slices.Index(lane.queued, call)
	service := link.getBulkService(now)
	switch {
	case call.lane == laneSmall && activeIndex >= 0:
		if age := call.getAge(now); age > 2*result.usualDuration {
			result.remaining = age
		}
	case call.lane == laneSmall && queuedIndex >= 0:
		result.remaining = link.getSmallDelay(now)
	case activeIndex >= 0:
		result.remaining = service.predictCompletion(sumSizes(lane.active[:activeIndex+1]))
	case queuedIndex >= 0:
		result.remaining = service.predictCompletion(lane.activeSize + sumSizes(lane.queued[:queuedIndex+1]))
	}
	if queuedIndex >= 0 {
		result.remaining += max(0, lane.pause.endsAt.Sub(now))
	}
	return result
}
