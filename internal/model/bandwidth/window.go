package bandwidth

import (
	"container/list"
	"slices"
	"sync"
	"time"
)

const (
	// minWindowBytes is the guaranteed share of repair, however high the latency is.
	minWindowBytes = 2 << 20
	maxWindowBytes = 1 << 30
	// callOverheadBytes charges a call for its sync.
	callOverheadBytes = 32 << 10
	// The target latency is the base latency times baseLatencyFactor, which tolerates
	// the variation between samples of distant nodes, plus targetQueueDelay.
	baseLatencyFactor = 1.5
	targetQueueDelay  = 30 * time.Millisecond
	// A call that takes timeoutFactor times the target is presumed to wait for a
	// stalled node instead of a shared queue.
	timeoutFactor = 4
	// minSampleCount calls give a usable median.
	minSampleCount = 16
	// Every probeInterval adjustments, the window restarts at the minimum size. A
	// standing queue would otherwise hide that the base latency has fallen.
	probeInterval = 64
)

// PutWindow bounds the bytes of the puts in progress, so that they do not form a queue
// in a disk or a link that customers' pieces also pass. It grows while the median
// latency stays near the lowest median seen, and shrinks when latency rises. It has no
// clock and is safe for concurrent use.
type PutWindow struct {
	mutex       sync.Mutex
	limit       int64
	activeBytes int64
	// waiting holds each *Reservation that has not been admitted, in arrival order.
	waiting      list.List
	waitingBytes int64
	// baseLatency is 0 until the first adjustment.
	baseLatency     time.Duration
	adjustmentCount int

	// The following fields describe the puts that were admitted since the last adjustment.
	latencies   []time.Duration
	sampleBytes int64
	wasLimiting bool
}

// Reservation is the position of one put in a PutWindow.
type Reservation struct {
	window    *PutWindow
	byteCount int64
	admit     func()
	// element is nil once the put has been admitted.
	element *list.Element
	// adjustmentCount is that of the window at the admission.
	adjustmentCount int
	isReleased      bool
}

// NewPutWindow returns a window of the minimum size.
func NewPutWindow() *PutWindow { return &PutWindow{limit: minWindowBytes} }

// Reserve calls admit when a put of byteCount bytes may start. admit must neither block
// nor use the window. The caller must release the result.
func (window *PutWindow) Reserve(byteCount int64, admit func()) *Reservation {
	reservation := &Reservation{window: window, byteCount: byteCount + callOverheadBytes, admit: admit}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	reservation.element = window.waiting.PushBack(reservation)
	window.waitingBytes += reservation.byteCount
	window.admitWaiting()
	return reservation
}

// Release ends reservation, unless it is nil or has ended. latency is the duration of
// the put, or 0 if it says nothing about queues.
func (reservation *Reservation) Release(latency time.Duration) {
	if reservation == nil {
		return
	}
	window := reservation.window
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if reservation.isReleased {
		return
	}
	reservation.isReleased = true
	if reservation.element != nil {
		window.waiting.Remove(reservation.element)
		window.waitingBytes -= reservation.byteCount
		return
	}
	window.activeBytes -= reservation.byteCount
	if latency > 0 && reservation.adjustmentCount == window.adjustmentCount {
		window.latencies = append(window.latencies, latency)
		if window.sampleBytes += reservation.byteCount; window.sampleBytes >= window.limit && len(window.latencies) >= minSampleCount {
			window.adjustLimit()
		}
	}
	window.admitWaiting()
}

// GetTimeout returns the latency at which the caller should release the reservation of
// a put that is still in progress.
func (window *PutWindow) GetTimeout() time.Duration {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return timeoutFactor * window.getTargetLatency()
}

// GetBacklog returns the bytes that wait for admission.
func (window *PutWindow) GetBacklog() int64 {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.waitingBytes - int64(window.waiting.Len())*callOverheadBytes
}

func (window *PutWindow) getTargetLatency() time.Duration {
	return time.Duration(baseLatencyFactor*float64(window.baseLatency)) + targetQueueDelay
}

func (window *PutWindow) admitWaiting() {
	for window.waiting.Len() > 0 && window.activeBytes < window.limit {
		next := window.waiting.Remove(window.waiting.Front()).(*Reservation)
		next.element, next.adjustmentCount = nil, window.adjustmentCount
		window.waitingBytes -= next.byteCount
		window.activeBytes += next.byteCount
		next.admit()
	}
	window.wasLimiting = window.wasLimiting || window.waiting.Len() > 0
}

func (window *PutWindow) adjustLimit() {
	slices.Sort(window.latencies)
	median := window.latencies[len(window.latencies)/2]
	// The latency at the minimum size is not caused by repair, so it replaces a base
	// that was measured with smaller calls, nearer nodes or fewer customers.
	if window.limit == minWindowBytes || median < window.baseLatency {
		window.baseLatency = median
	}
	ratio := min(max(float64(window.getTargetLatency())/float64(median), 0.5), 2)
	switch window.adjustmentCount++; {
	case window.adjustmentCount%probeInterval == 0:
		window.limit = minWindowBytes
	case ratio < 1 || window.wasLimiting:
		window.limit = min(max(int64(float64(window.limit)*ratio), minWindowBytes), maxWindowBytes)
	}
	window.latencies, window.sampleBytes, window.wasLimiting = window.latencies[:0], 0, false
}
