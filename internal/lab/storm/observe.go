package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// calmPeriod is the interval whose CPU rate is subtracted from that of the storm.
type calmPeriod struct {
	start, end time.Time
	cpu        measure.CPUTimes
}

func (storm *run) observeCalm(ctx context.Context) (calm calmPeriod, err error) {
	if err := poll.SleepFor(ctx, warmUpDuration); err != nil {
		return calm, err
	}
	before, err := storm.CPU.Read()
	if err != nil {
		return calm, err
	}
	finishDiskMeter := storm.StartDiskMeter()
	for calm.start = time.Now(); time.Since(calm.start) < storm.options.CalmDuration; {
		if _, err := observe(ctx, storm.Session, false); err != nil {
			return calm, err
		}
		if err := poll.SleepFor(ctx, observationInterval); err != nil {
			return calm, err
		}
	}
	after, err := storm.CPU.Read()
	calm.end = time.Now()
	requestCount := len(storm.traffic.GetSamples().SelectInterval(calm.start, calm.end))
	storm.result.DiskPerRequest = finishDiskMeter(requestCount, len(storm.nodes))
	calm.cpu = after.Subtract(before, 1)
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

// observeLoss freezes the region and returns once the cluster is safe.
func (storm *run) observeLoss(ctx context.Context, calm calmPeriod) error {
	loss := Loss{
		FirstNodes: newNodeIDSet(storm.lostNodes),
		AllNodes:   newNodeIDSet(slices.Concat(storm.lostNodes, storm.secondLoss)),
	}
	if storm.options.WipesCheaters {
		loss.WipedNodes = newNodeIDSet(storm.cheaters)
	}
	if storm.options.KillsLeader || len(storm.secondLoss) > 0 {
		loss.InjectSecondFault = storm.injectSecondFault
	}
	observer, err := NewRepairObserver(ctx, storm.Session, loss)
	if err != nil {
		return err
	}
	recordsBefore, err := storm.readRecords(ctx)
	if err != nil {
		return err
	}
	trafficBefore := storm.Links.SumTraffic()
	storm.Logf("Freezing %d nodes: %d segments fall below the threshold",
		len(storm.lostNodes), observer.Figures.InjuredSegments)
	cpuBefore, err := storm.CPU.Read()
	storm.monitor.recordLoss(listNames(storm.lostZone))
	storm.lostAt = time.Now()
	if err = errors.Join(err, storm.freezeProcesses(storm.lostNodes), storm.loseZone(ctx)); err != nil {
		return err
	}
	if _, err := observer.waitForOffline(ctx, loss.FirstNodes, 1); err != nil {
		return err
	}
	finishDiskMeter := storm.StartDiskMeter()
	detectedAt, err := observer.FollowRepair(ctx)
	storm.repairs = observer.observations
	result := &storm.result
	result.RepairFigures = observer.Figures
	result.DetectionSeconds = detectedAt.Sub(storm.lostAt).Seconds()
	if err != nil {
		return err
	}
	result.DiskPerRepair = finishDiskMeter(result.InjuredSegments, len(storm.nodes)-len(storm.lostNodes))
	cpuAfter, err := storm.CPU.Read()
	if err != nil {
		return err
	}
	traffic := storm.Links.SumTraffic()
	linkBytes := traffic.ToNodeBytes + traffic.FromNodeBytes - trafficBefore.ToNodeBytes - trafficBefore.FromNodeBytes
	repairCPU := cpuAfter.Subtract(cpuBefore, 1).Subtract(
		calm.cpu, time.Since(storm.lostAt).Seconds()/calm.end.Sub(calm.start).Seconds(),
	)

	result.CPUMillisecondsPerSegment, result.CPUMillisecondsByRole = repairCPU.DivideMilliseconds(
		result.InjuredSegments,
	)
	result.GrossCPUMillisecondsPerSegment, _ = cpuAfter.Subtract(cpuBefore, 1).DivideMilliseconds(
		result.InjuredSegments,
	)
	work, err := storm.measureWork(ctx, recordsBefore)
	if err != nil {
		return err
	}
	return storm.setEfficiency(
		work, cpuAfter[devcluster.RoleWorker]-cpuBefore[devcluster.RoleWorker], linkBytes,
	)
}

func (storm *run) injectSecondFault(ctx context.Context) error {
	if len(storm.secondLoss) > 0 {
		storm.Logf("Freezing %d more nodes", len(storm.secondLoss))
	}
	if err := storm.freezeProcesses(storm.secondLoss); err != nil || !storm.options.KillsLeader {
		return err
	}
	topology, err := storm.Router.GetTopology(ctx)
	if err != nil {
		return err
	}
	storm.Logf("Killing the control leader %s", topology.Leaders[ids.ControlGroup])
	return storm.Kill(topology.Leaders[ids.ControlGroup])
}

func newNodeIDSet(nodes []devcluster.Process) NodeIDSet {
	nodeIDs := NodeIDSet{}
	for _, node := range nodes {
		nodeIDs[node.NodeID] = true
	}
	return nodeIDs
}

func (storm *run) getFaultyNodeIDs() NodeIDSet {
	return newNodeIDSet(slices.Concat(storm.lostNodes, storm.secondLoss, storm.cheaters))
}

func (storm *run) freezeProcesses(processes []devcluster.Process) (err error) {
	for _, process := range processes {
		err = errors.Join(err, storm.limiter.Release(process.PID))
	}
	return errors.Join(err, storm.Pause(listNames(processes)...))
}
