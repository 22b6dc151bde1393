package controlapi

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// fleetChange is a successor of the fleet.LeaseFleet previous that waits for the nodes. It stays the same while further
// nodes join, so that a long series of joins makes progress.
type fleetChange struct {
	previous, successor fleet.LeaseFleet
	// changeCount is fleet.CountChanges for the nodes of successor.
	changeCount int
	// announcedAt is the time of the term from which heartbeat replies state changeCount.
	announcedAt time.Duration
}

// updateLeaseFleet makes the joins, departures and reinstatements of nodes count, if the leader held the lease after it read view.
// It does not retry: the next evaluation calls it again.
//
// Invariant: a quorum of the previous nodes has saved the number of changes, so an unlock learns it from their reports.
// Under the access lock the nodes save none, so the record stays.
//
// The first fleet that can store a segment needs neither, because the loss of a cluster's first node must not stop the cluster.
func (leader *livenessLeader) updateLeaseFleet(ctx context.Context, term *livenessTerm, view fleet.View, hasLease bool) {
	group, state := leader.replica.group, leader.replica.state
	recorded, isRecorded := state.GetLeaseFleet(view.Nodes)
	expected := fleet.NewLeaseFleet(view.Nodes)
	isPermitted := false
	switch {
	case group.GetFeatureVersion() < feature.Version5 || expected.LastAlias == 0:
	case isRecorded && (recorded == expected || state.GetAccessLock() != nil):
		term.fleetChange = fleetChange{}
	case !isRecorded || recorded.IsProvisional():
		isPermitted = hasLease || isFirstUsableFleet(recorded, view.Nodes)
	case hasLease:
		change := &term.fleetChange
		changeCount := state.CountFleetChanges(view.Nodes)
		term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
			if change.previous != recorded || change.changeCount > changeCount {
				*change = fleetChange{previous: recorded, successor: expected, changeCount: changeCount, announcedAt: now + fleetSizeInterval}
			}
			isPermitted = tracker.HasQuorumSaved(view, recorded, change.changeCount, change.announcedAt)
		})
		expected = change.successor
	}
	if !isPermitted {
		return
	}
	if _, err := control.Propose(ctx, group, control.TagIncarnation, restorepb.NewLeaseFleetCommand(expected)); err != nil {
		leader.logger.Debug("the nodes of the fleet lease were not replicated", "error", err)
	}
}

// isFirstUsableFleet reports whether nodes can store a segment, and recorded never could.
func isFirstUsableFleet(recorded fleet.LeaseFleet, nodes *fleet.Table) bool {
	if !recorded.IsProvisional() {
		return false
	}
	reachableCount := 0
	for node := range nodes.AllNodes() {
		if node.Facts.IsReachable() && !node.Facts.IsFinal() {
			reachableCount++
		}
	}
	return reachableCount >= ids.MinimumCommitPieces
}
