package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

func TestRepairAfterGrowthSurvivesTwoRegionsAndTheUnvettedNodes(t *testing.T) {
	for _, firstNodeFacts := range []fleet.Facts{0, fleet.Offline, fleet.Disqualified} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(1, 150), func(node *fleet.Node) {
			if node.Alias > ids.TotalPieces {
				node.Region = fleet.RegionID(1 + node.Alias%5)
				node.Facts = fleet.Unvetted
			}
		})
		view = fleettest.SetFacts(view, 1, 1, firstNodeFacts)
		assessor := NewAssessor(view)
		slots := newSlots(ids.TotalPieces)
		executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
		vettedCount := countVettedSlots(view, slots)
		after := assessor.AssessSlots(slots, 0)
		if min(vettedCount, after.Counts.WithoutTwoRegions) < placement.GuaranteedPieceCount || after.Action != ActionNone {
			t.Errorf("facts %d: the repair left %d vetted pieces and %+v, expected %d after either loss and no work",
				firstNodeFacts, vettedCount, after, placement.GuaranteedPieceCount)
		}
	}
}

func TestPiecesMoveToNewNodesOnlyWhileUploadsWaitForVetting(t *testing.T) {
	for name, test := range map[string]struct {
		vettedFacts       fleet.Facts
		newNodeSpace      fleet.Space
		expectedMoveCount int
	}{
		"vetted nodes are full":  {fleet.Full, fleet.Space{FreeBytes: 1e12}, 4},
		"vetted nodes have room": {0, fleet.Space{FreeBytes: 1e12}, 0},
		"new nodes have pieces":  {fleet.Full, fleet.Space{FreeBytes: 1e12, UsedBytes: 2e10}, 0},
	} {
		// Each of the five regions is at its cap, so a piece can move only within its region.
		view := fleettest.ModifyNodes(fleettest.NewEvenView(5, 24), func(node *fleet.Node) {
			node.Facts = test.vettedFacts
			if node.Alias > ids.TotalPieces {
				node.Facts = fleet.Unvetted
				node.Space = test.newNodeSpace
			}
		})
		assessor := NewAssessor(view)
		slots := newSlots(ids.TotalPieces)
		moveCount := 0
		for range 10 {
			moveCount += executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
		}
		health := assessor.AssessSlots(slots, 0).Counts.Health
		if moveCount != test.expectedMoveCount || health != ids.TotalPieces {
			t.Errorf("%s: %d moves left health %d, expected %d and 80", name, moveCount, health, test.expectedMoveCount)
		}
	}
}

func TestExitsAndALowOwnerCapLeaveEnoughVettedPieces(t *testing.T) {
	for name, test := range map[string]struct {
		joinDomain      func(node *fleet.Node)
		vettedNodeCount ids.NodeAlias
	}{
		"one region": {func(node *fleet.Node) { node.Region = 0 }, 90},
		"one owner":  {func(node *fleet.Node) { node.Owner = 1 }, 79},
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 30), func(node *fleet.Node) {
			if node.Alias <= test.vettedNodeCount {
				test.joinDomain(node)
			} else {
				node.Facts = fleet.Unvetted
			}
		})
		slots := newSlots(ids.TotalPieces)
		for step, stepView := range []fleet.View{view, fleettest.SetFacts(view, 1, 10, fleet.Exiting)} {
			assessor := NewAssessor(stepView)
			executePlan(stepView, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
			after := assessor.AssessSlots(slots, 0)
			vettedCount := countVettedSlots(stepView, slots)
			if vettedCount < placement.GuaranteedPieceCount || after.Action != ActionNone {
				t.Errorf("%s: step %d left %d vetted pieces and %+v, expected %d and no work",
					name, step, vettedCount, after, placement.GuaranteedPieceCount)
			}
		}
	}
}

// newViewWithOneVettedRegion has 80 vetted nodes in region 0, and 130 unvetted ones in 6 others.
func newViewWithOneVettedRegion() fleet.View {
	return fleettest.ModifyNodes(fleettest.NewView(210), func(node *fleet.Node) {
		if node.Alias > ids.TotalPieces {
			node.Region = fleet.RegionID(1 + node.Alias%6)
			node.Facts = fleet.Unvetted
		}
	})
}

// newMixedSlots returns slots on the first vettedCount aliases, and on unvettedCount aliases above 80.
func newMixedSlots(vettedCount, unvettedCount int) *record.Slots {
	slots := newSlots(vettedCount)
	for index := range unvettedCount {
		slots[vettedCount+index].Alias = ids.NodeAlias(ids.TotalPieces + 1 + index)
	}
	return slots
}

// newSlotsWithLostVettedPieces is newMixedSlots for a segment that had 29 vetted pieces.
func newSlotsWithLostVettedPieces(vettedCount, unvettedCount int) *record.Slots {
	slots := newMixedSlots(ids.RequiredPieces, unvettedCount)
	for number := vettedCount; number < ids.RequiredPieces; number++ {
		slots[number].Lost = true
	}
	return slots
}

func TestRepairReplacesLostVettedPiecesOnVettedNodes(t *testing.T) {
	view := newViewWithOneVettedRegion()
	assessor := NewAssessor(view)
	// These need an urgent, a normal, a background and no other repair.
	for _, unvettedCount := range []int{1, 30, 42, 49} {
		slots := newSlotsWithLostVettedPieces(ids.RequiredPieces-1, unvettedCount)
		executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
		after := assessor.AssessSlots(slots, 0)
		vettedCount := countVettedSlots(view, slots)
		if vettedCount < placement.GuaranteedPieceCount || after.Counts.Health < 60 || after.Action != ActionNone {
			t.Errorf("%d unvetted pieces: the repair left %d vetted pieces and %+v, expected at least 31, health 60 and no work",
				unvettedCount, vettedCount, after)
		}
	}
}

func TestVettedSlotsThatAnUrgentRepairReplacedAreRestored(t *testing.T) {
	online := newViewWithOneVettedRegion()
	for _, facts := range []fleet.Facts{fleet.Offline, offlineBeyondGrace} {
		slots := newMixedSlots(40, 40)
		for _, view := range []fleet.View{fleettest.SetFacts(online, 1, ids.TotalPieces, facts), online} {
			assessor := NewAssessor(view)
			executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
			if after := assessor.AssessSlots(slots, 0); after.Counts.Health < 60 || after.Action != ActionNone {
				t.Errorf("facts %d: the job left %+v, expected a health of 60 and no work", facts, after)
			}
		}
		if vettedCount := countVettedSlots(online, slots); vettedCount < placement.GuaranteedPieceCount {
			t.Errorf("facts %d: the segment has %d vetted pieces, expected at least 31", facts, vettedCount)
		}
	}
}

func countVettedSlots(view fleet.View, slots *record.Slots) (vettedCount int) {
	for _, slot := range slots {
		if !slot.IsEmpty() && !slot.Lost && view.Nodes.GetFacts(slot.Alias) == 0 {
			vettedCount++
		}
	}
	return vettedCount
}

func TestLostVettedPiecesAreReplacedWithoutAnExcessSlot(t *testing.T) {
	view := fleettest.ModifyNodes(newViewWithOneVettedRegion(), func(node *fleet.Node) {
		if node.Region == 0 && node.Alias%2 == 0 {
			node.Region = 7
		}
	})
	slots := newSlotsWithLostVettedPieces(24, 46)
	executePlan(view, slots, NewAssessor(view).PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	if vettedCount := countVettedSlots(view, slots); vettedCount < placement.GuaranteedPieceCount {
		t.Errorf("the segment has %d vetted pieces, expected at least %d", vettedCount, placement.GuaranteedPieceCount)
	}
}

func TestRepairIntoTheReserveOfUnvettedNodesKeepsVettedPieces(t *testing.T) {
	view := fleettest.ModifyNodes(newViewWithOneVettedRegion(), func(node *fleet.Node) {
		if node.Facts.HasAny(fleet.Unvetted) {
			node.Space = fleet.Space{FreeBytes: 50e9, UsedBytes: 950e9}
		}
	})
	view = fleettest.SetFacts(view, ids.TotalPieces+1, ids.TotalPieces+10, offlineBeyondGrace)
	assessor := NewAssessor(view)
	slots := newMixedSlots(34, 46)
	executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	health := assessor.AssessSlots(slots, 0).Counts.Health
	if vettedCount := countVettedSlots(view, slots); vettedCount < placement.GuaranteedPieceCount || health < 60 {
		t.Errorf("the repair left %d vetted pieces and health %d, expected at least 31 and 60", vettedCount, health)
	}
}

func TestRepairReplacesOfflineUnvettedSlotsBeforeVettedOnes(t *testing.T) {
	online := newViewWithOneVettedRegion()
	view := fleettest.SetFacts(online, 1, 8, offlineBeyondGrace)
	view = fleettest.SetFacts(view, ids.TotalPieces+1, ids.TotalPieces+10, offlineBeyondGrace|fleet.Unvetted)
	assessor := NewAssessor(view)
	slots := newMixedSlots(34, 46)
	executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	health := assessor.AssessSlots(slots, 0).Counts.Health
	if vettedCount := countVettedSlots(online, slots); vettedCount < placement.GuaranteedPieceCount || health < 60 {
		t.Errorf("the repair left %d vetted pieces and health %d, expected at least 31 and 60", vettedCount, health)
	}
}

func TestVettedPiecesAreRestoredAfterAnOutageBeyondTheGrace(t *testing.T) {
	for regionCount, expectedHealth := range map[ids.NodeAlias]int{1: 63, 2: 77, 3: 80, 7: 80} {
		online := fleettest.ModifyNodes(newViewWithOneVettedRegion(), func(node *fleet.Node) {
			if node.Alias <= ids.TotalPieces {
				node.Region = fleet.RegionID(10 + node.Alias%regionCount)
			}
		})
		for _, facts := range []fleet.Facts{offlineBeyondGrace, fleet.OfflineBeyondEveryGrace} {
			slots := newMixedSlots(31, 49)
			offline := fleettest.SetFacts(online, 1, ids.TotalPieces, facts)
			for _, view := range []fleet.View{offline, offline, online} {
				executePlan(view, slots, NewAssessor(view).PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
			}
			after := NewAssessor(online).AssessSlots(slots, 0)
			vettedCount := countVettedSlots(online, slots)
			if vettedCount < placement.GuaranteedPieceCount || after.Counts.Health != expectedHealth ||
				after.Action != ActionNone {
				t.Errorf("%d vetted regions with facts %d: %d vetted pieces and %+v remain, expected at least 31, health %d and no work",
					regionCount, facts, vettedCount, after, expectedHealth)
			}
		}
	}
}

func TestUploadedPiecesDoNotMoveToTheFirstVettedNodes(t *testing.T) {
	slots := newMixedSlots(5, 75)
	// Too few of the pieces come from repairs to reach 29 vetted ones.
	for number := 57; number < ids.TotalPieces; number++ {
		slots[number].Generation = 1
	}
	if plan := NewAssessor(newViewWithOneVettedRegion()).PlanSlots(slots, 0); plan.Action != ActionNone {
		t.Errorf("the plan is %+v, expected no work", plan)
	}
}

func TestOfflineUnvettedHoldersCountTowardTheVettingMoves(t *testing.T) {
	for facts, expectedAction := range map[fleet.Facts]Action{
		fleet.Offline: ActionNone, offlineBeyondGrace: ActionNone, fleet.OfflineBeyondEveryGrace: ActionMove,
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
			node.Facts = fleet.Full
			if node.Alias > ids.TotalPieces {
				node.Facts = fleet.Unvetted
				node.Space = fleet.Space{FreeBytes: 1e12}
			}
		})
		view = fleettest.SetFacts(view, ids.TotalPieces+1, ids.TotalPieces+1, facts|fleet.Unvetted)
		if assessment := NewAssessor(view).AssessSlots(newMixedSlots(76, 4), 0); assessment.Action != expectedAction {
			t.Errorf("facts %d: the assessment is %+v, expected action %d", facts, assessment, expectedAction)
		}
	}
}

func TestRepairMovesExcessVettedSlotsBeforeItReplacesOfflineOnes(t *testing.T) {
	view := fleettest.ModifyNodes(newViewWithOneVettedRegion(), func(node *fleet.Node) {
		if node.Alias <= 40 {
			node.Owner = 1
			node.Region = fleet.RegionID(1 + node.Alias%3)
		}
	})
	view = fleettest.SetFacts(view, ids.TotalPieces+1, ids.TotalPieces+10, fleet.Offline|fleet.Unvetted)
	assessor := NewAssessor(view)
	slots := newMixedSlots(31, 49)
	for range 3 {
		executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	}
	if counts := assessor.AssessSlots(slots, 0).Counts; counts.Kept < 10 && counts.Health > 60 {
		t.Errorf("the repairs left %+v, expected all 10 offline slots or a health of 60", counts)
	}
}

func TestVettingOfTheFirstNodesRepairsNoSegmentWithEmptySlots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	newView := func(vettedCount ids.NodeAlias) fleet.View {
		return fleettest.SetFacts(fleettest.NewEvenView(7, 60), vettedCount+1, 7*60, fleet.Unvetted)
	}
	slots := newUploadedSlots(t, newView(0), random)
	clear(slots[62:]) // The upload has not waited for its slowest targets.
	for vettedCount := ids.NodeAlias(70); vettedCount <= 7*60; vettedCount += 35 {
		if assessment := NewAssessor(newView(vettedCount)).AssessSlots(slots, 0); assessment.Action != ActionNone {
			t.Errorf("with %d vetted nodes the assessment is %+v, expected no work", vettedCount, assessment)
		}
	}
}

func TestFirstVettedNodesOfANewClusterStartNoMoves(t *testing.T) {
	for _, vettedNodeCount := range []ids.NodeAlias{35, 79} {
		view := fleettest.SetFacts(fleettest.NewEvenView(7, 100), vettedNodeCount+1, 700, fleet.Unvetted)
		slots := newSlots(ids.TotalPieces)
		for index := range slots {
			slots[index].Alias += 100
			slots[index].Generation = 1
		}
		if assessment := NewAssessor(view).AssessSlots(slots, 0); assessment.Action != ActionNone {
			t.Errorf("the assessment is %+v with %d vetted nodes, expected no work", assessment, vettedNodeCount)
		}
	}
}
