package ranking

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/record"
)

const outageRegionSize = 200

// markOffline returns a view of 7 regions in which offlineCount nodes of each of regions are offline.
func markOffline(offlineCount int, regions ...fleet.RegionID) fleet.View {
	markedCounts := map[fleet.RegionID]int{}
	return fleettest.ModifyNodes(fleettest.NewEvenView(7, outageRegionSize), func(node *fleet.Node) {
		if slices.Contains(regions, node.Region) && markedCounts[node.Region] < offlineCount {
			markedCounts[node.Region]++
			node.Facts |= fleet.Offline
		}
	})
}

func TestRegionIsFailingOnlyWhileManyOfItsNodesGoOffline(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, test := range map[string]struct {
		view     fleet.View
		elapsed  time.Duration
		expected []fleet.RegionID
	}{
		"few nodes":       {markOffline(minOutageCount-1, 2), 0, nil},
		"start":           {markOffline(20, 2), 0, []fleet.RegionID{2}},
		"partial outage":  {markOffline(20, 2), outageSpan, nil},
		"complete outage": {markOffline(outageRegionSize, 2), 0, nil},
		"most regions":    {markOffline(20, 1, 2, 3, 4), 0, nil},
	} {
		outages := RegionOutages{}.WithNodes(markOffline(0).Nodes, now).WithNodes(test.view.Nodes, now)
		if actual := outages.ListFailingRegions(now.Add(test.elapsed)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: failing regions are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestFailingRegionOrdersOnlyTheRepairsThatItWouldMakeUrgent(t *testing.T) {
	const failingRegion = 2
	view := markOffline(0)
	assessor := NewAssessor(view).WithFailingRegions([]fleet.RegionID{failingRegion})
	for _, test := range []struct {
		failingCount, otherCount int
		expectedPriority         Priority
		expectedRank             Rank
		isPredicted              bool
	}{
		{10, 40, PriorityNormal, 41, true},
		{9, 41, PriorityNormal, 50, false},
		{0, 41, PriorityNormal, 42, false},
		{10, 30, PriorityUrgent, 40, false},
		{14, 39, PriorityBackground, 53, false},
	} {
		var failingSlots, otherSlots []record.Slot
		for node := range view.Nodes.AllNodes() {
			if node.Region == failingRegion {
				failingSlots = append(failingSlots, record.Slot{Alias: node.Alias})
			} else {
				otherSlots = append(otherSlots, record.Slot{Alias: node.Alias})
			}
		}
		var slots record.Slots
		copy(slots[:], slices.Concat(failingSlots[:test.failingCount], otherSlots[:test.otherCount]))
		actual := assessor.AssessSlots(&slots, 0)
		if actual.Priority != test.expectedPriority || actual.Rank != test.expectedRank || actual.IsUrgencyPredicted != test.isPredicted {
			t.Errorf("the assessment is %+v, expected %+v", actual, test)
		}
	}
}
