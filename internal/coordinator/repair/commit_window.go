package repair

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/processlimit"
)

const (
	// windowSegmentsPerProcessor bounds the segments between their verification and the application of their entry.
	// With a quorum 60 ms away, a processor can still commit 1,000 a second.
	windowSegmentsPerProcessor = 64
	// saturatedSegmentInterval leaves a saturated process 1,000 segments a second for each processor, which
	// take a quarter of it.
	saturatedSegmentInterval = time.Millisecond
)

// commitWindow keeps the commits of repairs behind customers' requests. Goroutines have no priorities, and a saturated
// scheduler polls the network last. journal/coordinator-cost.md has the measurements.
type commitWindow struct {
	processorCount int
	segments       *semaphore.Weighted
	// admission lets one commit at a time wait for a processor, in order of arrival. Commits with an urgent segment
	// have urgentAdmission instead, so they wait for at most one of the others.
	admission, urgentAdmission chan struct{}
	// waitForProcessor is processlimit.WaitForIdleProcessor outside tests.
	waitForProcessor func(timeout time.Duration)
}

func newCommitWindow() *commitWindow {
	processorCount := runtime.GOMAXPROCS(0)
	return &commitWindow{
		processorCount:   processorCount,
		segments:         semaphore.NewWeighted(int64(max(windowSegmentsPerProcessor*processorCount, segmentsPerEntry))),
		admission:        make(chan struct{}, 1),
		urgentAdmission:  make(chan struct{}, 1),
		waitForProcessor: processlimit.WaitForIdleProcessor,
	}
}

// admitSegments takes at most segmentsPerEntry.
func (window *commitWindow) admitSegments(ctx context.Context, segmentCount int, isUrgent bool) (leave func(), err error) {
	admission := window.admission
	if isUrgent {
		admission = window.urgentAdmission
	}
	select {
	case admission <- struct{}{}:
		defer func() { <-admission }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := window.segments.Acquire(ctx, int64(segmentCount)); err != nil {
		return nil, err
	}
	window.waitForProcessor(time.Duration(segmentCount) * saturatedSegmentInterval / time.Duration(window.processorCount))
	return func() { window.segments.Release(int64(segmentCount)) }, nil
}
