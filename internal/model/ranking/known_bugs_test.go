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

var errTooFewVettedPieces = errors.New("the repaired segment depends on unvetted nodes")

func TestVettedPiecesAreRestoredAfterAnOutageBeyondTheGrace(t *testing.T) {
	online := newViewWithOneVettedRegion()
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "placement-5", Symptom: errTooFewVettedPieces}, func() error {
		slots := newMixedSlots(31, 49)
		for _, view := range []fleet.View{fleettest.SetFacts(online, 1, ids.TotalPieces, offlineBeyondGrace), online} {
			executePlan(view, slots, NewAssessor(view).PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
		}
		if countVettedSlots(online, slots) < ids.RequiredPieces {
			return errTooFewVettedPieces
		}
		return nil
	})
}
