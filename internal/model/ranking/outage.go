package ranking

import (
	"math"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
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
	// MaxPredictedRepairs of one batch, each with Assessment.IsUrgencyPredicted, may run like urgent ones. They need about
	// as many calls as a whole batch of a wide fleet.
	MaxPredictedRepairs = 256
)

// RegionOutages predicts the nodes that are about to be marked offline. That takes seconds for a whole region, in which
// nearly every segment would wait for one of its holders, and then need further calls. It is immutable.
type RegionOutages struct {
	nodes *fleet.Table
	// unreachableCounts has decayed until countedAt.
	unreachableCounts map[fleet.RegionID]float64
	countedAt         time.Time
}

// WithNodes returns the state after a change of the fleet. The receiver may be the zero value.
func (outages RegionOutages) WithNodes(nodes *fleet.Table, now time.Time) RegionOutages {
	updated := RegionOutages{nodes: nodes, unreachableCounts: outages.getCounts(minRetainedCount, now), countedAt: now}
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
func (outages RegionOutages) getCounts(minCount float64, now time.Time) map[fleet.RegionID]float64 {
	counts := map[fleet.RegionID]float64{}
	decayFactor := math.Exp(-now.Sub(outages.countedAt).Seconds() / outageSpan.Seconds())
	for region, count := range outages.unreachableCounts {
		if count*decayFactor >= minCount {
			counts[region] = count * decayFactor
		}
	}
	return counts
}

// ListFailingRegions returns them in ascending order. It omits the regions without a reachable node.
func (outages RegionOutages) ListFailingRegions(now time.Time) (regions []fleet.RegionID) {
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
	slices.Sort(regions)
	return regions
}

// WithFailingRegions returns an assessor that sets Assessment.IsUrgencyPredicted. regions is a result of
// RegionOutages.ListFailingRegions.
func (assessor *Assessor) WithFailingRegions(regions []fleet.RegionID) *Assessor {
	if slices.Equal(regions, assessor.failingRegions) {
		return assessor
	}
	predicting := *assessor
	predicting.failingRegions = regions
	return &predicting
}

// GetFailingRegions returns the argument of WithFailingRegions.
func (assessor *Assessor) GetFailingRegions() []fleet.RegionID { return assessor.failingRegions }

// predictUrgency reserves the lowest rank of PriorityNormal for the repairs that the rest of the failing regions would
// make urgent. A wrong prediction therefore starts no work, and delays none that is urgent.
func (assessor *Assessor) predictUrgency(assessment *Assessment, aliases []ids.NodeAlias) {
	if len(assessor.failingRegions) == 0 || assessment.Priority != PriorityNormal || assessment.Action != ActionRepair {
		return
	}
	remainingHealth := assessment.Counts.Health
	for _, region := range assessor.failingRegions {
		remainingHealth -= min(assessor.classes.countHealthyHolders(aliases, region), assessor.goals.HealthCaps.Region)
	}
	assessment.IsUrgencyPredicted = remainingHealth < assessor.UrgentThreshold
	rank := Rank(assessor.UrgentThreshold)
	if !assessment.IsUrgencyPredicted {
		rank = max(assessment.Rank, rank+1)
	}
	assessment.Rank = min(rank, Rank(assessor.Threshold-1))
}

func (classes *nodeClasses) countHealthyHolders(aliases []ids.NodeAlias, region fleet.RegionID) (holderCount int) {
	bucket := uint32(region)*uint32(availabilityCount) + uint32(availableNow)
	for _, alias := range aliases {
		if int(alias) < len(classes.classes) && classes.classes[alias].getBucket() == bucket {
			holderCount++
		}
	}
	return holderCount
}
