package placement

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
)

var errUploadRefused = errors.New("the upload is refused although the fleet has room")

func TestUploadSucceedsIfOneOwnerHasTheVettedNodesAndTheSmallRegions(t *testing.T) {
	selector := NewSelector(fleettest.ModifyNodes(fleettest.NewView(860, 20, 20), func(node *fleet.Node) {
		node.Owner = 7
		if node.Region != 0 {
			node.Facts = fleet.Unvetted
		} else if node.Alias > 400 {
			node.Facts = fleet.Unvetted
			node.Owner = fleet.OwnerID(1 + node.Alias%6)
		}
	}))
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "holders-1", Symptom: errUploadRefused}, func() error {
		if _, err := selector.SelectForUpload(newRandom()); err != nil {
			return errors.Join(errUploadRefused, err)
		}
		return nil
	})
}

func TestUploadReplacesItsTargetsInALostRegionBesideAFullOne(t *testing.T) {
	// Region 3 is full. Region 2 is down, and all but 10 of its nodes are contained.
	selector := NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(4, 40), func(node *fleet.Node) {
		if node.Region == 3 {
			node.Facts = fleet.Full
		} else if node.Region == 2 && node.Alias > 40 {
			node.Facts = fleet.Contained
		}
	}))
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "spread-1", Symptom: errUploadRefused}, func() error {
		if err := uploadWithoutRegion(t, selector, 2); err != nil {
			return errors.Join(errUploadRefused, err)
		}
		return nil
	})
}
