package storm

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// listSurvivingGateways stands for a load balancer that sends no request to the lost zone.
func (storm *run) listSurvivingGateways() (stores []workload.Store, err error) {
	gateways, err := storm.ListProcesses(devcluster.RoleGateway)
	for index, gateway := range gateways {
		if !slices.Contains(listNames(storm.lostZone), gateway.Name) {
			stores = append(stores, storm.Gateways[index])
		}
	}
	return stores, err
}

// measure runs the traffic before and after the loss, under the CPU limits.
func (storm *run) measure(ctx context.Context) (err error) {
	// A connection that was opened during the preload has measured a round trip without its link.
	for _, link := range storm.Links.ListLinks() {
		link.ResetConnections()
	}
	stores, err := storm.listSurvivingGateways()
	if err != nil {
		return err
	}
	storm.traffic = workload.StartTraffic(ctx, storm.trafficObjects, stores, storm.options.TrafficOptions)
	defer storm.traffic.Stop()
	if err := storm.calibrateNodeCores(ctx); err != nil {
		return err
	}
	storm.result.NodeCores = storm.options.NodeCores
	if storm.limiter, err = storm.StartCPULimits(ctx, storm.options.Hardware); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storm.limiter.Stop()) }()
	if storm.monitor, err = storm.startMonitor(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storm.monitor.stopSampling()) }()

	storm.Logf("Running traffic for %s before the loss", storm.options.CalmDuration)
	baseline, err := storm.observeCalm(ctx)
	if err != nil {
		return err
	}
	pieceLogs, err := storm.waitForCompaction(ctx)
	if err != nil {
		return err
	}
	lossError := storm.followLoss(ctx, baseline)
	if storm.lostAt.IsZero() {
		return lossError
	}
	storm.result.CompactedLogs, err = storm.countCompactedLogs(pieceLogs)
	storm.summarizeMeasurement(baseline)
	return errors.Join(lossError, err)
}

// calibrateNodeCores derives the nodes' CPU limit from their use under the traffic alone.
func (storm *run) calibrateNodeCores(ctx context.Context) error {
	if storm.options.NodeUtilization == 0 {
		return nil
	}
	storm.Logf("Running traffic for %s without CPU limits", storm.options.CalmDuration)
	unlimited, err := storm.observeCalm(ctx)
	if err != nil {
		return err
	}
	processCount := math.Ceil(float64(len(storm.nodes)) / float64(max(storm.options.NodesPerProcess, 1)))
	usedCores := unlimited.cpu[devcluster.RoleNode].Seconds() / unlimited.end.Sub(unlimited.start).Seconds()
	storm.options.NodeCores = usedCores / processCount / storm.options.NodeUtilization
	return nil
}

func (storm *run) followLoss(ctx context.Context, baseline calmPeriod) error {
	repairContext, cancel := context.WithTimeout(ctx, storm.options.RepairTimeout)
	defer cancel()
	if err := storm.observeLoss(repairContext, baseline); err != nil {
		return err
	}
	if err := storm.waitForFullReplication(repairContext); err != nil {
		return err
	}
	// A storm shorter than the window is followed by enough traffic to fill it.
	return poll.SleepFor(ctx, time.Until(storm.lostAt.Add(Window)))
}

// summarizeMeasurement ends the traffic and the sampling. The repair may be unfinished.
func (storm *run) summarizeMeasurement(baseline calmPeriod) {
	endedAt := time.Now()
	_ = storm.monitor.stopSampling() // measure returns this error.
	storm.traffic.Stop()
	samples, result := storm.traffic.GetSamples(), &storm.result
	getPeriodEnd := func(start time.Time, seconds float64) time.Time {
		if seconds == 0 {
			return endedAt
		}
		return start.Add(time.Duration(seconds * float64(time.Second)))
	}
	detectedAt := getPeriodEnd(storm.lostAt, result.DetectionSeconds)
	repairSamples := samples.SelectInterval(detectedAt, getPeriodEnd(detectedAt, result.SecondsToFinished))
	result.TrafficFigures = SummarizeTraffic(samples, baseline.start, baseline.end, storm.lostAt, endedAt)
	result.addPeriod("undetected", samples.SelectInterval(storm.lostAt, detectedAt))
	result.addPeriod("repair", repairSamples)
	result.addListings(storm.traffic.Listings.GetSamples(), baseline, storm.lostAt, detectedAt, endedAt)
	result.RepairP99Milliseconds = repairSamples.GetQuantileMilliseconds(0.99)
	result.WrongObjects = int(storm.traffic.WrongAnswerCount.Load())
	result.StabilityFigures = storm.monitor.summarizeStability(storm.lostAt)
	if storm.options.ReportsTimeline {
		result.Timeline = storm.monitor.listIntervals(storm.lostAt, samples, storm.repairs)
	}
	if firstError := storm.traffic.FirstError.Load(); firstError != nil {
		storm.Logf("%d of %d requests failed, first: %v", samples.CountFailures(), len(samples), *firstError)
	}
}
