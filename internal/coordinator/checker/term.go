package checker

import (
	"context"
	"errors"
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
	// A change has ended after restartDelay without another, which is five evaluations of liveness.
	restartDelay        = time.Second
	rowsPerRestartCheck = rowsPerBatch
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
	// scanTracker is that of the scan in progress until its result is published, or nil.
	scanTracker atomic.Pointer[injuryTracker]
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
func (term *term) requestScan(earliestStart time.Time) {
	offset := int64(earliestStart.Sub(term.startedAt))
	for previous := term.requiredStart.Load(); previous < offset; previous = term.requiredStart.Load() {
		term.requiredStart.CompareAndSwap(previous, offset)
	}
	select {
	case term.requested <- struct{}{}:
	default:
	}
}

func (term *term) run(ctx context.Context) {
	for {
		isPeriodic := term.waitUntilDue(ctx)
		select {
		case term.checker.cores <- struct{}{}:
			term.scanAndPublish(ctx, isPeriodic)
			<-term.checker.cores
		case <-ctx.Done():
		}
		if isPeriodic {
			<-term.checker.periodicLock
		}
		if ctx.Err() != nil {
			return
		}
		if err := term.result.Load().err; err != nil {
			term.checker.config.Logger.Error("scan failed", "shard", term.shard, "error", err)
			_ = poll.SleepFor(ctx, failureDelay)
		}
	}
}

// waitUntilDue returns when a scan must start or ctx has ended. If the scan is
// periodic, the caller holds Checker.periodicLock.
func (term *term) waitUntilDue(ctx context.Context) (isPeriodic bool) {
	last := term.result.Load()
	if last.summary == nil || last.err != nil {
		return false
	}
	ticker := time.NewTicker(scheduleCheckInterval)
	defer ticker.Stop()
	compared := last.summary.fleetState
	for {
		state, stateReplaced := term.checker.fleet.Watch()
		view := state.assessor.GetView()
		if state.revision != compared.revision {
			compared = state
			change := compareFleets(last.summary.fleetState, state)
			if change == largeChange {
				term.settledAt = time.Now().Add(getSettlingDuration(view.Settings))
			}
			if change != noChange && last.startedAt.Before(term.settledAt) {
				return false
			}
		}
		if term.checker.getTable(term.shard).mayOmitInjuredSegments(state) {
			return false
		}
		if time.Duration(term.requiredStart.Load()) > last.startedAt.Sub(term.startedAt) || term.queue.NeedsRefill() {
			return false
		}
		var periodicLock chan<- struct{} // A nil channel disables its case until the scan is due.
		if time.Since(last.startedAt) >= getScanPeriod(last.summary.Duration, len(term.checker.terms), view.Settings) {
			periodicLock = term.checker.periodicLock
		}
		select {
		case periodicLock <- struct{}{}:
			return true
		case <-ticker.C:
		case <-stateReplaced:
		case <-term.requested:
		case <-ctx.Done():
			return false
		}
	}
}

func (term *term) scanAndPublish(ctx context.Context, isPeriodic bool) {
	defer term.scanTracker.Store(nil)
	var spareCores chan struct{}
	if !isPeriodic {
		spareCores = term.checker.cores
	}
	previous := term.result.Load()
	next := &scanResult{summary: previous.summary, startedAt: time.Now(), replaced: make(chan struct{})}
	summary, err := term.scanShard(ctx, spareCores, func() bool { return true })
	// The detection of one loss can pause for restartDelay several times, but not beyond the settling duration.
	settlingDuration := getSettlingDuration(term.checker.GetAssessor().GetView().Settings)
	for restartDeadline := time.Now().Add(settlingDuration); errors.Is(err, errScanOutdated); {
		next.startedAt = time.Now()
		term.settledAt = next.startedAt.Add(settlingDuration)
		summary, err = term.scanShard(ctx, term.checker.cores, func() bool { return time.Now().Before(restartDeadline) })
	}
	if ctx.Err() != nil {
		return
	}
	if next.err = err; err == nil {
		summary.StartedAt, next.summary = next.startedAt, summary
		term.logAlerts(previous.summary, summary)
	}
	term.result.Store(next)
	close(previous.replaced)
}

func (term *term) logAlerts(previous, next *Summary) {
	if previous == nil {
		previous = &Summary{}
	}
	logger := term.checker.config.Logger
	if next.UnrecoverableCount > 0 && previous.UnrecoverableCount == 0 {
		logger.Error("segments have too few retrievable pieces",
			"shard", term.shard, "segment_count", next.UnrecoverableCount)
	} else if next.WaitingCount > 0 && previous.WaitingCount == 0 {
		logger.Warn("segments need work that is not possible with the current nodes",
			"shard", term.shard, "segment_count", next.WaitingCount)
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

func (checker *Checker) hasLargeChangeEnded(since *fleetState) bool {
	hasEnded := func(state *fleetState) bool {
		return state.hasLargeChangeSince(since) && time.Since(state.revisedAt) >= restartDelay
	}
	// On a busy machine the background build can lag by restartDelay.
	return hasEnded(checker.fleet.Get()) && hasEnded(checker.fleet.GetCurrent())
}

var errScanOutdated = errors.New("the fleet has changed since the scan began")

// scanShard returns errScanOutdated if mayRestart holds and a large change has ended, which needs another scan anyway.
// spareCores is scanPipeline.cores.
func (term *term) scanShard(ctx context.Context, spareCores chan struct{}, mayRestart func() bool) (*Summary, error) {
	// Segments that the hook offers from here on survive CompleteScan.
	term.queue.BeginScan()
	tracker := newInjuryTracker(term.checker.config.QueueCapacity, term.checker.GetAssessor)
	term.scanTracker.Store(tracker)
	tableScan := term.checker.getTable(term.shard).beginScan(term.checker.fleet.Get())
	defer tableScan.end()
	snapshot, err := term.group.OpenSnapshot(ctx)
	if err != nil {
		return nil, fmt.Errorf("open snapshot: %w", err)
	}
	defer snapshot.Close()
	scan := Scan{Shard: term.shard, Time: snapshot.Time()}
	if scan.FleetEpoch, err = metadata.ReadFleetEpoch(snapshot); err != nil {
		return nil, fmt.Errorf("read fleet epoch: %w", err)
	}
	// From this epoch on, the view contains every alias that a row can name.
	if _, err := fleetwait.WaitForEpoch(ctx, term.checker.config.Fleet, scan.FleetEpoch); err != nil {
		return nil, err
	}
	state := term.checker.fleet.GetCurrent()
	scan.Fleet = state.assessor.GetView()
	tracker.setAssessor(state.assessor)

	counter := newAggregator(scan, state.assessor, term.newSegmentRanker(state, tableScan))
	var passes []Pass
	for _, observer := range term.checker.config.Observers {
		if pass := observer.BeginScan(scan); pass != nil {
			passes = append(passes, pass)
		}
	}
	pipeline := newScanPipeline(state.assessor, spareCores, func(row *assessedRow) {
		counter.observeRow(row)
		tracker.addScannedSegment(row.segment, &row.assessment)
		for _, pass := range passes {
			pass.ObserveSegment(row.segment, row.holders.GetAliases())
		}
	})
	yielder := processlimit.NewYielder()
	rowCount := 0
	err = metadata.ScanSegments(snapshot, func(segment record.View) error {
		pipeline.addSegment(segment)
		rowCount++
		if rowCount%rowsPerRestartCheck == 0 && mayRestart() && term.checker.hasLargeChangeEnded(state) {
			return errScanOutdated
		}
		return yielder.CountRow(ctx)
	})
	helperDuration := pipeline.finish()
	if err != nil {
		for _, pass := range passes {
			pass.Fail(err)
		}
		return nil, fmt.Errorf("scan segments: %w", err)
	}
	for _, pass := range passes {
		pass.Complete()
	}
	term.queue.CompleteScan()
	tableScan.complete()
	summary := counter.completeSummary()
	summary.fleetState = state
	summary.tracker = tracker
	tracker.completeScan(summary.GetInjuries())
	summary.Duration = yielder.GetWorkDuration() + helperDuration
	return summary, nil
}

// newSegmentRanker passes the segments of a scan under state to the table and the queue. If the fleet changes
// meanwhile, it queues them by the new state, so that the scan undoes no pass over the table, and finds low
// health while a loss is still being detected.
func (term *term) newSegmentRanker(state *fleetState, tableScan *tableScan) segmentRanker {
	var reassessment ranking.Assessment
	return func(segment record.View, holders *record.Holders, assessment *ranking.Assessment) (isDeferred bool) {
		hasRow := tableScan.addSegment(segment, holders, assessment.Counts.Health)
		latest := term.checker.fleet.Get()
		if latest.revision != state.revision && (hasRow || assessment.Action.IsQueued() || latest.hasLargeChangeSince(state)) {
			reassessment = latest.assessor.AssessRecordWithHolders(segment, holders)
			assessment = &reassessment
		}
		return assessment.Action.IsQueued() && term.queue.Offer(NewItem(segment, assessment))
	}
}
