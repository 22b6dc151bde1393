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

var (
	errTooFewVettedPieces = errors.New("the repaired segment depends on unvetted nodes")
	errStillInjured       = errors.New("the repaired segment is below the threshold")
)

func TestRepairReplacesLostVettedPiecesOnVettedNodes(t *testing.T) {
	view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 30), func(node *fleet.Node) {
		if node.Alias <= ids.TotalPieces {
			node.Region = 0
		} else {
			node.Facts = fleet.Unvetted
		}
	})
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "placement-2", Symptom: errTooFewVettedPieces}, func() error {
		slots := newSlots(ids.RequiredPieces - 1)
		slots[ids.RequiredPieces].Alias = 100
		executePlan(view, slots, NewAssessor(view).PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
		if countVettedSlots(view, slots) < ids.RequiredPieces {
			return errTooFewVettedPieces
		}
		return nil
	})
}

func TestRepairFreesAnOwnersRoomForOtherRegions(t *testing.T) {
	const ownedCount = 60
	view := fleettest.ModifyNodes(fleettest.NewView(100), func(node *fleet.Node) {
		if node.Alias <= ownedCount {
			node.Region = fleet.RegionID((node.Alias - 1) / 20)
			node.Owner = fleet.OwnerID(1 + node.Alias%5)
		}
	})
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "fleet-4", Symptom: errStillInjured}, func() error {
		assessor := NewAssessor(view)
		slots := newSlots(ownedCount)
		executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
		if assessor.AssessSlots(slots, 0).Counts.Health < assessor.Threshold {
			return errStillInjured
		}
		return nil
	})
}
