package coordinatormetrics

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/gcpb"
)

var (
	nodeCount = describeMetric("nimbara_nodes",
		"Storage nodes by region and state. An exiting or suspended node that is offline counts as offline.",
		"region", "state")
	uploadTargets = describeMetric("nimbara_nodes_upload_targets",
		"Nodes that accept new pieces, at most one per subnet if placement.distinct_subnets is true.")
	duplicateNodes   = describeMetric("nimbara_nodes_duplicated", "Node identities that run in two processes.")
	unreachableNodes = describeMetric("nimbara_nodes_unreachable",
		"Members that sent heartbeats but accept no connection at their address.")
	freeBytes = describeMetric("nimbara_nodes_free_bytes", "Free space that the selectable nodes report.")
	usedBytes = describeMetric("nimbara_nodes_used_bytes",
		"Used space that the selectable and the full nodes report.")
	trashBytes  = describeMetric("nimbara_nodes_trash_bytes", "The part of the used space that is trash.")
	massSilence = describeMetric("nimbara_nodes_mass_silence",
		"1 while over a third of the nodes send no heartbeats but answer probes.")
	fleetLeaseExpired = describeMetric("nimbara_fleet_lease_expired",
		"1 while customers are refused, because too few nodes are in contact.")

	repairThreshold = describeMetric("nimbara_repair_threshold", "The setting repair.threshold.")
	urgentThreshold = describeMetric("nimbara_repair_urgent_threshold", "The setting repair.urgent_threshold.")
	bandwidthLimit  = describeMetric("nimbara_repair_bandwidth_limit_bytes_per_second",
		"The setting repair.bandwidth_limit; 0 is unlimited.")
	taskPaused = describeMetric("nimbara_paused", "1 while the operator has paused the task.", "task")

	garbageCycles = describeMetric("nimbara_gc_cycles_total",
		"Garbage collection cycles since the cluster was created.")
	garbageFailures = describeMetric("nimbara_gc_failed_shards", "Shards whose pass failed in the last cycle.")
	garbageWithheld = describeMetric("nimbara_gc_withheld_nodes",
		"Nodes that get no filter because of an audit, a suspension or a restore.")
	unlistedNodes = describeMetric("nimbara_unlisted_online_nodes",
		"Online nodes that reconciliation has yet to reach.")
	backupAge = describeMetric("nimbara_backup_age_seconds",
		"Age of the last backup or restore point, or else the time since the first node joined.")
	backupContinuous = describeMetric("nimbara_backup_continuous", "1 if a continuous backup made the last restore point.")
	trashRetention   = describeMetric("nimbara_gc_trash_retention_seconds", "The setting gc.trash_retention.")
)

var pauseSettings = map[string]settings.Setting[bool]{
	"repair":     settings.RepairPaused,
	"audit":      settings.AuditPaused,
	"gc":         settings.GCPaused,
	"accounting": settings.AccountingPaused,
	"lifecycle":  settings.LifecyclePaused,
}

func (collector *Collector) collectControl(ctx context.Context, output sink) {
	nodes, err := collector.ListNodes(ctx)
	if err != nil {
		return
	}
	collectNodes(output, nodes)

	view, _ := collector.Fleet.GetView()
	output.addGauge(
		uploadTargets,
		float64(adminpb.CountUploadTargets(nodes.Nodes, settings.PlacementDistinctSubnets.Get(view.Settings))),
	)
	collectReadiness(output, view)
	output.addGauge(repairThreshold, float64(settings.RepairThreshold.Get(view.Settings)))
	output.addGauge(urgentThreshold, float64(settings.RepairUrgentThreshold.Get(view.Settings)))
	output.addGauge(bandwidthLimit, float64(settings.RepairBandwidthLimit.Get(view.Settings)))
	for task, setting := range pauseSettings {
		output.addFlag(taskPaused, setting.Get(view.Settings), task)
	}

	unlistedCount := 0
	for _, alias := range collector.ListUnlistedNodes() {
		if view.Nodes.GetFacts(alias).IsReachable() {
			unlistedCount++
		}
	}
	output.addGauge(unlistedNodes, float64(unlistedCount))
	output.addGauge(backupAge, nodes.GetBackupAge(int64(collector.GetLastBackupTime())).Seconds())
	output.addFlag(backupContinuous, collector.IsBackupContinuous())
	output.addGauge(trashRetention, settings.GCTrashRetention.Get(view.Settings).Seconds())

	if garbage, err := collector.GetGarbageStatus(ctx, &gcpb.GetStatusRequest{}); err == nil {
		failureCount := 0
		for _, pass := range garbage.LastCycle.GetPasses() {
			if pass.Error != "" {
				failureCount++
			}
		}
		output.addCounter(garbageCycles, garbage.LastCycle.GetGeneration())
		output.addGauge(garbageFailures, float64(failureCount))
		output.addGauge(garbageWithheld, float64(garbage.WithheldNodeCount))
	}
}

func collectNodes(output sink, response *adminpb.ListNodesResponse) {
	type regionState struct {
		region uint32
		state  fleet.State
	}
	counts := map[regionState]int{}
	var duplicateCount, unreachableCount float64
	var freeByteCounts, usedByteCounts, trashByteCounts []float64
	for _, node := range response.Nodes {
		facts := fleet.Facts(node.Record.GetFacts())
		state := facts.Summarize()
		if facts.MatchesState(fleet.StateOffline) {
			state = fleet.StateOffline
		}
		counts[regionState{node.Record.GetRegion(), state}]++
		// A new leader has only the replicated figures until the node's next heartbeat.
		space := fleet.Space{FreeBytes: node.Record.GetFreeBytes(), UsedBytes: node.Record.GetUsedBytes()}
		if node.HasHeartbeat {
			space = fleet.Space{FreeBytes: node.FreeBytes, UsedBytes: node.UsedBytes}
		}
		if facts.IsSelectable() {
			freeByteCounts = append(freeByteCounts, float64(min(space.FreeBytes, fleet.MaxNodeBytes)))
		}
		if facts.IsEligible() {
			usedByteCounts = append(usedByteCounts, float64(min(space.UsedBytes, fleet.MaxNodeBytes)))
			trashByteCounts = append(trashByteCounts, float64(min(node.TrashBytes, fleet.MaxNodeBytes)))
		}
		if facts.HasAny(fleet.Unreachable) && !facts.IsFinal() {
			unreachableCount++
		}
		if node.DuplicateInstance {
			duplicateCount++
		}
	}
	for _, region := range response.Regions {
		for _, state := range fleet.States {
			output.addGauge(nodeCount, float64(counts[regionState{region.Id, state}]), region.Name, string(state))
		}
	}
	output.addGauge(duplicateNodes, duplicateCount)
	output.addGauge(unreachableNodes, unreachableCount)
	output.addGauge(freeBytes, ranking.SumReports(freeByteCounts))
	output.addGauge(usedBytes, ranking.SumReports(usedByteCounts))
	output.addGauge(trashBytes, ranking.SumReports(trashByteCounts))
	output.addFlag(massSilence, response.MassSilence)
	output.addFlag(fleetLeaseExpired, response.IsFleetLeaseExpired)
}
