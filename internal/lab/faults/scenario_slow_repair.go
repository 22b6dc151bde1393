package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// CheckUrgentRepair requires that no recoverable segment is still urgent 20 s after an outage during
// a slow exit, or 40 s after one with a slow worker.
const CheckUrgentRepair Check = "urgent_repair"

const (
	// An outage of 4 of 7 regions leaves a segment about 34 pieces, and 26 targets in this fleet.
	regionalOutageFleetSize = 140
	failedRegionCount       = 4
	urgentThreshold         = 41
	bulkSize                = 1 << 20

	// slowSendLimit is the lowest that a node accepts. Its 10 MB of bulkKeys then take 40 s to copy.
	slowSendLimit         = "250kB"
	slowExitRepairTimeout = 20 * time.Second
	// moveStartDelay lets the workers lease the segments of an exiting node.
	moveStartDelay = 3 * time.Second

	// slowLinkBytesPerSecond applies to each node, which gives 10 Mbit/s to the 60 that remain.
	slowLinkBytesPerSecond = 20_000
	// slowWorkerRepairTimeout includes the 10 s for which a worker may keep an urgent lease without progress.
	slowWorkerRepairTimeout = 40 * time.Second
)

var bulkKeys = keyGroup{prefix: "bulk/", keyCount: 500}

func (r *run) failRegionsDuringSlowExit(ctx context.Context) error {
	remainingNodes := slices.Concat(r.listRegions()[failedRegionCount:]...)
	name := excludeNames(remainingNodes, r.schedule.Cheaters)[0]
	return runSteps(
		func() error { return r.limitSendRate(name) },
		func() error { return r.storeBulkKeys(ctx) },
		func() error {
			r.Logf("%s exits with a send limit of %s", name, slowSendLimit)
			r.recordNodeFault(schedule.KindExit, name)
			return r.injectFault(ctx, schedule.Fault{Kind: schedule.KindExit, Targets: []string{name}})
		},
		func() error { return poll.SleepFor(ctx, moveStartDelay) },
		func() error { return r.failRegions(ctx, slowExitRepairTimeout) },
	)
}

func (r *run) limitSendRate(name string) error {
	directory := r.environment.processes[name].DataDirectory
	config, err := storagenode.LoadConfig(directory)
	if err != nil {
		return err
	}
	config.SendLimit = slowSendLimit
	r.recordNodeFault(schedule.KindKill, name)
	return runSteps(
		func() error { return r.killProcesses(name) },
		func() error { return storagenode.SaveConfig(directory, config) },
		func() error { return r.Start(name) },
	)
}

func (r *run) failRegionsWithSlowWorker(ctx context.Context) error {
	workers := r.shuffleNames(r.listNames(devcluster.RoleWorker))
	if len(workers) < 2 {
		return fmt.Errorf("the worker count is %d, expected at least 2", len(workers))
	}
	if err := r.storeBulkKeys(ctx); err != nil {
		return err
	}
	r.Logf("Limiting each link of %s to %d bytes a second", workers[0], slowLinkBytesPerSecond)
	flows := listFlowsBothWays(workers[:1], r.listNames(devcluster.RoleNode))
	endImpairment, err := r.impairFlows(flows, host.Impairment{BytesPerSecond: slowLinkBytesPerSecond})
	if err != nil {
		return err
	}
	return errors.Join(r.failRegions(ctx, slowWorkerRepairTimeout), endImpairment())
}

// storeBulkKeys also removes the repair cap, under which their repair would take over 10 minutes.
// It raises repair.urgent_threshold only now, because CheckRepairOrder cannot observe urgent repair.
func (r *run) storeBulkKeys(ctx context.Context) error {
	return errors.Join(
		r.removeRepairCap(ctx),
		r.setSetting(ctx, "repair.urgent_threshold", strconv.Itoa(urgentThreshold)),
		r.preloadGroup(ctx, bulkKeys, bulkSize, ids.TotalPieces),
	)
}

// failRegions stops failedRegionCount regions until no segment awaits urgent repair, or for repairTimeout.
func (r *run) failRegions(ctx context.Context, repairTimeout time.Duration) error {
	stoppedNames := slices.Concat(r.listRegions()[:failedRegionCount]...)
	urgentCount, err := r.countUrgentSegments(ctx, stoppedNames)
	if err != nil {
		return err
	}
	if minCount := bulkKeys.keyCount / 2; urgentCount < minCount {
		return fmt.Errorf("the outage makes %d segments urgent, expected at least %d", urgentCount, minCount)
	}
	if err := r.stopNodes(ctx, stoppedNames); err != nil {
		return err
	}
	r.Logf("%d segments need urgent repair", urgentCount)
	r.checkUrgentRepair(ctx, stoppedNames, repairTimeout)
	r.Logf("Starting %d nodes", len(stoppedNames))
	return r.Start(stoppedNames...)
}

func (r *run) checkUrgentRepair(ctx context.Context, stoppedNames []string, timeout time.Duration) {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := poll.WaitUntil(waitContext, pollInterval, func() error {
		urgentCount, err := r.countUrgentSegments(ctx, stoppedNames)
		if urgentCount > 0 {
			return fmt.Errorf("%d recoverable segments have fewer than %d pieces", urgentCount, urgentThreshold)
		}
		return err
	})
	r.report.expect(CheckUrgentRepair, err == nil, "%s after the outage: %v", timeout, err)
}

func (r *run) countUrgentSegments(ctx context.Context, stoppedNames []string) (urgentCount int, err error) {
	for shard := range ids.ShardID(len(r.shards)) {
		scan, err := r.scanShard(ctx, shard)
		if err != nil {
			return 0, err
		}
		for _, segment := range scan.segments {
			if r.needsUrgentRepair(segment, stoppedNames) {
				urgentCount++
			}
		}
	}
	return urgentCount, nil
}

// needsUrgentRepair reports whether, without stoppedNames, segment is urgent even if the cheaters
// count as healthy, and recoverable even if they serve nothing.
func (r *run) needsUrgentRepair(segment *record.Segment, stoppedNames []string) bool {
	var listedCount, honestCount int
	for _, slot := range segment.Slots {
		if slot.IsEmpty() || slot.Lost || slices.Contains(stoppedNames, r.nodes[slot.Alias].Name) {
			continue
		}
		listedCount++
		if !r.isDamaged[slot.Alias] {
			honestCount++
		}
	}
	return listedCount < urgentThreshold && honestCount >= ids.RequiredPieces
}
