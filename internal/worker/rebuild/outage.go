package rebuild

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

const (
	// outageSpan is the time constant of the count of a region's nodes that have become unreachable.
	outageSpan = 2 * time.Second
	// A region is failing while that count is at least minOutageCount, and one in outageDivisor of its reachable nodes.
	minOutageCount = 8
	outageDivisor  = 100
	// A count below minRetainedCount is dropped.
	minRetainedCount = 0.1
	// No region counts as failing if those that are have over one in maxFailingDivisor of all nodes. The others could
	// not replace them.
	maxFailingDivisor = 3
)

// regionOutages predicts the nodes that are about to be marked offline. That takes seconds for a whole region, in which
// nearly every segment would wait for one of its holders, and then need further calls. It is immutable.
type regionOutages struct {
	nodes *fleet.Table
	// unreachableCounts has decayed until countedAt.
	unreachableCounts map[fleet.RegionID]float64
	countedAt         time.Time
}

// withNodes returns the state after a change of the fleet. The receiver may be the zero value.
func (outages regionOutages) withNodes(nodes *fleet.Table, now time.Time) regionOutages {
	updated := regionOutages{nodes: nodes, unreachableCounts: outages.getCounts(minRetainedCount, now), countedAt: now}
	if outages.nodes == nil {
		return updated
	}
	for before, after := range outages.nodes.AllDifferences(nodes) {
		if before != nil && after != nil && before.Facts.IsReachable() && after.Facts.HasAny(fleet.Offline) {
			updated.unreachableCounts[after.Region]++
		}
	}
	return updated
}

// getCounts omits the regions whose count at now is below minCount.
func (outages regionOutages) getCounts(minCount float64, now time.Time) map[fleet.RegionID]float64 {
	counts := map[fleet.RegionID]float64{}
	decayFactor := getDecayFactor(now.Sub(outages.countedAt), outageSpan)
	for region, count := range outages.unreachableCounts {
		if count*decayFactor >= minCount {
			counts[region] = count * decayFactor
		}
	}
	return counts
}

// listFailingRegions omits the regions without a reachable node.
func (outages regionOutages) listFailingRegions(now time.Time) (regions []fleet.RegionID) {
	unreachableCounts := outages.getCounts(minOutageCount, now)
	if len(unreachableCounts) == 0 {
		return nil
	}
	reachableCounts := map[fleet.RegionID]int{}
	var totalCount, failingCount int
	for node := range outages.nodes.AllNodes() {
		if node.Facts.IsReachable() {
			reachableCounts[node.Region]++
			totalCount++
		}
	}
	for region, count := range unreachableCounts {
		if reachableCount := reachableCounts[region]; reachableCount > 0 && count*outageDivisor >= float64(reachableCount) {
			regions = append(regions, region)
			failingCount += reachableCount
		}
	}
	if failingCount*maxFailingDivisor > totalCount {
		return nil
	}
	return regions
}
