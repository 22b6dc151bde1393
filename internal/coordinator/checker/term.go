package checker

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/fleetwait"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
)

const (
	// scheduleCheckInterval is the delay with which a drained queue is refilled.
	scheduleCheckInterval = 250 * time.Millisecond
	// failureDelay follows a failed scan.
	failureDelay = time.Second
	// rowsPerYield is about 0.5 ms of scanning.
	rowsPerYield = 512
)

// term is the state of one shard during one term of leadership.
type term struct {
	checker   *Checker
	shard     ids.ShardID
	group     replication.Group
	queue     *queue.Queue
	ended     <-chan struct{}
	startedAt time.Time
	result    atomic.Pointer[scanResult]
	// requiredStart is the offset from startedAt after which a scan must start.
	requiredStart atomic.Int64
	requested     chan struct{}
	// A scan that started before settledAt is repeated after any change of health.
	// Only run uses it.
	settledAt time.Time
}

// scanResult is immutable.
type scanResult struct {
	// summary is that of the last complete scan, or nil.
	summary *Summary
	// startedAt and err are those of the last scan.
	startedAt time.Time
	err       error
	// replaced is closed when there is a newer scanResult.
	replaced chan struct{}
}

func newTerm(ctx context.Context, checker *Checker, shard ids.ShardID, group replication.Group) *term {
	now := time.Now()
	created := &term{
		checker: checker, shard: shard, group: group, queue: queue.New(checker.config.QueueCapacity, now),
		ended: ctx.Done(), startedAt: now, requested: make(chan struct{}, 1),
	}
	created.result.Store(&scanResult{replaced: make(chan struct{})})
	return created
}

// requestScan causes a scan unless one has started since earliestStart.
func (current *term) requestScan(earliestStart time.Time) {
	offset := int64(earliestStart.Sub(current.startedAt))
	for previous := current.requiredStart.Load(); previous < offset; previous = current.requiredStart.Load() {
		current.requiredStart.CompareAndSwap(previous, offset)
	}
	select {
	case current.requested <- struct{}{}:
	default:
	}
}

func (current *term) run(ctx context.Context) {
	for {
		isPeriodic := current.waitUntilDue(ctx)
		select {
		case current.checker.cores <- struct{}{}:
			current.scanAndPublish(ctx)
			<-current.checker.cores
		case <-ctx.Done():
		}
		if isPeriodic {
			<-current.checker.periodicLock
		}
		if ctx.Err() != nil {
			return
		}
		if err := current.result.Load().err; err != nil {
			current.checker.config.Logger.Error("scan failed", "shard", current.shard, "error", err)
			_ = poll.SleepFor(ctx, failureDelay)
		}
	}
}

// waitUntilDue returns when a scan must start or ctx has ended. If the scan is
// periodic, the caller holds Checker.periodicLock.
func (current *term) waitUntilDue(ctx context.Context) (isPeriodic bool) {
	last := current.result.Load()
	if last.summary == nil || last.err != nil {
		return false
	}
	ticker := time.NewTicker(scheduleCheckInterval)
	defer ticker.Stop()
	var compared *ranking.Assessor
	for {
		view, viewChanged := current.checker.config.Fleet.GetView()
		if assessor := current.checker.GetAssessor(); !isSameAssessor(compared, assessor) {
			compared = assessor
			change := compareAssessors(last.summary.Assessor, assessor)
			if change == largeChange {
				current.settledAt = time.Now().Add(getSettlingDuration(view.Settings))
			}
			if change != noChange && last.startedAt.Before(current.settledAt) {
				return false
			}
		}
		if time.Duration(current.requiredStart.Load()) > last.startedAt.Sub(current.startedAt) || current.queue.NeedsRefill() {
			return false
		}
		var periodicLock chan<- struct{} // A nil channel disables its case until the scan is due.
		if time.Since(last.startedAt) >= getScanPeriod(last.summary.Duration, len(current.checker.terms), view.Settings) {
			periodicLock = current.checker.periodicLock
		}
		select {
		case periodicLock <- struct{}{}:
			return true
		case <-ticker.C:
		case <-viewChanged:
		case <-current.requested:
		case <-ctx.Done():
			return false
		}
	}
}

func (current *term) scanAndPublish(ctx context.Context) {
	previous := current.result.Load()
	next := &scanResult{summary: previous.summary, startedAt: time.Now(), replaced: make(chan struct{})}
	summary, err := current.scanShard(ctx)
	if ctx.Err() != nil {
		return
	}
	if next.err = err; err == nil {
		summary.StartedAt, next.summary = next.startedAt, summary
		current.logAlerts(previous.summary, summary)
	}
	current.result.Store(next)
	close(previous.replaced)
}

func (current *term) logAlerts(previous, next *Summary) {
	if previous == nil {
		previous = &Summary{}
	}
	logger := current.checker.config.Logger
	if next.UnrecoverableCount > 0 && previous.UnrecoverableCount == 0 {
		logger.Error("segments have too few retrievable pieces", "shard", current.shard, "segment_count", next.UnrecoverableCount)
	} else if next.WaitingCount > 0 && previous.WaitingCount == 0 {
		logger.Warn("segments need work that is not possible with the current nodes", "shard", current.shard, "segment_count", next.WaitingCount)
	}
	wasUnrecoverable := make(map[ids.SegmentID]bool, len(previous.Unrecoverable))
	for _, segment := range previous.Unrecoverable {
		wasUnrecoverable[segment.ID] = true
	}
	for _, segment := range next.Unrecoverable {
		if !wasUnrecoverable[segment.ID] {
			logger.Error("segment is unrecoverable",
				"segment", segment.ID, "account_id", segment.Account, "bucket_id", segment.Bucket)
		}
	}
}

func (current *term) scanShard(ctx context.Context) (*Summary, error) {
	// Segments that the hook offers from here on survive CompleteScan.
	current.queue.BeginScan()
	snapshot, err := current.group.OpenSnapshot(ctx)
	if err != nil {
		return nil, fmt.Errorf("open snapshot: %w", err)
	}
	defer snapshot.Close()
	scan := Scan{Shard: current.shard, Time: snapshot.Time()}
	if scan.FleetEpoch, err = metadata.ReadFleetEpoch(snapshot); err != nil {
		return nil, fmt.Errorf("read fleet epoch: %w", err)
	}
	// From this epoch on, the view contains every alias that a row can name.
	if _, err := fleetwait.WaitForEpoch(ctx, current.checker.config.Fleet, scan.FleetEpoch); err != nil {
		return nil, err
	}
	assessor := current.checker.GetAssessor()
	scan.Fleet = assessor.GetView()

	startedAt := time.Now()
	counter := newAggregator(scan, assessor, current.queue)
	var passes []Pass
	for _, observer := range current.checker.config.Observers {
		if pass := observer.BeginScan(scan); pass != nil {
			passes = append(passes, pass)
		}
	}
	rowCount := 0
	yielder := processlimit.NewYielder()
	err = metadata.ScanSegments(snapshot, func(segment record.View) error {
		counter.observeSegment(segment)
		for _, pass := range passes {
			pass.ObserveSegment(segment, counter.holders.GetAliases())
		}
		rowCount++
		if rowCount%rowsPerYield == 0 {
			yielder.YieldProcessor()
			return ctx.Err()
		}
		return nil
	})
	if err != nil {
		for _, pass := range passes {
			pass.Fail(err)
		}
		return nil, fmt.Errorf("scan row %d: %w", rowCount, err)
	}
	for _, pass := range passes {
		pass.Complete()
	}
	current.queue.CompleteScan()
	summary := counter.completeSummary()
	summary.Duration = time.Since(startedAt) - yielder.GetPausedDuration()
	return summary, nil
}
