package liveness

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// maxProbeSpeedup leaves a probe 0.75 s for its dials at the default settings.
const maxProbeSpeedup = 8

// IdleTimes is what the next leader inherits, so that timeouts expire however short the terms are.
type IdleTimes struct {
	// Aliases and Milliseconds are parallel.
	Aliases      []uint32
	Milliseconds []uint64
	// UnprobedTermCount is the number of terms that have ended without a probe since the current mass timeout began.
	UnprobedTermCount uint32
}

// getInheritedIdleTime returns 0 once the node has sent a heartbeat, or this leader has stalled.
func (tracker *Tracker) getInheritedIdleTime(node *nodeState) time.Duration {
	if node.HasHeartbeat || tracker.listeningSince != 0 {
		return 0
	}
	return node.inheritedIdleTime
}

// getIdleTime omits any time before the last stall of this leader, and any time without a leader.
func (tracker *Tracker) getIdleTime(node *nodeState, now time.Duration) time.Duration {
	return now - max(node.LastContactAt, tracker.listeningSince) + tracker.getInheritedIdleTime(node)
}

// ListIdleTimes returns the online nodes that have sent no heartbeat in this term, or have missed one.
//
// Invariant: a node keeps half of the time that it had left at the start of this term. After a term with its heartbeat,
// that exceeds the heartbeat interval plus the timeout of its call to this leader, which may be frozen. A node whose
// last heartbeat is newer than the list therefore stays online.
func (tracker *Tracker) ListIdleTimes(view fleet.View, now time.Duration) (idleTimes IdleTimes) {
	timeout := settings.NodeOfflineTimeout.Get(view.Settings)
	if now-tracker.evaluatedAt > timeout/3 {
		return idleTimes // The next evaluation restarts every timeout.
	}
	for row := range view.Nodes.AllNodes() {
		node := tracker.getNode(row.Alias, now)
		idleTime := min(tracker.getIdleTime(node, now), (timeout+tracker.getInheritedIdleTime(node))/2)
		if !row.Facts.HasAny(fleet.Offline) && (!node.HasHeartbeat || idleTime >= timeout/4) {
			idleTimes.Aliases = append(idleTimes.Aliases, uint32(row.Alias))
			idleTimes.Milliseconds = append(idleTimes.Milliseconds, uint64(idleTime.Milliseconds()))
		}
	}
	if tracker.hasMassTimeout {
		idleTimes.UnprobedTermCount = uint32(tracker.unprobedTermCount)
		if !tracker.hasProbed {
			idleTimes.UnprobedTermCount++
		}
	}
	return idleTimes
}

// InheritIdleTimes must be called at the start of the term.
func (tracker *Tracker) InheritIdleTimes(idleTimes IdleTimes, view fleet.View) {
	tracker.unprobedTermCount = int(idleTimes.UnprobedTermCount)
	for index := range min(len(idleTimes.Aliases), len(idleTimes.Milliseconds)) {
		if row := view.Nodes.GetNode(ids.NodeAlias(idleTimes.Aliases[index])); row != nil {
			tracker.getNode(row.Alias, 0).inheritedIdleTime = time.Duration(idleTimes.Milliseconds[index]) * time.Millisecond
		}
	}
}

// GetProbeSpeedup returns the divisor of the duration of the next probe. It exceeds 1 only for the first probe of a
// term, after several terms were too short for theirs.
func (tracker *Tracker) GetProbeSpeedup() int {
	if tracker.hasProbed {
		return 1
	}
	return min(max(tracker.unprobedTermCount, 1), maxProbeSpeedup)
}
