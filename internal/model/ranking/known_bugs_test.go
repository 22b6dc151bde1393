package ranking

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var errOfflineSlotsReplaced = errors.New("repair replaces offline slots although excess ones suffice")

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
