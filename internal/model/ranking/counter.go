package ranking

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

// counter holds the memory that counting the slots of one segment needs. It is not safe for
// concurrent use.
type counter struct {
	*nodeClasses
	nodes *fleet.Table
	goals placement.Goals
	// bucketCounts is indexed by nodeClass.getBucket.
	bucketCounts []uint8
	// domainCounts is indexed like domainLimits, and is all 0 between calls.
	domainCounts []uint8
}

func newCounter(classes *nodeClasses, nodes *fleet.Table, goals placement.Goals) *counter {
	// Counters of concurrent scans must not share a cache line.
	const minCapacity = 128
	bucketCount := classes.regionCount * int(availabilityCount)
	return &counter{
		nodeClasses: classes, nodes: nodes, goals: goals,
		bucketCounts: make([]uint8, bucketCount, max(bucketCount, minCapacity)),
		domainCounts: make([]uint8, max(len(classes.domainLimits), minCapacity)),
	}
}

// countAliases gives the results of placement.Layout. It needs one only for the rare segment
// that exceeds the limit of a subnet or an owner.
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
	counter.sumRegions(&counts, sum.getField(tallyVetted))
	if counter.hasSharedDomains() && counter.exceedsSharedDomain(aliases) {
		counts.exceedsSharedDomain = true
		counter.measureLayout(&counts, aliases)
	}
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

// sumRegions derives the healths from bucketCounts, for a segment whose subnets and owners are within their limits.
func (counter *counter) sumRegions(counts *Counts, vettedCount int) {
	goals := &counter.goals
	var total, graceHealth, largest, secondLargest int
	for regionIndex := range counter.regionCount {
		slotCounts := (*[availabilityCount]uint8)(counter.bucketCounts[regionIndex*int(availabilityCount):])
		onlineCount := int(slotCounts[availableNow])
		graceCount := onlineCount + int(slotCounts[availableWithinGrace])
		total += onlineCount
		counts.Health += min(onlineCount, goals.HealthCaps.Region)
		graceHealth += min(graceCount, goals.HealthCaps.Region)
		counts.goalHealth += min(onlineCount, goals.Caps.Region)
		exitingCount := int(slotCounts[availableUntilMoved])
		counts.keptForExit += exitingCount
		counts.backgroundHealth += min(graceCount+int(slotCounts[availableWithinBackgroundGrace])+exitingCount, goals.Caps.Region)
		secondLargest = max(secondLargest, min(largest, onlineCount))
		largest = max(largest, onlineCount)
	}
	counts.Excess = total - counts.Health
	counts.WithinGrace = graceHealth - counts.Health
	counts.WithoutTwoRegions = total - largest - secondLargest
	survival := placement.Survival{
		Total: total, WithoutRegion: total - largest, WithoutOwner: total - goals.Caps.Owner, WithoutUnvetted: vettedCount,
	}
	counts.minSurvivors = survival.CountSurvivors(goals.Failures)
}

// measureLayout replaces the results of sumRegions.
func (counter *counter) measureLayout(counts *Counts, aliases []ids.NodeAlias) {
	goals := &counter.goals
	layout := goals.NewLayout()
	addHolders := func(level availability) {
		for _, alias := range aliases {
			if int(alias) < len(counter.classes) && counter.classes[alias].getAvailability() == level {
				layout.AddHolder(counter.nodes.GetNode(alias))
			}
		}
	}
	slotCount := counts.Health + counts.Excess
	addHolders(availableNow)
	survival := layout.GetSurvival()
	counts.Health = layout.GetHealth(goals.HealthCaps)
	counts.Excess = slotCount - counts.Health
	counts.WithoutTwoRegions = survival.WithoutTwoRegions
	counts.goalHealth = layout.GetHealth(goals.Caps)
	counts.minSurvivors = survival.CountSurvivors(goals.Failures)
	addHolders(availableWithinGrace)
	counts.WithinGrace = layout.GetHealth(goals.HealthCaps) - counts.Health
	addHolders(availableWithinBackgroundGrace)
	addHolders(availableUntilMoved)
	counts.backgroundHealth = layout.GetHealth(goals.Caps)
}
