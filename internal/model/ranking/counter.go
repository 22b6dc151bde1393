package ranking

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// counter holds the memory that counting the slots of one segment needs. It is not safe for
// concurrent use.
type counter struct {
	*nodeClasses
	nodes *fleet.Table
	rules placement.Rules
	// bucketCounts is indexed by nodeClass.getBucket.
	bucketCounts []uint8
	// domainCounts is indexed like domainLimits, and is all 0 between calls.
	domainCounts []uint8
}

func newCounter(classes *nodeClasses, nodes *fleet.Table, rules placement.Rules) *counter {
	// Counters of concurrent scans must not share a cache line.
	const minCapacity = 128
	bucketCount := classes.regionCount * int(availabilityCount)
	return &counter{
		nodeClasses: classes, nodes: nodes, rules: rules,
		bucketCounts: make([]uint8, bucketCount, max(bucketCount, minCapacity)),
		domainCounts: make([]uint8, max(len(classes.domainLimits), minCapacity)),
	}
}

// countSlots gives the result of placement.Occupancy. It needs one only for the rare segment
// that exceeds the limit of a subnet or an owner.
func (counter *counter) countSlots(holders *record.Holders) Counts {
	return counter.countAliases(holders.GetAliases(), holders.GetLostAliases())
}

func (counter *counter) countAliases(aliases, lostAliases []ids.NodeAlias) Counts {
	classes := counter.classes
	bucketCounts := counter.bucketCounts
	tallies := &counter.tallies
	clear(bucketCounts)
	var sum tally
	for _, alias := range aliases {
		if int(alias) < len(classes) {
			class := classes[alias]
			sum += tallies[class.getTallyIndex()]
			bucketCounts[class.getBucket()]++
		}
	}
	for _, alias := range lostAliases {
		if int(alias) < len(classes) {
			sum += tallies[classes[alias].getTallyIndex()] & lostSlotTallies
		}
	}
	counts := sum.unpackCounts()
	if counter.hasSharedDomains() && counter.exceedsSharedDomain(aliases) {
		counts.Excess = counter.removeExcessSlots(aliases)
	}
	counter.sumRegions(&counts)
	return counts
}

func (counter *counter) exceedsSharedDomain(aliases []ids.NodeAlias) (isExceeded bool) {
	for _, alias := range aliases {
		for _, index := range counter.getSharedDomains(alias) {
			if index != 0 {
				counter.domainCounts[index]++
				isExceeded = isExceeded || counter.domainCounts[index] > counter.domainLimits[index]
			}
		}
	}
	for _, alias := range aliases {
		for _, index := range counter.getSharedDomains(alias) {
			counter.domainCounts[index] = 0
		}
	}
	return isExceeded
}

func (counter *counter) getSharedDomains(alias ids.NodeAlias) sharedDomains {
	if int(alias) >= len(counter.sharedDomains) {
		return sharedDomains{}
	}
	return counter.sharedDomains[alias]
}

// removeExcessSlots subtracts from bucketCounts the slots for which a failure domain has no
// room, and returns the number of those that are on healthy nodes.
func (counter *counter) removeExcessSlots(aliases []ids.NodeAlias) (excessCount int) {
	occupancy := counter.rules.NewOccupancy()
	for level := range unavailable {
		for _, alias := range aliases {
			node := counter.nodes.GetNode(alias)
			if node == nil || counter.classes[alias].getAvailability() != level {
				continue
			}
			if occupancy.CheckRoom(node) == nil {
				occupancy.AddHolder(node)
				continue
			}
			counter.bucketCounts[counter.classes[alias].getBucket()]--
			if level == availableNow {
				excessCount++
			}
		}
	}
	return excessCount
}

// getRegionCounts returns the slots of the last segment in one region, by availability.
func (counter *counter) getRegionCounts(regionIndex int) *[availabilityCount]uint8 {
	return (*[availabilityCount]uint8)(counter.bucketCounts[regionIndex*int(availabilityCount):])
}

// dependsOnRegion reports whether the last segment has excess slots, and too few others beside a region that is at its
// cap. Repair leaves such a segment during an outage of the other regions, which raises the cap.
func (counter *counter) dependsOnRegion(counts *Counts, holders []ids.NodeAlias) bool {
	regionCap := counter.rules.RegionCap
	if counts.Excess == 0 || counts.Health-regionCap >= ids.RequiredPieces {
		return false
	}
	for regionIndex := range counter.regionCount {
		if int(counter.getRegionCounts(regionIndex)[availableNow]) < regionCap {
			continue
		}
		outsideCount := counts.Health - regionCap
		for _, alias := range holders {
			node := counter.nodes.GetNode(alias)
			if node != nil && isWithinRetention(node.Facts) && int(counter.classes[alias].getRegionIndex()) != regionIndex {
				outsideCount++
			}
		}
		if outsideCount < ids.RequiredPieces {
			return true
		}
	}
	return false
}

// sumRegions applies the region cap to bucketCounts.
func (counter *counter) sumRegions(counts *Counts) {
	regionCap := counter.rules.RegionCap
	var largest, secondLargest int
	for regionIndex := range counter.regionCount {
		slotCounts := counter.getRegionCounts(regionIndex)
		onlineCount := int(slotCounts[availableNow])
		graceCount := onlineCount + int(slotCounts[availableWithinGrace])
		backgroundGraceCount := graceCount + int(slotCounts[availableWithinBackgroundGrace])
		health := min(onlineCount, regionCap)
		counts.Health += health
		counts.Excess += onlineCount - health
		counts.WithinGrace += min(graceCount, regionCap) - health
		counts.WithinBackgroundGrace += min(backgroundGraceCount, regionCap) - health
		secondLargest = max(secondLargest, min(largest, health))
		largest = max(largest, health)
	}
	counts.WithoutTwoRegions = counts.Health - largest - secondLargest
}
