package schedule

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// ListUnreachableRegions returns, in ascending order, the regions in which over half of the
// online nodes are contained. That points to the workers' route to the region, which one
// region is too small to show in the CircuitBreaker. It uses only replicated facts, so the result
// survives a failover.
func ListUnreachableRegions(nodes *fleet.Table) (regions []fleet.RegionID) {
	onlineCounts := map[fleet.RegionID]int{}
	containedCounts := map[fleet.RegionID]int{}
	for node := range nodes.AllNodes() {
		if node.Facts.IsFinal() || !node.Facts.IsReachable() {
			continue
		}
		onlineCounts[node.Region]++
		if node.Facts.HasAny(fleet.Contained) {
			containedCounts[node.Region]++
		}
	}
	for region, containedCount := range containedCounts {
		if isMajority(containedCount, onlineCounts[region]) {
			regions = append(regions, region)
		}
	}
	slices.Sort(regions)
	return regions
}
