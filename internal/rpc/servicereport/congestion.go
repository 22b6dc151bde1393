package servicereport

import (
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// A served read is slow after 1/slowTimeoutDivisor of its timeout, which is 0.6 s for 64 KiB by default.
	// On a full link, linkshare.Limiter leaves such a read about 1 s.
	slowTimeoutDivisor = 10
	// The downlink is congested if over congestedFraction of at least minCongestionSampleCount nodes are slow.
	// Unserved reads are no samples, so nodes that stall cannot make a process appear congested.
	congestedFraction        = 0.6
	minCongestionSampleCount = ids.RequiredPieces
)

// congestionEstimate has one sample for each node and report. It is safe for concurrent use.
type congestionEstimate struct {
	mutex                  sync.Mutex
	sampleCount, slowCount int
}

// IsSlow reports whether a call that delivered byteCount bytes in duration is evidence of congestion.
func (recorder *Recorder) IsSlow(byteCount int, duration time.Duration) bool {
	deadline := recorder.GetReadDeadline()
	return deadline != nil && duration > deadline.GetTimeout(byteCount)/slowTimeoutDivisor
}

// addSample adds a node that has delivered verifiedBytes, of which slowBytes arrived in slow reads.
func (estimate *congestionEstimate) addSample(verifiedBytes, slowBytes uint64) {
	estimate.mutex.Lock()
	defer estimate.mutex.Unlock()
	if verifiedBytes > 0 {
		estimate.sampleCount++
	}
	if slowBytes > verifiedBytes/2 {
		estimate.slowCount++
	}
}

// TakeCongestion reports whether the reads that TakeSums has returned show a full downlink. Too few samples are
// kept for the next call.
func (recorder *Recorder) TakeCongestion() bool {
	estimate := &recorder.congestion
	estimate.mutex.Lock()
	defer estimate.mutex.Unlock()
	if estimate.sampleCount < minCongestionSampleCount {
		return false
	}
	isCongested := float64(estimate.slowCount) > congestedFraction*float64(estimate.sampleCount)
	estimate.sampleCount = 0
	estimate.slowCount = 0
	return isCongested
}
