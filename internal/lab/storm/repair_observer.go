package storm

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	observationInterval = 100 * time.Millisecond
	// maxScanAge keeps the observations from driving the checker: scans are demanded
	// only to confirm safety.
	maxScanAge          = time.Second
	rateLogInterval     = time.Second
	progressLogInterval = time.Second
)

// NodeIDSet holds node IDs in their text form.
type NodeIDSet map[string]bool

// Loss names the nodes that a run makes unreachable.
type Loss struct {
	// AllNodes is FirstNodes and those of the second fault.
	FirstNodes, AllNodes NodeIDSet
	// WipedNodes are online without their pieces. If there are any, repair is paused until the detection.
	WipedNodes NodeIDSet
	// InjectSecondFault, if not nil, is called when a third of the segments are repaired.
	InjectSecondFault func(context.Context) error
}

// RepairObserver measures the repair of one Loss through the coordinators alone.
type RepairObserver struct {
	// Figures has InjuredSegments and MinimumBytes from the start, and the rest after FollowRepair.
	Figures RepairFigures

	session *testbed.Session
	loss    Loss
	first   observation
	// observations is set by FollowRepair.
	observations timeline
}

// NewRepairObserver must return before the loss begins.
func NewRepairObserver(ctx context.Context, session *testbed.Session, loss Loss) (observer *RepairObserver, err error) {
	observer = &RepairObserver{session: session, loss: loss}
	if err = observer.countInjuries(ctx); err == nil {
		observer.first, err = observe(ctx, session, false)
	}
	return observer, err
}

func observe(ctx context.Context, session *testbed.Session, isFresh bool) (observation, error) {
	reports, err := checker.FetchReports(
		ctx,
		session.Router,
		&repairpb.GetShardReportRequest{Fresh: isFresh, MaxAgeMs: uint32(maxScanAge.Milliseconds())},
	)
	if err != nil {
		return observation{}, err
	}
	return newObservation(reports), nil
}

// CountRepairedSegments returns the number of repairs since the cluster was created.
func CountRepairedSegments(ctx context.Context, session *testbed.Session) (uint64, error) {
	current, err := observe(ctx, session, false)
	return current.repaired, err
}

// countInjuries derives the expected work from the segment records.
func (observer *RepairObserver) countInjuries(ctx context.Context) error {
	view, _ := observer.session.Fleet.GetView()
	assessor := ranking.NewAssessorWithout(view, func(node *fleet.Node) bool {
		return observer.loss.AllNodes[node.ID.String()] || observer.loss.WipedNodes[node.ID.String()]
	})
	return observer.session.VisitSegments(ctx, func(segment record.View) {
		counts := assessor.AssessRecord(segment).Counts
		if counts.IsUnrecoverable() && len(observer.loss.WipedNodes) > 0 {
			observer.Figures.UnrecoverableSegments++
		} else if health := counts.Health; health < assessor.Threshold {
			observer.Figures.InjuredSegments++
			if health < settings.RepairUrgentThreshold.Get(view.Settings) {
				observer.Figures.UrgentSegments++
			}
			observer.Figures.MinimumBytes += uint64(ids.RequiredPieces+ids.TotalPieces-health) * uint64(
				segment.GetPieceSize(),
			)
		}
	})
}

// FollowRepair waits until the loss is detected and the cluster is safe again.
func (observer *RepairObserver) FollowRepair(ctx context.Context) (detectedAt time.Time, err error) {
	view, err := observer.waitForOffline(ctx, observer.loss.FirstNodes, 1)
	if err != nil {
		return detectedAt, err
	}
	detectedAt = time.Now()
	logContext, stopLogging := context.WithCancel(ctx)
	var logger sync.WaitGroup
	defer logger.Wait()
	defer stopLogging()
	logger.Go(func() {
		poll.RunAtEachTick(logContext, rateLogInterval, func() { observer.logBackgroundRate(logContext) })
	})
	observer.session.Logf("The first lost node is offline")
	if len(observer.loss.WipedNodes) > 0 {
		resumption := map[string]string{settings.RepairPaused.GetName(): "false"}
		if err := observer.session.Admin.SetSettings(ctx, resumption); err != nil {
			return detectedAt, err
		}
	}
	observer.first.time = detectedAt
	line, safeAt, err := observer.recordTimeline(ctx)
	observer.observations = line
	if err != nil {
		return detectedAt, err
	}
	figures := &observer.Figures
	figures.SecondsToFloor = line.getSecondsToHealth(detectedAt, ids.MinimumCommitPieces)
	figures.SecondsToNotUrgent = line.getSecondsToHealth(detectedAt, settings.RepairUrgentThreshold.Get(view.Settings))
	figures.SecondsToNotInjured = line.getSecondsToHealth(detectedAt, settings.RepairThreshold.Get(view.Settings))
	figures.SecondsToSafe = safeAt.Sub(detectedAt).Seconds()
	figures.SecondsToFinished = line.getLast().time.Sub(detectedAt).Seconds()
	figures.SegmentsPerSecond = float64(figures.InjuredSegments) / figures.SecondsToFinished
	figures.BytesMoved = line.getLast().transferBytes - observer.first.transferBytes
	figures.PeakBytesPerSecond = line.getPeakBytesPerSecond(Window)
	if figures.MinimumBytes > 0 {
		figures.TimeOverMinimum = figures.SecondsToFinished * float64(
			settings.RepairBandwidthLimit.Get(view.Settings),
		) / float64(figures.MinimumBytes)
	}
	observer.session.Logf("Safe %.1f s after detection, and finished after %.1f s", figures.SecondsToSafe, figures.SecondsToFinished)
	return detectedAt, nil
}

// logBackgroundRate logs nothing while no rate applies, or the control group has no leader.
func (observer *RepairObserver) logBackgroundRate(ctx context.Context) {
	response, _ := router.CallMethod(ctx, observer.session.Router, ids.ControlGroup,
		repairpb.NewWorkerServiceClient, repairpb.WorkerServiceClient.ListWorkers, &repairpb.ListWorkersRequest{})
	if status := response.GetBackgroundRate(); status.GetRate() != 0 {
		observer.session.Logf("  Background rate %.2f cores; load of repair %.2f (%.2f urgent), of customers %.2f; %.1f%% delayed, %.1f%% slow",
			status.Rate, status.RepairLoad, status.UrgentLoad, status.CustomerLoad, 100*status.DelayedFraction, 100*status.SlowFraction)
	}
}

// waitForOffline returns the view in which at least count of nodeIDs are offline.
func (observer *RepairObserver) waitForOffline(ctx context.Context, nodeIDs NodeIDSet, count int) (fleet.View, error) {
	for {
		view, changed := observer.session.Fleet.GetView()
		offlineCount := 0
		for node := range view.Nodes.AllNodes() {
			if node.Facts.HasAny(fleet.Offline) && nodeIDs[node.ID.String()] {
				offlineCount++
			}
		}
		if offlineCount >= count {
			return view, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return view, fmt.Errorf("%d lost nodes are offline, expected %d: %w", offlineCount, count, ctx.Err())
		}
	}
}

// recordTimeline observes until the queues are empty and fresh scans, whose view has every lost node, find no segment
// below the threshold. safeAt is the end of the first such scans after which no report had one.
func (observer *RepairObserver) recordTimeline(ctx context.Context) (line timeline, safeAt time.Time, err error) {
	line = timeline{observer.first}
	loggedAt := time.Now()
	hasSecondFault := observer.loss.InjectSecondFault != nil
	// An unrecoverable segment may stay queued for further attempts.
	unrecoverableCount := uint64(observer.Figures.UnrecoverableSegments)
	for {
		if err := poll.SleepFor(ctx, observationInterval); err != nil {
			return line, safeAt, fmt.Errorf("%d segments are still below the threshold: %w", line.getLast().belowThreshold, err)
		}
		latest, err := observe(ctx, observer.session, false)
		if err != nil {
			return line, safeAt, err
		}
		repairedCount := int(latest.repaired - line[0].repaired)
		if hasSecondFault &&
			(3*repairedCount >= observer.Figures.InjuredSegments || (repairedCount > 0 && latest.queued == 0)) {
			hasSecondFault = false
			if err := observer.loss.InjectSecondFault(ctx); err != nil {
				return line, safeAt, err
			}
		}
		if latest.belowThreshold > unrecoverableCount {
			safeAt = time.Time{}
		}
		hasEmptyQueues := latest.queued <= unrecoverableCount
		mayBeSafe := safeAt.IsZero() && repairedCount > 0 && latest.belowThreshold <= unrecoverableCount
		if !hasSecondFault && (hasEmptyQueues || mayBeSafe) {
			var isSafe bool
			if latest, isSafe, err = observer.confirmSafety(ctx); err != nil {
				return line, safeAt, err
			}
			if !isSafe {
				safeAt = time.Time{}
			} else if safeAt.IsZero() {
				safeAt = latest.time
			}
			if isSafe && (hasEmptyQueues || latest.queued <= unrecoverableCount) {
				return append(line, latest), safeAt, nil
			}
		}
		line = append(line, latest)
		if time.Since(loggedAt) >= progressLogInterval {
			loggedAt = time.Now()
			observer.session.Logf("  %d repaired, %d queued, %d below the threshold, lowest health %d",
				repairedCount, latest.queued, latest.belowThreshold, latest.minHealth)
		}
	}
}

// confirmSafety returns the result of fresh scans that start once every lost node is offline.
func (observer *RepairObserver) confirmSafety(ctx context.Context) (scanned observation, isSafe bool, err error) {
	view, err := observer.waitForOffline(ctx, observer.loss.AllNodes, len(observer.loss.AllNodes))
	if err != nil {
		return scanned, false, err
	}
	if scanned, err = observe(ctx, observer.session, true); err != nil {
		return scanned, false, err
	}
	hasInjuredSegments := scanned.belowThreshold > uint64(observer.Figures.UnrecoverableSegments)
	return scanned, scanned.fleetEpoch >= view.Nodes.GetEpoch() && !hasInjuredSegments, nil
}
