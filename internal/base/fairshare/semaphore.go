// Package fairshare divides a limited resource, such as memory or permits, between accounts.
package fairshare

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/base/waitqueue"
)

const (
	noAccountID = 0
	// maxHeldPerFreeUnit lets one account take about three quarters of the capacity.
	maxHeldPerFreeUnit = 3
	// scarceFraction is what one account leaves free. Below it, maxHeldPerFreeUnit falls in proportion.
	scarceFraction = 1.0 / (1 + maxHeldPerFreeUnit)
)

// Semaphore is a weighted semaphore that isolates accounts. A grant cannot be revoked and
// may last for minutes, so the order of the queue is not enough (journal/gateway-fairness.md):
//
//   - An account gets more only while it holds at most maxHeldPerFreeUnit times what would
//     stay free, and less when little is free. So capacity remains for the accounts that arrive later.
//   - Of the accounts that wait, the one that holds least is served first, and of equal ones one with an AcquireFirst.
//   - The requests of one account are served in order of arrival, those of AcquireFirst before the others.
//
// It is safe for concurrent use.
type Semaphore struct {
	// AccountLimit, if not 0, bounds the units of an account with several grants. It is set before the first use.
	AccountLimit int64
	// ShareRule, if not nil, replaces the first rule. It reports whether an account that holds heldSize
	// may get size more, and may allow more than freeSize. It is set before the first use.
	ShareRule func(heldSize, size, freeSize int64) bool

	// capacity is changed only with mutex held.
	capacity atomic.Int64

	// mutex guards the following fields, and those of every account and waiter.
	mutex    sync.Mutex
	freeSize int64
	// accounts has those that hold or wait, and waitingAccounts those that wait.
	accounts        map[uint64]*account
	waitingAccounts map[uint64]*account
	// queue has the waiting accounts, except those whose first waiter exceeds AccountLimit. No release by
	// another account can admit that.
	queue accountQueue
	// watchers has an open channel for each uncontended account whose contention is watched.
	watchers     map[*account]chan struct{}
	arrivalCount uint64
	// waiterCount counts those of all accounts.
	waiterCount int
}

type account struct {
	id       uint64
	heldSize int64
	waiters  waitqueue.Queue[pendingRequest]
	// queueIndex, firstRank and firstArrivalIndex belong to accountQueue.
	queueIndex        int
	firstRank         waitqueue.Rank
	firstArrivalIndex uint64
}

func (account *account) getFirstRequest() *pendingRequest { return &account.waiters.GetFirst().Request }

type pendingRequest struct {
	size int64
	rank waitqueue.Rank
	// arrivalIndex orders the requests of all accounts.
	arrivalIndex uint64
	// grant is set at the admission.
	grant *Grant
}

// NewSemaphore returns a semaphore whose capacity is free.
func NewSemaphore(capacity int64) *Semaphore {
	semaphore := &Semaphore{
		freeSize:        capacity,
		accounts:        make(map[uint64]*account),
		waitingAccounts: make(map[uint64]*account),
		watchers:        make(map[*account]chan struct{}),
	}
	semaphore.capacity.Store(capacity)
	return semaphore
}

// GetCapacity returns the current capacity.
func (semaphore *Semaphore) GetCapacity() int64 { return semaphore.capacity.Load() }

// AdjustCapacity adds delta to the capacity, within minCapacity and maxCapacity. It raises the capacity
// only while a request waits.
func (semaphore *Semaphore) AdjustCapacity(delta, minCapacity, maxCapacity int64) {
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	if delta > 0 && len(semaphore.waitingAccounts) == 0 {
		return
	}
	capacity := min(max(semaphore.GetCapacity()+delta, minCapacity), maxCapacity)
	previousCapacity := semaphore.capacity.Swap(capacity)
	semaphore.freeSize += capacity - previousCapacity
	semaphore.serveWaiters()
}

// GetHeldSize returns the total size of all grants.
func (semaphore *Semaphore) GetHeldSize() int64 {
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	return semaphore.GetCapacity() - semaphore.freeSize
}

// limitSize keeps at least 1 unit of size, so that a capacity of 0 grants nothing.
func (semaphore *Semaphore) limitSize(size int64) int64 {
	return min(size, max(semaphore.GetCapacity(), 1))
}

// TryAcquire is Acquire that returns nil instead of waiting.
func (semaphore *Semaphore) TryAcquire(ctx context.Context, size int64) *Grant {
	request := findRequest(ctx)
	size = semaphore.limitSize(size)
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	holder := semaphore.openAccount(request.getAccountID())
	defer semaphore.updateAccount(holder)
	if !semaphore.isWithinShare(holder, size) || semaphore.isContended(holder) {
		return nil
	}
	request.markAdmitted()
	return semaphore.newGrant(holder, size)
}

// Acquire waits for size units for the account of ctx. A size above the capacity waits for
// the whole capacity. The error is that of ctx, or wraps ErrTimeout.
func (semaphore *Semaphore) Acquire(ctx context.Context, size int64) (*Grant, error) {
	return semaphore.acquireUnits(ctx, size, false)
}

// AcquireFirst is Acquire that precedes the calls of Acquire by its account, and by those that hold as much.
func (semaphore *Semaphore) AcquireFirst(ctx context.Context, size int64) (*Grant, error) {
	return semaphore.acquireUnits(ctx, size, true)
}

// CountWaiters returns the number of waiting requests of the account of ctx, and estimates how many requests of
// all accounts would precede another one: the waiting accounts take turns.
func (semaphore *Semaphore) CountWaiters(ctx context.Context) (requestCount, precedingCount int) {
	accountID := findRequest(ctx).getAccountID()
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	if holder := semaphore.waitingAccounts[accountID]; holder != nil {
		requestCount = holder.waiters.Len()
	}
	return requestCount, min((requestCount+1)*len(semaphore.waitingAccounts), semaphore.waiterCount)
}

func (semaphore *Semaphore) acquireUnits(ctx context.Context, size int64, isFirst bool) (*Grant, error) {
	if grant := semaphore.TryAcquire(ctx, size); grant != nil {
		return grant, nil
	}
	defer requesttrace.BeginSpan(ctx, requesttrace.Queue).End()
	request := findRequest(ctx)
	holder, waiter := semaphore.addWaiter(request.getAccountID(), semaphore.limitSize(size), isFirst)
	select {
	case <-waiter.WatchAdmission():
		request.markAdmitted()
		return waiter.Request.grant, nil
	case <-request.startTimer():
		semaphore.cancelWaiter(holder, waiter)
		return nil, fmt.Errorf("acquire %d of %d units: %w", size, semaphore.GetCapacity(), ErrTimeout)
	case <-ctx.Done():
		semaphore.cancelWaiter(holder, waiter)
		return nil, ctx.Err()
	}
}

func (semaphore *Semaphore) addWaiter(accountID uint64, size int64, isFirst bool) (*account, *waitqueue.Waiter[pendingRequest]) {
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	semaphore.arrivalCount++
	holder := semaphore.openAccount(accountID)
	rank := waitqueue.GetUrgencyRank(isFirst)
	waiter := holder.waiters.Add(pendingRequest{size: size, rank: rank, arrivalIndex: semaphore.arrivalCount}, rank)
	semaphore.waiterCount++
	semaphore.waitingAccounts[accountID] = holder
	semaphore.updateAccount(holder)
	semaphore.serveWaiters()
	if contended := semaphore.watchers[holder]; contended != nil && holder.waiters.Len() > 0 {
		close(contended)
		delete(semaphore.watchers, holder)
	}
	return holder, waiter
}

func (semaphore *Semaphore) cancelWaiter(holder *account, waiter *waitqueue.Waiter[pendingRequest]) {
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	if holder.waiters.Remove(waiter) {
		semaphore.waiterCount--
		semaphore.releaseUnits(holder, 0)
	} else {
		semaphore.releaseUnits(holder, waiter.Request.size)
	}
}

// The remaining methods of Semaphore are called with mutex held.

func (semaphore *Semaphore) openAccount(id uint64) *account {
	holder := semaphore.accounts[id]
	if holder == nil {
		holder = &account{id: id, queueIndex: notQueued}
		semaphore.accounts[id] = holder
	}
	return holder
}

// updateAccount follows each change of the held size or the waiters of holder. It forgets an idle one.
func (semaphore *Semaphore) updateAccount(holder *account) {
	if holder.waiters.Len() > 0 && !semaphore.exceedsAccountLimit(holder, holder.getFirstRequest().size) {
		semaphore.queue.placeAccount(holder)
		return
	}
	semaphore.queue.removeAccount(holder)
	if holder.waiters.Len() > 0 || semaphore.accounts[holder.id] != holder {
		return
	}
	delete(semaphore.waitingAccounts, holder.id)
	if holder.heldSize == 0 {
		delete(semaphore.accounts, holder.id)
		delete(semaphore.watchers, holder)
	}
}

func (semaphore *Semaphore) isWithinShare(holder *account, size int64) bool {
	if holder.id == noAccountID {
		return size <= semaphore.freeSize
	}
	if semaphore.exceedsAccountLimit(holder, size) {
		return false
	}
	if semaphore.ShareRule != nil {
		return semaphore.ShareRule(holder.heldSize, size, semaphore.freeSize)
	}
	freeFraction := float64(semaphore.freeSize) / float64(max(semaphore.GetCapacity(), 1))
	heldPerFreeUnit := maxHeldPerFreeUnit * min(1, freeFraction/scarceFraction)
	return size <= semaphore.freeSize && float64(holder.heldSize) <= heldPerFreeUnit*float64(semaphore.freeSize-size)
}

func (semaphore *Semaphore) exceedsAccountLimit(holder *account, size int64) bool {
	hasLimit := semaphore.AccountLimit != 0 && holder.id != noAccountID && holder.heldSize > 0
	return hasLimit && holder.heldSize+size > semaphore.AccountLimit
}

func (semaphore *Semaphore) newGrant(holder *account, size int64) *Grant {
	semaphore.freeSize -= size
	holder.heldSize += size
	return &Grant{semaphore: semaphore, holder: holder, size: size}
}

func (semaphore *Semaphore) releaseUnits(holder *account, size int64) {
	semaphore.freeSize += size
	holder.heldSize -= size
	semaphore.updateAccount(holder)
	semaphore.serveWaiters()
}

// selectAccount returns the waiting account to serve next, or nil if none waits.
func (semaphore *Semaphore) selectAccount() *account {
	if len(semaphore.queue) == 0 {
		return nil
	}
	return semaphore.queue[0]
}

func (semaphore *Semaphore) serveWaiters() {
	for holder := semaphore.selectAccount(); holder != nil; holder = semaphore.selectAccount() {
		first := holder.getFirstRequest()
		if !semaphore.isWithinShare(holder, first.size) {
			semaphore.notifyWatchers(holder.heldSize)
			return
		}
		first.grant = semaphore.newGrant(holder, first.size)
		holder.waiters.Admit(holder.waiters.GetFirst())
		semaphore.waiterCount--
		semaphore.updateAccount(holder)
	}
}

func (semaphore *Semaphore) notifyWatchers(minHeldSize int64) {
	for holder, contended := range semaphore.watchers {
		if holder.heldSize >= minHeldSize {
			close(contended)
			delete(semaphore.watchers, holder)
		}
	}
}

func (semaphore *Semaphore) isContended(holder *account) bool {
	first := semaphore.selectAccount()
	return holder.waiters.Len() > 0 || first != nil && first.heldSize <= holder.heldSize
}
