package bandwidth

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/waitqueue"
)

// retryDelay follows a lease request that failed or whose lease arrived expired.
const retryDelay = 20 * time.Millisecond

// admissionRateFactor is the rate at which the transfers of one lease start, over the
// limit. The excess leaves 10 ms of each leaseSpan to request the next lease.
const admissionRateFactor = 1.2

// LeaseFunc obtains a lease of byteCount bytes and returns its expiry on the
// caller's monotonic clock.
type LeaseFunc func(ctx context.Context, byteCount int64) (expiry time.Time, err error)

type transfer struct {
	byteCount int64
	isUrgent  func() bool
}

type waiter = waitqueue.Waiter[transfer]

// Pacer admits the transfers of one worker: urgent ones first, and otherwise in arrival order. It
// leases exactly the bytes of transfers that already wait, so no leased byte expires unused.
type Pacer struct {
	getLimit func() int64
	lease    LeaseFunc
	arrived  chan struct{}

	mutex   sync.Mutex
	waiters waitqueue.Queue[transfer]
}

// NewPacer returns a Pacer. getLimit returns the current limit in bytes per second,
// or 0 for none.
func NewPacer(getLimit func() int64, lease LeaseFunc) *Pacer {
	return &Pacer{getLimit: getLimit, lease: lease, arrived: make(chan struct{}, 1)}
}

// WaitForLease returns nil when the caller may transfer byteCount bytes, which exceeds GetLeaseSize
// only for a single piece. The result of isUrgent may change during the wait.
func (pacer *Pacer) WaitForLease(ctx context.Context, byteCount int64, isUrgent func() bool) error {
	if pacer.getLimit() == 0 {
		return nil
	}
	pacer.mutex.Lock()
	waiter := pacer.waiters.Add(transfer{byteCount: byteCount, isUrgent: isUrgent}, waitqueue.GetUrgencyRank(false))
	pacer.mutex.Unlock()
	select {
	case pacer.arrived <- struct{}{}:
	default:
	}
	err := waiter.WaitForAdmission(ctx)
	if err != nil {
		pacer.mutex.Lock()
		defer pacer.mutex.Unlock()
		pacer.waiters.Remove(waiter)
	}
	return err
}

// GetBacklog returns the waiting bytes that would precede a transfer of the given urgency.
func (pacer *Pacer) GetBacklog(isUrgent bool) (byteCount int64) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	for waiter := range pacer.waiters.IterateUnordered() {
		if !isUrgent || waiter.Request.isUrgent() {
			byteCount += waiter.Request.byteCount
		}
	}
	return byteCount
}

// Run serves WaitForLease until ctx is canceled.
func (pacer *Pacer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		selected, byteCount := pacer.selectWaiters()
		if len(selected) == 0 {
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
				_ = poll.SleepFor(ctx, retryDelay) // The loop checks ctx.
				continue
			}
		}
		pacer.admitWaiters(ctx, selected, expiry)
	}
}

// admitWaiters admits those of selected that are due before expiry. It spaces them, because
// customers' pieces would queue behind a burst. expiry is zero if there is no limit.
func (pacer *Pacer) admitWaiters(ctx context.Context, selected []*waiter, expiry time.Time) {
	bytesPerSecond := admissionRateFactor * float64(pacer.getLimit())
	admissionTime := time.Now()
	for _, waiter := range selected {
		if delay := time.Until(admissionTime); delay > 0 && poll.SleepFor(ctx, delay) != nil {
			return
		}
		if !expiry.IsZero() && !time.Now().Before(expiry) {
			return
		}
		pacer.mutex.Lock()
		pacer.waiters.Admit(waiter)
		pacer.mutex.Unlock()
		if bytesPerSecond != 0 {
			admissionTime = admissionTime.Add(
				time.Duration(float64(waiter.Request.byteCount) / bytesPerSecond * float64(time.Second)),
			)
		}
	}
}

// selectWaiters returns the next waiters that fit one lease, and at least one if there is any.
func (pacer *Pacer) selectWaiters() (selected []*waiter, byteCount int64) {
	leaseSize := GetLeaseSize(pacer.getLimit())
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.waiters.UpdateRanks(func(request transfer) waitqueue.Rank { return waitqueue.GetUrgencyRank(request.isUrgent()) })
	for _, waiter := range pacer.waiters.ListInOrder() {
		if len(selected) > 0 && byteCount+waiter.Request.byteCount > leaseSize {
			break
		}
		selected = append(selected, waiter)
		byteCount += waiter.Request.byteCount
	}
	return selected, byteCount
}
