package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// newView returns nodeCount vetted nodes in distinct subnets, assigned to regionCount
// regions, after modifyNode.
func newView(nodeCount, regionCount int, modifyNode func(index int, node *fleet.Node)) fleet.View {
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = fleet.Node{
			Alias:  ids.NodeAlias(index + 1),
			Region: fleet.RegionID(index % regionCount),
			Subnet: fleet.SubnetID(index),
		}
		if modifyNode != nil {
			modifyNode(index, &nodes[index])
		}
	}
	return fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)}
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestSelectionIsValidAndMaximal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		nodeCount, regionCount, subnetCount := 1+random.IntN(400), 1+random.IntN(9), 1+random.IntN(600)
		view := newView(nodeCount, regionCount, func(_ int, node *fleet.Node) {
			node.Subnet, node.Region = fleet.SubnetID(random.IntN(subnetCount)), fleet.RegionID(
				random.IntN(1+random.IntN(regionCount)),
			)
			node.Facts = fleet.Facts(1 << random.IntN(32))
		})
		view.Settings, _ = view.Settings.WithOverrides(
			map[string]string{settings.PlacementDistinctSubnets.GetName(): fmt.Sprint(random.IntN(2) == 0)},
		)
		drawAliases := func(limit int) (aliases []ids.NodeAlias) {
			for _, index := range random.Perm(nodeCount + 1)[:random.IntN(min(limit, nodeCount))] {
				aliases = append(aliases, ids.NodeAlias(index))
			}
			return aliases
		}
		request := Request{
			Count:    random.IntN(ids.TotalPieces + 1),
			Holders:  drawAliases(ids.TotalPieces),
			Excluded: drawAliases(200),
		}
		selector := NewSelector(view).NewRotatingSubset(random.IntN(2*nodeCount), random.Uint64(), 0)
		if random.IntN(2) == 0 {
			selector = NewSelector(view).NewRandomSubset(random.IntN(2*nodeCount), random.Uint64())
		}
		listed := slices.Concat(request.Holders, request.Excluded)
		layout := selector.goals.NewLayout()
		layout.AddHealthyHolders(view.Nodes, request.Holders)
		selected := selector.SelectNodes(request, random)
		if len(selected) > request.Count {
			t.Fatalf("selected %d nodes, expected at most %d", len(selected), request.Count)
		}
		isUsable := func(node *fleet.Node) bool {
			return node.Facts.IsSelectable() && layout.HasRoom(node) && !slices.Contains(listed, node.Alias)
		}
		for _, node := range selected {
			if !isUsable(node) {
				t.Fatalf("selected node %+v, which adds no piece", node)
			}
			layout.AddHolder(node)
		}
		health := layout.GetHealth(selector.goals.Caps)
		for node := range view.Nodes.AllNodes() {
			if len(selected) == request.Count || !isUsable(node) {
				continue
			}
			layout.AddHolder(node)
			if layout.GetHealth(selector.goals.Caps) > health || layout.pieceCount <= selector.goals.SettledHealth {
				t.Fatalf("selected %d of %d nodes although node %+v is useful", len(selected), request.Count, node)
			}
			layout.RemoveHolder(node)
		}
	})
}

func TestSmallFleetsUseEveryNode(t *testing.T) {
	for _, nodeCount := range []int{0, 34, 35, 80, 400} {
		for regionCount := 1; regionCount <= 7; regionCount++ {
			view := newView(nodeCount, regionCount, func(_ int, node *fleet.Node) { node.Facts = fleet.Unvetted })
			selected := NewSelector(view).SelectNodes(Request{Count: ids.TotalPieces}, newRandom())
			if expected := min(nodeCount, ids.TotalPieces); len(selected) != expected {
				t.Errorf("%d nodes in %d regions gave %d nodes, expected %d",
					nodeCount, regionCount, len(selected), expected)
			}
		}
	}
}

func TestRegionCapRelaxesWithUsableRegions(t *testing.T) {
	for usableCount, expected := range []int{14, 20, 20, 20, 20, 16, 14, 14} {
		view := newView(140, 7, func(_ int, node *fleet.Node) {
			if int(node.Region) >= usableCount {
				node.Facts = fleet.OfflineBeyondEveryGrace
			}
		})
		if actual := NewGoals(view).Caps.Region; actual != expected {
			t.Errorf("region cap with %d usable regions is %d, expected %d", usableCount, actual, expected)
		}
	}
}

// measureShare returns the fraction of selected nodes with an alias up to lastAlias.
func measureShare(selector *Selector, count int, lastAlias ids.NodeAlias) float64 {
	const pieceCount = 80_000
	random, matchCount := newRandom(), 0
	for range pieceCount / count {
		holders := listAliases(selector.SelectNodes(Request{Count: min(ids.TotalPieces-count, 40)}, random))
		for _, node := range selector.SelectNodes(Request{Count: count, Holders: holders}, random) {
			if node.Alias <= lastAlias {
				matchCount++
			}
		}
	}
	return float64(matchCount) / pieceCount
}

func TestUnvettedShare(t *testing.T) {
	for _, test := range []struct {
		unvettedCount, requestCount int
		expected                    float64
	}{{1000, 80, 0.05}, {1000, 1, 0.05}, {20, 80, 0.01}, {1960, 80, 0.5}} {
		view := newView(2000, 7, func(index int, node *fleet.Node) {
			if index < test.unvettedCount {
				node.Facts = fleet.Unvetted
			}
		})
		if share := measureShare(NewSelector(view), test.requestCount, ids.NodeAlias(test.unvettedCount)); math.Abs(
			share/test.expected-1,
		) > 0.1 {
			t.Errorf("%+v: unvetted share is %.4f", test, share)
		}
	}
}

func TestMoreNodesInOneSubnetAttractNoMorePieces(t *testing.T) {
	view := newView(1999, 7, func(index int, node *fleet.Node) {
		if index < 1000 {
			node.Subnet = 0
		}
	})
	if share := measureShare(NewSelector(view), 80, 1000); share < 0.0007 || share > 0.0013 {
		t.Fatalf("1 of 1,000 subnets received %.4f of the pieces, expected 0.001", share)
	}
}

func TestRotatingSubsetIsAPrefixOfTheRing(t *testing.T) {
	selector := NewSelector(newView(5000, 7, nil))
	expected := selector.ListRing(3, 0.7)
	for _, size := range []int{0, 1, 96, 2048, 4999, 5000} {
		actual := selector.NewRotatingSubset(size, 3, 0.7).ListRing(3, 0.7)
		if !slices.Equal(actual, expected[:size]) {
			t.Errorf("the subset has %d nodes, expected the first %d of the ring", len(actual), size)
		}
	}
}

func TestRotatingSubsetChangesSlowly(t *testing.T) {
	selector := NewSelector(newView(10_000, 7, nil))
	subset := selector.NewRotatingSubset(2000, 7, 0.95)
	members := map[*fleet.Node]bool{}
	for _, node := range subset.nodes {
		members[node] = true
	}
	for _, node := range subset.SelectNodes(Request{Count: ids.TotalPieces}, newRandom()) {
		if !members[node] {
			t.Fatalf("node %d is outside a subset that has room", node.Alias)
		}
	}
	added := slices.DeleteFunc(
		selector.NewRotatingSubset(2000, 7, 1.01).nodes, func(node *fleet.Node) bool { return members[node] },
	)
	if len(added) < 500 || len(added) > 700 {
		t.Fatalf("0.06 revolutions exchanged %d of 10,000 nodes, expected about 600", len(added))
	}
}

// Each repair batch takes a small subset with its own seed.
func TestLargeSubnetReceivesTheShareOfOneNodeFromRandomSubsets(t *testing.T) {
	const subnetCount, largeSubnetSize, subsetCount, pieceCount = 960, 20, 6000, 32
	view := newView(subnetCount+largeSubnetSize-1, 7, func(index int, node *fleet.Node) {
		node.Subnet = fleet.SubnetID(max(index-largeSubnetSize+1, 0))
	})
	selector, random := NewSelector(view), newRandom()
	receivedCount, receivers := 0, map[ids.NodeAlias]bool{}
	for range subsetCount {
		for _, node := range selector.NewRandomSubset(96, random.Uint64()).SelectNodes(Request{Count: pieceCount}, random) {
			if node.Subnet == 0 {
				receivedCount++
				receivers[node.Alias] = true
			}
		}
	}
	// The bounds are 4 standard deviations from the expected 200.
	if receivedCount < 144 || receivedCount > 256 || len(receivers) != largeSubnetSize {
		t.Fatalf("%d nodes of the large subnet received %d pieces, expected %d nodes and about %d pieces",
			len(receivers), receivedCount, largeSubnetSize, subsetCount*pieceCount/subnetCount)
	}
}

func TestSubsetsOfDifferentSeedsCoverTheFleetEvenly(t *testing.T) {
	const nodeCount, subsetSize, expectedCount = 960, 96, 400
	selector, random := NewSelector(newView(nodeCount, 7, nil)), newRandom()
	counts := make([]int, nodeCount)
	for range expectedCount * nodeCount / subsetSize {
		for _, node := range selector.NewRandomSubset(subsetSize, random.Uint64()).nodes {
			counts[node.Alias-1]++
		}
	}
	// The bounds are 5 standard deviations from expectedCount.
	if minCount, maxCount := slices.Min(counts), slices.Max(counts); minCount < 305 || maxCount > 495 {
		t.Fatalf("the nodes were in %d to %d subsets, expected about %d", minCount, maxCount, expectedCount)
	}
}

func BenchmarkSelectNodes(b *testing.B) {
	for _, test := range []struct{ nodeCount, holderCount int }{{100, 0}, {400, 0}, {20_000, 0}, {20_000, 50}, {100_000, 0}} {
		b.Run(fmt.Sprintf("nodes=%d/holders=%d", test.nodeCount, test.holderCount), func(b *testing.B) {
			selector, random := NewSelector(newView(test.nodeCount, 7, nil)), newRandom()
			request := Request{Count: ids.TotalPieces - test.holderCount}
			for _, node := range selector.SelectNodes(Request{Count: test.holderCount}, random) {
				request.Holders = append(request.Holders, node.Alias)
			}
			b.ReportAllocs()
			for b.Loop() {
				selector.SelectNodes(request, random)
			}
		})
	}
}

func BenchmarkBuildSelector(b *testing.B) {
	view := newView(20_000, 7, nil)
	selector := NewSelector(view)
	for name, build := range map[string]func() *Selector{
		"fleet":    func() *Selector { return NewSelector(view) },
		"rotating": func() *Selector { return selector.NewRotatingSubset(8192, 1, 0.5) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				build()
			}
		})
	}
}
