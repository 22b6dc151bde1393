package liveness

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// leaseBucketCount is the resolution of the lease, which is rounded down by at most its duration divided by it.
const leaseBucketCount = 256

// GetFleetLease returns the time after now for which the cluster may answer customers.
//
// The lease ends fleet.GetLeaseDuration after fleet.GetLeaseQuorum nodes of leaseFleet last followed the cluster. The
// others may have moved to a restored cluster, whose unlock waits for that long.
func (tracker *Tracker) GetFleetLease(view fleet.View, leaseFleet fleet.LeaseFleet, now time.Duration) time.Duration {
	timeout := fleet.GetLeaseDuration(view.Settings)
	if leaseFleet.NodeCount == 0 {
		return timeout
	}
	bucketWidth := timeout/leaseBucketCount + 1
	// buckets is a histogram of the confirmation ages below timeout.
	var buckets [leaseBucketCount]struct {
		nodeCount int
		maxAge    time.Duration
	}
	for node := range view.Nodes.AllNodes() {
		if !leaseFleet.HasNode(node) {
			continue
		}
		state := tracker.getNode(node.Alias, now)
		if age := max(now-state.confirmedAt, 0); state.isConfirmed && age < timeout {
			bucket := &buckets[age/bucketWidth]
			bucket.nodeCount++
			bucket.maxAge = max(bucket.maxAge, age)
		}
	}
	missingCount := fleet.GetLeaseQuorum(leaseFleet.NodeCount)
	for _, bucket := range buckets {
		missingCount -= bucket.nodeCount
		if missingCount <= 0 {
			return timeout - bucket.maxAge
		}
	}
	return 0
}

// HasQuorumSaved reports whether a lease quorum of leaseFleet has saved a result of fleet.CountChanges of at least
// changeCount. A node whose program saves none counts too, or the fleet could not change until the nodes are upgraded.
//
// Heartbeat replies have stated changeCount since announcedAt. A report from before that may be the count of a lost
// history, which the reply then replaced with a lower one.
func (tracker *Tracker) HasQuorumSaved(view fleet.View, leaseFleet fleet.LeaseFleet, changeCount int, announcedAt time.Duration) bool {
	missingCount := fleet.GetLeaseQuorum(leaseFleet.NodeCount)
	for node := range view.Nodes.AllNodes() {
		status := tracker.GetNodeStatus(node.Alias)
		knownCount := int(status.KnownFleetChangeCount)
		isSaved := knownCount >= changeCount && status.LastContactAt >= announcedAt
		if leaseFleet.HasNode(node) && status.HasHeartbeat && (knownCount == 0 || isSaved) {
			missingCount--
		}
	}
	return missingCount <= 0
}

// RecordAcceptedOrder records that a node has accepted an order of this cluster, sent at sentAt.
func (tracker *Tracker) RecordAcceptedOrder(alias ids.NodeAlias, sentAt, now time.Duration) {
	tracker.getNode(alias, now).recordConfirmation(sentAt)
}

func (node *nodeState) recordConfirmation(confirmedAt time.Duration) {
	if !node.isConfirmed || confirmedAt > node.confirmedAt {
		node.isConfirmed = true
		node.confirmedAt = confirmedAt
	}
}
