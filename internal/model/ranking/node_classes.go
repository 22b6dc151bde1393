package ranking

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

// availability orders the claims of a segment's slots on the room of their failure domains.
type availability uint8

const (
	availableNow availability = iota
	availableWithinGrace
	availableWithinBackgroundGrace
	unavailable
	availabilityCount
)

func getAvailability(facts fleet.Facts) availability {
	switch {
	case facts.IsHealthy():
		return availableNow
	case facts.IsWithinGrace():
		return availableWithinGrace
	case facts.IsWithinBackgroundGrace():
		return availableWithinBackgroundGrace
	default:
		return unavailable
	}
}

// AffectsRanking reports whether a change of a node's facts changes the rank of its segments.
func AffectsRanking(before, after fleet.Facts) bool {
	return getAvailability(before) != getAvailability(after) ||
		before.IsRetrievable() != after.IsRetrievable() ||
		before.IsReachable() != after.IsReachable() ||
		isMovable(before) != isMovable(after)
}

// nodeClass is all that a scan reads about a holder. It has 4 bytes, because the cost of a
// row is its cache misses: the index into nodeClasses.tallies in the lowest byte, and above it
// the region index times availabilityCount plus the availability.
type nodeClass uint32

const tallyIndexBits = 8

func (class nodeClass) getTallyIndex() uint8 { return uint8(class) }

func (class nodeClass) getBucket() uint32 { return uint32(class >> tallyIndexBits) }

func (class nodeClass) getRegionIndex() uint32 { return class.getBucket() / uint32(availabilityCount) }

func (class nodeClass) getAvailability() availability {
	return availability(class.getBucket() % uint32(availabilityCount))
}

// sharedDomains has the indexes into nodeClasses.domainLimits of a node's subnet and owner. An
// index is 0 if the domain has too few nodes to exceed its limit.
type sharedDomains [2]uint32

// nodeClasses is a fleet table reduced to arrays that are indexed by alias. It is immutable.
type nodeClasses struct {
	classes []nodeClass
	// tallies holds the distinct tallies of nodes. There are at most 2^8, one bit per field.
	tallies       [1 << tallyIndexBits]tally
	regionCount   int
	sharedDomains []sharedDomains
	domainLimits  []uint8
}

// regionCensus counts the nodes of one region that have not left permanently.
type regionCensus struct {
	index        int
	nodeCount    int
	offlineCount int
}

func countRegionNodes(nodes *fleet.Table) map[fleet.RegionID]*regionCensus {
	regions := map[fleet.RegionID]*regionCensus{}
	for node := range nodes.AllNodes() {
		region := regions[node.Region]
		if region == nil {
			region = &regionCensus{index: len(regions)}
			regions[node.Region] = region
		}
		if node.Facts.IsFinal() {
			continue
		}
		region.nodeCount++
		if node.Facts.HasAny(fleet.Offline) {
			region.offlineCount++
		}
	}
	return regions
}

func newNodeClasses(nodes *fleet.Table, rules placement.Rules) *nodeClasses {
	regions := countRegionNodes(nodes)
	result := &nodeClasses{classes: make([]nodeClass, nodes.GetAliasLimit()), regionCount: len(regions)}
	for alias := range result.classes {
		result.classes[alias] = nodeClass(unavailable) << tallyIndexBits
	}
	result.indexSharedDomains(nodes, rules)
	tallyIndexes := map[tally]int{0: 0}
	for node := range nodes.AllNodes() {
		region := regions[node.Region]
		nodeTally := tallyFacts(node.Facts, 2*region.offlineCount > region.nodeCount)
		tallyIndex, found := tallyIndexes[nodeTally]
		if !found {
			tallyIndex = len(tallyIndexes)
			tallyIndexes[nodeTally] = tallyIndex
			result.tallies[tallyIndex] = nodeTally
		}
		bucket := region.index*int(availabilityCount) + int(getAvailability(node.Facts))
		result.classes[node.Alias] = nodeClass(bucket<<tallyIndexBits | tallyIndex)
	}
	return result
}

// indexSharedDomains numbers the subnets and owners that have more nodes than their limit.
func (classes *nodeClasses) indexSharedDomains(nodes *fleet.Table, rules placement.Rules) {
	classes.sharedDomains = make([]sharedDomains, nodes.GetAliasLimit())
	classes.domainLimits = []uint8{0}
	var subnetMembers, ownerMembers []domainMember
	for node := range nodes.AllNodes() {
		if getAvailability(node.Facts) == unavailable {
			continue
		}
		domains := &classes.sharedDomains[node.Alias]
		if rules.DistinctSubnets {
			subnetMembers = append(subnetMembers, domainMember{uint64(node.Subnet), &domains[0]})
		}
		if node.Owner != fleet.NoOwner {
			ownerMembers = append(ownerMembers, domainMember{uint64(node.Owner), &domains[1]})
		}
	}
	classes.indexDomains(subnetMembers, 1)
	classes.indexDomains(ownerMembers, rules.OwnerCap)
}

func (classes *nodeClasses) hasSharedDomains() bool { return len(classes.domainLimits) > 1 }

// domainMember is a node's subnet or owner, and the field that receives its index.
type domainMember struct {
	domainID uint64
	index    *uint32
}

func (classes *nodeClasses) indexDomains(members []domainMember, limit int) {
	memberCounts := make(map[uint64]int, len(members))
	for _, member := range members {
		memberCounts[member.domainID]++
	}
	indexes := map[uint64]uint32{}
	for _, member := range members {
		if memberCounts[member.domainID] <= limit {
			continue
		}
		if indexes[member.domainID] == 0 {
			indexes[member.domainID] = uint32(len(classes.domainLimits))
			classes.domainLimits = append(classes.domainLimits, uint8(limit))
		}
		*member.index = indexes[member.domainID]
	}
}

func (classes *nodeClasses) isKeptForRegion(alias ids.NodeAlias) bool {
	return classes.tallies[classes.classes[alias].getTallyIndex()].getField(tallyKeptForRegion) != 0
}
