package bandwidth

import (
	"context"
	"slices"
	"sync"
	"time"
)

// retryDelay follows a lease request that failed or whose lease arrived expired.
const retryDelay = 20 * time.Millisecond

// admissionRateFactor is the rate at which the transfers of one lease start, over the
// limit. The excess leaves 10 ms of each leaseSpan to request the next lease.
const admissionRateFactor = 1.2

// LeaseFunc obtains a lease of byteCount bytes and returns its expiry on the
// caller's monotonic clock.
type LeaseFunc func(ctx context.Context, byteCount int64) (expiry time.Time, err error)

type waiter struct {
	ctx       context.Context
	byteCount int64
	admit     func()
}

// Pacer admits the transfers of one worker in arrival order. It leases exactly the
// bytes of transfers that already wait, so no leased byte expires unused.
type Pacer struct {
	getLimit func() int64
	lease    LeaseFunc
	arrived  chan struct{}

	mutex   sync.Mutex
	waiters []waiter
}

// NewPacer returns a Pacer. getLimit returns the current limit in bytes per second,
// or 0 for none.
func NewPacer(getLimit func() int64, lease LeaseFunc) *Pacer {
	return &Pacer{getLimit: getLimit, lease: lease, arrived: make(chan struct{}, 1)}
}

// Request calls admit when the caller may transfer byteCount bytes, which exceeds
// GetLeaseSize only for a single piece. It may never call admit if ctx ends first.
// admit must not block.
func (pacer *Pacer) Request(ctx context.Context, byteCount int64, admit func()) {
	if pacer.getLimit() == 0 {
		admit()
		return
	}
	pacer.mutex.Lock()
	pacer.waiters = append(pacer.waiters, waiter{ctx: ctx, byteCount: byteCount, admit: admit})
	pacer.mutex.Unlock()
	select {
	case pacer.arrived <- struct{}{}:
	default:
	}
}

// GetBacklog returns the bytes that wait for a lease.
func (pacer *Pacer) GetBacklog() (byteCount int64) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	for _, pending := range pacer.waiters {
		byteCount += pending.byteCount
	}
	return byteCount
}

// Run serves Request until ctx is canceled.
func (pacer *Pacer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		waiterCount, byteCount := pacer.selectWaiters()
		if waiterCount == 0 {
			select {
			case <-pacer.arrived:
			case <-ctx.Done():
			}
			continue
		}
		var expiry time.Time
		if pacer.getLimit() != 0 {
			var err error
			if expiry, err = pacer.lease(ctx, byteCount); err != nil || !time.Now().Before(expiry) {
				sleepUntil(ctx, time.Now().Add(retryDelay))
				continue
			}
		}
		pacer.admitWaiters(ctx, waiterCount, expiry)
	}
}

// admitWaiters admits the first waiterCount waiters, or those that are due before
// expiry. It spaces them, because customers' pieces would queue behind a burst. expiry
// is zero if there is no limit.
func (pacer *Pacer) admitWaiters(ctx context.Context, waiterCount int, expiry time.Time) {
	limit, admissionTime := pacer.getLimit(), time.Now()
	for range waiterCount {
		if sleepUntil(ctx, admissionTime); !expiry.IsZero() && !time.Now().Before(expiry) {
			return
		}
		pacer.mutex.Lock()
		admitted := pacer.waiters[0]
		pacer.waiters[0], pacer.waiters = waiter{}, pacer.waiters[1:]
		pacer.mutex.Unlock()
		admitted.admit()
		if limit != 0 {
			admissionTime = admissionTime.Add(time.Duration(float64(admitted.byteCount) / (admissionRateFactor * float64(limit)) * float64(time.Second)))
		}
	}
}

func sleepUntil(ctx context.Context, end time.Time) {
	if delay := time.Until(end); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// selectWaiters returns the longest prefix of waiters that fits one lease, and at
// least one waiter if there is any.
func (pacer *Pacer) selectWaiters() (waiterCount int, byteCount int64) {
	leaseSize := GetLeaseSize(pacer.getLimit())
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.waiters = slices.DeleteFunc(pacer.waiters, func(pending waiter) bool { return pending.ctx.Err() != nil })
	for _, pending := range pacer.waiters {
		if waiterCount > 0 && byteCount+pending.byteCount > leaseSize {
			break
		}
		waiterCount++
		byteCount += pending.byteCount
	}
	return waiterCount, byteCount
}
