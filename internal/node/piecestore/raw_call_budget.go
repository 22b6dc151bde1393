package piecestore

import (
	"sync"
	"time"
)

const (
	// maxRawCallSize is the most bytes that a raw call writes or syncs.
	maxRawCallSize = 64 << 10
	// Calls are raw while the mean sync takes at most maxRawSyncTime, which no hard disk achieves. It starts at
	// initialSyncTime, so about 25 fast syncs precede the first raw call.
	maxRawSyncTime  = 2 * time.Millisecond
	initialSyncTime = 10 * time.Millisecond
	syncTimeDivisor = 16
	// They also stop while syncs take over 1/rawTimeDivisor of the time, after a burst of maxRawBurstTime.
	rawTimeDivisor  = 8
	maxRawBurstTime = 8 * time.Millisecond
)

// rawCallBudget decides whether a small write or sync keeps its scheduler processor. That saves an idle process four
// context switches, a fifth of a put's CPU time (journal/small-put-cost.md), but nothing else runs on the processor
// meanwhile. If the disk hangs in such a call, the node is paused until it returns.
//
// It is safe for concurrent use. A nil budget permits no raw call.
type rawCallBudget struct {
	mutex        sync.Mutex
	meanSyncTime time.Duration
	// balancedAt is when the syncs so far will have taken 1/rawTimeDivisor of the time.
	balancedAt time.Time
}

func newRawCallBudget() *rawCallBudget { return &rawCallBudget{meanSyncTime: initialSyncTime} }

func (budget *rawCallBudget) permitsCall(size int64) bool {
	if budget == nil || size == 0 || size > maxRawCallSize {
		return false
	}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.meanSyncTime <= maxRawSyncTime && time.Until(budget.balancedAt) <= rawTimeDivisor*maxRawBurstTime
}

// recordSync takes a sync of size bytes that has just ended, whether it was raw or not.
func (budget *rawCallBudget) recordSync(size int64, startedAt time.Time) {
	if budget == nil || size == 0 || size > maxRawCallSize {
		return
	}
	duration := time.Since(startedAt)
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.meanSyncTime += (duration - budget.meanSyncTime) / syncTimeDivisor
	// The bound lets raw calls resume soon after a long period of load.
	excess := min(max(budget.balancedAt.Sub(startedAt), 0), 2*rawTimeDivisor*maxRawBurstTime)
	budget.balancedAt = startedAt.Add(excess + rawTimeDivisor*duration)
}
