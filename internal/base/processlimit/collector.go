package processlimit

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// Without cgo, every block that Pebble reads is a heap allocation, and each collection
// marks the connections of thousands of nodes. So the cost of reads is inversely
// proportional to the growth of the heap between collections;
// journal/coordinator-scale.md has the measurements.
const (
	// heapGrowthBytes keeps a live heap of up to 3 GiB within 6 GiB.
	heapGrowthBytes = 3 << 30
	minGCPercent    = 100
	maxGCPercent    = 400
	// pacingInterval is the time in which a saturated coordinator allocates 2% of heapGrowthBytes.
	pacingInterval = 100 * time.Millisecond
)

// getGCPercent lets a heap of liveBytes grow by heapGrowthBytes, within the bounds.
func getGCPercent(liveBytes uint64) int {
	return int(min(max(100*heapGrowthBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

// PaceCollector applies getGCPercent until ctx is canceled, unless the
// operator has set GOGC.
func PaceCollector(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	applied := minGCPercent
	poll.RunNowAndAtEachTick(ctx, pacingInterval, func() {
		metrics.Read(samples)
		liveBytes := samples[0].Value.Uint64()
		if percent := getGCPercent(liveBytes); percent != applied {
			debug.SetGCPercent(percent)
			applied = percent
		}
	})
	return nil
}
