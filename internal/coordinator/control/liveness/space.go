package liveness

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// spaceStepCount is the resolution of a replicated fleet.Space: a node that fills its
// allocation causes this many updates.
const spaceStepCount = 100

// A loss of 1/fastFillDivisor of the free space is replicated without delay.
const fastFillDivisor = 8

// SpaceMonitor decides which of the figures in heartbeats are replicated. The zero value is
// ready for use.
type SpaceMonitor struct {
	updatedAt map[ids.NodeAlias]time.Duration
}

// AddUpdates adds to update the nodes whose space differs from view by a step, or is on the
// other side of the repair reserve. To bound the rate at which one node advances the fleet
// epoch, only a large loss of free space is replicated more than once per node.offline_timeout.
func (monitor *SpaceMonitor) AddUpdates(
	update *controlpb.UpdateLiveness, view fleet.View, tracker *Tracker, now time.Duration,
) {
	if monitor.updatedAt == nil {
		monitor.updatedAt = map[ids.NodeAlias]time.Duration{}
	}
	reserve := fleet.NewReserve(view.Settings)
	for node := range view.Nodes.AllNodes() {
		status := tracker.GetNodeStatus(node.Alias)
		reported := fleet.Space{
			FreeBytes: min(status.FreeBytes, fleet.MaxNodeBytes),
			UsedBytes: min(status.UsedBytes, fleet.MaxNodeBytes),
		}
		if !status.HasHeartbeat || !differsMaterially(node.Space, reported, reserve) {
			continue
		}
		updatedAt, wasUpdated := monitor.updatedAt[node.Alias]
		isRecent := wasUpdated && now-updatedAt < settings.NodeOfflineTimeout.Get(view.Settings)
		entersReserve := reserve.IsReached(reported) && !reserve.IsReached(node.Space)
		isFillingFast := node.Space.FreeBytes-reported.FreeBytes > node.Space.FreeBytes/fastFillDivisor
		if isRecent && !entersReserve && !isFillingFast {
			continue
		}
		monitor.updatedAt[node.Alias] = now
		update.Spaces = append(update.Spaces, &controlpb.NodeSpace{
			Alias: uint32(node.Alias), FreeBytes: reported.FreeBytes, UsedBytes: reported.UsedBytes,
		})
	}
}

func differsMaterially(replicated, reported fleet.Space, reserve fleet.Reserve) bool {
	freeChange := reported.FreeBytes - replicated.FreeBytes
	usedChange := reported.UsedBytes - replicated.UsedBytes
	return max(freeChange, -freeChange, usedChange, -usedChange) > reported.GetCapacity()/spaceStepCount ||
		reserve.IsReached(replicated) != reserve.IsReached(reported)
}
