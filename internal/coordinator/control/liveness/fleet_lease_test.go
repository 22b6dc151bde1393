package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestFleetLeaseNeedsTheLeaseQuorum(t *testing.T) {
	const now = time.Hour
	for _, test := range []struct {
		nodeCount, recentCount int
		facts                  fleet.Facts
		expected               time.Duration
	}{
		{1000, 250, 0, 20 * time.Second},
		{1000, 249, 0, 0},
		{140, 35, 0, 20 * time.Second},
		{140, 34, 0, 0},
		{100, 29, 0, 20 * time.Second},
		{100, 28, 0, 0},
		{1000, 1000, fleet.Full, 20 * time.Second},
		{40, 21, 0, 20 * time.Second},
		{40, 20, 0, 0},
		{40, 0, fleet.Exited, 30 * time.Second},
	} {
		var tracker Tracker
		var view fleet.View
		var nodes []fleet.Node
		for index := range test.nodeCount {
			alias := ids.NodeAlias(index + 1)
			nodes = append(nodes, fleet.Node{Alias: alias, Facts: test.facts})
			tracker.RecordHeartbeat(Heartbeat{Alias: alias}, view.Settings, 0)
			if index >= test.nodeCount-test.recentCount {
				tracker.RecordHeartbeat(Heartbeat{Alias: alias}, view.Settings, now-10*time.Second)
			}
		}
		view.Nodes = new(fleet.Table).WithChanges(1, nodes)
		if actual := tracker.GetFleetLease(view, fleet.NewLeaseFleet(view.Nodes), now); actual != test.expected {
			t.Errorf("the lease of %+v is %s, expected %s", test, actual, test.expected)
		}
	}
}

func TestNodeThatOmitsItsIncarnationExtendsTheLeaseOnlyByAnOrder(t *testing.T) {
	const now = time.Hour
	var tracker Tracker
	view := fleet.View{Nodes: new(fleet.Table).WithChanges(1, []fleet.Node{{Alias: 1}})}
	tracker.RecordHeartbeat(Heartbeat{Alias: 1, OmitsIncarnation: true}, view.Settings, now)
	if actual := tracker.GetFleetLease(view, fleet.NewLeaseFleet(view.Nodes), now); actual != 0 {
		t.Errorf("the lease is %s after a heartbeat, expected 0s", actual)
	}
	tracker.RecordAcceptedOrder(1, now, now)
	if actual := tracker.GetFleetLease(view, fleet.NewLeaseFleet(view.Nodes), now); actual != 30*time.Second {
		t.Errorf("the lease is %s after an order, expected 30s", actual)
	}
}

func TestOnlyOneSideOfAPartitionedFleetAcceptsWrites(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 42, 2 * ids.MinimumCommitPieces, 140, 1000} {
		var nodes []fleet.Node
		for index := range nodeCount {
			nodes = append(nodes, fleet.Node{Alias: ids.NodeAlias(index + 1)})
		}
		view := fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)}
		var oldSide Tracker
		for index, node := range nodes {
			oldSide.RecordHeartbeat(Heartbeat{Alias: node.Alias}, view.Settings, 0)
			restoredCount := nodeCount - index - 1
			if oldSide.GetFleetLease(view, fleet.NewLeaseFleet(view.Nodes), 0) > 0 && restoredCount >= fleet.GetUnlockQuorum(nodeCount) {
				t.Errorf("%d of %d nodes unlock a restore, while the others grant a lease", restoredCount, nodeCount)
			}
		}
	}
}

func TestCountOfALostHistoryIsNotSavedInThisOne(t *testing.T) {
	view := fleet.View{Nodes: new(fleet.Table).WithChanges(1, []fleet.Node{{Alias: 1}})}
	const changeCount, announcedAt = 2, 2 * time.Second
	var tracker Tracker
	for index, test := range []struct {
		reportedCount uint32
		isSaved       bool
	}{{100, false}, {1, false}, {changeCount, true}} {
		tracker.RecordHeartbeat(Heartbeat{Alias: 1, KnownFleetChangeCount: test.reportedCount}, view.Settings, time.Duration(index+1)*time.Second)
		if tracker.HasQuorumSaved(view, fleet.NewLeaseFleet(view.Nodes), changeCount, announcedAt) != test.isSaved {
			t.Errorf("HasQuorumSaved is %t after a report of %d, expected %t", !test.isSaved, test.reportedCount, test.isSaved)
		}
	}
}

func TestNoOfflineTimeoutExtendsTheLeaseBeyondTheWaitOfAnUnlock(t *testing.T) {
	view := fleet.View{Nodes: new(fleet.Table).WithChanges(1, []fleet.Node{{Alias: 1}})}
	var tracker Tracker
	tracker.RecordHeartbeat(Heartbeat{Alias: 1}, view.Settings, 0)
	var err error
	view.Settings, err = view.Settings.WithOverrides(map[string]string{"node.offline_timeout": "10m"})
	if actual := tracker.GetFleetLease(view, fleet.NewLeaseFleet(view.Nodes), fleet.MaxLeaseDuration); actual != 0 || err != nil {
		t.Errorf("the lease is %s (%v) after %s without a heartbeat, expected 0s", actual, err, fleet.MaxLeaseDuration)
	}
}

func BenchmarkGetFleetLease(b *testing.B) {
	var tracker Tracker
	var view fleet.View
	var nodes []fleet.Node
	random := rand.New(rand.NewPCG(1, 1))
	interval := GetHeartbeatInterval(view.Settings)
	for index := range 50_000 {
		alias := ids.NodeAlias(index + 1)
		nodes = append(nodes, fleet.Node{Alias: alias})
		tracker.RecordHeartbeat(Heartbeat{Alias: alias}, view.Settings, time.Duration(random.Int64N(int64(interval))))
	}
	view.Nodes = new(fleet.Table).WithChanges(1, nodes)
	leaseFleet := fleet.NewLeaseFleet(view.Nodes)
	for b.Loop() {
		tracker.GetFleetLease(view, leaseFleet, interval)
	}
}
