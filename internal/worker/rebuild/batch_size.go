package rebuild

import (
	"cmp"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

const (
	// minBatchSegments have records of about 30 kB, which take 25 ms on the slowest supported link.
	minBatchSegments = 64
	// A timeout divides the size of the batches by timeoutDivisor.
	timeoutDivisor = 8
	// congestionPause lets the shards expire the leases of a congested batch, and report their segments again.
	congestionPause = ranking.LeaseDuration + time.Second
)

// batchSizer keeps the records of a batch within leaseTimeout on a slow link. The shard keeps the segments of a lost
// response leased, and the next request would get healthier ones. The zero value has no limit but maxBatchSegments.
type batchSizer struct {
	mutex sync.Mutex
	// segmentLimit is 0 until a request has timed out.
	segmentLimit int
	// congestedAt is the end of the last congested batch. Up to slowStartLimit, segmentLimit then doubles even after a
	// moderate delay, which may be that of the coordinators.
	congestedAt    time.Time
	slowStartLimit int
}

func (sizer *batchSizer) getSegmentLimit() int {
	sizer.mutex.Lock()
	defer sizer.mutex.Unlock()
	if sizer.segmentLimit == 0 {
		return maxBatchSegments
	}
	return sizer.segmentLimit
}

// isPaused reports whether a plan that was requested at plannedAt may lack the segments of a congested batch.
func (sizer *batchSizer) isPaused(plannedAt time.Time) bool {
	sizer.mutex.Lock()
	defer sizer.mutex.Unlock()
	return plannedAt.Sub(sizer.congestedAt) < congestionPause
}

// recordBatch takes the planned size of a batch, and its leases after their requests. A batch is congested if it is
// large, a request has timed out, and most of several have been slow.
func (sizer *batchSizer) recordBatch(segmentCount int, leases []lease) (isCongested bool) {
	var maxDuration time.Duration
	slowCount := 0
	for index := range leases {
		maxDuration = max(maxDuration, leases[index].requestDuration)
		if leases[index].requestDuration >= leaseTimeout/2 {
			slowCount++
		}
	}
	sizer.mutex.Lock()
	defer sizer.mutex.Unlock()
	switch {
	case maxDuration >= leaseTimeout && slowCount > max(len(leases)/2, 1) && segmentCount > timeoutDivisor*minBatchSegments:
		sizer.congestedAt = time.Now()
		sizer.slowStartLimit = segmentCount / timeoutDivisor
		sizer.segmentLimit = minBatchSegments
		return true
	case maxDuration >= leaseTimeout:
		sizer.segmentLimit = max(min(segmentCount/timeoutDivisor, cmp.Or(sizer.segmentLimit, maxBatchSegments)), minBatchSegments)
		sizer.slowStartLimit = 0
	case sizer.segmentLimit == 0 || segmentCount < sizer.segmentLimit:
	case maxDuration < leaseTimeout/8 || (maxDuration < leaseTimeout/2 && 2*sizer.segmentLimit <= sizer.slowStartLimit):
		sizer.segmentLimit = min(2*sizer.segmentLimit, maxBatchSegments)
	case maxDuration < leaseTimeout/2:
		sizer.segmentLimit = min(sizer.segmentLimit+minBatchSegments/4, maxBatchSegments)
	default:
		sizer.segmentLimit = max(sizer.segmentLimit*3/4, minBatchSegments)
		sizer.slowStartLimit = 0
	}
	return false
}
