package repair

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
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
	// maxCommitAge is the time for which a commit counts against the window. A shard can have a leader and no write quorum.
	maxCommitAge = time.Second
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

// shardCommits is the state of one shard in the commitWindow.
type shardCommits struct {
	// isSlow is set from when a commit exceeds maxCommitAge until one succeeds within it. The shard's commits then hold
	// slowPermit, or urgentSlowPermit, instead of a part of the window, so they delay no other shard.
	isSlow                       atomic.Bool
	slowPermit, urgentSlowPermit chan struct{}
}

func newShardCommits() *shardCommits {
	return &shardCommits{slowPermit: make(chan struct{}, 1), urgentSlowPermit: make(chan struct{}, 1)}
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

// admitCommit takes at most segmentsPerEntry. The caller of leave states whether the shard has applied an entry.
func (window *commitWindow) admitCommit(
	ctx context.Context, shard *shardCommits, segmentCount int, isUrgent bool,
) (leave func(isApplied bool), err error) {
	releaseWindow := func() {}
	if !shard.isSlow.Load() {
		release, err := window.admitSegments(ctx, segmentCount, isUrgent)
		if err != nil {
			return nil, err
		}
		releaseWindow = sync.OnceFunc(release)
	}
	releasePermit := func() {}
	// An earlier commit may have exceeded maxCommitAge during that wait.
	if shard.isSlow.Load() {
		releaseWindow()
		permit := shard.slowPermit
		if isUrgent {
			permit = shard.urgentSlowPermit
		}
		select {
		case permit <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		releasePermit = func() { <-permit }
	}
	timer := time.AfterFunc(maxCommitAge, func() {
		shard.isSlow.Store(true)
		releaseWindow()
	})
	return func(isApplied bool) {
		if isFast := timer.Stop(); isFast && isApplied {
			shard.isSlow.Store(false)
		}
		releaseWindow()
		releasePermit()
	}, nil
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
