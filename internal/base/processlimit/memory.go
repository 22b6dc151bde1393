// Package processlimit reads the resource limits of the process and tunes its garbage collector.
package processlimit

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// connectionMemory covers the largest TLS buffers and the goroutine of one node
	// connection, and the garbage collector's headroom for them.
	connectionMemory = 64 << 10
	// headroomPercent of the live memory is allocated between two collections. With 25, a worker with 15,000 connections
	// spent 14% of its CPU time on them.
	headroomPercent    = 60
	adjustmentInterval = 100 * time.Millisecond
)

// AdjustMemoryLimit sets the runtime's soft memory limit until ctx ends, unless GOMEMLIMIT
// does. The limit exceeds baseLimit only while the node connections need it: under a
// fixed limit, 15,000 of them leave no headroom and the collector runs continuously
// (journal/fleet-scale.md).
func AdjustMemoryLimit(ctx context.Context, baseLimit int64, getConnectionCount func() int) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	poll.RunNowAndAtEachTick(ctx, adjustmentInterval, func() {
		debug.SetMemoryLimit(computeLimit(baseLimit, measureLiveMemory(), getConnectionCount()))
	})
}

func computeLimit(baseLimit, liveSize int64, connectionCount int) int64 {
	return min(max(liveSize*(100+headroomPercent)/100, baseLimit), baseLimit+int64(connectionCount)*connectionMemory)
}

// measureLiveMemory returns the bytes that count against the limit and that the last
// collection could not free, fragmentation included.
func measureLiveMemory() (size int64) {
	samples := []metrics.Sample{
		{
			Name: "/gc/heap/live:bytes",
		},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"},
		{Name: "/memory/classes/metadata/mspan/inuse:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		size += int64(sample.Value.Uint64())
	}
	return size
}
