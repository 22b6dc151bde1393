package transfer

import (
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// duplicateLimits are the parameters of a duplicateBudget, in the unit of its costs.
type duplicateLimits struct {
	// fraction of the cost of first attempts may be spent on duplicates.
	fraction float64
	// The budget starts with initialCredit, and saves at most maxSavedCredit more.
	initialCredit  float64
	maxSavedCredit float64
	// creditPerSecond restores initialCredit without any traffic, so that the last call of a process is not left
	// with its slow node.
	creditPerSecond float64
}

var (
	// duplicateByteLimits apply to the calls that are slow but make progress.
	duplicateByteLimits = duplicateLimits{
		fraction: 0.05, initialCredit: 1 << 20, maxSavedCredit: 32 << 20, creditPerSecond: 32 << 10,
	}
	// stallDuplicateLimits apply to the stalled calls of sessions in which most calls are unanswered. The initial
	// credit replaces every holder in each range that one download requests at once.
	stallDuplicateLimits = duplicateLimits{
		fraction: 0.1, initialCredit: 8 * ids.TotalPieces, maxSavedCredit: 4096, creditPerSecond: ids.RequiredPieces,
	}
)

// duplicateBudget bounds the load that hedging adds when every node is slow.
type duplicateBudget struct {
	limits duplicateLimits

	mutex sync.Mutex
	// balance excludes limits.initialCredit.
	balance    float64
	refilledAt time.Time
}

// getDuplicateCost has a minimum, because a small call costs CPU and a disk seek rather than bytes.
func (call *call) getDuplicateCost() int { return max(call.size, maxSmallCallSize) }

func (budget *duplicateBudget) addCredit(firstAttemptCost int) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.balance = min(budget.balance+float64(firstAttemptCost)*budget.limits.fraction, budget.limits.maxSavedCredit)
}

// tryCharge reports whether a duplicate of the given cost may start.
func (budget *duplicateBudget) tryCharge(cost int, now time.Time) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if elapsed := now.Sub(budget.refilledAt); elapsed > 0 {
		budget.refilledAt = now
		if budget.balance < 0 {
			budget.balance = min(0, budget.balance+elapsed.Seconds()*budget.limits.creditPerSecond)
		}
	}
	if budget.balance+budget.limits.initialCredit < float64(cost) {
		return false
	}
	budget.balance -= float64(cost)
	return true
}
