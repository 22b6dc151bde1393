package liveness

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// breakerCloseDelay is the time that the remaining nodes get to reconnect after most
// of the fleet has become reachable again.
const breakerCloseDelay = time.Hour

// OutageMonitor finds the nodes whose outage has passed a deadline in control time.
type OutageMonitor struct {
	// lastOutageAt is the last time at which over half of the fleet was offline.
	lastOutageAt clustertime.Time
}

// NewOutageMonitor returns the monitor of a term that starts at now. It assumes that
// the circuit breaker was open until then.
func NewOutageMonitor(now clustertime.Time) *OutageMonitor { return &OutageMonitor{lastOutageAt: now} }

// AddTransitions adds to update the nodes that have passed a grace period or are due
// for disqualification. No node is disqualified while over half of the fleet is offline,
// because the fault is then more likely the cluster's own.
func (monitor *OutageMonitor) AddTransitions(update *controlpb.UpdateLiveness, view fleet.View,
	getRecord func(ids.NodeAlias) *controlpb.NodeRecord, now clustertime.Time,
) {
	limit := settings.NodeOfflineDisqualifyAfter.Get(view.Settings)
	gracePeriods := []struct {
		duration time.Duration
		fact     fleet.Facts
		aliases  *[]uint32
	}{
		{settings.RepairOfflineGrace.Get(view.Settings), fleet.OfflineBeyondGrace, &update.BeyondGrace},
		{settings.RepairSlotRetention.Get(view.Settings), fleet.OfflineBeyondRetention, &update.BeyondRetention},
		{
			settings.RepairBackgroundGrace.Get(view.Settings),
			fleet.OfflineBeyondBackgroundGrace, &update.BeyondBackgroundGrace,
		},
	}
	var overdue []uint32
	memberCount, offlineCount := 0, 0
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		memberCount++
		if !node.Facts.HasAny(fleet.Offline) {
			continue
		}
		offlineCount++
		record := getRecord(node.Alias)
		for _, grace := range gracePeriods {
			if !node.Facts.HasAny(grace.fact) && control.HasBeenOfflineFor(record, grace.duration, now) {
				*grace.aliases = append(*grace.aliases, uint32(node.Alias))
			}
		}
		if control.HasBeenOfflineFor(record, limit, now) {
			overdue = append(overdue, uint32(node.Alias))
		}
	}
	if 2*offlineCount > memberCount {
		monitor.lastOutageAt = now
	}
	if now.Sub(monitor.lastOutageAt) >= min(breakerCloseDelay, limit) {
		update.Disqualified = overdue
	}
}
