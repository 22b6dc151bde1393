package transfer

import (
	"math/bits"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/linkshare"
)

// initialCongestionWindow is the bytes that TCP sends in its first round trip after idling.
const initialCongestionWindow = 14 << 10

// getLinkLatency returns the time of TCP's slow start for size bytes at the shortest round trip to any node, or 0
// before the first answer. A call takes that long on an idle link too, so that time is no congestion.
func (scheduler *Scheduler) getLinkLatency(size int) time.Duration {
	roundTripCount := bits.Len(uint(size/initialCongestionWindow + 1))
	return time.Duration(scheduler.minRoundTrip.Load() * int64(roundTripCount))
}

// recordLinkLatency is called when call has ended. A sample that a concurrent call overwrites is soon repeated.
func (call *call) recordLinkLatency() {
	if call.outcome != OutcomeOK {
		return
	}
	sample := call.endedAt.Sub(call.createdAt)
	if call.handshakeDuration != 0 {
		sample = min(sample, call.handshakeDuration)
	}
	minRoundTrip := &call.session.scheduler.minRoundTrip
	if known := time.Duration(minRoundTrip.Load()); known == 0 || sample < known {
		minRoundTrip.Store(int64(sample))
	}
}

// getOccupancy returns the part of duration for which the bytes of call occupied the process's link.
func (call *call) getOccupancy(duration time.Duration) time.Duration {
	// The handshake may have waited in the link's queue, so it explains at most three quarters.
	occupancy := max(duration-call.handshakeDuration, duration/4)
	// A call that took only the link's latency was not slow, but it proves no high rate either.
	minOccupancy := getTransferTime(call.size, 2*linkshare.TargetBytesPerSecond)
	return min(occupancy, max(duration-call.session.scheduler.getLinkLatency(call.size), minOccupancy))
}
