package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var unevenFleetCount = flag.Uint64("fleets", 2000, "number of seeds of TestLaterSelectionsWeakenNoUploadInUnevenFleets")

// admitReceipts applies the rules as a shard's commit does.
func admitReceipts(rules Rules, nodes []*fleet.Node) *Occupancy {
	occupancy := rules.NewOccupancy()
	var excessNodes []*fleet.Node
	for _, node := range nodes {
		if occupancy.CheckRoom(node) == nil {
			occupancy.AddHolder(node)
		} else {
			excessNodes = append(excessNodes, node)
		}
	}
	occupancy.AddWaivedHolders(excessNodes)
	return &occupancy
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
		runUpload := func() error {
			if err := uploadWithoutRegion(t, newSelectorWithLostRegion(targetCount), 2); err != nil {
				return fmt.Errorf("%w with %d targets in the lost region: %w", errUploadRefused, targetCount, err)
			}
			return nil
		}
		if targetCount == 2 || targetCount == 3 {
			testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "spread-1", Symptom: errUploadRefused}, runUpload)
		} else {
			testcheck.RequireNoError(t, runUpload())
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
	return admitReceipts(selector.rules, holders).CheckSurvival()
}

func TestUploadThatSurvivesItsLargestRegionHasNoTargetBeyondTheCap(t *testing.T) {
	upload, err := newSelectorWithLostRegion(2).SelectForUpload(newRandom())
	testcheck.RequireNoError(t, err)
	if len(upload.Nodes) != upload.redundancy.healthyCount {
		t.Errorf("the upload has %d targets, expected only its %d healthy ones", len(upload.Nodes), upload.redundancy.healthyCount)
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

func TestLaterSelectionsWeakenNoUploadInUnevenFleets(t *testing.T) {
	var acceptedCount, firstInjuredCount, finalInjuredCount int
	// In these seeds, Upload.SufficientCount depends on unvetted nodes beyond the region cap.
	seeds := []uint64{2748, 3333, 3724, 3728, 10045, 14162}
	for seed := range *unevenFleetCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		selector := NewSelector(drawUnevenView(random))
		firstSelection := selection{selector: selector, random: rand.New(rand.NewPCG(seed, 1))}
		firstUpload, firstError := firstSelection.selectDiverseUpload()
		upload, err := selector.SelectForUpload(rand.New(rand.NewPCG(seed, 1)))
		if (err == nil) != (firstError == nil) {
			t.Fatalf("seed %d: SelectForUpload returned %v, expected %v", seed, err, firstError)
		}
		if err != nil {
			continue
		}
		first := admitReceipts(selector.rules, firstUpload.Nodes).measureRedundancy()
		final := admitReceipts(selector.rules, upload.Nodes).measureRedundancy()
		if final.healthyCount < first.healthyCount || final.vettedCount < first.vettedCount ||
			final.outsideRegionCount < first.outsideRegionCount || final.outsideOwnerCount < first.outsideOwnerCount {
			t.Errorf("seed %d: the upload has %+v, expected at least %+v", seed, final, first)
		}
		for nodes := upload.Nodes; len(nodes) >= min(upload.SufficientCount, len(upload.Nodes)); {
			if err := admitReceipts(selector.rules, nodes).CheckSurvival(); err != nil {
				t.Errorf("seed %d: a commit of %d receipts returned %v, expected nil", seed, len(nodes), err)
			}
			index := random.IntN(len(nodes))
			nodes = slices.Delete(nodes, index, index+1)
		}
		acceptedCount++
		if first.healthyCount < selector.rules.CapWaiverThreshold {
			firstInjuredCount++
		}
		if final.healthyCount < selector.rules.CapWaiverThreshold {
			finalInjuredCount++
		}
	}
	t.Logf("%d of %d uploads are injured, and %d first selections", finalInjuredCount, acceptedCount, firstInjuredCount)
}
