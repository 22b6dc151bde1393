package coordinator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nimbara/nimbara/internal/poll"
)

// Without cgo, every block that Pebble reads is a heap allocation, and each collection
// marks the connections of thousands of nodes. So the cost of scans and reads is
// inversely proportional to the growth of the heap between collections;
// journal/coordinator-scale.md has the measurements.
const (
	// heapGrowthBytes keeps a live heap of up to 3 GiB within 6 GiB.
	heapGrowthBytes = 3 << 30
	minGCPercent    = 100
	maxGCPercent    = 400
	pacingInterval  = time.Second
)

// getGCPercent lets a heap of liveBytes grow by heapGrowthBytes, within the bounds.
func getGCPercent(liveBytes uint64) int {
	return int(min(max(100*heapGrowthBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

// paceCollector applies getGCPercent until ctx is canceled, unless the operator has set GOGC.
func paceCollector(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	applied := minGCPercent
	poll.RunNowAndAtEachTick(ctx, pacingInterval, func() {
		metrics.Read(samples)
		if percent := getGCPercent(samples[0].Value.Uint64()); percent != applied {
			debug.SetGCPercent(percent)
			applied = percent
		}
	})
	return nil
}
