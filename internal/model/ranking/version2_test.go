package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestRepairAtVersion2WaivesNoCapForVettedPieces(t *testing.T) {
	view := newViewWithOneVettedRegion()
	view.HasVersion2Rules = true
	assessor := NewAssessor(view)
	for vettedCount := 1; vettedCount <= ids.TotalPieces; vettedCount++ {
		for pieceCount := max(vettedCount, ids.RequiredPieces); pieceCount <= ids.TotalPieces; pieceCount++ {
			slots := newMixedSlots(vettedCount, pieceCount-vettedCount)
			before := assessor.AssessSlots(slots, 0)
			executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
			after := assessor.AssessSlots(slots, 0)
			if after.Counts.Excess > before.Counts.Excess || after.Action.IsQueued() {
				t.Fatalf("%d of %d pieces are vetted: the repair left %+v, expected at most %d excess slots and no work",
					vettedCount, pieceCount, after, before.Counts.Excess)
			}
		}
	}
}

func TestRegionMovesRequireVersion3(t *testing.T) {
	view := fleettest.NewView(100, 90, 80)
	var err error
	view.Settings, err = view.Settings.WithOverrides(map[string]string{"placement.region_cap": "80"})
	testcheck.RequireNoError(t, err)
	for hasVersion2Rules, expectedAction := range map[bool]Action{false: ActionMove, true: ActionNone} {
		view.HasVersion2Rules = hasVersion2Rules
		assessor := NewAssessor(view)
		assessment := assessor.AssessSlots(newConcentratedSlots(1, 0), 0)
		if assessment.Action != expectedAction || !assessor.GetRules().HasUncappedRegion() {
			t.Errorf("the assessment under %+v is %+v, expected an uncapped region and action %d",
				assessor.GetRules(), assessment, expectedAction)
		}
	}
}
