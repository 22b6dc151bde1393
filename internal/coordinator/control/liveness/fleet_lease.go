package liveness

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// leaseBucketCount is the resolution of the lease, which is rounded down by at most node.offline_timeout divided by it.
const leaseBucketCount = 256

// GetFleetLease returns the time after now for which the cluster may acknowledge customers' writes.
//
// The lease ends node.offline_timeout after the cluster last heard from fleet.GetLeaseQuorum nodes. The others
// may have moved to a restored cluster, whose unlock waits for that long.
func (tracker *Tracker) GetFleetLease(view fleet.View, now time.Duration) time.Duration {
	timeout := settings.NodeOfflineTimeout.Get(view.Settings)
	bucketWidth := timeout/leaseBucketCount + 1
	// buckets is a histogram of the confirmation ages below timeout.
	var buckets [leaseBucketCount]struct {
		nodeCount int
		maxAge    time.Duration
	}
	nodeCount := 0
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		nodeCount++
		confirmedAt, isConfirmed := tracker.getNode(node.Alias, now).getConfirmationTime()
		if age := max(now-confirmedAt, 0); isConfirmed && age < timeout {
			bucket := &buckets[age/bucketWidth]
			bucket.nodeCount++
			bucket.maxAge = max(bucket.maxAge, age)
		}
	}
	if nodeCount == 0 {
		return timeout
	}
	missingCount := fleet.GetLeaseQuorum(nodeCount)
	for _, bucket := range buckets {
		missingCount -= bucket.nodeCount
		if missingCount <= 0 {
			return timeout - bucket.maxAge
		}
	}
	return 0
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
