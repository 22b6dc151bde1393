package transfer

import (
	"math"
	"sync/atomic"
	"time"
)

// A node's slowness is its read latency divided by the median latency of the
// same fetch. Its class is the integer part of log2(slowness), at least 0.
// Classes are coarse, so that ordinary variation spreads the load over all nodes.
const (
	// classDecayInterval lowers the class by one without a new observation, so
	// every node is eventually tried again.
	classDecayInterval = 10 * time.Second
	// A node that fails or never answers has at least stalledClass. Each
	// repetition adds stallClassIncrement, up to maxClass.
	stalledClass        = 3
	stallClassIncrement = 2
	maxClass            = 12
)

// A put is slow if it takes slowPutFactor times the latency of its upload's quorum,
// which is twice the end of the grace period, and more than a scheduling delay.
const (
	slowPutFactor     = 4
	minSlowPutLatency = 50 * time.Millisecond
)

// latencyEstimate predicts how fast a node answers. Concurrent updates may
// overwrite each other, which loses only an observation.
type latencyEstimate struct {
	// class is the value at the last observation. It has decayed to 0 at normalAt.
	class    atomic.Int32
	normalAt atomic.Int64
	// isUnresponsive is set by a put without an answer, and cleared by any answer.
	isUnresponsive atomic.Bool
	// isSlowToStore is set while the last answered put was far behind its upload's quorum.
	isSlowToStore atomic.Bool
}

func (estimate *latencyEstimate) getClass(now time.Duration) int {
	remaining := max(0, time.Duration(estimate.normalAt.Load())-now)
	return int((remaining + classDecayInterval - 1) / classDecayInterval)
}

func (estimate *latencyEstimate) setClass(now time.Duration, class int) {
	class = min(max(class, 0), maxClass)
	if class > 0 || estimate.class.Load() > 0 {
		estimate.class.Store(int32(class))
		estimate.normalAt.Store(int64(now + time.Duration(class)*classDecayInterval))
	}
}

// recordRead records a verified read. One slow answer raises the class by at most one.
func (estimate *latencyEstimate) recordRead(now, latency, median time.Duration) {
	estimate.setClass(now, min(math.Ilogb(float64(latency+1)/float64(median+1)), int(estimate.class.Load())+1))
	if estimate.isUnresponsive.Load() {
		estimate.isUnresponsive.Store(false)
	}
}

// recordStall records a call that failed or was abandoned after the hedge delay.
// Concurrent calls that observe the same stall count once.
func (estimate *latencyEstimate) recordStall(now time.Duration) {
	previous := int(estimate.class.Load())
	if previous < stalledClass || estimate.getClass(now) < previous {
		estimate.setClass(now, max(stalledClass, previous+stallClassIncrement))
	}
}

// recordPut records whether a node answered a put. Put latency is dominated by
// fsync and does not predict reads, but it shows when a stall begins and ends.
func (estimate *latencyEstimate) recordPut(now time.Duration, isAnswered bool) {
	wasUnresponsive := estimate.isUnresponsive.Swap(!isAnswered)
	if !isAnswered {
		estimate.recordStall(now)
	} else if wasUnresponsive {
		estimate.setClass(now, 0)
	}
}

// recordPutLatency compares the latency of an answered put with the time that the same
// upload took to its quorum, which is 0 if the quorum has not been reached.
func (estimate *latencyEstimate) recordPutLatency(latency, quorumLatency time.Duration) {
	isSlow := quorumLatency > 0 && latency > max(slowPutFactor*quorumLatency, minSlowPutLatency)
	if estimate.isSlowToStore.Load() != isSlow {
		estimate.isSlowToStore.Store(isSlow)
	}
}

// isExpectedInGrace reports whether an upload should wait for this node's receipt.
func (estimate *latencyEstimate) isExpectedInGrace() bool {
	return !estimate.isUnresponsive.Load() && !estimate.isSlowToStore.Load()
}

// The hedge factor is in thousandths. Its steps balance when one fetch in 20
// hedges without need.
const (
	minHedgeFactor      = 1500
	maxHedgeFactor      = 8000
	hedgeFactorIncrease = 190
	hedgeFactorDecrease = 10
)

// hedgeFactor is the multiple of a fetch's median latency at which it requests
// other pieces. Only unnecessary hedges raise it, so frozen nodes do not.
type hedgeFactor struct {
	excess atomic.Int64
}

func (factor *hedgeFactor) scale(median time.Duration) time.Duration {
	return median * time.Duration(minHedgeFactor+factor.excess.Load()) / 1000
}

func (factor *hedgeFactor) recordFetch(wasHedgeUnnecessary bool) {
	step := int64(-hedgeFactorDecrease)
	if wasHedgeUnnecessary {
		step = hedgeFactorIncrease
	}
	factor.excess.Store(min(max(factor.excess.Load()+step, 0), maxHedgeFactor-minHedgeFactor))
}
