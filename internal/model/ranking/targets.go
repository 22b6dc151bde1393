package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// targetSet is the nodes that one kind of work may write to. Its estimates ignore subnets and
// owners, so a worker compares its actual targets with Plan.MinTargetCount before it reads.
type targetSet struct {
	// isMember is indexed by alias, and regionSizes by nodeClass.getRegionIndex.
	isMember    []bool
	regionSizes []int
	// isAmple holds if the set can complete every segment, whichever nodes hold it.
	isAmple bool
}

func newTargetSet(classes *nodeClasses, nodes *fleet.Table, regionCap int, includes func(*fleet.Node) bool) targetSet {
	set := targetSet{isMember: make([]bool, len(classes.classes)), regionSizes: make([]int, classes.regionCount)}
	for node := range nodes.AllNodes() {
		if includes(node) {
			set.isMember[node.Alias] = true
			set.regionSizes[classes.classes[node.Alias].getRegionIndex()]++
		}
	}
	pieceCount := 0
	for _, size := range set.regionSizes {
		pieceCount += min(size, regionCap)
	}
	set.isAmple = pieceCount >= ids.TotalPieces
	return set
}

// countTargets returns the number of members that hold no valid piece of the segment that
// counter has counted last, and the number of those for which their region has room. Neither
// is below the number of slots that are not healthy if the set is ample.
func (set *targetSet) countTargets(counter *counter, holders []ids.NodeAlias) (targetCount, withinCapCount int) {
	if set.isAmple {
		return ids.TotalPieces, ids.TotalPieces
	}
	freeCounts := slices.Clone(set.regionSizes)
	for _, alias := range holders {
		if int(alias) < len(set.isMember) && set.isMember[alias] {
			freeCounts[counter.classes[alias].getRegionIndex()]--
		}
	}
	for regionIndex, freeCount := range freeCounts {
		room := max(counter.rules.RegionCap-int(counter.getRegionCounts(regionIndex)[availableNow]), 0)
		targetCount += freeCount
		withinCapCount += min(freeCount, room)
	}
	return targetCount, withinCapCount
}
