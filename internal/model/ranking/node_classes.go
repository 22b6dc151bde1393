package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

// availability is the grace within which a holder counts.
type availability uint8

const (
	availableNow availability = iota
	availableWithinGrace
	availableWithinBackgroundGrace
	availableUntilMoved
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
	case isKeptForExit(facts):
		return availableUntilMoved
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
// the region times availabilityCount plus the availability.
type nodeClass uint32

const tallyIndexBits = 8

func (class nodeClass) getTallyIndex() uint8 { return uint8(class) }

func (class nodeClass) getBucket() uint32 { return uint32(class >> tallyIndexBits) }

func (class nodeClass) getAvailability() availability {
	return availability(class.getBucket() % uint32(availabilityCount))
}

// sharedDomains has the indexes into nodeClasses.domainLimits of a node's subnet and owner. An
// index is 0 if the domain has too few nodes to exceed its limit.
type sharedDomains [2]uint32

// nodeClasses is a fleet table reduced to arrays that are indexed by alias. It is immutable.
type nodeClasses struct {
	classes []nodeClass
	// tallies holds the distinct tallies of nodes. Its fields exclude each other enough for this size.
	tallies       [1 << tallyIndexBits]tally
	regionCount   int
	sharedDomains []sharedDomains
	domainLimits  []uint8
}

// regionSize counts the nodes of one region that have not left permanently.
type regionSize struct{ nodeCount, offlineCount int }

func countRegionNodes(nodes *fleet.Table) (regions []regionSize) {
	for node := range nodes.AllNodes() {
		for len(regions) <= int(node.Region) {
			regions = append(regions, regionSize{})
		}
		if node.Facts.IsFinal() {
			continue
		}
		regions[node.Region].nodeCount++
		if node.Facts.HasAny(fleet.Offline) {
			regions[node.Region].offlineCount++
		}
	}
	return regions
}

func newNodeClasses(selector *placement.Selector) *nodeClasses {
	nodes := selector.GetView().Nodes
	regions := countRegionNodes(nodes)
	result := &nodeClasses{classes: make([]nodeClass, nodes.GetAliasLimit()), regionCount: max(len(regions), 1)}
	for alias := range result.classes {
		result.classes[alias] = nodeClass(unavailable) << tallyIndexBits
	}
	distinctTallies := result.tallies[:1]
	for node := range nodes.AllNodes() {
		region := regions[node.Region]
		nodeTally := tallyFacts(node.Facts, 2*region.offlineCount > region.nodeCount)
		tallyIndex := slices.Index(distinctTallies, nodeTally)
		if tallyIndex < 0 {
			tallyIndex = len(distinctTallies)
			distinctTallies = append(distinctTallies, nodeTally)
		}
		bucket := int(node.Region)*int(availabilityCount) + int(getAvailability(node.Facts))
		result.classes[node.Alias] = nodeClass(bucket<<tallyIndexBits | tallyIndex)
	}
	result.indexSharedDomains(selector.GetDomains(), selector.GetGoals().Caps.Owner)
	return result
}

// indexSharedDomains numbers the subnets and owners that have more available nodes than their limit.
func (classes *nodeClasses) indexSharedDomains(domains *placement.Domains, ownerCap int) {
	isAvailable := func(node placement.NodeDomains) bool {
		return classes.classes[node.Alias].getAvailability() != unavailable
	}
	subnetIndexes := make([]uint32, domains.SubnetCount)
	ownerIndexes := make([]uint32, domains.OwnerCount)
	for _, node := range domains.Nodes {
		if isAvailable(node) {
			subnetIndexes[node.SubnetIndex]++
			ownerIndexes[node.OwnerIndex]++
		}
	}
	ownerIndexes[0] = 0 // Nodes without an owner have no limit.
	classes.domainLimits = []uint8{0}
	classes.convertSizesToIndexes(subnetIndexes, 1)
	classes.convertSizesToIndexes(ownerIndexes, ownerCap)
	classes.sharedDomains = make([]sharedDomains, len(classes.classes))
	for _, node := range domains.Nodes {
		if isAvailable(node) {
			classes.sharedDomains[node.Alias] = sharedDomains{subnetIndexes[node.SubnetIndex], ownerIndexes[node.OwnerIndex]}
		}
	}
}

func (classes *nodeClasses) convertSizesToIndexes(domains []uint32, limit int) {
	for domain, size := range domains {
		domains[domain] = 0
		if int(size) > limit {
			domains[domain] = uint32(len(classes.domainLimits))
			classes.domainLimits = append(classes.domainLimits, uint8(limit))
		}
	}
}

func (classes *nodeClasses) hasSharedDomains() bool { return len(classes.domainLimits) > 1 }

func (classes *nodeClasses) isKeptForRegion(alias ids.NodeAlias) bool {
	return classes.tallies[classes.classes[alias].getTallyIndex()].getField(tallyKeptForRegion) != 0
}
