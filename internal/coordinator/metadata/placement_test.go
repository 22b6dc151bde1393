package metadata

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestCommitMustSurviveItsLargestRegionAndItsUnvettedHolders(t *testing.T) {
	for minPieceCount, view := range map[int]fleet.View{
		44: fleettest.NewEvenView(3, 100),
		49: fleettest.SetFacts(fleettest.NewEvenView(7, 50), 1, 20, fleet.Unvetted),
	} {
		shard := newTestShard(t)
		var nodes, youngNodes []fleet.Node
		for node := range view.Nodes.AllNodes() {
			nodes = append(nodes, *node)
			youngNodes = append(youngNodes, fleet.Node{Alias: node.Alias, Subnet: node.Subnet, Facts: fleet.Unvetted})
		}
		shard.changeNodes(youngNodes...)
		begunEarlier := shard.newPut("key", &shardpb.NewContent{Record: shard.encodeRecord(1, minPieceCount-1)})
		shard.AdvanceTime(time.Millisecond)
		shard.changeNodes(nodes...)
		shard.expectMutation(begunEarlier, nil)
		expectedErrors := map[int]error{minPieceCount - 1: objecterror.ErrTooFewPieces, minPieceCount: nil}
		for pieceCount, expected := range expectedErrors {
			content := &shardpb.NewContent{Record: shard.encodeRecord(1, pieceCount)}
			shard.expectMutation(shard.newPut("key", content), expected)
		}
	}
}

// newShardWithNodes returns a shard with 150 nodes, to each of which modifyNode was applied.
func newShardWithNodes(t *testing.T, modifyNode func(node *fleet.Node)) *testShard {
	nodes := make([]fleet.Node, 150)
	for index := range nodes {
		nodes[index] = fleet.Node{Alias: ids.NodeAlias(index + 1), Subnet: fleet.SubnetID(index + 1)}
		modifyNode(&nodes[index])
	}
	shard := newTestShard(t)
	shard.changeNodes(nodes...)
	return shard
}

func TestCommitKeepsVettedPiecesBeyondTheRegionCap(t *testing.T) {
	shard := newShardWithNodes(t, func(node *fleet.Node) {
		if node.Alias <= 46 || node.Alias > 126 {
			node.Facts = fleet.Unvetted
			node.Region = fleet.RegionID(1 + node.Alias%5)
		}
	})
	for number, slot := range shard.createSegment(ids.TotalPieces).Slots {
		if slot.IsEmpty() {
			t.Errorf("slot %d is empty, expected all 46 unvetted and 34 vetted holders", number)
		}
	}
}

func TestHealthySlotsMoveToUnvettedNodesOnlyWhileVettedNodesAreFull(t *testing.T) {
	for vettedFacts, expectedCount := range map[fleet.Facts]int{0: 0, fleet.Full: 4} {
		shard := newShardWithNodes(t, func(node *fleet.Node) {
			node.Facts = vettedFacts
			if node.Alias > ids.TotalPieces {
				node.Facts = fleet.Unvetted
			}
		})
		segment := shard.createSegment(ids.TotalPieces)
		change := SegmentChange{Segment: segment.ID, Deadline: shard.GetTime()}
		for number := range ids.PieceNumber(10) {
			replacement := Replacement{NewSlotRef(segment, number), 100 + ids.NodeAlias(number)}
			change.Replacements = append(change.Replacements, replacement)
		}
		outcomes, err := ChangeSegments(t.Context(), shard, ChangeBatch{Segments: []SegmentChange{change}})
		if err != nil || outcomes[0].CountReplaced() != expectedCount {
			t.Errorf("facts %d: outcomes are %v with error %v, expected %d moves", vettedFacts, outcomes, err, expectedCount)
		}
	}
}

func newMachineWithRow(nodes *fleet.Table, row *shardpb.FleetRow) *StateMachine {
	return &StateMachine{nodes: nodes, goals: decodeGoals(row), rules: decodeVersion3Rules(row)}
}

func TestVettedReplacementsExceedTheCapsFromVersion3(t *testing.T) {
	for version, expectedCount := range map[uint32]int{feature.Version2: 0, feature.Version3: 10} {
		shard := newShardWithNodes(t, func(node *fleet.Node) {
			if node.Alias <= 46 || node.Alias > 126 {
				node.Facts = fleet.Unvetted
				node.Region = fleet.RegionID(1 + node.Alias%5)
			}
		})
		segment := shard.createSegment(ids.TotalPieces)
		machine := NewStateMachine(StateMachineConfig{})
		shard.Reload(machine)
		editor := newTestEditor(machine, version, segment)
		// These are the slots of 6 unvetted and 10 vetted holders.
		clear(segment.Slots[40:56])
		replacedCount := 0
		for number := ids.PieceNumber(40); number < 56; number++ {
			if editor.applyReplacement(Replacement{NewSlotRef(segment, number), 60 + ids.NodeAlias(number)}) == SlotApplied {
				replacedCount++
			}
		}
		if replacedCount != expectedCount {
			t.Errorf("version %d accepts %d replacements, expected %d", version, replacedCount, expectedCount)
		}
	}
}

func TestCommitIsRefusedIfItDependsOnTheOwnerOfItsVettedPieces(t *testing.T) {
	shard := newShardWithNodes(t, func(node *fleet.Node) {
		if node.Alias <= 34 || node.Alias > 104 {
			node.Owner = 1
		} else {
			node.Facts = fleet.Unvetted
		}
	})
	// The 70 other nodes complete a segment at an owner cap of 10, so 10 of the owner's 34 pieces count.
	const minPieceCount = 34 + ids.MinimumCommitPieces - 10
	put := shard.newPut("refused", &shardpb.NewContent{Record: shard.encodeRecord(1, minPieceCount-1)})
	shard.expectMutation(put, objecterror.ErrTooFewPieces)
	shard.createSegment(minPieceCount)
}

func TestUploadSurvivesItsUnvettedHoldersWhileVettedNodesAreOffline(t *testing.T) {
	for offlineCount, expectedCount := range map[ids.NodeAlias]int{1: 34, 45: 34, 46: 14, 80: 0} {
		shard := newShardWithNodes(t, func(node *fleet.Node) {
			if node.Alias <= offlineCount {
				node.Facts = fleet.Offline
			} else if node.Alias > ids.TotalPieces {
				node.Facts = fleet.Unvetted
				node.Region = fleet.RegionID(1 + node.Alias%6)
			}
		})
		selector := placement.NewSelector(fleet.View{Nodes: shard.nodes})
		upload, err := selector.SelectForUpload(rand.New(rand.NewPCG(1, 1)))
		shard.expectError(err, nil)
		cluster := randomFleet{testShard: shard}
		vettedCount := countVettedNodes(cluster.listHolders(cluster.commitUpload(upload.Nodes), fleet.Facts.IsHealthy))
		if vettedCount != expectedCount {
			t.Errorf("%d offline nodes leave %d vetted pieces, expected %d", offlineCount, vettedCount, expectedCount)
		}
	}
}

func TestHealthySlotsMoveToVettedNodesWithinTheRules(t *testing.T) {
	for name, test := range map[string]struct {
		version       uint32
		pieceCount    int
		expectedCount int
	}{
		"up to 31 vetted pieces": {feature.Version3, 80, 21},
		"down to a health of 60": {feature.Version3, 65, 9},
		"version 2":              {feature.Version2, 80, 0},
	} {
		shard := newShardWithNodes(t, func(node *fleet.Node) {
			if node.Alias <= 70 {
				node.Facts = fleet.Unvetted
				node.Region = fleet.RegionID(1 + node.Alias%5)
			}
		})
		machine := NewStateMachine(StateMachineConfig{})
		shard.Reload(machine)
		selector := placement.NewSelector(fleet.View{Nodes: shard.nodes})
		row := newSelectorDelta(selector, 0).GetFleetDelta().GetFleet()
		if test.version < feature.Version3 {
			row.VettingSlotCount = 0
			row.CommitOwnerCap = 0
			row.SettledHealth = 0
		}
		machine.setFleet(machine.nodes, row, nil)
		// The first 10 slots are on vetted nodes.
		segment := &record.Segment{}
		for number := range test.pieceCount {
			segment.Slots[number].Alias = ids.NodeAlias(ids.TotalPieces - number)
		}
		editor := newTestEditor(machine, test.version, segment)
		replacedCount := 0
		for number := ids.PieceNumber(10); number < 50; number++ {
			if editor.applyReplacement(Replacement{NewSlotRef(segment, number), 100 + ids.NodeAlias(number)}) == SlotApplied {
				replacedCount++
			}
		}
		if replacedCount != test.expectedCount {
			t.Errorf("%s: the shard accepts %d replacements, expected %d", name, replacedCount, test.expectedCount)
		}
	}
}

func TestUploadExceedsTheRegionCapToSurviveItsLargestRegion(t *testing.T) {
	for name, test := range map[string]struct {
		regionCount, usableCount fleet.RegionID
		// areFull is false if the puts to the other regions fail although their nodes are online.
		areFull            bool
		expectedPieceCount int
	}{
		"1 of 3 is full":  {3, 2, true, 70},
		"2 of 4 are full": {4, 2, true, 70},
		"4 of 7 are full": {7, 3, true, 60},
		"1 of 3 is down":  {3, 2, false, 80},
	} {
		var nodes []fleet.Node
		for node := range fleettest.NewEvenView(int(test.regionCount), 200).Nodes.AllNodes() {
			nodes = append(nodes, *node)
			if test.areFull && node.Region >= test.usableCount {
				nodes[len(nodes)-1].Facts = fleet.Full
			}
		}
		cluster := &randomFleet{testShard: newTestShard(t)}
		cluster.changeNodes(nodes...)
		cluster.AdvanceTime(time.Millisecond)
		random := rand.New(rand.NewPCG(1, 1))
		selector := placement.NewSelector(fleet.View{Nodes: cluster.nodes})
		upload, err := selector.SelectForUpload(random)
		if err != nil {
			t.Errorf("%s: SelectForUpload returned %v, expected an upload", name, err)
			continue
		}
		isDown := func(node *fleet.Node) bool { return node.Region >= test.usableCount }
		request := placement.Request{IsNewSegment: true}
		for _, node := range upload.Nodes {
			if isDown(node) {
				request.Excluded = append(request.Excluded, node.Alias)
				request.Count++
			} else {
				request.Holders = append(request.Holders, node.Alias)
			}
		}
		targets := slices.DeleteFunc(append(upload.Nodes, selector.SelectNodes(request, random)...), isDown)
		holders := cluster.listHolders(cluster.commitUpload(targets), fleet.Facts.IsHealthy)
		outsideCount := countOutsideLargest(holders, 1, ids.TotalPieces)
		if len(holders) != test.expectedPieceCount || outsideCount < ids.MinimumCommitPieces {
			t.Errorf("%s: %d of %d pieces are outside the largest region, expected at least 35 of %d",
				name, outsideCount, len(holders), test.expectedPieceCount)
		}
	}
}

func TestHealthySlotsLeaveAnUncappedRegionFromVersion3(t *testing.T) {
	view := fleettest.ModifyNodes(fleettest.NewView(1200), func(node *fleet.Node) {
		if node.Alias > 100 && node.Alias <= 140 {
			node.Region = fleet.RegionID(1 + node.Alias%2)
		}
	})
	for version, expectedCount := range map[uint32]int{
		feature.Version2: 0, feature.Version3: ids.MinimumCommitPieces, feature.Version4: ids.MinimumCommitPieces,
	} {
		machine := newMachineWithRow(view.Nodes, encodeGoals(placement.NewGoals(view), feature.Latest))
		segment := &record.Segment{}
		for number := range segment.Slots {
			segment.Slots[number].Alias = ids.NodeAlias(number + 1)
		}
		editor := newTestEditor(machine, version, segment)
		replacedCount := 0
		for number := range ids.PieceNumber(40) {
			if editor.applyReplacement(Replacement{NewSlotRef(segment, number), 101 + ids.NodeAlias(number)}) == SlotApplied {
				replacedCount++
			}
		}
		if replacedCount != expectedCount {
			t.Errorf("version %d accepts %d replacements, expected %d", version, replacedCount, expectedCount)
		}
	}
}
