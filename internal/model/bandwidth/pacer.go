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

const (
	// The concurrent leases cover concurrencyFactor round trips, because not all are full. At a round trip of 700 ms,
	// 1 reached 75% of the limit and 1.5 reached 92%.
	concurrencyFactor = 1.5
	// maxConcurrentLeases suffices for a round trip of 2 s.
	maxConcurrentLeases = 64
	// Each lease has the weight wasteWeight in Pacer.wastedFraction.
	wasteWeight = 0.25
	// maxWastedFraction is above that of any worker that can use most of the limit.
	maxWastedFraction = 0.5
)

// LeaseFunc obtains a lease of byteCount bytes and returns its expiry on the caller's monotonic clock, without
// extension. That is LeasePeriod after the lease began, less the time that its request took to arrive.
type LeaseFunc func(ctx context.Context, byteCount int64, extension time.Duration) (expiry time.Time, err error)

type transfer struct {
	byteCount int64
	isUrgent  func() bool
	// isSelected holds while a lease for the transfer is requested or in use.
	isSelected bool
}

type waiter = waitqueue.Waiter[transfer]

// Pacer admits the transfers of one worker: urgent ones first, and otherwise in arrival order. It
// leases exactly the bytes of transfers that already wait, so no leased byte expires unused.
//
// The round trip to the allocator determines the extension of a lease and the number of concurrent ones, so a distant
// worker reaches the limit too.
type Pacer struct {
	getLimit func() int64
	lease    LeaseFunc
	// changed is signaled when a transfer arrives or a lease ends.
	changed chan struct{}
	// admissionLock lets one lease at a time admit its transfers, and guards nextAdmissionAt.
	admissionLock   chan struct{}
	nextAdmissionAt time.Time

	mutex      sync.Mutex
	waiters    waitqueue.Queue[transfer]
	leaseCount int
	// roundTrip is a decaying maximum. It includes the allocator's quorum round, but not its wait for the limit.
	roundTrip time.Duration
	// wastedFraction is the recent part of the selected transfers whose lease has failed or expired before their turn.
	wastedFraction float64
}

// NewPacer returns a Pacer. getLimit returns the current limit in bytes per second,
// or 0 for none.
func NewPacer(getLimit func() int64, lease LeaseFunc) *Pacer {
	return &Pacer{getLimit: getLimit, lease: lease, changed: make(chan struct{}, 1), admissionLock: make(chan struct{}, 1)}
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
	pacer.signalChange()
	err := waiter.WaitForAdmission(ctx)
	if err != nil {
		pacer.mutex.Lock()
		defer pacer.mutex.Unlock()
		pacer.waiters.Remove(waiter)
	}
	return err
}

func (pacer *Pacer) signalChange() {
	select {
	case pacer.changed <- struct{}{}:
	default:
	}
}

// GetRoundTrip returns the recent time that a lease takes if the limit has room for it.
func (pacer *Pacer) GetRoundTrip() time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.roundTrip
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

// IsThrottled reports whether transfers wait because of the limit, and not because this process cannot use its leases.
func (pacer *Pacer) IsThrottled() bool {
	hasBacklog := pacer.GetBacklog(false) > 0
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return hasBacklog && pacer.wastedFraction < maxWastedFraction
}

// Run serves WaitForLease until ctx is canceled.
func (pacer *Pacer) Run(ctx context.Context) {
	var leases sync.WaitGroup
	defer leases.Wait()
	for ctx.Err() == nil {
		if selected, byteCount := pacer.selectWaiters(); len(selected) > 0 {
			leases.Go(func() {
				admittedCount := pacer.serveWaiters(ctx, selected, byteCount)
				pacer.releaseWaiters(selected, admittedCount)
			})
			continue
		}
		select {
		case <-pacer.changed:
		case <-ctx.Done():
		}
	}
}

// serveWaiters admits selected under one lease of byteCount bytes.
func (pacer *Pacer) serveWaiters(ctx context.Context, selected []*waiter, byteCount int64) (admittedCount int) {
	if pacer.getLimit() == 0 {
		return pacer.admitWaiters(ctx, selected, time.Time{})
	}
	extension := pacer.GetRoundTrip()
	expiry, err := pacer.lease(ctx, byteCount, extension)
	if err == nil {
		pacer.recordRoundTrip(LeasePeriod - time.Until(expiry))
		expiry = expiry.Add(extension)
	} else {
		pacer.recordRoundTrip(0) // A leader without a write quorum grants only the extensions that it has stored.
	}
	if err != nil || !time.Now().Before(expiry) {
		_ = poll.SleepFor(ctx, retryDelay) // Run checks ctx.
		return 0
	}
	return pacer.admitWaiters(ctx, selected, expiry)
}

func (pacer *Pacer) recordRoundTrip(roundTrip time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.roundTrip = min(max(roundTrip, pacer.roundTrip*3/4), MaxExtension)
}

// admitWaiters admits those of selected that are due before expiry. It spaces them, because
// customers' pieces would queue behind a burst. expiry is zero if there is no limit.
func (pacer *Pacer) admitWaiters(ctx context.Context, selected []*waiter, expiry time.Time) (admittedCount int) {
	pacer.admissionLock <- struct{}{}
	defer func() { <-pacer.admissionLock }()
	bytesPerSecond := admissionRateFactor * float64(pacer.getLimit())
	// The allocator spaces larger pieces, so the previous lease delays this one by at most leaseSpan.
	pacer.nextAdmissionAt = time.Now().Add(min(max(time.Until(pacer.nextAdmissionAt), 0), leaseSpan))
	for index, waiter := range selected {
		if delay := time.Until(pacer.nextAdmissionAt); delay > 0 && poll.SleepFor(ctx, delay) != nil {
			return index
		}
		if !expiry.IsZero() && !time.Now().Before(expiry) {
			return index
		}
		pacer.mutex.Lock()
		pacer.waiters.Admit(waiter)
		pacer.mutex.Unlock()
		if bytesPerSecond != 0 {
			pacer.nextAdmissionAt = pacer.nextAdmissionAt.Add(
				time.Duration(float64(waiter.Request.byteCount) / bytesPerSecond * float64(time.Second)),
			)
		}
	}
	return len(selected)
}

// selectWaiters returns the next waiters that fit one lease, and at least one if there is any. It returns none while
// the leases in progress suffice for the limit.
func (pacer *Pacer) selectWaiters() (selected []*waiter, byteCount int64) {
	leaseSize := GetLeaseSize(pacer.getLimit())
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	leaseDuration := concurrencyFactor*pacer.roundTrip.Seconds() + leaseSpan.Seconds()/admissionRateFactor
	if float64(pacer.leaseCount) >= min(leaseDuration/leaseSpan.Seconds(), maxConcurrentLeases) {
		return nil, 0
	}
	pacer.waiters.UpdateRanks(func(request transfer) waitqueue.Rank { return waitqueue.GetUrgencyRank(request.isUrgent()) })
	for _, waiter := range pacer.waiters.ListInOrder() {
		if waiter.Request.isSelected {
			continue
		}
		if len(selected) > 0 && byteCount+waiter.Request.byteCount > leaseSize {
			break
		}
		selected = append(selected, waiter)
		byteCount += waiter.Request.byteCount
		waiter.Request.isSelected = true
	}
	if len(selected) > 0 {
		pacer.leaseCount++
	}
	return selected, byteCount
}

// releaseWaiters ends a lease of selectWaiters. Those that it has not admitted wait for another.
func (pacer *Pacer) releaseWaiters(selected []*waiter, admittedCount int) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	for _, waiter := range selected {
		waiter.Request.isSelected = false
	}
	pacer.wastedFraction += wasteWeight * (1 - float64(admittedCount)/float64(len(selected)) - pacer.wastedFraction)
	pacer.leaseCount--
	pacer.signalChange()
}
