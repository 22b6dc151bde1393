package rebuild

import (
	"sync"
	"time"
)

// minBatchSegments have records of about 30 kB, which take 25 ms on the slowest supported link.
const minBatchSegments = 64

// batchSizer keeps the records of a batch within leaseTimeout on a slow link. The shard keeps the segments of a lost
// response leased, and the next request would get healthier ones. The zero value has no limit but maxBatchSegments.
type batchSizer struct {
	mutex sync.Mutex
	// segmentLimit is 0 until a request has timed out.
	segmentLimit int
}

func (sizer *batchSizer) getSegmentLimit() int {
	sizer.mutex.Lock()
	defer sizer.mutex.Unlock()
	if sizer.segmentLimit == 0 {
		return maxBatchSegments
	}
	return sizer.segmentLimit
}

// recordBatch takes the planned size of a batch, and the time that its slowest request for segments took.
func (sizer *batchSizer) recordBatch(segmentCount int, duration time.Duration) {
	sizer.mutex.Lock()
	defer sizer.mutex.Unlock()
	switch {
	case duration >= leaseTimeout:
		sizer.segmentLimit = max(segmentCount/8, minBatchSegments)
	case sizer.segmentLimit == 0 || segmentCount < sizer.segmentLimit:
	case duration < leaseTimeout/8:
		sizer.segmentLimit = min(2*sizer.segmentLimit, maxBatchSegments)
	case duration < leaseTimeout/2:
		sizer.segmentLimit = min(sizer.segmentLimit+minBatchSegments/4, maxBatchSegments)
	default:
		sizer.segmentLimit = max(sizer.segmentLimit*3/4, minBatchSegments)
	}
}
