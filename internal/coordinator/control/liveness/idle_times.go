package liveness

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// IdleMillis maps the alias of a node to the milliseconds for which leaders have listened for its heartbeat.
type IdleMillis = map[uint32]uint32

// getIdleTime omits any time before the last stall of this leader, and any time without a leader.
func (tracker *Tracker) getIdleTime(node *nodeState, now time.Duration) time.Duration {
	idleTime := now - max(node.LastContactAt, tracker.listeningSince)
	if !node.HasHeartbeat && tracker.listeningSince == 0 {
		idleTime += node.inheritedIdleTime
	}
	return idleTime
}

// ListSuspects returns the online nodes that have used half of node.offline_timeout.
func (tracker *Tracker) ListSuspects(view fleet.View, now time.Duration) IdleMillis {
	timeout := settings.NodeOfflineTimeout.Get(view.Settings)
	suspects := IdleMillis{}
	if now-tracker.evaluatedAt > timeout/3 {
		return suspects // The next evaluation restarts every timeout.
	}
	for row := range view.Nodes.AllNodes() {
		idleTime := tracker.getIdleTime(tracker.getNode(row.Alias, now), now)
		if idleTime >= timeout/2 && !row.Facts.HasAny(fleet.Offline) {
			suspects[uint32(row.Alias)] = uint32(min(idleTime, timeout).Milliseconds())
		}
	}
	return suspects
}

// InheritSuspects continues the timeouts of the previous leader's suspects. It must be called at the start of the term.
//
// Invariant: a quarter of the timeout remains, which exceeds the heartbeat interval. A node that only the
// previous leader could not hear therefore stays online.
func (tracker *Tracker) InheritSuspects(suspects IdleMillis, view fleet.View) {
	maxIdleTime := settings.NodeOfflineTimeout.Get(view.Settings) * 3 / 4
	for alias, idleMillis := range suspects {
		if row := view.Nodes.GetNode(ids.NodeAlias(alias)); row != nil {
			tracker.getNode(row.Alias, 0).inheritedIdleTime = min(time.Duration(idleMillis)*time.Millisecond, maxIdleTime)
		}
	}
}
