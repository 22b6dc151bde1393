package admin

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// newFollowerList returns nodeCount followers of a lost history without changes, which all count for the lease.
func newFollowerList(nodeCount int) *adminpb.ListNodesResponse {
	list := &adminpb.ListNodesResponse{ControlTime: int64(time.Minute)}
	for index := range nodeCount {
		list.Nodes = append(list.Nodes, &adminpb.NodeStatus{
			Record:       &controlpb.NodeRecord{Alias: uint32(index + 1)},
			HasHeartbeat: true, KnownFleetSize: uint32(nodeCount), KnownFleetChangeCount: uint32(nodeCount),
		})
	}
	recordBaseline(list)
	return list
}

// recordBaseline makes the present nodes of list those of the backup and of its lease.
func recordBaseline(list *adminpb.ListNodesResponse) {
	table := newNodeTable(list)
	nodes := fleet.NewLeaseFleet(table)
	list.FleetBaseline = &restorepb.FleetBaseline{
		Nodes: restorepb.NewLeaseFleet(nodes), Lease: restorepb.NewLeaseFleet(nodes), ChangeCount: uint32(fleet.CountChanges(table, 0)),
	}
}

func setNodeStates(nodes []*adminpb.NodeStatus, facts fleet.Facts, isFollower bool) {
	for _, node := range nodes {
		node.Record.Facts, node.HasHeartbeat = uint32(facts), isFollower
	}
}

func setChangeCounts(nodes []*adminpb.NodeStatus, changeCount uint32) {
	for _, node := range nodes {
		node.KnownFleetChangeCount = changeCount
	}
}

func TestUnlockCoversEveryFleetOfTheLostHistory(t *testing.T) {
	type nodeList = *adminpb.ListNodesResponse
	for name, test := range map[string]struct {
		nodeCount  int
		changeList func(nodeList)
		isAccepted bool
	}{
		"no node":                    {0, func(nodeList) {}, false},
		"34 nodes":                   {34, func(nodeList) {}, false},
		"35 nodes":                   {35, func(nodeList) {}, true},
		"the lease counts 34 of 100": {100, func(list nodeList) { list.FleetBaseline.Lease.LastAlias = 34 }, false},
		"the lease counts 40 of 1,000, which are cut off": {1000, func(list nodeList) {
			list.FleetBaseline.Lease.LastAlias = 40
			for _, node := range list.Nodes[:40] {
				node.HasHeartbeat = false
			}
		}, false},
		"2% were replaced, and a tenth is offline": {1000, func(list nodeList) {
			for index, node := range list.Nodes {
				node.HasHeartbeat = index%10 != 0
				node.KnownFleetChangeCount += 40
			}
		}, true},
		"a third was replaced": {1000, func(list nodeList) {
			for index, node := range list.Nodes {
				node.KnownFleetChangeCount += 2 * uint32(min(index, 333))
			}
		}, false},
		"the other nodes are retired under the lock": {60, func(list nodeList) {
			setNodeStates(list.Nodes[:20], fleet.Disqualified, false)
			for _, node := range list.Nodes {
				node.KnownFleetSize, node.KnownFleetChangeCount = 38, 82
			}
		}, false},
		"followers are reinstated under the lock": {200, func(list nodeList) {
			setNodeStates(list.Nodes[40:], fleet.Disqualified, true)
			recordBaseline(list)
			setNodeStates(list.Nodes[:21], 0, false)
			setNodeStates(list.Nodes[40:], 0, true)
		}, false},
		"the lease still counts retired nodes, which are cut off": {100, func(list nodeList) {
			lease := list.FleetBaseline.Lease
			setNodeStates(list.Nodes[:29], fleet.Disqualified, false)
			recordBaseline(list)
			list.FleetBaseline.Lease = lease
			for _, node := range list.Nodes {
				node.KnownFleetSize = 71
			}
		}, false},
		"a lost region is retired under the lock": {140, func(list nodeList) {
			setNodeStates(list.Nodes[:19], fleet.Disqualified, false)
		}, true},
		"a lost region was retired before the backup": {140, func(list nodeList) {
			setNodeStates(list.Nodes[:70], fleet.Disqualified, false)
			recordBaseline(list)
			for _, node := range list.Nodes {
				node.KnownFleetSize, node.KnownFleetChangeCount = 70, 210
			}
		}, true},
		"the lease counts no node": {100, func(list nodeList) { list.FleetBaseline.Lease.NodeCount = 0 }, false},
		"a locked cluster was recounted with the nodes that are cut off": {200, func(list nodeList) {
			first := list.FleetBaseline
			setNodeStates(list.Nodes[40:], fleet.Disqualified, true)
			recordBaseline(list)
			first.RecountedFleets = append(first.RecountedFleets, list.FleetBaseline)
			list.FleetBaseline = first
			setNodeStates(list.Nodes[:21], 0, false)
		}, false},
		"the old coordinators run v0.4.0":    {42, func(list nodeList) { setChangeCounts(list.Nodes, 1) }, false},
		"the nodes run v0.4.0":               {42, func(list nodeList) { setChangeCounts(list.Nodes, 0) }, false},
		"a quarter of the nodes runs v0.4.0": {1000, func(list nodeList) { setChangeCounts(list.Nodes[:250], 0) }, false},
		"fewer nodes run v0.4.0":             {1000, func(list nodeList) { setChangeCounts(list.Nodes[:249], 0) }, true},
		"a few nodes report a count falsely": {1000, func(list nodeList) { setChangeCounts(list.Nodes[35:], 0) }, false},
		"false reports": {1000, func(list nodeList) {
			for _, node := range list.Nodes[:100] {
				node.KnownFleetChangeCount = 1 << 31
			}
		}, true},
	} {
		list := newFollowerList(test.nodeCount)
		test.changeList(list)
		if err := checkFollowersForUnlock(list, 0); (err == nil) != test.isAccepted {
			t.Errorf("%s: the check returned %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}

func TestRefusalNamesTheRetirementsThatTheLeaseLacks(t *testing.T) {
	list := newFollowerList(128)
	lease := list.FleetBaseline.Lease
	setNodeStates(list.Nodes[:44], fleet.Disqualified, false)
	recordBaseline(list)
	list.FleetBaseline.Lease = lease
	if err, expected := checkLostFleets(list, 0), "did not count yet"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the check returned %v, expected %q in an error", err, expected)
	}
}

// In the model, nodes join the lost history, are retired by it, and move to the restored cluster, in any order.
func TestNoLostHistoryHasALeaseAfterAnAcceptedUnlock(t *testing.T) {
	acceptedCount := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		restoredCount := 35 + random.IntN(200)
		list := newFollowerList(restoredCount)
		isRetired, hasMoved := make([]bool, restoredCount), make([]bool, restoredCount)
		recordedCount := restoredCount
		recordedLength, changeCount := restoredCount, restoredCount
		hasLease := func() bool {
			missingCount := fleet.GetLeaseQuorum(recordedCount)
			for index := range recordedLength {
				if !isRetired[index] && !hasMoved[index] {
					missingCount--
				}
			}
			return missingCount <= 0
		}
		for range 1 + random.IntN(6) {
			for range random.IntN(1 + restoredCount>>random.IntN(5)) {
				isRetired, hasMoved = append(isRetired, false), append(hasMoved, false)
				changeCount++
			}
			for range random.IntN(1 + restoredCount>>random.IntN(5)) {
				if index := random.IntN(len(isRetired)); !isRetired[index] {
					isRetired[index] = true
					changeCount++
				}
			}
			if hasLease() {
				recordedLength, recordedCount = len(isRetired), 2*len(isRetired)-changeCount
			}
			movedShare := random.Float64()
			for index, node := range list.Nodes {
				if !hasMoved[index] {
					node.KnownFleetChangeCount = uint32(changeCount)
					hasMoved[index] = random.Float64() < movedShare
				}
				node.HasHeartbeat = hasMoved[index]
			}
		}
		if checkLostFleets(list, 0) != nil {
			continue
		}
		acceptedCount++
		if hasLease() {
			t.Fatalf("seed %d: the unlock was accepted, and the lost history has a lease of %d nodes", seed, recordedCount)
		}
	}
	if acceptedCount < 100 {
		t.Fatalf("%d unlocks were accepted, expected at least 100", acceptedCount)
	}
}
