package placement

import (
	"math"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func listAliases(nodes []*fleet.Node) (aliases []ids.NodeAlias) {
	for _, node := range nodes {
		aliases = append(aliases, node.Alias)
	}
	return aliases
}

func TestUploadsAndRepairsGiveEachRegionItsShare(t *testing.T) {
	// The cap limits the first two regions, and the others divide the remaining 52 pieces.
	expectedShares := []float64{14, 14, 13, 13, 13, 6.5, 6.5}
	// Full nodes count toward the share of their region.
	view := fleettest.ModifyNodes(fleettest.NewView(900, 600, 200, 200, 200, 100, 100), func(node *fleet.Node) {
		if node.Region == 2 && node.Alias > 350 {
			node.Facts = fleet.Full
		}
	})
	wholeFleet := NewSelector(view)
	random := newRandom()
	for _, selector := range []*Selector{wholeFleet, wholeFleet.NewRandomSubset(96, 1)} {
		for range 200 {
			uploaded := selector.SelectNodes(Request{Count: ids.TotalPieces}, random)
			remaining := slices.Clone(uploaded[:50])
			added := selector.SelectNodes(Request{Count: 30, Holders: listAliases(remaining)}, random)
			for _, nodes := range [][]*fleet.Node{uploaded, append(remaining, added...)} {
				counts := make([]float64, len(expectedShares))
				for _, node := range nodes {
					counts[node.Region]++
				}
				isNearShare := func(count, share float64) bool { return math.Abs(count-share) <= 1 }
				if !slices.EqualFunc(counts, expectedShares, isNearShare) {
					t.Fatalf("the regions have %v pieces, expected %v within 1", counts, expectedShares)
				}
			}
		}
	}
}

func TestOnlyRepairUsesTheReserveAndOnlyAsALastResort(t *testing.T) {
	const lastOpenAlias = 42
	selector := NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
		node.Space = fleet.Space{FreeBytes: 50e9, UsedBytes: 950e9}
		if node.Alias <= lastOpenAlias {
			node.Space = fleet.Space{FreeBytes: 150e9, UsedBytes: 850e9}
		}
	}))
	for purpose, expectedCount := range map[Purpose]int{ForUpload: lastOpenAlias, ForRepair: 50} {
		aliases := listAliases(selector.SelectNodes(Request{Count: 50, Purpose: purpose}, newRandom()))
		slices.Sort(aliases)
		if len(aliases) != expectedCount || aliases[lastOpenAlias-1] != lastOpenAlias {
			t.Errorf("purpose %d selected %v, expected %d nodes that include the first %d",
				purpose, aliases, expectedCount, lastOpenAlias)
		}
	}
}

func TestOnlyExitsAddUselessPiecesBeyondTheSettledHealth(t *testing.T) {
	view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 100), func(node *fleet.Node) {
		if node.Region != 0 {
			node.Facts = fleet.Full
		}
	})
	request := Request{Count: 45}
	for alias := range ids.NodeAlias(35) {
		request.Holders = append(request.Holders, alias+1)
	}
	for purpose, expectedCount := range map[Purpose]int{ForRepair: 60 - 35, ForExit: 45} {
		request.Purpose = purpose
		if count := len(NewSelector(view).SelectNodes(request, newRandom())); count != expectedCount {
			t.Errorf("purpose %d selected %d nodes, expected %d", purpose, count, expectedCount)
		}
	}
}

func TestRepairAndExitsKeepTheUploadLimitOfADominantRegion(t *testing.T) {
	for name, test := range map[string]struct {
		outsideFacts                      fleet.Facts
		dominantCount, expectedAddedCount int
	}{
		"other regions have room":    {0, 45, 0},
		"other regions are full":     {fleet.Full, 45, 5},
		"the segment cannot survive": {0, 52, 5},
	} {
		// The unvetted share must obey the limit too.
		view := fleettest.ModifyNodes(fleettest.NewView(900, 25, 25), func(node *fleet.Node) {
			if node.Region != 0 {
				node.Facts = test.outsideFacts
			} else if node.Alias%4 == 0 {
				node.Facts = fleet.Unvetted
			}
		})
		request := Request{Count: 5}
		missingCounts := map[bool]int{true: test.dominantCount, false: 20}
		for node := range view.Nodes.AllNodes() {
			if isDominant := node.Region == 0; missingCounts[isDominant] > 0 {
				missingCounts[isDominant]--
				request.Holders = append(request.Holders, node.Alias)
			}
		}
		selector := NewSelector(view)
		random := newRandom()
		for _, purpose := range slices.Repeat([]Purpose{ForUpload, ForRepair, ForExit}, 10) {
			request.Purpose = purpose
			targets := selector.SelectNodes(request, random)
			addedCount := 0
			for _, node := range targets {
				if node.Region == 0 {
					addedCount++
				}
			}
			if len(targets) != request.Count || addedCount != test.expectedAddedCount {
				t.Fatalf("%s: purpose %d has %d of %d targets in region 0, expected %d of %d",
					name, purpose, addedCount, len(targets), test.expectedAddedCount, request.Count)
			}
		}
	}
}

func TestOfflineHoldersCountTowardTheLimitOfADominantRegion(t *testing.T) {
	view := fleettest.NewView(900, 25, 25)
	holders := map[bool][]ids.NodeAlias{}
	for node := range view.Nodes.AllNodes() {
		holders[node.Region == 0] = append(holders[node.Region == 0], node.Alias)
	}
	selector := NewSelector(fleettest.ModifyNodes(view, func(node *fleet.Node) {
		if slices.Contains(holders[true][:10], node.Alias) {
			node.Facts = fleet.Offline
		}
	}))
	// With 35 pieces outside the region, the job replaces offline slots.
	for outsideCount, expectedAddedCount := range map[int]int{27: 0, 32: 5, 35: 8} {
		request := Request{Count: 8, Holders: slices.Concat(holders[true][:45], holders[false][:outsideCount])}
		for _, request.Purpose = range []Purpose{ForUpload, ForRepair, ForExit} {
			targets := selector.SelectNodes(request, newRandom())
			addedCount := len(slices.DeleteFunc(targets, func(node *fleet.Node) bool { return node.Region != 0 }))
			if len(targets) != request.Count || addedCount != expectedAddedCount {
				t.Errorf("%d pieces outside: purpose %d has %d of %d targets in region 0, expected %d of %d",
					outsideCount, request.Purpose, addedCount, len(targets), expectedAddedCount, request.Count)
			}
		}
	}
}

func TestNoNodeGetsMoreThanItsShareUnlessAGoalNeedsIt(t *testing.T) {
	const uploadCount = 2000
	for name, test := range map[string]struct {
		view          fleet.View
		maxLoadFactor float64
	}{
		"tiny regions beside large ones": {fleettest.NewView(300, 300, 300, 300, 300, 300, 3, 1), 1.1},
		"unequal regions":                {fleettest.NewView(600, 400, 300, 240, 200, 160, 100), 1.6},
		"tiny owners beside large ones": {fleettest.ModifyNodes(fleettest.NewEvenView(7, 200), func(node *fleet.Node) {
			node.Owner = fleet.OwnerID(1 + node.Alias%40)
			if node.Alias <= 14 {
				node.Owner = fleet.OwnerID(100 + node.Alias)
			}
		}), 1.1},
		"one owner of half the nodes": {fleettest.ModifyNodes(fleettest.NewEvenView(7, 200), func(node *fleet.Node) {
			node.Owner = fleet.OwnerID(node.Alias % 2)
		}), 2},
	} {
		selector := NewSelector(test.view)
		random := newRandom()
		pieceCounts := make([]int, test.view.Nodes.GetAliasLimit())
		for range uploadCount {
			upload, err := selector.SelectForUpload(random)
			testcheck.RequireNoError(t, err)
			for _, node := range upload.Nodes {
				pieceCounts[node.Alias]++
			}
		}
		maxMean := test.maxLoadFactor * uploadCount * ids.TotalPieces / float64(selector.GetNodeCount())
		if maxCount := slices.Max(pieceCounts); float64(maxCount) > maxMean+4*math.Sqrt(maxMean) {
			t.Errorf("%s: a node has %d pieces, expected at most %.0f within 4 standard deviations", name, maxCount, maxMean)
		}
	}
}
