package piecerpc

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/linkshare"
)

const (
	// reporterBytesPerSecond is 1.5 times the default of service.minimum_rate.
	reporterBytesPerSecond = linkshare.TargetBytesPerSecond * 3 / 2
	// maxReporterBytes in progress need no permit. It covers the ranges that one reader requests at once.
	maxReporterBytes = 512 << 10
	// contentionWindow exceeds the longest pause of a client that was told "busy".
	contentionWindow = 10 * time.Second
	// reporterGap covers the round trip between two ranges of one piece.
	reporterGap = time.Second
	// Beyond maxReporterLag the reader is taken to be the bottleneck, so unreported reads are admitted again.
	maxReporterLag = 10 * time.Second
	// Refusals do not empty the socket buffers of many readers, which can delay a reporter beyond
	// service.response_timeout. So a lag of throttleLag limits unreported reads to 1/throttleDivisor
	// of the link's known rate. throttleDuration covers the follow-up challenges of an unserved read.
	throttleLag      = 2 * time.Second
	throttleDivisor  = 4
	throttleDuration = 5 * time.Minute
)

// reporterShare refuses unreported reads (order.UnreportedRead) while they hold the other reads below
// reporterBytesPerSecond. The node is scored on those other reads, and unreported load exempts none of them.
// Times are monotonic. The zero value is ready for use, and is safe for concurrent use.
type reporterShare struct {
	// unreportedCount counts the unreported responses that hold a permit.
	unreportedCount atomic.Int64

	mutex sync.Mutex
	// Reported responses are tracked only during unreported ones, and until contendedUntil.
	contendedUntil time.Duration
	pendingBytes   int64
	// dueAt is the time at which the tracked responses end at reporterBytesPerSecond.
	dueAt time.Duration
	// lagKeptUntil follows a response that ended late.
	lagKeptUntil time.Duration
	// Until throttledUntil, no unreported read is admitted before nextUnreportedAt.
	throttledUntil   time.Duration
	nextUnreportedAt time.Duration
}

func getReporterDuration(size int64) time.Duration {
	return time.Duration(size * int64(time.Second) / reporterBytesPerSecond)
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
func (share *reporterShare) admitUnreported(link *linkshare.Limiter, size int64, now time.Duration) bool {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	share.contendedUntil = now + contentionWindow
	lag := now - share.dueAt
	switch {
	case share.isActive(now) && lag > 0 && lag <= maxReporterLag:
		return false
	case now >= share.throttledUntil:
		return true
	case now < share.nextUnreportedAt:
		return false
	}
	duration := time.Duration(throttleDivisor * float64(size) / link.GetRate() * float64(time.Second))
	share.nextUnreportedAt = max(share.nextUnreportedAt, now-reporterGap) + min(duration, maxReporterLag)
	return true
}

func (share *reporterShare) isContended(now time.Duration) bool {
	return now < share.contendedUntil || share.unreportedCount.Load() > 0
}

func (share *reporterShare) isActive(now time.Duration) bool {
	return share.pendingBytes > 0 || now < share.lagKeptUntil
}

// hasRoom reports whether a reported read is admitted however full the link is.
func (share *reporterShare) hasRoom(now time.Duration) bool {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	return share.isContended(now) && share.pendingBytes < maxReporterBytes
}

// startResponse reports whether it tracks a reported response. If so, endResponse must follow once.
func (share *reporterShare) startResponse(size int64, now time.Duration) bool {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	if !share.isContended(now) {
		return false
	}
	if !share.isActive(now) {
		share.dueAt = now
	}
	share.dueAt = max(share.dueAt, now-maxReporterLag/2) + getReporterDuration(size)
	share.pendingBytes += size
	return true
}

func (share *reporterShare) endResponse(size int64, now time.Duration) {
	share.mutex.Lock()
	defer share.mutex.Unlock()
	share.pendingBytes -= size
	if now > share.dueAt {
		share.lagKeptUntil = now + reporterGap
	}
	if now > share.dueAt+throttleLag {
		share.throttledUntil = now + throttleDuration
	}
	// A fast response does not permit the next one to be slow.
	share.dueAt = min(share.dueAt, now+getReporterDuration(share.pendingBytes))
}
