package admin

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/proto/adminpb"
)

func TestUnlockNeedsTheQuorumOfASmallFleet(t *testing.T) {
	for followerCount, isAccepted := range map[int]bool{22: false, 23: true} {
		if err := checkUnlockQuorum(followerCounts{nodeCount: 40, followerCount: followerCount}); (err == nil) != isAccepted {
			t.Errorf("with %d of 40 nodes the check returned %v, expected acceptance to be %t", followerCount, err, isAccepted)
		}
	}
}

// A quarter of 1,000 nodes stayed with the old coordinators while those changed the fleet. Some have followed since.
func TestUnlockUsesTheFleetSizeThatOnlyTheLastFollowersKnow(t *testing.T) {
	const nodeCount, earlyCount, lateCount = 1000, 750, 120
	for lateSize, isAccepted := range map[uint32]bool{1000: true, 2000: false, 250: false} {
		list := &adminpb.ListNodesResponse{ControlTime: int64(time.Minute)}
		for index := range nodeCount {
			node := &adminpb.NodeStatus{HasHeartbeat: index < earlyCount+lateCount, KnownFleetSize: nodeCount}
			if index >= earlyCount {
				node.KnownFleetSize = lateSize
			}
			list.Nodes = append(list.Nodes, node)
		}
		list.Nodes[0].KnownFleetSize = 1_000_000 // One node's false report changes nothing.
		if err := checkUnlockQuorum(countFollowers(list, 0)); (err == nil) != isAccepted {
			t.Errorf("with a late size of %d the check returned %v, expected acceptance to be %t", lateSize, err, isAccepted)
		}
	}
}
