package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

func TestOutageThatLowersTheOwnerCapStartsNoRepairWithinTheGrace(t *testing.T) {
	for facts, expectedAction := range map[fleet.Facts]Action{
		fleet.Offline: ActionNone, fleet.OfflineBeyondEveryGrace: ActionRepair,
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(3, 60), func(node *fleet.Node) {
			if node.Region == 0 {
				node.Owner = 1
				node.Facts = facts
			}
		})
		if assessment := NewAssessor(view).AssessSlots(newSlots(ids.TotalPieces), 0); assessment.Action != expectedAction {
			t.Errorf("facts %d: the assessment is %+v, expected action %d", facts, assessment, expectedAction)
		}
	}
}

func TestSegmentSurvivesItsLargestRegionAgainAfterTheOutageOfAnother(t *testing.T) {
	online := fleettest.ModifyNodes(fleettest.NewView(160), func(node *fleet.Node) {
		if node.Alias > 40 && node.Alias <= 120 {
			node.Region = 1
		}
	})
	slots := newSlots(ids.TotalPieces)
	for _, view := range []fleet.View{fleettest.SetFacts(online, 41, 120, fleet.Offline), online} {
		executePlan(view, slots, NewAssessor(view).PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	}
	if after := NewAssessor(online).AssessSlots(slots, 0); after.Counts.Health != ids.TotalPieces {
		t.Errorf("the assessment is %+v, expected 40 healthy pieces in each region", after)
	}
}

func TestSegmentSurvivesADominantRegionAgainAfterTheOutageOfTheOthers(t *testing.T) {
	const outsideCount = 40
	online := fleettest.ModifyNodes(fleettest.NewView(1200), func(node *fleet.Node) {
		if node.Alias <= outsideCount {
			node.Region = fleet.RegionID(1 + node.Alias%2)
		}
	})
	slots := newSlots(ids.TotalPieces)
	for _, view := range []fleet.View{fleettest.SetFacts(online, 1, outsideCount, offlineBeyondGrace), online} {
		executePlan(view, slots, NewAssessor(view).PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	}
	survivingCount := 0
	for _, slot := range slots {
		if slot.Alias <= outsideCount {
			survivingCount++
		}
	}
	after := NewAssessor(online).AssessSlots(slots, 0)
	if survivingCount != ids.MinimumCommitPieces || after.Action != ActionNone {
		t.Errorf("%d pieces are outside the dominant region with %+v, expected 35 and no work", survivingCount, after)
	}
}

func TestExitKeepsAPartlyFilledSegmentIndependentOfItsLargestRegion(t *testing.T) {
	// The segment has 35 pieces in region 0, which is below its cap, and 29 in the others.
	view := fleettest.ModifyNodes(fleettest.NewView(300), func(node *fleet.Node) {
		if node.Alias <= 29 || node.Alias > 280 {
			node.Region = fleet.RegionID(1 + node.Alias%2)
		}
	})
	view = fleettest.SetFacts(view, 1, 2, fleet.Exiting)
	for seed := range uint64(20) {
		slots := newSlots(64)
		executePlan(view, slots, NewAssessor(view).PlanSlots(slots, 0), rand.New(rand.NewPCG(seed, 1)))
		for _, slot := range slots[:2] {
			if node := view.Nodes.GetNode(slot.Alias); node.Alias <= 2 || node.Region == 0 {
				t.Fatalf("seed %d: the holder is %d in region %d, expected a new one in 1 or 2", seed, node.Alias, node.Region)
			}
		}
	}
}

func TestExitsBeyondTheCapsUseDistinctSubnets(t *testing.T) {
	// Only the aliases from 81 to 84 are targets. Their region is at its cap, and the first 3 share a subnet.
	online := fleettest.ModifyNodes(fleettest.NewEvenView(4, 50), func(node *fleet.Node) {
		switch {
		case node.Alias > 84:
			node.Facts = fleet.Full
		case node.Alias == 84:
			node.Region = 0
		case node.Alias > 80:
			node.Region = 0
			node.Subnet = 81
		}
	})
	for seed := range uint64(20) {
		slots := newSlots(ids.TotalPieces)
		// These slots follow all those of region 0, so their new pieces are the excess ones.
		for index, expectedAction := range []Action{ActionMove, ActionMove, ActionWait} {
			view := fleettest.SetFacts(online, ids.NodeAlias(ids.TotalPieces-index), ids.TotalPieces, fleet.Exiting)
			plan := NewAssessor(view).PlanSlots(slots, 0)
			executePlan(view, slots, plan, rand.New(rand.NewPCG(seed, uint64(index))))
			if plan.Action != expectedAction {
				t.Fatalf("seed %d: the action of exit %d is %d, expected %d", seed, index, plan.Action, expectedAction)
			}
		}
		if online.Nodes.GetNode(slots[78].Alias).Subnet == online.Nodes.GetNode(slots[79].Alias).Subnet {
			t.Fatalf("seed %d: the targets are %v, expected distinct subnets", seed, slots[78:])
		}
	}
}

func TestUrgentWorkAddsNoPieceInTheSubnetOfAnExcessSlot(t *testing.T) {
	// The segment has a health of 30. The aliases from 81 to 84 are in region 0, which is at its cap.
	// Only 81 to 83 have space, and the first 2 share a subnet with the holder 84.
	online := fleettest.ModifyNodes(fleettest.NewEvenView(4, 50), func(node *fleet.Node) {
		if node.Alias > 80 && node.Alias <= 84 {
			node.Region = 0
			if node.Alias != 83 {
				node.Subnet = 84
			}
		}
		if node.Alias <= 80 || node.Alias >= 84 {
			node.Facts = fleet.Full
		}
	})
	for _, flags := range []record.Flags{0, record.InconsistentCoding} {
		slots := &record.Slots{}
		for number := range 30 {
			slots[number].Alias = ids.NodeAlias(number%20*4 + number/20 + 1)
		}
		slots[30].Alias = 84
		for index, expectedHolder := range []ids.NodeAlias{83, 7} {
			// An inconsistent segment gains a piece only from an exit.
			exiting := ids.NodeAlias(4*index + 3)
			slots[31+index].Alias = exiting
			view := fleettest.SetFacts(online, exiting, exiting, fleet.Exiting)
			plan := NewAssessor(view).PlanSlots(slots, flags)
			plan.Slots = plan.Slots[:min(len(plan.Slots), 1)]
			executePlan(view, slots, plan, rand.New(rand.NewPCG(1, 1)))
			if holder := slots[31+index].Alias; holder != expectedHolder {
				t.Errorf("flags %d: the holder after %+v is %d, expected %d", flags, plan, holder, expectedHolder)
			}
		}
	}
}

// newConcentratedSlots returns 56 slots in insideRegion and 24 in outsideRegion, for a view of 3 regions.
func newConcentratedSlots(insideRegion, outsideRegion int) *record.Slots {
	slots := &record.Slots{}
	for number := range slots {
		slots[number] = record.Slot{Alias: ids.NodeAlias(3*number + insideRegion + 1), Generation: 1}
		if number >= 56 {
			slots[number].Alias = ids.NodeAlias(3*number + outsideRegion + 1)
		}
	}
	return slots
}

func TestRepairSupersedesARegionMove(t *testing.T) {
	view := fleettest.NewView(6000, 80, 80)
	move := NewAssessor(view).AssessSlots(newConcentratedSlots(0, 1), 0)
	repair := NewAssessor(fleettest.SetFacts(view, 1, 120, offlineBeyondGrace)).AssessSlots(newConcentratedSlots(0, 1), 0)
	if move.Action != ActionMove || repair.Action != ActionRepair || !move.Rank.IsSupersededBy(repair.Rank) {
		t.Errorf("the assessments are %+v and %+v, expected a move that the repair supersedes", move, repair)
	}
}

func TestOfflineHoldersInARegionDoNotHideTheDependenceOnIt(t *testing.T) {
	view := fleettest.ModifyNodes(fleettest.NewView(100, 100, 100), func(node *fleet.Node) {
		if node.Region == 2 || (node.Region == 0 && node.Alias <= 30) {
			node.Facts = fleet.Offline
		}
	})
	slots := newConcentratedSlots(0, 1)
	plan := NewAssessor(view).PlanSlots(slots, 0)
	executePlan(view, slots, plan, rand.New(rand.NewPCG(1, 1)))
	outsideCount := 0
	for _, slot := range slots {
		if view.Nodes.GetNode(slot.Alias).Region != 0 {
			outsideCount++
		}
	}
	if outsideCount < ids.RequiredPieces {
		t.Errorf("%d pieces are outside region 0 after %+v, expected at least %d", outsideCount, plan, ids.RequiredPieces)
	}
}

func TestRegionMoveLeavesARegionThatIsNotTheLargest(t *testing.T) {
	view := withSetting(t, fleettest.NewView(100, 90, 80), "placement.region_cap", "80")
	if plan := NewAssessor(view).PlanSlots(newConcentratedSlots(1, 0), 0); len(plan.Slots) != 11 {
		t.Errorf("the plan is %+v, expected 11 moves", plan)
	}
}

func TestExitBeyondTheCapsKeepsASegmentIndependentOfOneRegion(t *testing.T) {
	// Region 2 is full. The segment has 35 pieces in each other, and 10 of those in region 1 exit.
	view := fleettest.ModifyNodes(fleettest.NewView(200, 70, 70), func(node *fleet.Node) {
		if node.Region == 2 {
			node.Facts = fleet.Full
		} else if node.Region == 1 && node.Alias <= 30 {
			node.Facts = fleet.Exiting
		}
	})
	slots := &record.Slots{}
	for number := range 70 {
		slots[number].Alias = ids.NodeAlias(number/2*3 + number%2 + 1)
	}
	plan := NewAssessor(view).PlanSlots(slots, 0)
	movedCount := executePlan(view, slots, plan, rand.New(rand.NewPCG(1, 1)))
	// The first job fills the cap.
	plan = NewAssessor(view).PlanSlots(slots, 0)
	movedCount += executePlan(view, slots, plan, rand.New(rand.NewPCG(1, 1)))
	outsideCount := 0
	for _, slot := range slots {
		if node := view.Nodes.GetNode(slot.Alias); node != nil && node.Facts.IsHealthy() && node.Region != 0 {
			outsideCount++
		}
	}
	if outsideCount != ids.MinimumCommitPieces {
		t.Errorf("%d pieces are outside region 0 after %d moves, expected 35", outsideCount, movedCount)
	}
}

func TestOutageOfADominantRegionStartsNoRepairWithinTheGrace(t *testing.T) {
	online := fleettest.NewView(700, 20, 20, 20, 20, 20, 20)
	// The segment has 30 pieces in region 0, and 7 in each other. The other regions alone would have a cap of 14, not 40.
	slots := newSlots(49)
	for number := 49; number < 72; number++ {
		slots[number].Alias = ids.NodeAlias(number + 100)
	}
	if health := NewAssessor(online).AssessSlots(slots, 0).Counts.Health; health != 72 {
		t.Fatalf("the health before the outage is %d, expected 72", health)
	}
	assessor := NewAssessor(fleettest.ModifyNodes(online, func(node *fleet.Node) {
		if node.Region == 0 {
			node.Facts = fleet.Offline
		}
	}))
	assessment := assessor.AssessSlots(slots, 0)
	if assessment.Action.IsQueued() && assessment.Priority != PriorityUrgent {
		t.Errorf("the assessment is %+v, expected no work within the grace", assessment)
	}
}
