package liveness

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// getIdleTime omits any time before the last stall of this leader, and any time without a leader.
func (tracker *Tracker) getIdleTime(node *nodeState, now time.Duration) time.Duration {
	idleTime := now - max(node.LastContactAt, tracker.listeningSince)
	if !node.HasHeartbeat && tracker.listeningSince == 0 {
		idleTime += node.inheritedIdleTime
	}
	return idleTime
}

// ListSuspects returns the aliases of the online nodes that have used half of node.offline_timeout.
func (tracker *Tracker) ListSuspects(view fleet.View, now time.Duration) (suspects []uint32) {
	timeout := settings.NodeOfflineTimeout.Get(view.Settings)
	if now-tracker.evaluatedAt > timeout/3 {
		return nil // The next evaluation restarts every timeout.
	}
	for row := range view.Nodes.AllNodes() {
		idleTime := tracker.getIdleTime(tracker.getNode(row.Alias, now), now)
		if idleTime >= timeout/2 && !row.Facts.HasAny(fleet.Offline) {
			suspects = append(suspects, uint32(row.Alias))
		}
	}
	return suspects
}

// InheritSuspects leaves the previous leader's suspects half of the timeout. It must be called at the start of the term.
//
// Invariant: that exceeds the heartbeat interval plus the timeout of a node's call to the previous leader, which may be
// frozen. A node whose last heartbeat is newer than the list of suspects therefore stays online.
func (tracker *Tracker) InheritSuspects(suspects []uint32, view fleet.View) {
	idleTime := settings.NodeOfflineTimeout.Get(view.Settings) / 2
	for _, alias := range suspects {
		if row := view.Nodes.GetNode(ids.NodeAlias(alias)); row != nil {
			tracker.getNode(row.Alias, 0).inheritedIdleTime = idleTime
		}
	}
}
