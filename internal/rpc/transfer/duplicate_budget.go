package transfer

import (
	"sync"
	"time"
)

const (
	// duplicatePercent of the bytes of first attempts may be transferred a second time.
	duplicatePercent = 5
	// The budget starts with initialDuplicateCredit bytes, and saves at most maxDuplicateCredit.
	initialDuplicateCredit = 1 << 20
	maxDuplicateCredit     = 32 << 20
	// duplicateBytesPerSecond is credited without any traffic, so that the last call of a process is not left
	// with its slow node.
	duplicateBytesPerSecond = 32 << 10
)

// duplicateBudget bounds the load that hedging adds when every node is slow. The zero value is ready for use.
type duplicateBudget struct {
	mutex sync.Mutex
	// balance excludes initialDuplicateCredit.
	balance    int
	refilledAt time.Time
}

// getDuplicateCost has a minimum, because a small call costs CPU and a disk seek rather than bytes.
func (call *call) getDuplicateCost() int { return max(call.size, maxSmallCallSize) }

func (budget *duplicateBudget) addCredit(firstAttemptCost int) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.balance = min(budget.balance+firstAttemptCost*duplicatePercent/100, maxDuplicateCredit)
}

// tryCharge reports whether call may be duplicated.
func (budget *duplicateBudget) tryCharge(call *call, now time.Time) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if elapsed := now.Sub(budget.refilledAt); elapsed > 0 {
		budget.refilledAt = now
		if budget.balance < 0 {
			budget.balance += int(min(float64(-budget.balance), elapsed.Seconds()*duplicateBytesPerSecond))
		}
	}
	if budget.balance+initialDuplicateCredit < call.getDuplicateCost() {
		return false
	}
	budget.balance -= call.getDuplicateCost()
	return true
}
