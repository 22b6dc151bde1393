package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

func TestUploadReplacesItsLastTargetsInALostRegion(t *testing.T) {
	// Region 2 is down, and all but 2 of its nodes are contained.
	selector := NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(3, 40), func(node *fleet.Node) {
		if node.Region == 2 && node.Alias > 6 {
			node.Facts = fleet.Contained
		}
	}))
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "spread-1", Symptom: errUploadRefused}, func() error {
		random := rand.New(rand.NewPCG(1, 1))
		upload, err := selector.SelectForUpload(random)
		if err != nil {
			return err
		}
		request := Request{IsNewSegment: true}
		for _, node := range upload.Nodes {
			if node.Region == 2 {
				request.Excluded = append(request.Excluded, node.Alias)
				request.Count++
			} else {
				request.Holders = append(request.Holders, node.Alias)
			}
		}
		occupancy := selector.rules.NewOccupancy()
		for _, node := range append(upload.Nodes, selector.SelectNodes(request, random)...) {
			if node.Region != 2 {
				occupancy.AddHolderBeyondCaps(node)
			}
		}
		if err := occupancy.CheckSurvival(); err != nil {
			return fmt.Errorf("%w: %w", errUploadRefused, err)
		}
		return nil
	})
}
