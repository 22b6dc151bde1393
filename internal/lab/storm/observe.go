package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/checker"
	"github.com/nimbara/nimbara/internal/devcluster"
	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	observationInterval = 100 * time.Millisecond
	// maxScanAge keeps the observations from driving the checker: scans are demanded
	// only to confirm that an empty queue means safety.
	maxScanAge = time.Second
)

// calmPeriod is the interval whose CPU rate is subtracted from that of the storm.
type calmPeriod struct {
	start, end time.Time
	cpu        measure.CPUTimes
}

func (storm *run) observe(ctx context.Context, isFresh bool) (observation, error) {
	reports, err := checker.FetchReports(ctx, storm.Router, &repairpb.GetShardReportRequest{Fresh: isFresh, MaxAgeMs: uint32(maxScanAge.Milliseconds())})
	if err != nil {
		return observation{}, err
	}
	return newObservation(reports), nil
}

func (storm *run) observeCalm(ctx context.Context) (calm calmPeriod, err error) {
	if err := sleep(ctx, warmUpDuration); err != nil {
		return calm, err
	}
	before, err := storm.CPU.Read()
	if err != nil {
		return calm, err
	}
	for calm.start = time.Now(); time.Since(calm.start) < storm.options.CalmDuration; {
		if _, err := storm.observe(ctx, false); err != nil {
			return calm, err
		}
		if err := sleep(ctx, observationInterval); err != nil {
			return calm, err
		}
	}
	after, err := storm.CPU.Read()
	calm.end, calm.cpu = time.Now(), after.Subtract(before, 1)
	return calm, errors.Join(err, storm.readMeanPiecesAtAck(ctx))
}

func (storm *run) readMeanPiecesAtAck(ctx context.Context) error {
	gateways, err := storm.ListProcesses(devcluster.RoleGateway)
	if err != nil {
		return err
	}
	totals := map[string]float64{}
	for _, gateway := range gateways {
		page, err := gateway.FetchPage(ctx, "/metrics")
		if err != nil {
			return err
		}
		for line := range strings.Lines(page) {
			if rest, found := strings.CutPrefix(strings.TrimSpace(line), "nimbara_gateway_pieces_at_ack_"); found {
				suffix, text, _ := strings.Cut(rest, " ")
				value, err := strconv.ParseFloat(text, 64)
				if err != nil {
					return fmt.Errorf("parse metric %q of %s: %w", line, gateway.Name, err)
				}
				totals[suffix] += value
			}
		}
	}
	storm.result.MeanPiecesAtAck = totals["sum"] / max(totals["count"], 1)
	return nil
}

// waitForOffline returns the view in which at least count of nodes are offline.
func (storm *run) waitForOffline(ctx context.Context, nodes []devcluster.Process, count int) (fleet.View, error) {
	nodeIDs := newNodeIDSet(nodes)
	for {
		view, changed := storm.Fleet.GetView()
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
			return view, fmt.Errorf("%d frozen nodes are offline, expected %d: %w", offlineCount, count, ctx.Err())
		}
	}
}

// observeLoss freezes the region and returns, once the cluster is safe, when it did so.
func (storm *run) observeLoss(ctx context.Context, calm calmPeriod) (frozenAt time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, storm.options.RepairTimeout)
	defer cancel()
	if err := storm.countInjuries(ctx); err != nil {
		return frozenAt, err
	}
	result := &storm.result
	storm.Logf("Freezing the %d nodes of %s: %d segments fall below the threshold", len(storm.lostNodes), lostRegion, result.InjuredSegments)
	first, err := storm.observe(ctx, false)
	cpuBefore, cpuError := storm.CPU.Read()
	frozenAt = time.Now()
	if err = errors.Join(err, cpuError, storm.Pause(listNames(storm.lostNodes)...)); err != nil {
		return frozenAt, err
	}
	if _, err := storm.waitForOffline(ctx, storm.lostNodes, 1); err != nil {
		return frozenAt, err
	}
	detectedAt := time.Now()
	first.time = detectedAt
	line, err := storm.followRepair(ctx, timeline{first})
	if err != nil {
		return frozenAt, err
	}
	cpuAfter, err := storm.CPU.Read()
	repairCPU := cpuAfter.Subtract(cpuBefore, 1).Subtract(calm.cpu, time.Since(frozenAt).Seconds()/calm.end.Sub(calm.start).Seconds())

	result.DetectionSeconds = detectedAt.Sub(frozenAt).Seconds()
	result.SecondsToFloor = line.getSecondsToFloor(detectedAt)
	result.SecondsToSafe = line.getLast().time.Sub(detectedAt).Seconds()
	result.SegmentsPerSecond = float64(result.InjuredSegments) / result.SecondsToSafe
	result.CPUMillisecondsPerSegment, result.CPUMillisecondsByRole = repairCPU.DivideMilliseconds(result.InjuredSegments)
	result.BytesMoved = line.getLast().transferBytes - first.transferBytes
	result.PeakBytesPerSecond = line.getPeakBytesPerSecond(window)
	if result.MinimumBytes > 0 {
		result.TimeOverMinimum = result.SecondsToSafe * float64(storm.options.BandwidthLimit) / float64(result.MinimumBytes)
	}
	storm.Logf("Safe %.1f s after detection", result.SecondsToSafe)
	return frozenAt, err
}

// followRepair extends line until a scan that knows of every frozen node finds no
// segment below the threshold.
func (storm *run) followRepair(ctx context.Context, line timeline) (timeline, error) {
	hasSecondFault := storm.options.KillsLeader || len(storm.secondLoss) > 0
	frozenNodes, loggedAt := storm.lostNodes, time.Now()
	for {
		if err := sleep(ctx, observationInterval); err != nil {
			return line, fmt.Errorf("%d segments are still below the threshold: %w", line.getLast().belowThreshold, err)
		}
		current, err := storm.observe(ctx, false)
		if err != nil {
			return line, err
		}
		repairedCount := int(current.repaired - line[0].repaired)
		if hasSecondFault && (3*repairedCount >= storm.result.InjuredSegments || (repairedCount > 0 && current.queued == 0)) {
			hasSecondFault, frozenNodes = false, slices.Concat(storm.lostNodes, storm.secondLoss)
			if err := storm.injectSecondFault(ctx); err != nil {
				return line, err
			}
		}
		if current.queued == 0 && !hasSecondFault {
			view, err := storm.waitForOffline(ctx, frozenNodes, len(frozenNodes))
			if err != nil {
				return line, err
			}
			if current, err = storm.observe(ctx, true); err != nil {
				return line, err
			}
			if current.fleetEpoch >= view.Nodes.GetEpoch() && current.belowThreshold == 0 {
				return append(line, current), nil
			}
		}
		line = append(line, current)
		if time.Since(loggedAt) >= 2*time.Second {
			loggedAt = time.Now()
			storm.Logf("  %d repaired, %d queued", repairedCount, current.queued)
		}
	}
}

func (storm *run) injectSecondFault(ctx context.Context) error {
	if len(storm.secondLoss) > 0 {
		storm.Logf("Freezing %d more nodes", len(storm.secondLoss))
	}
	if err := storm.Pause(listNames(storm.secondLoss)...); err != nil || !storm.options.KillsLeader {
		return err
	}
	topology, err := storm.Router.GetTopology(ctx)
	if err != nil {
		return err
	}
	storm.Logf("Killing the control leader %s", topology.Leaders[ids.ControlGroup])
	return storm.Kill(topology.Leaders[ids.ControlGroup])
}

func newNodeIDSet(nodes []devcluster.Process) map[string]bool {
	nodeIDs := map[string]bool{}
	for _, node := range nodes {
		nodeIDs[node.NodeID] = true
	}
	return nodeIDs
}
