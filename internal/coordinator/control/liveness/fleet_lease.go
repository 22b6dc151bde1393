package liveness

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// GetFleetLease returns the time after now for which the cluster may acknowledge customers' writes.
//
// The lease ends node.offline_timeout after the cluster last heard from enough nodes: as many as an
// upload needs, or a majority of a smaller fleet. The others may have moved to a restored cluster,
// whose unlock waits for that long.
func (tracker *Tracker) GetFleetLease(view fleet.View, now time.Duration) time.Duration {
	nodeCount := 0
	// ages has the lowest confirmation ages, in ascending order.
	var ages []time.Duration
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		nodeCount++
		if confirmedAt, isConfirmed := tracker.getNode(node.Alias, now).getConfirmationTime(); isConfirmed {
			age := now - confirmedAt
			index, _ := slices.BinarySearch(ages, age)
			ages = slices.Insert(ages, index, age)
			ages = ages[:min(len(ages), ids.MinimumCommitPieces)]
		}
	}
	timeout := settings.NodeOfflineTimeout.Get(view.Settings)
	switch requiredCount := min(nodeCount/2+1, ids.MinimumCommitPieces); {
	case nodeCount == 0:
		return timeout
	case len(ages) < requiredCount:
		return 0
	default:
		return max(timeout-ages[requiredCount-1], 0)
	}
}

// RecordAcceptedOrder records that a node has accepted an order of this cluster, sent at sentAt.
func (tracker *Tracker) RecordAcceptedOrder(alias ids.NodeAlias, sentAt, now time.Duration) {
	if node := tracker.getNode(alias, now); node.orderAcceptedAt == 0 || sentAt > node.orderAcceptedAt {
		node.orderAcceptedAt = sentAt
	}
}

// getConfirmationTime returns the last time at which the node is known to have followed this cluster.
func (node *nodeState) getConfirmationTime() (confirmedAt time.Duration, isConfirmed bool) {
	if node.HasHeartbeat && !node.omitsIncarnation {
		return max(node.LastContactAt, node.orderAcceptedAt), true
	}
	return node.orderAcceptedAt, node.orderAcceptedAt != 0
}
