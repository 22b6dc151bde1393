package admin

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// WaitReason names the cause for which injured segments are not yet repaired.
type WaitReason string

// The reasons. waitDescriptions explains each.
const (
	WaitQueued         WaitReason = "queued"
	WaitBandwidthLimit WaitReason = "bandwidth_limit"
	WaitPaused         WaitReason = "paused"
	WaitNoWorker       WaitReason = "no_worker"
	WaitRetryDelay     WaitReason = "retry_delay"
	WaitGrace          WaitReason = "grace"
	WaitNodesReturning WaitReason = "nodes_returning"
	WaitNoTargets      WaitReason = "no_targets"
	WaitUnrecoverable  WaitReason = "unrecoverable"
	WaitInconsistent   WaitReason = "inconsistent"
)

var waitDescriptions = map[WaitReason]string{
	WaitQueued:         "are queued or being repaired",
	WaitBandwidthLimit: "are queued behind repair.bandwidth_limit",
	WaitPaused:         "wait because repair.paused is true",
	WaitNoWorker:       "wait because no worker takes work",
	WaitRetryDelay:     "wait for a retry, because their last repair failed",
	WaitGrace:          "wait for offline nodes that are in maintenance or within repair.offline_grace",
	WaitNodesReturning: "wait while offline nodes are returning",
	WaitNoTargets:      "wait for nodes that can take new pieces",
	WaitUnrecoverable:  "have too few retrievable pieces, and wait for nodes to return",
	WaitInconsistent:   "seem inconsistently coded and are retried with a backoff",
}

// WaitingSegments counts the segments below repair.threshold that have one WaitReason.
type WaitingSegments struct {
	Reason       WaitReason `json:"reason"`
	SegmentCount uint64     `json:"segments"`
	// Description completes the sentence "N segments ...".
	Description string `json:"description"`
}

// listWaitingSegments requires a report of every shard.
func (sources *statusSources) listWaitingSegments(repair *RepairStatus) []WaitingSegments {
	reasons := [ranking.WaitReasonCount]WaitReason{
		ranking.WaitForWorker:         sources.getQueueWaitReason(repair),
		ranking.WaitForGrace:          WaitGrace,
		ranking.WaitForReturningNodes: WaitNodesReturning,
		ranking.WaitForTargets:        WaitNoTargets,
		ranking.WaitForSources:        WaitUnrecoverable,
		ranking.WaitForUploader:       WaitInconsistent,
	}
	list := []WaitingSegments{}
	for index, reason := range reasons {
		waiting := WaitingSegments{Reason: reason, Description: waitDescriptions[reason]}
		for _, report := range sources.reports {
			if index < len(report.WaitReasonCounts) {
				waiting.SegmentCount += report.WaitReasonCounts[index]
			}
		}
		if reason == WaitBandwidthLimit && sources.workers.GetIsEmergency() {
			waiting.Description = "are queued behind " + settings.RepairEmergencyBandwidthLimit.GetName()
		}
		if waiting.SegmentCount > 0 {
			list = append(list, waiting)
		}
	}
	return list
}

func (sources *statusSources) getQueueWaitReason(repair *RepairStatus) WaitReason {
	workers := sources.workers.GetWorkers()
	isWorking := func(worker *repairpb.WorkerReport) bool { return worker.WorkShare > 0 }
	isAtLimit := func(worker *repairpb.WorkerReport) bool {
		return worker.Bottleneck == repairpb.Bottleneck_BOTTLENECK_CAP
	}
	switch {
	case sources.settings != nil && settings.RepairPaused.Get(*sources.settings):
		return WaitPaused
	case sources.audit.GetWorkersAbsent() || (len(workers) > 0 && !slices.ContainsFunc(workers, isWorking)):
		return WaitNoWorker
	case repair.Queued == 0 && repair.Deferred > 0:
		return WaitRetryDelay
	case slices.ContainsFunc(workers, isAtLimit):
		return WaitBandwidthLimit
	default:
		return WaitQueued
	}
}

// GetLimitName returns the name of the setting that BandwidthLimit is from.
func (repair *RepairStatus) GetLimitName() string {
	if repair.IsEmergency {
		return settings.RepairEmergencyBandwidthLimit.GetName()
	}
	return settings.RepairBandwidthLimit.GetName()
}

// addBandwidthLimit requires Repair.
func (status *Status) addBandwidthLimit(values settings.Values, isEmergency bool) {
	repair := status.Repair
	repair.IsEmergency = isEmergency
	repair.BandwidthLimit = bandwidth.GetLimit(values, isEmergency)
	if repair.BandwidthLimit > 0 {
		repair.MinSecondsToSafe = new(float64(repair.InjuredBytes) / float64(repair.BandwidthLimit))
		status.addBandwidthAlert(values)
	}
}

// addBandwidthAlert recommends repair.emergency_bandwidth_limit if it would apply now. It requires MinSecondsToSafe.
func (status *Status) addBandwidthAlert(values settings.Values) {
	isAtLimit := slices.ContainsFunc(status.Repair.Waiting, func(waiting WaitingSegments) bool {
		return waiting.Reason == WaitBandwidthLimit
	})
	isUrgent := isAtLimit && status.Segments.MinHealth < settings.RepairUrgentThreshold.Get(values)
	seconds := *status.Repair.MinSecondsToSafe
	if !bandwidth.HasEmergencyLimit(values) && (isUrgent || seconds > bandwidth.MaxOrdinaryRepairTime.Seconds()) {
		status.addAlert("repair_limit_low",
			"the injured segments need %s at repair.bandwidth_limit, and the lowest health is %d: set a higher repair.emergency_bandwidth_limit",
			FormatSeconds(seconds), status.Segments.MinHealth)
	}
}
