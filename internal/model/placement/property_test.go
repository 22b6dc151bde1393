package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// drawNodes returns nodes with the aliases from 1, in domains of uneven sizes.
func drawNodes(t *rapid.T, minCount, maxCount, maxDomainCount int, sharesSubnets bool) []*fleet.Node {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	regionCount := rapid.IntRange(1, maxDomainCount).Draw(t, "regionCount")
	ownerCount := rapid.IntRange(1, maxDomainCount).Draw(t, "ownerCount")
	nodes := make([]*fleet.Node, minCount+random.IntN(maxCount-minCount+1))
	for index := range nodes {
		nodes[index] = &fleet.Node{
			Alias: ids.NodeAlias(index + 1), Subnet: fleet.SubnetID(index + 1),
			Region: fleet.RegionID(random.IntN(1 + random.IntN(regionCount))),
			Owner:  fleet.OwnerID(ownerCount - 1 - random.IntN(1+random.IntN(ownerCount))),
			Facts:  fleet.Unvetted * fleet.Facts(random.IntN(2)),
		}
		if sharesSubnets {
			nodes[index].Subnet = fleet.SubnetID(random.IntN(2 * len(nodes)))
		}
	}
	return nodes
}

func newViewOf(nodes []*fleet.Node) fleet.View {
	var rows []fleet.Node
	for _, node := range nodes {
		rows = append(rows, *node)
	}
	return fleet.View{Nodes: new(fleet.Table).WithChanges(1, rows)}
}

func newLayoutOf(goals Goals, nodes []*fleet.Node) *Layout {
	layout := goals.NewLayout()
	for _, node := range nodes {
		layout.AddHolder(node)
	}
	return &layout
}

func newGoalsWithCaps(caps Caps) Goals {
	return Goals{
		Caps: caps, HealthCaps: caps, Failures: RegionFailure | OwnerFailure | UnvettedFailure, DistinctSubnets: true,
		Threshold: 52, SettledHealth: 60, RequiredCount: ids.RequiredPieces, PreferredCount: ids.MinimumCommitPieces,
	}
}

func drawGoals(t *rapid.T) Goals {
	return newGoalsWithCaps(Caps{rapid.IntRange(1, 40).Draw(t, "regionCap"), rapid.IntRange(1, 40).Draw(t, "ownerCap")})
}

// layoutResults has every result of a Layout.
type layoutResults struct {
	Survival
	health  int
	deficit deficit
}

func getResults(layout *Layout) layoutResults {
	return layoutResults{layout.GetSurvival(), layout.GetHealth(layout.goals.Caps), layout.getDeficit()}
}

func countSubnetsWithout(nodes []*fleet.Node, isLost func(*fleet.Node) bool) int {
	subnets := map[fleet.SubnetID]bool{}
	for _, node := range nodes {
		if !isLost(node) {
			subnets[node.Subnet] = true
		}
	}
	return len(subnets)
}

func TestSurvivalMatchesEveryFailure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t, 0, ids.TotalPieces, 9, true)
		total := countSubnetsWithout(nodes, func(*fleet.Node) bool { return false })
		expected := Survival{Total: total, WithoutRegion: total, WithoutOwner: total}
		expected.WithoutUnvetted = countSubnetsWithout(nodes, func(node *fleet.Node) bool { return node.Facts != 0 })
		for _, lost := range nodes {
			expected.WithoutRegion = min(expected.WithoutRegion,
				countSubnetsWithout(nodes, func(node *fleet.Node) bool { return node.Region == lost.Region }))
			expected.WithoutOwner = min(expected.WithoutOwner, countSubnetsWithout(nodes, func(node *fleet.Node) bool {
				return node.Owner == lost.Owner && lost.Owner != fleet.NoOwner
			}))
		}
		actual := newLayoutOf(drawGoals(t), nodes).GetSurvival()
		expected.WithoutTwoRegions = actual.WithoutTwoRegions
		if actual != expected {
			t.Fatalf("the survival is %+v, expected %+v", actual, expected)
		}
	})
}

// It implies that a safe segment keeps what the least safe one within the caps keeps, whatever fails.
func TestHealthBoundsTheLossOfAnyRegionsOrOwners(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const domainCount = 8
		nodes := drawNodes(t, 0, ids.TotalPieces, domainCount, false)
		goals := drawGoals(t)
		expectedHealth := len(nodes)
		expectedWithoutTwo := len(nodes)
		for lostSet := range uint(1) << domainCount {
			lostCount := 0
			for domain := range domainCount {
				lostCount += int(lostSet >> domain & 1)
			}
			withoutRegions := countSubnetsWithout(nodes, func(node *fleet.Node) bool { return lostSet>>node.Region&1 != 0 })
			withoutOwners := countSubnetsWithout(nodes, func(node *fleet.Node) bool {
				return node.Owner != fleet.NoOwner && lostSet>>node.Owner&1 != 0
			})
			expectedHealth = min(expectedHealth, withoutRegions+lostCount*goals.Caps.Region, withoutOwners+lostCount*goals.Caps.Owner)
			if lostCount == 2 {
				expectedWithoutTwo = min(expectedWithoutTwo, withoutRegions)
			}
		}
		actual := getResults(newLayoutOf(goals, nodes))
		if actual.health != expectedHealth || actual.WithoutTwoRegions != expectedWithoutTwo {
			t.Fatalf("the results are %+v, expected health %d and %d without two regions", actual, expectedHealth, expectedWithoutTwo)
		}
	})
}

func TestLayoutDependsOnlyOnItsHolders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t, 1, maxHolderCount, 9, true)
		goals := drawGoals(t)
		keptCount := rapid.IntRange(0, len(nodes)).Draw(t, "keptCount")
		layout := newLayoutOf(goals, rapid.Permutation(nodes).Draw(t, "order"))
		for _, node := range nodes[keptCount:] {
			layout.RemoveHolder(node)
		}
		if actual, expected := getResults(layout), getResults(newLayoutOf(goals, nodes[:keptCount])); actual != expected {
			t.Fatalf("the results are %+v, expected %+v", actual, expected)
		}
	})
}

func TestAnotherHolderLowersNoCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := newLayoutOf(drawGoals(t), nil)
		for _, node := range drawNodes(t, 1, ids.TotalPieces, 9, true) {
			before := getResults(layout)
			layout.AddHolder(node)
			after := getResults(layout)
			if after.Total < before.Total || after.WithoutRegion < before.WithoutRegion ||
				after.WithoutTwoRegions < before.WithoutTwoRegions || after.WithoutOwner < before.WithoutOwner ||
				after.WithoutUnvetted < before.WithoutUnvetted || after.health < before.health || after.health > before.health+1 {
				t.Fatalf("holder %+v changed %+v to %+v", node, before, after)
			}
		}
	})
}

// The planner is a local search. It meets only its first goal exactly, and only if no subnet spans other domains.
func TestPlannerSurvivesWhatAnyPlacementOfASmallCodeSurvives(t *testing.T) {
	const pieceCount = 7
	var feasibleCount, suboptimalCount, caseCount int
	rapid.Check(t, func(t *rapid.T) {
		sharesSubnets := rapid.Bool().Draw(t, "sharesSubnets")
		nodes := drawNodes(t, pieceCount+1, 13, 5, sharesSubnets)
		goals := newGoalsWithCaps(Caps{rapid.IntRange(2, 7).Draw(t, "regionCap"), rapid.IntRange(2, 7).Draw(t, "ownerCap")})
		goals.RequiredCount = 3
		goals.PreferredCount = 4
		goals.SettledHealth = 5
		selector := NewSelector(newViewOf(nodes)).WithGoals(goals)
		planned := newLayoutOf(goals, selector.SelectNodes(Request{Count: pieceCount, Purpose: ForExit}, newRandom()))
		best := findBestLayout(goals, nodes, pieceCount)
		if planned.pieceCount != best.pieceCount {
			t.Fatalf("the planner placed %d pieces, expected %d", planned.pieceCount, best.pieceCount)
		}
		caseCount++
		if planned.getDeficit() > best.getDeficit() {
			suboptimalCount++
		}
		if sharesSubnets || best.ListFatalFailures() != 0 {
			return
		}
		feasibleCount++
		if planned.ListFatalFailures() != 0 {
			t.Fatalf("the planner reached %+v, expected the survival of %+v", planned.GetSurvival(), best.GetSurvival())
		}
	})
	t.Logf("%d of %d cases are feasible, and %d results are not optimal", feasibleCount, caseCount, suboptimalCount)
}

// findBestLayout tries every set of up to pieceCount nodes in distinct subnets, and prefers larger ones.
func findBestLayout(goals Goals, nodes []*fleet.Node, pieceCount int) *Layout {
	layout := newLayoutOf(goals, nil)
	best := *layout
	var visit func(remaining []*fleet.Node)
	visit = func(remaining []*fleet.Node) {
		if layout.pieceCount > best.pieceCount || (layout.pieceCount == best.pieceCount && layout.getDeficit() < best.getDeficit()) {
			best = *layout
		}
		for index, node := range remaining {
			if layout.pieceCount < pieceCount && layout.HasRoom(node) {
				layout.AddHolder(node)
				visit(remaining[index+1:])
				layout.RemoveHolder(node)
			}
		}
	}
	visit(nodes)
	return &best
}

// A stale or faulty worker may propose any move.
func TestAcceptedMovesTerminateAndDoNoHarm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t, 100, 200, 9, true)
		goals := drawGoals(t)
		goals.VettingSlotCount = rapid.IntRange(0, 50).Draw(t, "vettingSlotCount")
		holderCount := rapid.IntRange(ids.RequiredPieces, ids.TotalPieces).Draw(t, "holderCount")
		layout := newLayoutOf(goals, nodes[:holderCount])
		first := getResults(layout)
		firstFailures := layout.ListFatalFailures()
		seenHolders := map[string]bool{}
		random := newRandom()
		for range 3000 {
			source, target := random.IntN(holderCount), holderCount+random.IntN(len(nodes)-holderCount)
			if !layout.MovePiece(nodes[source], nodes[target]) {
				continue
			}
			nodes[source], nodes[target] = nodes[target], nodes[source]
			key := fmt.Sprint(slices.Sorted(slices.Values(listAliases(nodes[:holderCount]))))
			if seenHolders[key] {
				t.Fatalf("the moves returned to the holders %s", key)
			}
			seenHolders[key] = true
		}
		last := newLayoutOf(goals, nodes[:holderCount])
		results := getResults(last)
		if results != getResults(layout) || results.Total < first.Total || results.health < min(first.health, goals.Threshold) ||
			last.ListFatalFailures().HasAny(^firstFailures) {
			t.Fatalf("the moves changed %+v to %+v", first, results)
		}
	})
}

func retainCaps(t *rapid.T, view fleet.View, now time.Time) fleet.View {
	retained := RetainCaps(FindMemberCaps(view), view.Settings, now)
	var err error
	view.Settings, err = view.Settings.WithOverrides(map[string]string{settings.PlacementRetainedCaps.GetName(): retained.String()})
	if err != nil {
		t.Fatalf("WithOverrides returned %v for %+v", err, retained)
	}
	return view
}

func TestJoinsLowerNoHealthUntilTheRebalancePeriodEnds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t, 40, 300, 7, true)
		start := time.Unix(1e9, 0)
		view := retainCaps(t, newViewOf(nodes), start)
		before := NewGoals(view)
		for _, node := range drawNodes(t, 1, 300, 20, false) {
			node.Alias += ids.NodeAlias(1000)
			node.Subnet += 1000
			nodes = append(nodes, node)
		}
		view.Nodes = newViewOf(nodes).Nodes
		for _, elapsed := range []time.Duration{0, RebalancePeriod - time.Second, RebalancePeriod} {
			if caps := NewGoals(view).HealthCaps; caps.Region < before.HealthCaps.Region || caps.Owner < before.HealthCaps.Owner {
				t.Fatalf("the caps are %+v before %s, expected at least %+v", caps, elapsed, before.HealthCaps)
			}
			view = retainCaps(t, view, start.Add(elapsed))
		}
		if after := NewGoals(view); after.HealthCaps != after.Caps {
			t.Fatalf("the goals after the period are %+v, expected equal caps", after)
		}
	})
}

func TestOutageLowersNoCapAndRetainsNone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t, 40, 300, 9, true)
		before := NewGoals(newViewOf(nodes))
		memberCaps := FindMemberCaps(newViewOf(nodes))
		lostRegion := fleet.RegionID(rapid.IntRange(0, 2).Draw(t, "lostRegion"))
		for _, node := range nodes {
			if node.Region == lostRegion || node.Alias%10 == 0 {
				node.Facts |= fleet.OfflineBeyondEveryGrace &^ fleet.OfflineBeyondRetention
			}
		}
		after := NewGoals(newViewOf(nodes))
		if after.Caps.raiseTo(memberCaps) != after.Caps || after.Failures != before.Failures {
			t.Fatalf("the outage changed %+v to %+v", before, after)
		}
		if actual := FindMemberCaps(newViewOf(nodes)); actual != memberCaps {
			t.Fatalf("the outage changed the members' caps from %+v to %+v", memberCaps, actual)
		}
	})
}
