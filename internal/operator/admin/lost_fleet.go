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

// checkLostFleets fails unless each fleet.LeaseFleet that the lost history can have lacks a quorum without the nodes that
// have followed this cluster since the control time startedAt.
//
// Each such record replaces the previous one only after a quorum of that has saved its fleet.CountChanges. If no record up
// to some count has a quorum without the followers that report at most that count, the lost history has no later record.
func checkLostFleets(list *adminpb.ListNodesResponse, startedAt int64) error {
	restored := fleet.LeaseFleet{LastAlias: ids.NodeAlias(list.GetLastLeaseAlias())}
	if len(list.Nodes) < ids.MinimumCommitPieces || (list.LastLeaseAlias != nil && restored.IsProvisional()) {
		return errProvisionalFleet
	}
	var nodeCount, restoredChangeCount int
	followerCountsByReport := map[uint32]int{}
	for _, node := range list.Nodes {
		facts := fleet.Facts(node.Record.GetFacts())
		restoredChangeCount += facts.CountFleetChanges()
		if facts.IsFinal() {
			continue
		}
		nodeCount++
		if list.HasHeartbeatSince(node, startedAt) {
			followerCountsByReport[node.KnownFleetChangeCount]++
		}
	}
	var followerCount, changeCount int
	for _, maxReport := range slices.Sorted(maps.Keys(followerCountsByReport)) {
		followerCount += followerCountsByReport[maxReport]
		changeCount = max(int(maxReport)-restoredChangeCount, 0)
		isCounted := func(node *adminpb.NodeStatus) bool {
			return list.HasHeartbeatSince(node, startedAt) && node.KnownFleetChangeCount <= maxReport
		}
		if !hasQuorumAfterChanges(nodeCount, followerCount, changeCount) && !hasQuorumAmongFirstNodes(list, isCounted) {
			return nil
		}
	}
	return fmt.Errorf("%d of %d nodes follow this cluster, and report up to %d joins and departures that it lacks: old "+
		"coordinators could accept writes with the other nodes, and those writes would be lost. %s",
		followerCount, nodeCount, changeCount, stopOldCoordinatorsRemedy)
}

// hasQuorumAmongFirstNodes reports whether a fleet.LeaseFleet that omits the last nodes of list, as the restored one may,
// has a quorum without the followers.
func hasQuorumAmongFirstNodes(list *adminpb.ListNodesResponse, isFollower func(*adminpb.NodeStatus) bool) bool {
	var nodeCount, otherCount int
	for _, node := range list.Nodes {
		if !fleet.Facts(node.Record.GetFacts()).IsFinal() {
			nodeCount++
			if !isFollower(node) {
				otherCount++
			}
		}
		isPossibleEnd := list.LastLeaseAlias != nil && node.Record.GetAlias() >= list.GetLastLeaseAlias()
		if isPossibleEnd && otherCount >= fleet.GetLeaseQuorum(nodeCount) {
			return true
		}
	}
	return false
}

// hasQuorumAfterChanges reports whether changeCount joins and departures can give a fleet of nodeCount nodes a lease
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
