package placement

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// These bound rejection sampling, by the size of the pool. A pool that needs more draws has few usable candidates, and a
// scan finds those sooner.
const (
	minRejectionCount = 8
	maxRejectionCount = 64
)

// regionState is the progress of a planner in one region.
type regionState struct {
	key       uint64
	pieceCost float64
	// rounding is a random fraction of a piece, which rounds the region's share.
	rounding   float64
	isExcluded bool
	// exhaustedLimits is 1 above the highest owner limit under which each pool had no usable candidate. It stays valid
	// while the layout only gains holders.
	exhaustedLimits [tierCount]uint8
}

// getLoad returns the region's number of pieces over its share.
func (region *regionState) getLoad(pieceCount int) float64 {
	return (float64(pieceCount) + region.rounding) * region.pieceCost
}

func (planner *planner) forgetExhaustedPools() {
	for index := range planner.regions {
		planner.regions[index].exhaustedLimits = [tierCount]uint8{}
	}
}

// drawUnvettedShare adds up to count unvetted nodes of any region, within limits.
func (planner *planner) drawUnvettedShare(count int, limits Caps) {
	unvetted := planner.selector.unvetted
	for attempt := 0; count > 0 && attempt < minRejectionCount; attempt++ {
		member := unvetted.drawCandidate(planner.random)
		if member == nil || !planner.isUsable(member, limits.Owner) ||
			planner.layout.regions.pieceCounts.GetCount(uint64(member.region)) >= limits.Region ||
			slices.ContainsFunc(planner.regions, func(region regionState) bool {
				return region.isExcluded && region.key == uint64(member.region)
			}) {
			continue
		}
		planner.addTarget(member)
		count--
		attempt = -1
	}
}

// regionCursor is a region in which drawFromTier may find another node.
type regionCursor struct {
	index, pieceCount int
	load              float64
}

// drawFromTier adds up to count nodes within limits. Each comes from the region that is furthest below its share.
func (planner *planner) drawFromTier(poolTier tier, count int, limits Caps) {
	if count <= 0 {
		return
	}
	cursors := make([]regionCursor, 0, inlineRegionCount)
	for index := range planner.regions {
		region := &planner.regions[index]
		pieceCount := planner.layout.regions.pieceCounts.GetCount(region.key)
		cursors = append(cursors, regionCursor{index, pieceCount, region.getLoad(pieceCount)})
	}
	for count > 0 && len(cursors) > 0 {
		lowest := &cursors[0]
		for index := range cursors {
			if cursors[index].load < lowest.load {
				lowest = &cursors[index]
			}
		}
		var target *candidate
		if lowest.pieceCount < limits.Region {
			target = planner.drawFromRegion(lowest.index, poolTier, limits.Owner)
		}
		if target == nil {
			*lowest = cursors[len(cursors)-1]
			cursors = cursors[:len(cursors)-1]
			continue
		}
		planner.addTarget(target)
		count--
		lowest.pieceCount++
		lowest.load += planner.regions[lowest.index].pieceCost
	}
}

// targetClass is the nodes of one pool whose owners have fewer than ownerLimit pieces.
type targetClass struct {
	// deficit is the highest that a piece on one of them leaves.
	deficit     deficit
	tier        tier
	load        float64
	regionIndex int
	ownerLimit  int
}

func compareTargetClasses(left, right targetClass) int {
	if left.deficit != right.deficit {
		return cmp.Compare(left.deficit, right.deficit)
	}
	// Of equally useful classes the widest goes first, so that the draw prefers no owner without need.
	return cmp.Or(
		cmp.Compare(left.tier, right.tier), cmp.Compare(left.load, right.load), cmp.Compare(right.ownerLimit, left.ownerLimit),
	)
}

// findBestTarget returns a node whose piece leaves the lowest deficit, if that is below bound, or nil.
func (planner *planner) findBestTarget(bound deficit) *candidate {
	classes := planner.listTargetClasses(make([]targetClass, 0, 2*inlineRegionCount), bound)
	for len(classes) > 0 {
		best := &classes[0]
		for index := range classes {
			if compareTargetClasses(classes[index], *best) < 0 {
				best = &classes[index]
			}
		}
		if target := planner.drawFromRegion(best.regionIndex, best.tier, best.ownerLimit); target != nil {
			return target
		}
		*best = classes[len(classes)-1]
		classes = classes[:len(classes)-1]
	}
	return nil
}

// listTargetClasses appends the classes that may have a usable candidate, and leave a deficit below bound.
func (planner *planner) listTargetClasses(classes []targetClass, bound deficit) []targetClass {
	goals := &planner.layout.goals
	before := planner.layout.getSummary()
	// The deficit treats all owners between two of these limits alike.
	ownerLimits := []int{maxHolderCount, goals.Caps.Owner, before.owners.largest, before.owners.secondLargest}
	switch {
	case planner.selector.domains.OwnerCount == 1:
		ownerLimits = []int{0}
	case !goals.Failures.HasAny(OwnerFailure) || before.pieceCount-before.owners.largest >= goals.PreferredCount:
		ownerLimits = ownerLimits[:2]
	}
	wholeFleet := cmp.Or(planner.selector.parent, planner.selector)
	for index := range planner.regions {
		region := &planner.regions[index]
		pieceCount := planner.layout.regions.pieceCounts.GetCount(region.key)
		after := summary{pieceCount: before.pieceCount + 1, regions: before.regions.withPiece(pieceCount, goals.Caps.Region)}
		for _, poolTier := range planner.tiers {
			if wholeFleet.regions[index].pools[poolTier].getSubnetCount() == 0 {
				continue
			}
			after.vettedCount = before.vettedCount
			if poolTier.isVetted() {
				after.vettedCount++
			}
			for _, ownerLimit := range ownerLimits {
				if ownerLimit < int(region.exhaustedLimits[poolTier]) {
					continue
				}
				after.owners = before.owners.withPieceBelow(ownerLimit, goals.Caps.Owner)
				if remaining := goals.getDeficit(&after); remaining < bound {
					classes = append(classes, targetClass{remaining, poolTier, region.getLoad(pieceCount), index, ownerLimit})
				}
			}
		}
	}
	return classes
}

// withPieceBelow returns the worst result of withPiece for a domain with fewer than limit pieces. A limit of 0 admits
// only noDomain.
func (before spread) withPieceBelow(limit, domainCap int) spread {
	switch {
	case limit == 0:
		return before
	case limit > before.largest:
		return before.withPiece(before.largest, domainCap)
	default:
		return before.withPiece(min(limit-1, before.secondLargest), domainCap)
	}
}

// drawFromRegion returns a usable candidate of the subset, or else of the whole fleet, or nil.
func (planner *planner) drawFromRegion(regionIndex int, poolTier tier, ownerLimit int) *candidate {
	region := &planner.regions[regionIndex]
	if region.isExcluded || ownerLimit < int(region.exhaustedLimits[poolTier]) {
		return nil
	}
	for source := planner.selector; source != nil; source = source.parent {
		if target := planner.drawFromPool(&source.regions[regionIndex].pools[poolTier], ownerLimit); target != nil {
			return target
		}
	}
	region.exhaustedLimits[poolTier] = uint8(ownerLimit + 1)
	return nil
}

func (planner *planner) drawFromPool(pool *pool, ownerLimit int) *candidate {
	if pool.getSubnetCount() == 0 {
		return nil
	}
	for range min(max(pool.getSubnetCount()/minRejectionCount, minRejectionCount), maxRejectionCount) {
		if member := pool.drawCandidate(planner.random); member != nil && planner.isUsable(member, ownerLimit) {
			return member
		}
	}
	return planner.scanPool(pool, ownerLimit)
}

// scanPool returns the first usable candidate from a random one on. It skips each owner without room as a whole, so its
// cost does not grow with the size of an owner.
func (planner *planner) scanPool(pool *pool, ownerLimit int) *candidate {
	groups := pool.getOwnerGroups()
	getOpenCount := func(group []*candidate) int {
		if planner.hasOwnerRoom(group[0].owner, ownerLimit) {
			return len(group)
		}
		return 0
	}
	openCount := 0
	for _, group := range groups {
		openCount += getOpenCount(group)
	}
	if openCount == 0 {
		return nil
	}
	firstGroup := 0
	for position := planner.random.IntN(openCount); position >= getOpenCount(groups[firstGroup]); firstGroup++ {
		position -= getOpenCount(groups[firstGroup])
	}
	for groupOffset := range groups {
		group := groups[(firstGroup+groupOffset)%len(groups)]
		if !planner.hasOwnerRoom(group[0].owner, ownerLimit) {
			continue
		}
		start := planner.random.IntN(len(group))
		for _, members := range [...][]*candidate{group[start:], group[:start]} {
			for _, member := range members {
				if planner.isUsable(member, ownerLimit) {
					return member
				}
			}
		}
	}
	return nil
}

func (planner *planner) hasOwnerRoom(owner uint64, ownerLimit int) bool {
	return owner == uint64(fleet.NoOwner) || planner.layout.owners.pieceCounts.GetCount(owner) < ownerLimit
}

func (planner *planner) isUsable(member *candidate, ownerLimit int) bool {
	isExcluded := planner.selector.isExcluded
	return planner.layout.subnets.GetCount(member.subnet) == 0 && planner.hasOwnerRoom(member.owner, ownerLimit) &&
		planner.excluded.GetCount(uint64(member.alias)) == 0 && (isExcluded == nil || !isExcluded(member.alias))
}
