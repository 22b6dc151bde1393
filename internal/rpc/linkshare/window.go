package linkshare

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/waitqueue"
)

const (
	// targetDuration is the transfer time that a Window keeps in flight. A transfer that takes more than
	// slowDuration is evidence of congestion.
	targetDuration = time.Second
	slowDuration   = 2 * targetDuration
	// initialWindowSize suits a link of 2 Mbit/s. The first fast transfers raise it.
	initialWindowSize = initialLimit * TargetBytesPerSecond
	minWindowSize     = TargetBytesPerSecond
	// A transfer raises the size by at most growthFactor times its own, and to at most maxGrowthFactor times the
	// bytes in flight.
	growthFactor    = 4
	maxGrowthFactor = 8
)

// Window bounds the bytes in flight of small transfers. Their durations are mostly latency, so the rate of one
// says nothing about the link, as a Limiter requires. The size follows the rate at which all of them complete.
// As in a Limiter, a slow transfer lowers it only if no transfer was fast in the meantime.
//
// The zero value is ready for use. It is safe for concurrent use, and takes no mutex unless a transfer waits.
type Window struct {
	// MinSize is a lower bound of the size. It is set before the first use.
	MinSize int64

	// size is 0 until it first changes.
	size       atomic.Int64
	activeSize atomic.Int64
	// completedSize and fastCount are totals of the completed transfers.
	completedSize atomic.Int64
	fastCount     atomic.Int64
	// congestedDuration is the duration of the last transfer that showed congestion, or 0 after a fast one.
	congestedDuration atomic.Int64

	mutex   sync.Mutex
	waiters waitqueue.Queue[leaseRequest]
	// hasWaiters is stored before activeSize is read, and read after that has decreased. So no wakeup is lost.
	hasWaiters atomic.Bool
}

type leaseRequest struct {
	size int
	// lease is set at the admission.
	lease Lease
}

// Lease is a part of a Window. It is returned once, with Release or Complete. The zero value has no effect.
type Lease struct {
	window    *Window
	size      int64
	grantedAt time.Time
	// These are the values of the window's fields at the grant.
	completedSize int64
	fastCount     int64
}

// TryAcquire is Acquire for a transfer that need not wait.
func (window *Window) TryAcquire(size int) (lease Lease, isGranted bool) {
	if window.hasWaiters.Load() || !window.hasCapacity() {
		return Lease{}, false
	}
	return window.grantLease(size), true
}

// Acquire waits for a lease of size bytes until ctx ends. Urgent waiters are admitted first, and each kind in the order
// of its arrival.
func (window *Window) Acquire(ctx context.Context, size int, isUrgent bool) (Lease, error) {
	if lease, isGranted := window.TryAcquire(size); isGranted {
		return lease, nil
	}
	var waiter *waitqueue.Waiter[leaseRequest]
	window.updateWaiters(func() { waiter = window.waiters.Add(leaseRequest{size: size}, waitqueue.GetUrgencyRank(isUrgent)) })
	if waiter.WaitForAdmission(ctx) == nil {
		return waiter.Request.lease, nil
	}
	window.updateWaiters(func() { window.waiters.Remove(waiter) })
	waiter.Request.lease.Release()
	return Lease{}, ctx.Err()
}

// GetRate returns the bytes per second that the link is known to have. latency is that of Lease.Complete.
func (window *Window) GetRate(latency time.Duration) float64 {
	return float64(window.getSize()) / (targetDuration + latency).Seconds()
}

// GetCongestedDuration returns the time that a transfer takes while the link is congested, and otherwise 0.
func (window *Window) GetCongestedDuration() time.Duration {
	duration := time.Duration(window.congestedDuration.Load())
	if window.hasWaiters.Load() {
		return max(duration, targetDuration)
	}
	return duration
}

func (window *Window) getSize() int64 {
	return max(cmp.Or(window.size.Load(), initialWindowSize), window.MinSize)
}

func (window *Window) hasCapacity() bool { return window.activeSize.Load() < window.getSize() }

func (window *Window) grantLease(size int) Lease {
	window.activeSize.Add(int64(size))
	return Lease{
		window:        window,
		size:          int64(size),
		grantedAt:     time.Now(),
		completedSize: window.completedSize.Load(),
		fastCount:     window.fastCount.Load(),
	}
}

// updateWaiters runs change with the mutex held, and then admits the waiters that fit.
func (window *Window) updateWaiters(change func()) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	change()
	window.hasWaiters.Store(window.waiters.Len() > 0)
	for window.waiters.Len() > 0 && window.hasCapacity() {
		window.admitFirstWaiter()
	}
	window.hasWaiters.Store(window.waiters.Len() > 0)
}

// admitFirstWaiter is called with the mutex held.
func (window *Window) admitFirstWaiter() {
	waiter := window.waiters.GetFirst()
	waiter.Request.lease = window.grantLease(waiter.Request.size)
	window.waiters.Admit(waiter)
}

// GetCompletedSize returns the total bytes of the completed transfers.
func (window *Window) GetCompletedSize() int64 { return window.completedSize.Load() }

// HasWaiters reports whether any transfer waits in Acquire.
func (window *Window) HasWaiters() bool { return window.hasWaiters.Load() }

// AdmitAllWaiters grants the lease of every transfer that waits, also beyond the size.
func (window *Window) AdmitAllWaiters() {
	window.updateWaiters(func() {
		// The admitted transfers must not take each other for congestion.
		window.hasWaiters.Store(false)
		for window.waiters.Len() > 0 {
			window.admitFirstWaiter()
		}
	})
}

// Release ends a transfer that says nothing about the link.
func (lease Lease) Release() {
	window := lease.window
	if window == nil {
		return
	}
	window.activeSize.Add(-lease.size)
	if window.hasWaiters.Load() {
		window.updateWaiters(func() {})
	}
}

// Complete ends a transfer that has crossed the link. Concurrent calls may overwrite each other's estimate.
// latency is the time that any transfer takes on the idle link.
func (lease Lease) Complete(latency time.Duration) {
	window := lease.window
	if window == nil {
		return
	}
	defer lease.Release()
	duration := max(time.Since(lease.grantedAt), time.Millisecond)
	deliveredSize := window.completedSize.Add(lease.size) - lease.completedSize
	supportedSize := int64(float64(deliveredSize) * (targetDuration + latency).Seconds() / duration.Seconds())
	size := window.getSize()
	switch {
	case duration <= targetDuration+latency:
		window.fastCount.Add(1)
		window.congestedDuration.Store(0)
	case duration <= slowDuration+latency:
		window.congestedDuration.Store(0)
	case window.fastCount.Load() == lease.fastCount && window.activeSize.Load() >= min(size, initialWindowSize):
		window.congestedDuration.Store(int64(duration))
		window.size.Store(max(supportedSize, minWindowSize))
	}
	// The growth is bounded, because a traffic shaper passes the first transfers at once.
	grownSize := min(supportedSize, size+growthFactor*lease.size, maxGrowthFactor*window.activeSize.Load())
	if grownSize > size {
		window.size.Store(grownSize)
	}
}
