// Package liveness decides from heartbeats which node facts change. It is the soft
// state of one term of the control leader: it performs no I/O and takes time and
// randomness as parameters.
package liveness

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// ProbeSampleSize nodes distinguish "under 25% reachable" from "over half"
	// with an error probability below 0.01%.
	ProbeSampleSize = 64
	// duplicateReversals is the number of returns to the previous instance ID that
	// proves two processes. One delayed heartbeat from before a restart causes two.
	duplicateReversals = 3
)

// GetHeartbeatInterval returns the interval at which nodes send heartbeats. A node
// survives the loss of three consecutive ones.
func GetHeartbeatInterval(values settings.Values) time.Duration {
	return settings.NodeOfflineTimeout.Get(values) / 5
}

// Heartbeat is the content of one heartbeat.
type Heartbeat struct {
	Alias      ids.NodeAlias
	InstanceID uint64
	FreeBytes  int64
	UsedBytes  int64
	TrashBytes int64
	// OmitsIncarnation holds if the node may follow another cluster incarnation without saying so.
	OmitsIncarnation bool
	// KnownFleetSize and KnownFleetChangeCount are those of nodepb.HeartbeatRequest.
	KnownFleetSize, KnownFleetChangeCount uint32
	// ConfirmationAge is at least the time since the node sent the heartbeat. ContactAge is an estimate of that time,
	// which omits a delay of up to one heartbeat interval on the node's own link.
	ConfirmationAge, ContactAge time.Duration
}

// NodeStatus is the soft state of one node. Times are those passed to the Tracker.
type NodeStatus struct {
	// HasHeartbeat holds once the node has sent one during this term.
	HasHeartbeat bool
	// LastContactAt is the time of the last heartbeat, or else that at which the tracker
	// first saw the node.
	LastContactAt time.Duration
	FreeBytes     int64
	UsedBytes     int64
	TrashBytes    int64
	// IsDuplicated holds while two processes send heartbeats for the node.
	IsDuplicated bool
	// KnownFleetSize and KnownFleetChangeCount are those of the last heartbeat.
	KnownFleetSize, KnownFleetChangeCount uint32
}

type nodeState struct {
	NodeStatus
	isKnown bool
	// failedProbe holds if no prober has reached the node since its last heartbeat.
	failedProbe bool
	reversals   uint8
	// confirmedAt is the last time at which the node is proven to have followed this cluster, if isConfirmed. It may
	// precede the term.
	isConfirmed bool
	confirmedAt time.Duration
	// inheritedIdleTime is a lower bound of the time without a heartbeat that the earlier leaders have measured.
	inheritedIdleTime time.Duration
	// fullAt is the last time at which the node reported too little space.
	fullAt time.Duration
	// olderInstance and newerInstance are the last two instance IDs, in order of appearance.
	olderInstance, newerInstance uint64
	lastInstance                 uint64
	switchedAt                   time.Duration
}

// Tracker is not safe for concurrent use. Its times are monotonic durations since
// the start of the leader's term.
type Tracker struct {
	// nodes is indexed by alias.
	nodes       []nodeState
	evaluatedAt time.Duration
	// listeningSince is the start of the term or the end of the last stall.
	listeningSince time.Duration
	// confirmedUntil is the end of the validity of a probe that confirmed an outage.
	confirmedUntil time.Duration
	// isContradicted holds while silent nodes answer probes.
	isContradicted bool
	// hasMassTimeout holds while over a third of the online nodes are suspect, and hasProbed once a probe has ended.
	hasMassTimeout, hasProbed bool
	// unprobedTermCount is that of the inherited IdleTimes.
	unprobedTermCount int
}

func (tracker *Tracker) getNode(alias ids.NodeAlias, now time.Duration) *nodeState {
	if missing := int(alias) + 1 - len(tracker.nodes); missing > 0 {
		tracker.nodes = append(tracker.nodes, make([]nodeState, missing)...)
	}
	node := &tracker.nodes[alias]
	if !node.isKnown {
		node.isKnown, node.LastContactAt = true, now
	}
	return node
}

// GetNodeStatus returns the zero value for a node that the tracker has not seen.
func (tracker *Tracker) GetNodeStatus(alias ids.NodeAlias) NodeStatus {
	if int(alias) >= len(tracker.nodes) {
		return NodeStatus{}
	}
	return tracker.nodes[alias].NodeStatus
}

// IsMassTimeoutContradicted reports whether offline transitions are withheld because
// many nodes send no heartbeats yet answer probes.
func (tracker *Tracker) IsMassTimeoutContradicted() bool { return tracker.isContradicted }

// RecordHeartbeat records a heartbeat of a node in the fleet. If two processes run the
// node's identity, it returns the instance ID of the one that appeared later.
func (tracker *Tracker) RecordHeartbeat(
	heartbeat Heartbeat, values settings.Values, now time.Duration,
) (duplicate uint64, isDuplicated bool) {
	node := tracker.getNode(heartbeat.Alias, now)
	if !heartbeat.OmitsIncarnation {
		node.recordConfirmation(now - heartbeat.ConfirmationAge)
	}
	contactAt := now - heartbeat.ContactAge
	if contactAt < 0 {
		// The node may have failed while there was no leader, so its state is still unknown.
		node.inheritedIdleTime = 0
		return node.newerInstance, node.IsDuplicated
	}
	if now-node.switchedAt > settings.NodeOfflineTimeout.Get(values) {
		node.reversals = 0
	}
	if instance := heartbeat.InstanceID; instance != node.lastInstance {
		if instance == node.olderInstance || instance == node.newerInstance {
			node.reversals = min(node.reversals+1, duplicateReversals)
		} else {
			node.olderInstance = node.lastInstance
			node.newerInstance = instance
			node.reversals = 0
		}
		node.lastInstance = instance
		node.switchedAt = now
	}
	if !node.HasHeartbeat || contactAt > node.LastContactAt {
		node.LastContactAt = contactAt
	}
	node.HasHeartbeat = true
	node.failedProbe = false
	node.KnownFleetSize = heartbeat.KnownFleetSize
	node.KnownFleetChangeCount = heartbeat.KnownFleetChangeCount
	node.IsDuplicated = node.reversals >= duplicateReversals
	if !node.IsDuplicated || heartbeat.InstanceID == node.olderInstance {
		node.FreeBytes, node.UsedBytes = heartbeat.FreeBytes, heartbeat.UsedBytes
		node.TrashBytes = heartbeat.TrashBytes
	}
	if node.FreeBytes < settings.NodeMinimumFreeSpace.Get(values) {
		node.fullAt = now
	}
	return node.newerInstance, node.IsDuplicated
}

// Evaluate returns the transitions that are due, and the nodes to probe, if any. The
// caller must call it several times per heartbeat interval: a gap of a third of the
// offline timeout counts as a stall of this process, and restarts every timeout.
//
// A node is suspect after half of the timeout. While over a third of the online nodes
// are suspect, only a probe lets them become offline. The probe therefore runs during
// the second half of the timeout and does not delay the detection of a real outage.
func (tracker *Tracker) Evaluate(
	view fleet.View, now time.Duration, random *rand.Rand,
) (update *controlpb.UpdateLiveness, probeSample []uint32) {
	timeout := settings.NodeOfflineTimeout.Get(view.Settings)
	minimumFreeBytes := settings.NodeMinimumFreeSpace.Get(view.Settings)
	if now-tracker.evaluatedAt > timeout/3 {
		tracker.listeningSince = now
		tracker.confirmedUntil = 0
	}
	tracker.evaluatedAt = now
	tracker.confirmedUntil = min(tracker.confirmedUntil, now+timeout) // The timeout may have been lowered.

	update = &controlpb.UpdateLiveness{}
	var suspects []uint32
	onlineCount := 0
	for row := range view.Nodes.AllNodes() {
		node := tracker.getNode(row.Alias, now)
		alias := uint32(row.Alias)
		if row.Facts.HasAny(fleet.Offline) {
			if node.HasHeartbeat && now-node.LastContactAt < timeout/2 {
				update.Online = append(update.Online, alias)
			}
		} else {
			onlineCount++
			idleTime := tracker.getIdleTime(node, now)
			if idleTime >= timeout/2 {
				suspects = append(suspects, alias)
			}
			if idleTime >= timeout {
				update.Offline = append(update.Offline, alias)
			}
		}
		// Full is cleared only after a whole timeout with space, which bounds the
		// rate at which one node can advance the fleet epoch.
		switch hasSpace, isFull := node.FreeBytes >= minimumFreeBytes, row.Facts.HasAny(fleet.Full); {
		case node.HasHeartbeat && !hasSpace && !isFull:
			update.Full = append(update.Full, alias)
		case node.HasHeartbeat && hasSpace && isFull && now-node.fullAt >= timeout:
			update.NotFull = append(update.NotFull, alias)
		}
	}

	tracker.hasMassTimeout = 3*len(suspects) > onlineCount
	if !tracker.hasMassTimeout {
		tracker.unprobedTermCount = 0
		tracker.isContradicted = false
		tracker.confirmedUntil = 0
	} else if now >= tracker.confirmedUntil {
		update.Offline = slices.DeleteFunc(update.Offline, func(alias uint32) bool {
			return !tracker.nodes[alias].failedProbe
		})
		random.Shuffle(len(suspects), func(left, right int) {
			suspects[left], suspects[right] = suspects[right], suspects[left]
		})
		probeSample = suspects[:min(len(suspects), ProbeSampleSize)]
	}
	return update, probeSample
}

// RecordProbe records which nodes of a sample from Evaluate any prober reached.
func (tracker *Tracker) RecordProbe(sample, reachable []uint32, values settings.Values, now time.Duration) {
	tracker.hasProbed = true
	reachableCount := 0
	for _, alias := range sample {
		isReachable := slices.Contains(reachable, alias)
		tracker.getNode(ids.NodeAlias(alias), now).failedProbe = !isReachable
		if isReachable {
			reachableCount++
		}
	}
	tracker.isContradicted = 2*reachableCount > len(sample)
	if !tracker.isContradicted {
		tracker.confirmedUntil = now + settings.NodeOfflineTimeout.Get(values)
	}
}
