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
