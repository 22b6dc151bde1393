package rebuild

import (
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/waitqueue"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// nonUrgentHealth orders the work that is not urgent after every segment's health.
	nonUrgentHealth = ids.TotalPieces + 1
	// readRestartDelay bounds the time for which an urgent job waits for the reads of healthier segments.
	readRestartDelay = 2 * time.Second
)

// memoryLimits divides Config.MemoryBudget. Invariant: shared + growth + send <= Config.MemoryBudget.
type memoryLimits struct {
	// shared holds the jobs, the pending pieces that are neither sent nor spooled, and the cached sources.
	shared int64
	// growth holds the pieces that a job adds to its plan after it has read its segment.
	growth int64
	// send holds the pieces with a write in progress. No job waits for it.
	send int64
	// borrowable is the part of shared that further writes may use, until a job lacks it and they are slow.
	borrowable int64
	// reservation is the largest part of shared that one jobGroup reserves.
	reservation int64
	// group is the same for a group of small jobs.
	group int64
}

func newMemoryLimits(budget int64) memoryLimits {
	return memoryLimits{
		shared: budget / 16 * 11, growth: budget / 16, send: budget / 4, borrowable: budget / 4,
		reservation: budget / 2, group: budget / 4,
	}
}

// memoryBudget grants memoryLimits.shared to jobs by lowest health, and then in the order of their requests. It is safe
// for concurrent use.
type memoryBudget struct {
	limits memoryLimits

	// mutex guards the following fields and those of each reservation.
	mutex sync.Mutex
	// waiters has the health of a reservation as its rank.
	waiters waitqueue.Queue[*reservation]
	// grants are in the order of their admission.
	grants []*reservation
	// grantedBytes is the size of grants, and pendingBytes the argument of setPendingBytes.
	grantedBytes, pendingBytes int64
	// firstWaiter has been the next to be granted since blockedSince. It is nil if waiters is empty.
	firstWaiter  *reservation
	blockedSince time.Time
	// cache has only memory that nothing else uses.
	cache sourceCache
}

// reservation is the memory of one jobGroup.
type reservation struct {
	budget *memoryBudget
	size   int64
	health int
	// waiter is admitted when isGranted is set, and recalled is closed when isRecalled is. The owner of a recalled
	// reservation must release it.
	isGranted, isRecalled bool
	waiter                *waitqueue.Waiter[*reservation]
	recalled              chan struct{}
}

// applyChange runs change with the mutex held, and then grants the reservations that fit.
func (budget *memoryBudget) applyChange(change func()) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	change()
	first := budget.findFirstWaiter()
	for first != nil && first.size <= budget.getFreeBytes() {
		budget.grants = append(budget.grants, first)
		budget.grantedBytes += first.size
		first.isGranted = true
		budget.waiters.Admit(first.waiter)
		first = budget.findFirstWaiter()
	}
	if first != budget.firstWaiter {
		budget.firstWaiter = first
		budget.blockedSince = time.Now()
	}
	budget.cache.shrinkTo(budget.getFreeBytes())
}

func removeElement[Element comparable](elements []Element, removed Element) []Element {
	if index := slices.Index(elements, removed); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}

// getFreeBytes is negative while memoryLimits.growth is in use. The mutex is held.
func (budget *memoryBudget) getFreeBytes() int64 {
	return budget.limits.shared - budget.grantedBytes - budget.pendingBytes
}

func (budget *memoryBudget) findFirstWaiter() *reservation {
	if first := budget.waiters.GetFirst(); first != nil {
		return first.Request
	}
	return nil
}

// requestBytes does not wait. The caller must release the result.
func (budget *memoryBudget) requestBytes(size int64, health int) *reservation {
	requested := &reservation{
		budget: budget, size: min(size, budget.limits.reservation), health: health,
		recalled: make(chan struct{}),
	}
	budget.applyChange(func() { requested.waiter = budget.waiters.Add(requested, waitqueue.Rank(health)) })
	return requested
}

// setPendingBytes sets the part of memoryLimits.shared that the delivery uses.
func (budget *memoryBudget) setPendingBytes(byteCount int64) {
	budget.applyChange(func() { budget.pendingBytes = byteCount })
}

// memoryStatus is a snapshot of a memoryBudget.
type memoryStatus struct {
	grantedBytes, pendingBytes int64
	// missingBytes must be freed for the first waiter, or to return within the limits. It is at most 0 otherwise.
	missingBytes int64
	// waiterSize is 0 and waiterHealth is nonUrgentHealth if no reservation waits.
	waiterSize   int64
	waiterHealth int
	blockedSince time.Time
}

func (budget *memoryBudget) getStatus() memoryStatus {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	status := memoryStatus{
		grantedBytes: budget.grantedBytes,
		pendingBytes: budget.pendingBytes,
		missingBytes: -budget.getFreeBytes() - budget.limits.growth,
		waiterHealth: nonUrgentHealth,
		blockedSince: budget.blockedSince,
	}
	if first := budget.firstWaiter; first != nil {
		status.missingBytes = first.size - budget.getFreeBytes()
		status.waiterSize = first.size
		status.waiterHealth = first.health
	}
	return status
}

// getHighestGrantedHealth returns the highest health among the reservationCount urgent grants of the lowest health,
// or nonUrgentHealth if there is none.
func (budget *memoryBudget) getHighestGrantedHealth(reservationCount int) int {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	var healths []int
	for _, grant := range budget.grants {
		if grant.health != nonUrgentHealth {
			healths = append(healths, grant.health)
		}
	}
	reservationCount = min(reservationCount, len(healths))
	if reservationCount == 0 {
		return nonUrgentHealth
	}
	slices.Sort(healths)
	return healths[reservationCount-1]
}

// recallSlowReads takes the memory that the first waiter has lacked for readRestartDelay from healthier segments. The
// latest grants go first, because they have read the least.
func (budget *memoryBudget) recallSlowReads(now time.Time) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	waiter := budget.firstWaiter
	if waiter == nil || now.Sub(budget.blockedSince) < readRestartDelay {
		return
	}
	missingBytes := waiter.size - budget.getFreeBytes()
	var selected []*reservation
	for _, grant := range slices.Backward(budget.grants) {
		if missingBytes > 0 && grant.health > waiter.health {
			selected = append(selected, grant)
			missingBytes -= grant.size
		}
	}
	if missingBytes > 0 {
		return
	}
	for _, grant := range selected {
		if !grant.isRecalled {
			grant.isRecalled = true
			close(grant.recalled)
		}
	}
}

func (reservation *reservation) setHealth(health int) {
	reservation.budget.applyChange(func() {
		reservation.health = health
		reservation.budget.waiters.SetRank(reservation.waiter, waitqueue.Rank(health))
	})
}

// tryGrow adds byteCount to a granted reservation, unless that exceeds memoryLimits.growth.
func (reservation *reservation) tryGrow(byteCount int64) (hasGrown bool) {
	budget := reservation.budget
	budget.applyChange(func() {
		hasGrown = byteCount <= budget.getFreeBytes()+budget.limits.growth
		if hasGrown {
			reservation.setSize(reservation.size + byteCount)
		}
	})
	return hasGrown
}

// shrinkTo releases the part of the reservation that exceeds size.
func (reservation *reservation) shrinkTo(size int64) {
	reservation.budget.applyChange(func() { reservation.setSize(min(size, reservation.size)) })
}

// release frees a granted reservation, and withdraws one that waits.
func (reservation *reservation) release() {
	budget := reservation.budget
	budget.applyChange(func() {
		reservation.setSize(0)
		budget.waiters.Remove(reservation.waiter)
		budget.grants = removeElement(budget.grants, reservation)
	})
}

// setSize is called with the mutex held.
func (reservation *reservation) setSize(size int64) {
	if reservation.isGranted {
		reservation.budget.grantedBytes += size - reservation.size
	}
	reservation.size = size
}
