package verify

import (
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// Each call adds minCallAllowance to its node's budget, or callAllowanceFactor times the mean duration of the
	// other nodes' calls. So a slow link of the caller exhausts no budget.
	minCallAllowance    = time.Second
	callAllowanceFactor = 10
	initialAllowance    = 2 * DefaultNodeTimeout
)

// DelayBudget bounds the time for which a node that answers just within each timeout delays a run. The zero
// value is ready, and nil admits every call. It is safe for concurrent use.
type DelayBudget struct {
	mutex sync.Mutex
	total callDurations
	nodes map[ids.NodeAlias]*nodeBudget
}

type callDurations struct {
	sum       time.Duration
	callCount int
}

func (durations *callDurations) addCall(duration time.Duration) {
	durations.sum += duration
	durations.callCount++
}

type nodeBudget struct {
	callDurations
	allowance time.Duration
}

// RunCall runs call unless the node alias has exceeded its budget, and reports whether it did. A skipped
// call adds to the budget too, so the node is tried again later.
func (budget *DelayBudget) RunCall(alias ids.NodeAlias, call func()) bool {
	if budget == nil {
		call()
		return true
	}
	if !budget.admitCall(alias) {
		return false
	}
	startedAt := time.Now()
	call()
	duration := time.Since(startedAt)
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.total.addCall(duration)
	budget.nodes[alias].addCall(duration)
	return true
}

func (budget *DelayBudget) admitCall(alias ids.NodeAlias) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if budget.nodes == nil {
		budget.nodes = map[ids.NodeAlias]*nodeBudget{}
	}
	if budget.nodes[alias] == nil {
		budget.nodes[alias] = &nodeBudget{allowance: initialAllowance}
	}
	node := budget.nodes[alias]
	otherCallCount := max(budget.total.callCount-node.callCount, 1)
	otherMean := (budget.total.sum - node.sum) / time.Duration(otherCallCount)
	node.allowance += max(minCallAllowance, callAllowanceFactor*otherMean)
	return node.sum < node.allowance
}
