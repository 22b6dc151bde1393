package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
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
		outages := regionOutages{}.withNodes(markOffline(0).Nodes, now).withNodes(test.view.Nodes, now)
		if actual := outages.listFailingRegions(now.Add(test.elapsed)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: failing regions are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestFailingRegionIsNeitherPreferredSourceNorTarget(t *testing.T) {
	const failingRegion = 2
	view := markOffline(0)
	policy := newTargetPolicy(placement.NewSelector(view), nil, []fleet.RegionID{failingRegion})
	var holderJob job
	request := placement.Request{Count: ids.TotalPieces / 2}
	for number, node := range policy.fallback.SelectNodes(request, placement.SharedRandom) {
		holderJob.slots[number] = record.Slot{Alias: node.Alias}
	}
	fallbackCount := 0
	for _, holder := range holderJob.listHolders(view.Nodes, policy.failingRegions) {
		if holder.Tier == transfer.TierFallback {
			fallbackCount++
		}
		if (holder.Tier == transfer.TierFallback) != (holder.Node.Region == failingRegion) {
			t.Errorf("a holder in region %d has tier %d", holder.Node.Region, holder.Tier)
		}
	}
	targets := policy.responsive.SelectNodes(request, placement.SharedRandom)
	isInFailingRegion := func(node *fleet.Node) bool { return node.Region == failingRegion }
	if fallbackCount == 0 || len(targets) != request.Count || slices.ContainsFunc(targets, isInFailingRegion) {
		t.Errorf("%d holders are fallbacks and the targets are %v, expected %d outside region %d",
			fallbackCount, targets, request.Count, failingRegion)
	}
}
