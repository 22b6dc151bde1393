package admin

import "testing"

func TestUnlockNeedsMoreNodesIfTheLostHistoryMayRunVersion3(t *testing.T) {
	for _, test := range []struct {
		counts     followerCounts
		isAccepted bool
	}{
		{followerCounts{nodeCount: 20_000, followerCount: 19_000, knownFleetSize: 20_000, reporterCount: 35}, true},
		{followerCounts{nodeCount: 20_000, followerCount: 19_000, knownFleetSize: 20_000, reporterCount: 34}, false},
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
