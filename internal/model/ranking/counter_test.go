package ranking

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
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

// countSlotBySlot is the reference for counter.countAliases, except for the kept slots and minSurvivors.
func countSlotBySlot(view fleet.View, goals placement.Goals, slots *record.Slots) (counts Counts, survivorCount int) {
	add := func(field *int, holds bool) {
		if holds {
			*field++
		}
	}
	for _, slot := range slots {
		facts := view.Nodes.GetFacts(slot.Alias)
		isOnline := !facts.HasAny(fleet.Offline)
		add(&counts.Excess, slot.IsOnHealthyNode(view.Nodes))
		add(&counts.Offline, !slot.Lost && view.Nodes.GetNode(slot.Alias) != nil && facts.IsOnlyOffline())
		add(&counts.Retrievable, !slot.Lost && isOnline && !facts.HasAny(fleet.Suspended|fleet.Disqualified))
		add(&counts.Reachable, isOnline)
		add(&counts.Exiting, facts.HasAny(fleet.Exiting))
		add(&counts.Movable, facts.HasAny(fleet.Exiting) && facts != fleet.Exiting|fleet.Offline)
		add(&counts.keptForExit, !slot.Lost && facts == fleet.Exiting|fleet.Offline)
		add(&counts.Copyable, !slot.Lost && facts == fleet.Exiting)
	}
	layout := goals.NewLayout()
	addHolders := func(includes func(fleet.Facts) bool) {
		for _, slot := range slots {
			if node := view.Nodes.GetNode(slot.Alias); node != nil && !slot.Lost && includes(node.Facts) {
				layout.AddHolder(node)
			}
		}
	}
	addHolders(fleet.Facts.IsHealthy)
	counts.Health = layout.GetHealth(goals.HealthCaps)
	counts.Excess -= counts.Health
	counts.goalHealth = layout.GetHealth(goals.Caps)
	counts.WithoutTwoRegions = layout.GetSurvival().WithoutTwoRegions
	survivorCount = layout.GetSurvival().CountSurvivors(goals.Failures)
	addHolders(func(facts fleet.Facts) bool { return facts == fleet.Offline })
	counts.WithinGrace = layout.GetHealth(goals.HealthCaps) - counts.Health
	addHolders(func(facts fleet.Facts) bool {
		return facts == offlineBeyondGrace || facts == fleet.Exiting|fleet.Offline
	})
	counts.backgroundHealth = layout.GetHealth(goals.Caps)
	return counts, survivorCount
}

func TestCountsMatchTheLayout(t *testing.T) {
	for seed := range uint64(1000) {
		view, slots := drawSegment(rand.New(rand.NewPCG(seed, 0)))
		if seed%2 == 0 {
			view = withSetting(t, view, "placement.retained_caps", "20,8")
		}
		assessor := NewAssessor(view)
		actual := assessor.AssessSlots(slots, 0).Counts
		expected, survivorCount := countSlotBySlot(view, assessor.GetGoals(), slots)
		expected.exceedsSharedDomain = actual.exceedsSharedDomain
		expected.Kept = actual.Kept
		expected.KeptForRegion = actual.KeptForRegion
		expected.minSurvivors = min(actual.minSurvivors, survivorCount)
		if actual != expected {
			t.Fatalf("seed %d: counts are %+v, expected %+v", seed, actual, expected)
		}
	}
}

func withSetting(t *testing.T, view fleet.View, name, value string) fleet.View {
	t.Helper()
	var err error
	view.Settings, err = view.Settings.WithOverrides(map[string]string{name: value})
	testcheck.RequireNoError(t, err)
	return view
}

// executePlan gives the slots of plan the targets that a worker would select, and returns their number.
func executePlan(view fleet.View, slots *record.Slots, plan Plan, random *rand.Rand) int {
	writeCount := 0
	for index, target := range plan.SelectTargets(slots, placement.NewSelector(view), random) {
		if target != nil {
			slot := &slots[plan.Slots[index]]
			*slot = record.Slot{Alias: target.Alias, Generation: slot.Generation + 1}
			writeCount++
		}
	}
	return writeCount
}

func TestJobsOfASegmentLoseNoPieceAndEnd(t *testing.T) {
	const maxJobCount = 4
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1))
		view, slots := drawSegment(random)
		assessor := NewAssessor(view)
		plan := assessor.PlanSlots(slots, 0)
		if assessment := assessor.AssessSlots(slots, 0); assessment.Action.IsQueued() != plan.Action.IsQueued() {
			t.Fatalf("the checker has %+v, expected the need for work of the worker's %+v", assessment, plan)
		}
		for jobCount := 0; plan.Action.IsQueued(); jobCount++ {
			if jobCount == maxJobCount || len(plan.Slots) != plan.WriteCount || plan.WriteCount < plan.MinTargetCount {
				t.Fatalf("job %d has the plan %+v, expected one of at most %d with its counts", jobCount, plan, maxJobCount)
			}
			before := plan
			writeCount := executePlan(view, slots, plan, random)
			plan = assessor.PlanSlots(slots, 0)
			if writeCount < before.MinTargetCount || plan.Counts.Health < min(before.Counts.Health, assessor.Threshold) ||
				plan.Counts.Health+plan.Counts.Excess < before.Counts.Health+before.Counts.Excess {
				t.Fatalf("%d writes of plan %+v gave %+v", writeCount, before, plan.Counts)
			}
		}
	})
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
		t.Errorf("the repair left health %d under %+v, expected at least 60", health, assessor.GetGoals())
	}
}
