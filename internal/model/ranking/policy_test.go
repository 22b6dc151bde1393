package ranking

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	offlineBeyondGrace = fleet.Offline | fleet.OfflineBeyondGrace
	vanished           = fleet.OfflineBeyondEveryGrace
)

// newSlots returns slots on the aliases from 1 to holderCount.
func newSlots(holderCount int) *record.Slots {
	slots := &record.Slots{}
	for number := range holderCount {
		slots[number].Alias = ids.NodeAlias(number + 1)
	}
	return slots
}

// segmentState is a segment on the first holderCount of 140 nodes in 7 regions.
type segmentState struct {
	holderCount int
	// The first faultyCount holders have facts.
	faultyCount ids.NodeAlias
	facts       fleet.Facts
	// The first lostCount slots are lost.
	lostCount int
	// The last fullCount nodes are full.
	fullCount ids.NodeAlias
	flags     record.Flags
}

func (state segmentState) planJob() Plan {
	view := fleettest.SetFacts(fleettest.NewEvenView(7, 20), 141-state.fullCount, 140, fleet.Full)
	slots := newSlots(state.holderCount)
	for number := range state.lostCount {
		slots[number].Lost = true
	}
	return NewAssessor(fleettest.SetFacts(view, 1, state.faultyCount, state.facts)).PlanSlots(slots, state.flags)
}

type work struct {
	action     Action
	rank       Rank
	writeCount int
}

func TestWorkOfASegment(t *testing.T) {
	const unsampled = fleet.Exiting | fleet.AwaitsSample
	const exitingOffline = fleet.Exiting | fleet.Offline
	const onlyKept = vanished &^ fleet.OfflineBeyondRetention
	const inconsistent = record.InconsistentCoding
	none, wait := work{}, work{action: ActionWait}
	moveOne := work{ActionMove, RankMove, 1}
	for name, test := range map[string]struct {
		state    segmentState
		expected work
	}{
		"at the background threshold":    {segmentState{60, 0, 0, 0, 0, 0}, none},
		"below the background threshold": {segmentState{59, 0, 0, 0, 0, 0}, work{ActionRepair, 59, 21}},
		"within the background grace":    {segmentState{60, 8, offlineBeyondGrace, 0, 0, 0}, none},
		"beyond the background grace":    {segmentState{60, 8, vanished, 0, 0, 0}, work{ActionRepair, 52, 28}},
		"injured, with kept slots":       {segmentState{60, 9, offlineBeyondGrace, 0, 0, 0}, work{ActionRepair, 51, 20}},
		"too many slots to keep":         {segmentState{80, 30, offlineBeyondGrace, 0, 0, 0}, work{ActionRepair, 50, 10}},
		"grace covers the deficit":       {segmentState{60, 19, fleet.Offline, 0, 0, 0}, none},
		"urgent ignores the grace":       {segmentState{60, 20, fleet.Offline, 0, 0, 0}, work{ActionRepair, 40, 20}},
		"kept slots leave one to fill":   {segmentState{79, 20, onlyKept, 0, 0, 0}, work{ActionRepair, 59, 1}},
		"kept slots leave too few":       {segmentState{80, 21, onlyKept, 0, 0, 0}, work{ActionRepair, 59, 1}},

		"too few reachable holders": {segmentState{60, 32, fleet.Offline, 0, 0, 0}, wait},
		"a lost slot":               {segmentState{29, 0, 0, 1, 0, 0}, work{ActionSalvage, RankSalvage, 52}},
		"wiped nodes":               {segmentState{52, 24, fleet.Suspended, 0, 0, 0}, work{ActionSalvage, 28, 52}},
		"fewer wiped nodes":         {segmentState{52, 23, fleet.Suspended, 0, 0, 0}, work{ActionRepair, 29, 51}},

		"no target":                    {segmentState{50, 0, 0, 0, 90, 0}, wait},
		"too few targets":              {segmentState{45, 0, 0, 0, 90, 0}, wait},
		"few targets that make safe":   {segmentState{50, 0, 0, 0, 88, 0}, work{ActionRepair, 50, 30}},
		"urgent with one target":       {segmentState{40, 0, 0, 0, 99, 0}, work{ActionRepair, 40, 40}},
		"background with five targets": {segmentState{55, 0, 0, 0, 80, 0}, none},

		"exit at full health":             {segmentState{80, 1, fleet.Exiting, 0, 0, 0}, moveOne},
		"exit without its sample":         {segmentState{80, 1, unsampled, 0, 0, 0}, work{}},
		"unsampled exit at health 60":     {segmentState{60, 1, unsampled, 0, 0, 0}, work{}},
		"urgent with an unsampled exit":   {segmentState{36, 1, unsampled, 0, 0, 0}, work{ActionRepair, 35, 44}},
		"exit with background repair":     {segmentState{55, 1, fleet.Exiting, 0, 0, 0}, work{ActionRepair, RankMove, 26}},
		"exit that restores health 60":    {segmentState{60, 1, fleet.Exiting, 0, 0, 0}, moveOne},
		"exit with five targets":          {segmentState{55, 1, fleet.Exiting, 0, 80, 0}, moveOne},
		"exit of an injured segment":      {segmentState{52, 1, fleet.Exiting, 0, 0, 0}, work{ActionRepair, 51, 29}},
		"exit with one target":            {segmentState{45, 1, fleet.Exiting, 0, 94, 0}, moveOne},
		"exit within the grace":           {segmentState{80, 1, exitingOffline, 0, 0, 0}, none},
		"exit beyond the grace":           {segmentState{80, 1, exitingOffline | offlineBeyondGrace, 0, 0, 0}, moveOne},
		"background with an offline exit": {segmentState{55, 1, exitingOffline, 0, 0, 0}, work{ActionRepair, 54, 25}},
		"salvage with an exit":            {segmentState{30, 3, fleet.Exiting, 2, 0, 0}, work{ActionSalvage, RankSalvage, 53}},

		"unrecoverable with an exit":    {segmentState{21, 2, fleet.Exiting, 1, 0, 0}, moveOne},
		"inconsistent":                  {segmentState{51, 0, 0, 0, 0, inconsistent}, work{ActionSalvage, RankSalvage, 29}},
		"inconsistent with an exit":     {segmentState{52, 1, fleet.Exiting, 0, 0, inconsistent}, work{ActionSalvage, RankSalvage, 29}},
		"inconsistent with a lost exit": {segmentState{80, 1, fleet.Exiting, 1, 0, inconsistent}, work{ActionSalvage, RankSalvage, 1}},
	} {
		plan := test.state.planJob()
		if actual := (work{plan.Action, plan.Rank, len(plan.Slots)}); actual != test.expected {
			t.Errorf("%s: the work is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestSlotsOfAnOfflineRegionStayListed(t *testing.T) {
	online := fleettest.NewEvenView(7, 20)
	outage := fleettest.ModifyNodes(online, func(node *fleet.Node) {
		if node.Region == 0 {
			node.Facts = vanished
		}
	})
	slots := newSlots(56)
	writeCount := executePlan(outage, slots, NewAssessor(outage).PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
	if health := NewAssessor(online).AssessSlots(slots, 0).Counts.Health; writeCount != 24 || health != 80 {
		t.Fatalf("%d writes gave health %d after the region's return, expected 24 and 80", writeCount, health)
	}
}

func TestLowHealthFromAChangeOfTopologyIsUrgent(t *testing.T) {
	for name, merge := range map[string]func(node *fleet.Node){
		"region": func(node *fleet.Node) { node.Region = 0 },
		"subnet": func(node *fleet.Node) { node.Subnet = 1 },
		"owner":  func(node *fleet.Node) { node.Owner = 1 },
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 30), func(node *fleet.Node) {
			if node.Alias <= 60 {
				merge(node)
			}
		})
		assessor := NewAssessor(view)
		slots := newSlots(ids.TotalPieces)
		plan := assessor.PlanSlots(slots, 0)
		if plan.Counts.Health > 40 || plan.Counts.Retrievable != 80 || plan.Priority != PriorityUrgent ||
			int(plan.Rank) != plan.Counts.Health {
			t.Errorf("%s: the plan is %+v, expected 80 retrievable, and urgency with a low health as the rank", name, plan)
		}
		executePlan(view, slots, plan, rand.New(rand.NewPCG(1, 1)))
		counts := assessor.AssessSlots(slots, 0).Counts
		if counts.Health != ids.TotalPieces || counts.WithoutTwoRegions < placement.GuaranteedPieceCount {
			t.Errorf("%s: counts after the repair are %+v, expected health 80 within the guarantee", name, counts)
		}
	}
}

func TestScarceSpaceLowersTheRestoredHealth(t *testing.T) {
	const capacity = 1e12
	for _, test := range []struct {
		usedFraction  float64
		lostNodeCount ids.NodeAlias
		// backlogBytes is the size of one piece of every injured segment.
		backlogBytes   float64
		expectedHealth int
	}{
		{0.5, 20, 1e12, 80}, {0.5, 20, 2e12, 60}, {0.88, 0, 0, 80}, {0.88, 20, 0, 60}, {0.92, 0, 0, 60},
		{0.88, 20, 1e12, 55}, {0.88, 20, 9e12, 52},
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
			usedBytes := int64(test.usedFraction * capacity)
			node.Space = fleet.Space{FreeBytes: capacity - usedBytes, UsedBytes: usedBytes}
			if node.Alias == 140 {
				node.Space.FreeBytes = fleet.MaxNodeBytes // One node cannot absorb a repair.
			}
		})
		assessor := NewAssessor(fleettest.SetFacts(view, 1, test.lostNodeCount, vanished))
		assessor = assessor.FitBacklog(&Backlog{45: test.backlogBytes / 2}, 2)
		plan := assessor.PlanSlots(newSlots(45+int(test.lostNodeCount)), 0)
		if health := plan.Counts.Health + len(plan.Slots); health != test.expectedHealth {
			t.Errorf("%+v: the repair restores health %d", test, health)
		}
	}
}

func TestLimitedRepairIncludesTheLostSlotsThatTheirHoldersCanStore(t *testing.T) {
	const holderCount, vanishedCount, restoredHealth = 40, 6, 52
	view := fleettest.SetFacts(fleettest.NewEvenView(8, holderCount/8), 1, vanishedCount, vanished)
	slots := newSlots(holderCount)
	expectedLastSlots := []ids.PieceNumber{10, 11}
	for _, number := range append(expectedLastSlots, 0) {
		slots[number].Lost = true
	}
	plan := NewAssessor(view).LimitRestoredHealth(restoredHealth).PlanSlots(slots, 0)
	if health := plan.Counts.Health + len(plan.Slots); health != restoredHealth {
		t.Fatalf("the repair restores health %d, expected %d", health, restoredHealth)
	}
	if !slices.Equal(plan.Slots[len(plan.Slots)-len(expectedLastSlots):], expectedLastSlots) {
		t.Errorf("the plan has slots %v, expected %v at their end", plan.Slots, expectedLastSlots)
	}
}

func TestExitingSlotsLeaveRoomForALostSlotThatItsHolderCanStore(t *testing.T) {
	const holderCount, exitingCount, lostNumber = 64, 30, 40
	view := fleettest.SetFacts(fleettest.NewEvenView(8, holderCount/8), 1, exitingCount, fleet.Exiting|vanished)
	slots := newSlots(holderCount)
	slots[lostNumber].Lost = true
	plan := NewAssessor(view).LimitRestoredHealth(60).PlanSlots(slots, 0)
	if plan.Action != ActionRepair || !slices.Contains(plan.Slots, lostNumber) {
		t.Errorf("the plan has action %d and slots %v, expected a repair with slot %d", plan.Action, plan.Slots, lostNumber)
	}
}

func TestTargetsRespectOwnersAndSubnets(t *testing.T) {
	const holderCount, firstSharedAlias, lastSharedAlias = 46, 41, 60
	for name, test := range map[string]struct {
		joinDomain func(node *fleet.Node)
		// An exit may exceed the owner cap, but never shares a subnet.
		expectedWithExit Action
	}{
		"owner":  {func(node *fleet.Node) { node.Owner = 1 }, ActionMove},
		"subnet": {func(node *fleet.Node) { node.Subnet = firstSharedAlias }, ActionWait},
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
			if node.Alias >= firstSharedAlias && node.Alias <= lastSharedAlias {
				test.joinDomain(node)
			} else {
				node.Facts = fleet.Full
			}
		})
		if action := NewAssessor(view).AssessSlots(newSlots(holderCount), 0).Action; action != ActionWait {
			t.Errorf("%s: the action is %d, expected %d", name, action, ActionWait)
		}
		view = fleettest.SetFacts(view, 1, 1, fleet.Exiting)
		if action := NewAssessor(view).AssessSlots(newSlots(holderCount), 0).Action; action != test.expectedWithExit {
			t.Errorf("%s: the action with an exit is %d, expected %d", name, action, test.expectedWithExit)
		}
	}
}

func TestRepairReplacesOfflinePiecesBeyondTheCapsOfTheRemainingRegions(t *testing.T) {
	for regionCount := 2; regionCount <= 7; regionCount++ {
		for lostCount := 1; lostCount <= regionCount/2; lostCount++ {
			view := fleettest.ModifyNodes(fleettest.NewEvenView(regionCount, 100), func(node *fleet.Node) {
				if int(node.Region) < lostCount {
					node.Facts = vanished &^ fleet.OfflineBeyondRetention
				}
			})
			assessor := NewAssessor(view)
			slots := newSlots(ids.TotalPieces)
			executePlan(view, slots, assessor.PlanSlots(slots, 0), rand.New(rand.NewPCG(1, 1)))
			if after := assessor.AssessSlots(slots, 0); after.Counts.Retrievable < 60 || after.Action.IsQueued() {
				t.Errorf("without %d of %d regions, the repair left %+v, expected 60 pieces and no further job",
					lostCount, regionCount, after)
			}
		}
	}
}
