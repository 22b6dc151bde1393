package ranking

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

var factChoices = []fleet.Facts{
	fleet.Offline, offlineBeyondGrace, vanished, fleet.Exiting, fleet.Exiting | fleet.Offline,
	fleet.Exiting | vanished, fleet.Suspended, fleet.Disqualified, fleet.Contained, fleet.Full,
}

// drawSegment returns a fleet in which each kind of failure domain may bind, and random slots on it.
func drawSegment(random *rand.Rand) (fleet.View, *record.Slots) {
	const regionSize = 100
	regionCount := 1 + random.IntN(8)
	subnetCount := 1 << (6 + random.IntN(20))
	ownerCount := 1 + random.IntN(2)*random.IntN(30)
	faultyFraction := random.Float64() * 0.7
	view := fleettest.ModifyNodes(fleettest.NewEvenView(regionCount, regionSize), func(node *fleet.Node) {
		node.Subnet = fleet.SubnetID(random.IntN(subnetCount))
		node.Owner = fleet.OwnerID(random.IntN(ownerCount))
		if random.Float64() < faultyFraction {
			node.Facts = factChoices[random.IntN(len(factChoices))]
		}
	})
	slots := &record.Slots{}
	// Alias 0 is an empty slot, and the last alias is unknown.
	for number, alias := range random.Perm(regionCount*regionSize + 2)[:30+random.IntN(51)] {
		slots[number] = record.Slot{Alias: ids.NodeAlias(alias), Lost: alias != 0 && random.IntN(20) == 0}
	}
	return view, slots
}

// countSlotBySlot is the reference for counter.countSlots, except for the kept slots.
func countSlotBySlot(view fleet.View, rules placement.Rules, slots *record.Slots) (counts Counts) {
	add := func(field *int, holds bool) {
		if holds {
			*field++
		}
	}
	occupancy := rules.NewOccupancy()
	regionCounts := map[fleet.RegionID]int{100: 0, 101: 0}
	for _, slot := range slots {
		state := occupancy.AddSlot(view.Nodes, slot.Alias, slot.Lost)
		if state == placement.SlotHealthy {
			counts.Health++
			regionCounts[view.Nodes.GetNode(slot.Alias).Region]++
		}
		facts := view.Nodes.GetFacts(slot.Alias)
		isOnline := !facts.HasAny(fleet.Offline)
		add(&counts.Excess, state == placement.SlotExcess)
		add(&counts.Offline, !slot.Lost && view.Nodes.GetNode(slot.Alias) != nil && facts.IsOnlyOffline())
		add(&counts.Retrievable, !slot.Lost && isOnline && !facts.HasAny(fleet.Suspended|fleet.Disqualified))
		add(&counts.Reachable, isOnline)
		add(&counts.Exiting, facts.HasAny(fleet.Exiting))
		add(&counts.Movable, facts.HasAny(fleet.Exiting) && facts != fleet.Exiting|fleet.Offline)
		add(&counts.Copyable, !slot.Lost && facts == fleet.Exiting)
	}
	countReturning := func(facts fleet.Facts) (count int) {
		for _, slot := range slots {
			node := view.Nodes.GetNode(slot.Alias)
			if node == nil || slot.Lost || node.Facts != facts {
				continue
			}
			returned := *node
			returned.Alias += record.MaxAlias / 2 // The occupancy already lists the offline node.
			if occupancy.CheckRoom(&returned) == nil {
				occupancy.AddHolder(&returned)
				count++
			}
		}
		return count
	}
	counts.WithinGrace = countReturning(fleet.Offline)
	counts.WithinBackgroundGrace = counts.WithinGrace + countReturning(offlineBeyondGrace)
	ascending := slices.Sorted(maps.Values(regionCounts))
	counts.WithoutTwoRegions = counts.Health - ascending[len(ascending)-1] - ascending[len(ascending)-2]
	return counts
}

func TestCountsMatchTheOccupancy(t *testing.T) {
	for seed := range uint64(1000) {
		view, slots := drawSegment(rand.New(rand.NewPCG(seed, 0)))
		actual := NewAssessor(view).AssessSlots(slots, 0).Counts
		rules := placement.NewRules(view)
		expected := countSlotBySlot(view, rules, slots)
		returnedRules := placement.NewRules(fleettest.ModifyNodes(view, func(node *fleet.Node) {
			if node.Facts == fleet.Offline || node.Facts == offlineBeyondGrace {
				node.Facts = 0
			}
		}))
		if expected.Health < 60 && returnedRules.OwnerCap > rules.OwnerCap {
			rules.OwnerCap = returnedRules.OwnerCap
			returned := countSlotBySlot(view, rules, slots)
			expected.WithinGrace = max(expected.WithinGrace, returned.WithinGrace)
			expected.WithinBackgroundGrace = max(expected.WithinBackgroundGrace, returned.WithinBackgroundGrace)
		}
		expected.Kept = actual.Kept
		expected.KeptForRegion = actual.KeptForRegion
		if actual != expected {
			t.Fatalf("seed %d: counts are %+v, expected %+v", seed, actual, expected)
		}
	}
}

// executePlan gives the slots of plan the targets that a worker would select, and returns their number.
func executePlan(view fleet.View, slots *record.Slots, plan Plan, random *rand.Rand) int {
	var holders record.Holders
	slots.ReadHolders(&holders)
	targets := plan.Targets
	if targets == nil {
		targets = placement.NewSelector(view).SelectNodes(placement.Request{
			Count: len(plan.Slots), Purpose: plan.Purpose,
			Holders: holders.GetAliases(), Excluded: holders.GetLostAliases(),
		}, random)
	}
	for index, target := range targets {
		slot := &slots[plan.Slots[index]]
		*slot = record.Slot{Alias: target.Alias, Generation: slot.Generation + 1}
	}
	return len(targets)
}

func TestEveryWriteOfAPlanAddsAPiece(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		view, slots := drawSegment(random)
		assessor := NewAssessor(view)
		plan := assessor.PlanSlots(slots, 0)
		if len(plan.Slots) != plan.WriteCount || plan.WriteCount < plan.MinTargetCount {
			t.Fatalf("seed %d: the slots of plan %+v differ from its counts", seed, plan)
		}
		writeCount := executePlan(view, slots, plan, random)
		after := assessor.AssessSlots(slots, 0).Counts
		gain := after.Health - plan.Counts.Health
		if plan.Purpose >= placement.ForUrgentRepair {
			gain += max(after.Excess-plan.Counts.Excess, 0)
		}
		if gain != writeCount {
			t.Fatalf("seed %d: %d writes of plan %+v gave %+v", seed, writeCount, plan, after)
		}
	}
}

func TestRepairSettlesAfterNewNodesLowerTheOwnerCap(t *testing.T) {
	const ownedCount = 60
	view := fleettest.ModifyNodes(fleettest.NewView(100), func(node *fleet.Node) {
		if node.Alias <= ownedCount {
			node.Region = fleet.RegionID((node.Alias - 1) / 20)
			node.Owner = fleet.OwnerID(1 + node.Alias%5)
		}
	})
	assessor := NewAssessor(view)
	slots := newSlots(ownedCount)
	executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	if health := assessor.AssessSlots(slots, 0).Counts.Health; health < assessor.BackgroundThreshold {
		t.Errorf("the repair left health %d under %+v, expected at least 60", health, assessor.GetRules())
	}
}
