package transfer

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/linkshare"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// A dial or a read is late after minLateAge, three round trips, and its size at timelyBytesPerSecond.
	minLateAge           = time.Second
	timelyBytesPerSecond = 16 << 10
	// The downlink explains a late read only if its rate is between these two. Below them the nodes are silent,
	// and above them it has enough packets for every connection.
	minSlowDownlinkRate = 2 << 10
	maxSlowDownlinkRate = 192 << 10
	// downlinkSampleInterval has several packets at minSlowDownlinkRate.
	downlinkSampleInterval = minLateAge / 2
	// throttledBackoffTime is the time for which TCP may back off on a congested downlink.
	throttledBackoffTime = stallLatencyFactor * minLateAge
)

// downlinkVerdict is what a read has shown about the process's downlink.
type downlinkVerdict uint8

const (
	downlinkUnevaluated downlinkVerdict = iota
	downlinkCongested
	downlinkUncongested
)

// downlinkSample is the value of SchedulerConfig.ReceivedSize at one time.
type downlinkSample struct {
	takenAt      time.Time
	receivedSize int64
}

// GetCongestedReadCount returns the number of reads that were late while the downlink was congested.
func (scheduler *Scheduler) GetCongestedReadCount() int64 {
	return scheduler.readThrottle.GetLateCount()
}

func (call *call) isThrottled() bool {
	return call.direction == directionRead && call.session.scheduler.readThrottle.IsLimiting()
}

// adjustStallThreshold takes a throttled call. The session's mutex is held.
func (call *call) adjustStallThreshold(threshold time.Duration, forecast callForecast) time.Duration {
	if phase, _ := call.getPhase(); phase == phaseDialing && call.downlinkVerdict == downlinkUncongested {
		// The latencies of a congested link do not explain a silent dial on an idle one.
		return min(threshold, uncomparedStallTimeout+3*forecast.roundTrip)
	}
	if call.session.isDownlinkIdle {
		return threshold
	}
	return max(threshold, uncomparedStallTimeout+throttledBackoffTime)
}

// waitForThrottle precedes the dial, whose packets cross the downlink too.
func (call *call) waitForThrottle() error {
	if call.direction != directionRead {
		return nil
	}
	lease, err := call.session.scheduler.readThrottle.Acquire(call.ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", piecerpc.ErrLocal, err)
	}
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.throttleLease = lease
	return nil
}

func (call *call) releaseThrottle() {
	call.mutex.Lock()
	lease := call.throttleLease
	call.throttleLease = linkshare.Lease{}
	call.mutex.Unlock()
	lease.Release()
}

// reviewDownlink evaluates the downlink by its rate during a late read. The session's mutex is held.
func (call *call) reviewDownlink(forecast callForecast, now time.Time) {
	counter := call.session.scheduler.config.ReceivedSize
	previous := call.downlinkSample
	elapsed := now.Sub(previous.takenAt)
	if counter == nil || call.direction != directionRead || elapsed < downlinkSampleInterval {
		return
	}
	call.downlinkSample = downlinkSample{takenAt: now, receivedSize: counter.Load()}
	lateAge := minLateAge + 3*forecast.roundTrip
	if previous.takenAt.IsZero() || call.getAge(now) < lateAge {
		return
	}
	rate := float64(call.downlinkSample.receivedSize-previous.receivedSize) / elapsed.Seconds()
	if phase, _ := call.getPhase(); phase == phaseSent { // The permit of a sent read does not change.
		call.permit.ReleaseIfLinkIsIdle(rate)
		if call.getAge(now) < lateAge+getTransferTime(call.size, timelyBytesPerSecond) {
			return
		}
	}
	call.session.isDownlinkIdle = rate < minSlowDownlinkRate
	if rate >= minSlowDownlinkRate && rate <= maxSlowDownlinkRate && !call.session.isDownlinkFast {
		call.recordDownlinkVerdict(downlinkCongested)
	} else {
		call.recordDownlinkVerdict(downlinkUncongested)
		call.releaseThrottle()
	}
}

// recordServedRead takes a call with OutcomeOK. The answers of the holders that replace silent ones arrive at the
// mean rate of a slow downlink, but each is faster than such a link permits. The session's mutex is held.
func (call *call) recordServedRead() {
	if call.getAge(call.endedAt) < getTransferTime(call.servedSize, maxSlowDownlinkRate) {
		call.session.isDownlinkFast = true
	}
	call.recordDownlinkVerdict(downlinkUncongested)
}

// recordDownlinkVerdict counts only the first verdict of a read. The session's mutex is held.
func (call *call) recordDownlinkVerdict(verdict downlinkVerdict) {
	if call.downlinkVerdict != downlinkUnevaluated {
		return
	}
	call.downlinkVerdict = verdict
	if verdict == downlinkCongested {
		call.session.scheduler.readThrottle.LowerLimit()
	} else {
		call.session.scheduler.readThrottle.RaiseLimit()
	}
}

// selectSubstitute returns one of the ranked candidates. After congestion, every holder that has served looks
// slower than one that never answered. So a stalled call goes to a connected holder if the best tier has one.
func (plan *plan) selectSubstitute(replaced *call, read *Read, candidates []candidate) candidate {
	best := candidates[0]
	if !replaced.isStalled.Load() || plan.session.scheduler.GetCongestedReadCount() == 0 {
		return best
	}
	for _, other := range candidates {
		if other.getTier() == best.getTier() && plan.getNode(read.Holders[other.getHolderIndex()].Node).isConnected {
			return other
		}
	}
	return best
}
