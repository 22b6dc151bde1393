package ranking

import (
	"errors"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// targetSet is the nodes that one kind of work may write to. Where subnets or owners span regions, the number of
// targets depends on the order of their selection, so a worker compares its actual targets with
// Plan.MinTargetCount before it reads.
type targetSet struct {
	// isMember is indexed by alias, and regionSizes by nodeClass.getRegionIndex.
	isMember    []bool
	regionSizes []int
	// regionCandidates is indexed like regionSizes. It is nil unless a subnet or an owner can limit the targets.
	regionCandidates [][]*fleet.Node
	// isAmple holds if the set can hold a new segment. The holders of a stored one may still have filled the regions
	// of some owners, and reached the cap of all others.
	isAmple bool
}

func newTargetSet(
	classes *nodeClasses, nodes *fleet.Table, rules placement.Rules, includes func(*fleet.Node) bool,
) targetSet {
	set := targetSet{isMember: make([]bool, len(classes.classes)), regionSizes: make([]int, classes.regionCount)}
	var members []*fleet.Node
	for node := range nodes.AllNodes() {
		if !includes(node) {
			continue
		}
		members = append(members, node)
		set.isMember[node.Alias] = true
		set.regionSizes[classes.classes[node.Alias].getRegionIndex()]++
	}
	set.isAmple = countRoom(nodes, rules, includes) == ids.TotalPieces
	if classes.hasSharedDomains() && (!set.isAmple || rules.CountMinHealth(members) < ids.TotalPieces) {
		set.listCandidates(classes, nodes, rules)
	}
	return set
}

// countRoom returns a number of healthy pieces of one segment that the included nodes can hold.
func countRoom(nodes *fleet.Table, rules placement.Rules, includes func(*fleet.Node) bool) (pieceCount int) {
	occupancy := rules.NewOccupancy()
	for node := range nodes.AllNodes() {
		if pieceCount == ids.TotalPieces {
			break
		}
		if includes(node) && occupancy.CheckRoom(node) == nil {
			occupancy.AddHolder(node)
			pieceCount++
		}
	}
	return pieceCount
}

// listCandidates sets regionCandidates. It omits members that are interchangeable with enough others, so that the
// cost of a segment does not grow with the size of an owner or a subnet.
func (set *targetSet) listCandidates(classes *nodeClasses, nodes *fleet.Table, rules placement.Rules) {
	type ownerKey struct {
		region fleet.RegionID
		owner  fleet.OwnerID
	}
	type subnetKey struct {
		ownerKey
		subnet fleet.SubnetID
	}
	candidateCounts := map[ownerKey]int{}
	isSubnetListed := map[subnetKey]bool{}
	set.regionCandidates = make([][]*fleet.Node, classes.regionCount)
	for node := range nodes.AllNodes() {
		owner := ownerKey{node.Region, node.Owner}
		subnet := subnetKey{owner, node.Subnet}
		if !set.isMember[node.Alias] || candidateCounts[owner] == 2*ids.TotalPieces || isSubnetListed[subnet] {
			continue
		}
		candidateCounts[owner]++
		isSubnetListed[subnet] = rules.DistinctSubnets
		regionIndex := classes.classes[node.Alias].getRegionIndex()
		set.regionCandidates[regionIndex] = append(set.regionCandidates[regionIndex], node)
	}
}

// targetCounts are the members of a targetSet that can take a piece of one segment.
type targetCounts struct {
	all, withinCaps int
	// areUncertain is set if another order of selection may find enough targets, or only one.
	areUncertain bool
}

// countTargets returns the targets of the segment that counter has counted last. An ample set that has one target
// within the caps counts as enough for all slots, so that the order of this count postpones no possible repair.
func (set *targetSet) countTargets(counter *counter, holders []ids.NodeAlias) (targets targetCounts) {
	if set.regionCandidates != nil {
		targets.all, targets.withinCaps = set.countSharedTargets(counter, holders)
		if !set.isAmple || targets.withinCaps == 0 {
			return targets
		}
		targets.areUncertain = targets.withinCaps < settings.MinRepairWrites
	}
	if set.isAmple {
		targets.all = ids.TotalPieces
		targets.withinCaps = ids.TotalPieces
		return targets
	}
	freeCounts := slices.Clone(set.regionSizes)
	for _, alias := range holders {
		if int(alias) < len(set.isMember) && set.isMember[alias] {
			freeCounts[counter.classes[alias].getRegionIndex()]--
		}
	}
	for regionIndex, freeCount := range freeCounts {
		room := max(counter.rules.RegionCap-int(counter.getRegionCounts(regionIndex)[availableNow]), 0)
		targets.all += freeCount
		targets.withinCaps += min(freeCount, room)
	}
	return targets
}

// countSharedTargets is countTargets for a fleet with shared subnets or owners. Like placement.Selector.SelectNodes,
// it exceeds the caps only when no other node has room.
func (set *targetSet) countSharedTargets(counter *counter, holders []ids.NodeAlias) (targetCount, withinCapCount int) {
	occupancy := counter.rules.NewOccupancy()
	for _, alias := range holders {
		occupancy.AddSlot(counter.nodes, alias, false)
	}
	for _, candidates := range set.regionCandidates {
		for _, node := range candidates {
			err := occupancy.CheckRoom(node)
			if errors.Is(err, placement.ErrRegionFull) {
				break
			}
			if err == nil {
				occupancy.AddHolder(node)
				withinCapCount++
			}
		}
	}
	targetCount = withinCapCount
	for _, candidates := range set.regionCandidates {
		for _, node := range candidates {
			if targetCount >= ids.TotalPieces {
				return targetCount, withinCapCount
			}
			mayReuseSubnet := occupancy.CountWaivedPieces() > 0
			if occupancy.IsTargetBeyondCaps(node) || (mayReuseSubnet && occupancy.HasRoomBeyondCaps(node)) {
				occupancy.AddSlot(counter.nodes, node.Alias, false)
				targetCount++
			}
		}
	}
	return targetCount, withinCapCount
}
