package bandwidth

import (
	"context"
	"slices"
	"sync"
	"time"
)

// retryDelay follows a lease request that failed or whose lease arrived expired.
const retryDelay = 20 * time.Millisecond

// LeaseFunc obtains a lease of byteCount bytes and returns its expiry on the
// caller's monotonic clock.
type LeaseFunc func(ctx context.Context, byteCount int64) (expiry time.Time, err error)

type waiter struct {
	ctx       context.Context
	byteCount int64
	granted   chan struct{}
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

// Wait returns nil when the caller may transfer byteCount bytes, which should not
// exceed GetLeaseSize, and the error of ctx if that ends first.
func (pacer *Pacer) Wait(ctx context.Context, byteCount int64) error {
	if pacer.getLimit() == 0 {
		return nil
	}
	granted := make(chan struct{})
	pacer.mutex.Lock()
	pacer.waiters = append(pacer.waiters, waiter{ctx: ctx, byteCount: byteCount, granted: granted})
	pacer.mutex.Unlock()
	select {
	case pacer.arrived <- struct{}{}:
	default:
	}
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Run serves Wait until ctx is canceled.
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
		if pacer.getLimit() != 0 {
			if expiry, err := pacer.lease(ctx, byteCount); err != nil || !time.Now().Before(expiry) {
				select {
				case <-time.After(retryDelay):
				case <-ctx.Done():
				}
				continue
			}
		}
		pacer.mutex.Lock()
		for _, admitted := range pacer.waiters[:waiterCount] {
			close(admitted.granted)
		}
		pacer.waiters = slices.Delete(pacer.waiters, 0, waiterCount)
		pacer.mutex.Unlock()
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
