package repair

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/processlimit"
)

const (
	// windowSegmentsPerProcessor bounds the segments between their verification and the application of their entry.
	// With a quorum 60 ms away, a processor can still commit 1,300 a second.
	windowSegmentsPerProcessor = 80
	// saturatedSegmentInterval leaves a saturated process 1,250 segments a second for each processor, which
	// take a quarter of it.
	saturatedSegmentInterval = 800 * time.Microsecond
)

// commitWindow keeps the commits of repairs behind customers' requests. Goroutines have no priorities, and a saturated
// scheduler polls the network last. journal/coordinator-cost.md has the measurements.
type commitWindow struct {
	processorCount int
	segments       *semaphore.Weighted
	// Commits with an urgent segment use urgentAdmission, so they wait for at most one of the others.
	admission, urgentAdmission admissionQueue
	// waitForProcessor is processlimit.WaitForIdleProcessor outside tests.
	waitForProcessor func(timeout time.Duration)
}

// admissionQueue lets one commit at a time wait for a processor, in order of arrival.
type admissionQueue struct {
	// permit guards lastDueAt.
	permit chan struct{}
	// lastDueAt is the time by which the previous commit was to be admitted, or that of its earlier admission. The next
	// timeout counts from it, so that the late wake-ups of a saturated process do not lower the rate.
	lastDueAt time.Time
}

func newCommitWindow() *commitWindow {
	processorCount := runtime.GOMAXPROCS(0)
	return &commitWindow{
		processorCount:   processorCount,
		segments:         semaphore.NewWeighted(int64(max(windowSegmentsPerProcessor*max(processorCount, 2), segmentsPerEntry))),
		admission:        admissionQueue{permit: make(chan struct{}, 1)},
		urgentAdmission:  admissionQueue{permit: make(chan struct{}, 1)},
		waitForProcessor: processlimit.WaitForIdleProcessor,
	}
}

// admitSegments takes at most segmentsPerEntry.
func (window *commitWindow) admitSegments(ctx context.Context, segmentCount int, isUrgent bool) (leave func(), err error) {
	arrivedAt := time.Now()
	admission := &window.admission
	if isUrgent {
		admission = &window.urgentAdmission
	}
	select {
	case admission.permit <- struct{}{}:
		defer func() { <-admission.permit }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := window.segments.Acquire(ctx, int64(segmentCount)); err != nil {
		return nil, err
	}
	interval := time.Duration(segmentCount) * saturatedSegmentInterval / time.Duration(window.processorCount)
	dueAt := slices.MaxFunc([]time.Time{arrivedAt, admission.lastDueAt}, time.Time.Compare).Add(interval)
	window.waitForProcessor(time.Until(dueAt))
	admission.lastDueAt = slices.MinFunc([]time.Time{dueAt, time.Now()}, time.Time.Compare)
	return func() { window.segments.Release(int64(segmentCount)) }, nil
}
