package ranking

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var (
	errOfflineSlotsReplaced = errors.New("repair replaces offline slots although excess ones suffice")
	errRepairWithinGrace    = errors.New("repair starts although the offline nodes are within their grace")
	errSegmentStaysInjured  = errors.New("the segment stays injured although a placement within the caps is not")
)

func TestRepairMovesExcessVettedSlotsBeforeItReplacesOfflineOnes(t *testing.T) {
	view := fleettest.ModifyNodes(newViewWithOneVettedRegion(), func(node *fleet.Node) {
		if node.Alias <= 40 {
			node.Owner = 1
			node.Region = fleet.RegionID(1 + node.Alias%3)
		}
	})
	view = fleettest.SetFacts(view, ids.TotalPieces+1, ids.TotalPieces+10, fleet.Offline|fleet.Unvetted)
	assessor := NewAssessor(view)
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "placement-6", Symptom: errOfflineSlotsReplaced}, func() error {
		slots := newMixedSlots(31, 49)
		for range 3 {
			executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
		}
		if counts := assessor.AssessSlots(slots, 0).Counts; counts.Kept < 10 && counts.Health > 60 {
			return errOfflineSlotsReplaced
		}
		return nil
	})
}

func TestOutageThatLowersTheRegionCapStartsNoRepairWithinTheGrace(t *testing.T) {
	online := fleettest.NewView(700, 20, 20, 20, 20, 20, 20)
	// The segment has 30 pieces in region 0, and 7 in each other. The outage lowers the cap from 40 to 14.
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
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "spread-2", Symptom: errRepairWithinGrace}, func() error {
		assessment := assessor.AssessSlots(slots, 0)
		if assessment.Action.IsQueued() && assessment.Priority != PriorityUrgent {
			return fmt.Errorf("%w: %+v", errRepairWithinGrace, assessment)
		}
		return nil
	})
}

func TestUploadBesideAFullRegionReachesTheRepairThresholdOnUnvettedNodes(t *testing.T) {
	view := fleettest.ModifyNodes(newViewWithSpanningOwner(), func(node *fleet.Node) {
		if node.Region == 0 && node.Owner != 13 {
			node.Facts = fleet.Unvetted
		}
	})
	assessor := NewAssessor(view)
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "spread-5", Symptom: errSegmentStaysInjured}, func() error {
		random := rand.New(rand.NewPCG(1, 1))
		for range 20 {
			slots := newUploadedSlots(t, view, random)
			executePlan(view, slots, assessor.PlanSlots(slots, 0), random)
			if after := assessor.AssessSlots(slots, 0); after.Action == ActionWait {
				return fmt.Errorf("%w: its health is %d", errSegmentStaysInjured, after.Counts.Health)
			}
		}
		return nil
	})
}
