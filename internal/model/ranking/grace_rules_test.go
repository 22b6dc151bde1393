package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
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
