package placement

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var unevenFleetCount = flag.Uint64("fleets", 2000, "number of seeds of TestSufficientReceiptsPassTheCommitInUnevenFleets")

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
	_, err := selector.SelectForUpload(newRandom())
	testcheck.RequireNoError(t, err)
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
	testcheck.RequireNoError(t, uploadWithoutRegion(t, selector, 2))
}

// newSelectorWithLostRegion has three regions of 40 nodes. All but targetCount nodes of region 2 are contained.
func newSelectorWithLostRegion(targetCount int) *Selector {
	return NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(3, 40), func(node *fleet.Node) {
		if node.Region == 2 && int(node.Alias) > 3*targetCount {
			node.Facts = fleet.Contained
		}
	}))
}

func TestUploadReplacesItsLastTargetsInALostRegion(t *testing.T) {
	for targetCount := range 41 {
		if err := uploadWithoutRegion(t, newSelectorWithLostRegion(targetCount), 2); err != nil {
			t.Errorf("with %d targets in the lost region, the commit returns %v, expected nil", targetCount, err)
		}
	}
}

// uploadWithoutRegion replaces the puts to lostRegion as an uploader does, and returns the result of the commit.
func uploadWithoutRegion(t *testing.T, selector *Selector, lostRegion fleet.RegionID) error {
	t.Helper()
	random := newRandom()
	upload, err := selector.SelectForUpload(random)
	testcheck.RequireNoError(t, err)
	request := Request{IsNewSegment: true}
	var holders []*fleet.Node
	for targets := upload.Nodes; len(targets) > 0; targets = selector.SelectNodes(request, random) {
		for _, node := range targets {
			if node.Region == lostRegion {
				request.Excluded = append(request.Excluded, node.Alias)
			} else {
				request.Holders = append(request.Holders, node.Alias)
				holders = append(holders, node)
			}
		}
		request.Count = len(upload.Nodes) - len(holders)
	}
	return newLayoutOf(selector.goals, holders).CheckUpload()
}

func TestUploadWithTargetsBeyondTheCapReplacesEachFailedPut(t *testing.T) {
	selector := newSelectorWithLostRegion(2)
	random := newRandom()
	upload, err := selector.SelectForUpload(random)
	testcheck.RequireNoError(t, err)
	if spareCount := len(upload.Nodes) - upload.SufficientCount; spareCount < 6 {
		t.Errorf("the upload has %d spare targets, expected at least 6", spareCount)
	}
	request := Request{Count: 1, Holders: listAliases(upload.Nodes), IsNewSegment: true}
	for index := range 6 {
		request.Excluded = append(request.Excluded, request.Holders[index])
		request.Holders[index] = 0
		targets := selector.SelectNodes(request, random)
		if len(targets) != 1 {
			t.Fatalf("failed put %d has %d replacements, expected 1", index, len(targets))
		}
		request.Holders[index] = targets[0].Alias
	}
}

// drawUnevenView returns groups of nodes of random sizes, whose owners span regions.
func drawUnevenView(random *rand.Rand) fleet.View {
	regionCount := 3 + random.IntN(4)
	ownerCount := 2 + random.IntN(14)
	groupFacts := []fleet.Facts{0, 0, 0, fleet.Full, fleet.Full, fleet.Unvetted}
	var nodes []fleet.Node
	for range 6 + random.IntN(14) {
		node := fleet.Node{
			Region: fleet.RegionID(random.IntN(regionCount)),
			Owner:  fleet.OwnerID(random.IntN(ownerCount)),
			Facts:  groupFacts[random.IntN(len(groupFacts))],
		}
		for range 1 + random.IntN(40) {
			node.Alias = ids.NodeAlias(len(nodes) + 1)
			node.Subnet = fleet.SubnetID(1 + random.IntN(2000))
			nodes = append(nodes, node)
		}
	}
	return fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)}
}

func TestSufficientReceiptsPassTheCommitInUnevenFleets(t *testing.T) {
	for seed := range *unevenFleetCount {
		random := rand.New(rand.NewPCG(seed, 0))
		selector := NewSelector(drawUnevenView(random))
		upload, err := selector.SelectForUpload(random)
		for nodes := upload.Nodes; err == nil && len(nodes) >= upload.SufficientCount; {
			if err := newLayoutOf(selector.goals, nodes).CheckUpload(); err != nil {
				t.Errorf("seed %d: a commit of %d receipts returned %v, expected nil", seed, len(nodes), err)
			}
			index := random.IntN(len(nodes))
			nodes = slices.Delete(nodes, index, index+1)
		}
	}
}
