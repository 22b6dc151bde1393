package admin

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/proto/adminpb"
)

func TestUnlockNeedsMoreNodesIfTheLostHistoryMayRunVersion3(t *testing.T) {
	for _, test := range []struct {
		counts     followerCounts
		isAccepted bool
	}{
		{followerCounts{nodeCount: 20_000, followerCount: 19_000, maxKnownSize: 20_000, reporterCount: 35}, true},
		{followerCounts{nodeCount: 20_000, followerCount: 19_000, maxKnownSize: 20_000, reporterCount: 34}, false},
		// 35 nodes are enough for a fleet lease of version 3.
		{followerCounts{nodeCount: 20_000, followerCount: 19_965}, false},
		{followerCounts{nodeCount: 200, followerCount: 193}, false},
		{followerCounts{nodeCount: 200, followerCount: 194}, true},
		{followerCounts{nodeCount: 40, followerCount: 22}, false},
		{followerCounts{nodeCount: 40, followerCount: 23}, true},
	} {
		if err := checkUnlockQuorum(test.counts); (err == nil) != test.isAccepted {
			t.Errorf("checkUnlockQuorum(%+v) returned %v, expected acceptance to be %t", test.counts, err, test.isAccepted)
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
