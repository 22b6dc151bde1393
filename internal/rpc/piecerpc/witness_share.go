package piecerpc

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/linkshare"
)

const (
	// witnessBytesPerSecond is 1.5 times the default of service.minimum_rate.
	witnessBytesPerSecond = linkshare.TargetBytesPerSecond * 3 / 2
	// maxWitnessBytes in progress need no permit. It covers the ranges that one reader requests at once.
	maxWitnessBytes = 512 << 10
	// contentionWindow exceeds the longest pause of a client that was told "busy".
	contentionWindow = 10 * time.Second
	// witnessGap covers the round trip between two ranges of one piece.
	witnessGap = time.Second
	// Beyond maxWitnessLag the reader is taken to be the bottleneck, so unreported reads are admitted again.
	maxWitnessLag = 10 * time.Second
	// Refusals do not empty the socket buffers of many readers, which can delay a witness beyond
	// service.response_timeout. So a lag of throttleLag limits unreported reads to 1/throttleDivisor
	// of the link's known rate. throttleDuration covers the follow-up challenges of an unserved read.
	throttleLag      = 2 * time.Second
	throttleDivisor  = 4
	throttleDuration = 5 * time.Minute
)

// witnessShare refuses unreported reads (order.UnreportedRead) while they hold the other reads below
// witnessBytesPerSecond. The node is scored on those other reads, and unreported load excuses none of them.
// Times are monotonic. The zero value is ready for use, and is safe for concurrent use.
type witnessShare struct {
	// unreportedCount counts the unreported responses that hold a permit.
	unreportedCount atomic.Int64

	mutex sync.Mutex
	// Reported responses are tracked only during unreported ones, and until contendedUntil.
	contendedUntil time.Duration
	pendingBytes   int64
	// dueAt is the time at which the tracked responses end at witnessBytesPerSecond.
	dueAt time.Duration
	// lagKeptUntil follows a response that ended late.
	lagKeptUntil time.Duration
	// Until throttledUntil, no unreported read is admitted before nextUnreportedAt.
	throttledUntil   time.Duration
	nextUnreportedAt time.Duration
}

func getWitnessDuration(size int64) time.Duration {
	return time.Duration(size * int64(time.Second) / witnessBytesPerSecond)
}

func hasUnreportedRead(items []GetItem) bool {
	for index := range items {
		if items[index].Order.IsUnreported() {
			return true
		}
	}
	return false
}

// admitUnreported decides about a response of size bytes. link supplies the known rate.
func (share *witnessShare) admitUnreported(link *linkshare.Limiter, size int64, now time.Duration) bool {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	share.contendedUntil = now + contentionWindow
	lag := now - share.dueAt
	switch {
	case share.isActive(now) && lag > 0 && lag <= maxWitnessLag:
		return false
	case now >= share.throttledUntil:
		return true
	case now < share.nextUnreportedAt:
		return false
	}
	duration := time.Duration(throttleDivisor * float64(size) / link.GetRate() * float64(time.Second))
	share.nextUnreportedAt = max(share.nextUnreportedAt, now-witnessGap) + min(duration, maxWitnessLag)
	return true
}

func (share *witnessShare) isContended(now time.Duration) bool {
	return now < share.contendedUntil || share.unreportedCount.Load() > 0
}

func (share *witnessShare) isActive(now time.Duration) bool {
	return share.pendingBytes > 0 || now < share.lagKeptUntil
}

// hasRoom reports whether a reported read is admitted however full the link is.
func (share *witnessShare) hasRoom(now time.Duration) bool {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	return share.isContended(now) && share.pendingBytes < maxWitnessBytes
}

// startResponse reports whether it tracks a reported response. If so, endResponse must follow once.
func (share *witnessShare) startResponse(size int64, now time.Duration) bool {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	if !share.isContended(now) {
		return false
	}
	if !share.isActive(now) {
		share.dueAt = now
	}
	share.dueAt = max(share.dueAt, now-maxWitnessLag/2) + getWitnessDuration(size)
	share.pendingBytes += size
	return true
}

func (share *witnessShare) endResponse(size int64, now time.Duration) {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	share.pendingBytes -= size
	if now > share.dueAt {
		share.lagKeptUntil = now + witnessGap
	}
	if now > share.dueAt+throttleLag {
		share.throttledUntil = now + throttleDuration
	}
	// A fast response does not permit the next one to be slow.
	share.dueAt = min(share.dueAt, now+getWitnessDuration(share.pendingBytes))
}
