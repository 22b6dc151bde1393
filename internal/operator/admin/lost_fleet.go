package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/adminpb"
)

const stopOldCoordinatorsRemedy = "Stop every old coordinator and pass --old-coordinators-stopped"

var errProvisionalFleet = fmt.Errorf("this cluster has never been in contact with %d nodes, so old coordinators could accept "+
	"writes with other nodes, and those writes would be lost. %s", ids.MinimumCommitPieces, stopOldCoordinatorsRemedy)

// fleetBaseline is the fleet that this cluster and the lost history had in common, as in restorepb.FleetBaseline.
type fleetBaseline struct {
	nodes, lease fleet.LeaseFleet
	changeCount  int
}

// getFleetBaseline returns the present fleet if list has no baseline.
func getFleetBaseline(list *adminpb.ListNodesResponse) fleetBaseline {
	if record := list.FleetBaseline; record != nil {
		return fleetBaseline{record.Nodes.ToLeaseFleet(), record.Lease.ToLeaseFleet(), int(record.ChangeCount)}
	}
	table := newNodeTable(list)
	nodes := fleet.NewLeaseFleet(table)
	return fleetBaseline{nodes, nodes, fleet.CountChanges(table, 0)}
}

// newNodeTable returns the aliases and facts of list.
func newNodeTable(list *adminpb.ListNodesResponse) *fleet.Table {
	nodes := make([]fleet.Node, len(list.Nodes))
	for index, node := range list.Nodes {
		nodes[index] = fleet.Node{Alias: ids.NodeAlias(node.Record.GetAlias()), Facts: fleet.Facts(node.Record.GetFacts())}
	}
	return new(fleet.Table).WithChanges(0, nodes)
}

// checkLostFleets fails unless each fleet.LeaseFleet that the lost history can have lacks a quorum without the nodes that
// have followed this cluster since the control time startedAt.
//
// Each such record replaces the previous one only after a quorum of that has saved its fleet.CountChanges. If no record up
// to some count has a quorum without the followers that report at most that count, the lost history has no later record.
//
// A follower without a count proves nothing: its program saves none, or the lost history is below feature.Version5 and
// changes its fleet without a quorum.
func checkLostFleets(list *adminpb.ListNodesResponse, startedAt int64) error {
	baseline := getFleetBaseline(list)
	if len(list.Nodes) < ids.MinimumCommitPieces || baseline.lease.IsProvisional() {
		return errProvisionalFleet
	}
	nodeCount := baseline.nodes.NodeCount
	isReporter := func(node *adminpb.NodeStatus) bool {
		return list.HasHeartbeatSince(node, startedAt) && node.KnownFleetChangeCount > fleet.UnknownChangeCount
	}
	followerCountsByReport := map[uint32]int{}
	for _, node := range list.Nodes {
		if baseline.nodes.HasAlias(ids.NodeAlias(node.Record.GetAlias())) && isReporter(node) {
			followerCountsByReport[node.KnownFleetChangeCount]++
		}
	}
	var followerCount, changeCount int
	for _, maxReport := range slices.Sorted(maps.Keys(followerCountsByReport)) {
		followerCount += followerCountsByReport[maxReport]
		changeCount = max(int(maxReport)-baseline.changeCount, 0)
		isCounted := func(node *adminpb.NodeStatus) bool {
			return isReporter(node) && node.KnownFleetChangeCount <= maxReport
		}
		if !hasQuorumAfterChanges(nodeCount, followerCount, changeCount) && !hasQuorumAmongFirstNodes(list, baseline, isCounted) {
			return nil
		}
	}
	if lease := baseline.lease; lease != baseline.nodes && hasQuorumAmongFirstNodes(list, baseline, isReporter) &&
		!hasQuorumAfterChanges(nodeCount, followerCount, 0) {
		return fmt.Errorf("the last joins and retirements in this cluster's metadata did not count yet, so old coordinators could accept writes "+
			"with those of the earlier %d nodes that do not follow, and those writes would be lost. %s", lease.NodeCount, stopOldCoordinatorsRemedy)
	}
	return fmt.Errorf("%d of %d nodes follow this cluster and report the changes of the fleet, which needs nodes and old coordinators "+
		"later than v0.4.0. They report up to %d joins and departures that this cluster lacks: old "+
		"coordinators could accept writes with the other nodes, and those writes would be lost. %s",
		followerCount, nodeCount, changeCount, stopOldCoordinatorsRemedy)
}

// hasQuorumAmongFirstNodes reports whether a fleet.LeaseFleet between baseline.lease and baseline.nodes has a quorum
// without the followers. It may omit the last nodes of list, and any departure or reinstatement between the two.
func hasQuorumAmongFirstNodes(list *adminpb.ListNodesResponse, baseline fleetBaseline, isFollower func(*adminpb.NodeStatus) bool) bool {
	var nodeCount, otherCount int
	for _, node := range list.Nodes {
		alias := ids.NodeAlias(node.Record.GetAlias())
		isInNodes, mayBeInLease := baseline.nodes.HasAlias(alias), !baseline.lease.HasDeparted(alias)
		// The worst case has every possible member that is no follower, and only the followers that are certain members.
		switch {
		case !isFollower(node) && (isInNodes || mayBeInLease):
			nodeCount++
			otherCount++
		case isInNodes && mayBeInLease:
			nodeCount++
		}
		if alias >= baseline.lease.LastAlias && otherCount >= fleet.GetLeaseQuorum(nodeCount) {
			return true
		}
	}
	return false
}

// hasQuorumAfterChanges reports whether changeCount joins, reinstatements and departures can give a fleet of nodeCount nodes a lease
// quorum without followerCount of those nodes. Fewer changes cannot if these cannot.
func hasQuorumAfterChanges(nodeCount, followerCount, changeCount int) bool {
	for joinCount := changeCount; joinCount >= 0; joinCount-- {
		departureCount := changeCount - joinCount
		if nodeCount-followerCount+joinCount >= fleet.GetLeaseQuorum(nodeCount+joinCount-departureCount) {
			return true
		}
	}
	return false
}
