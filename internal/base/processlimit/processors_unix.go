//go:build unix

package processlimit

import (
	"context"
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	processorInterval = 20 * time.Millisecond
	// shrinkIntervalCount intervals without growth precede a reduction.
	shrinkIntervalCount = 15
	minProcessorCount   = 3
	growthUtilization   = 0.95
	targetUtilization   = 0.7
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ScaleProcessors keeps GOMAXPROCS near the process's use of cores until ctx is canceled. With idle processors,
// each goroutine that becomes ready wakes a thread, which searches all of them for work.
func ScaleProcessors(ctx context.Context) error {
	maxCount := runtime.GOMAXPROCS(0)
	count := maxCount
	previousTime, previousCPUTime := time.Now(), getCPUTime()
	var coreSum float64
	intervalCount := 0
	poll.RunAtEachTick(ctx, processorInterval, func() {
		now, cpuTime := time.Now(), getCPUTime()
		cores := float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime))
		previousTime, previousCPUTime = now, cpuTime
		coreSum += cores
		intervalCount++
		switch {
		case cores > growthUtilization*float64(count):
			count *= 2
		case intervalCount >= shrinkIntervalCount:
			count = min(count, int(math.Ceil(coreSum/float64(intervalCount)/targetUtilization)))
		default:
			return
		}
		coreSum, intervalCount = 0, 0
		count = min(max(count, minProcessorCount), maxCount)
		runtime.GOMAXPROCS(count)
	})
	return nil
}
