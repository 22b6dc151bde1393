package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// inlineRegionCount is the number of regions up to which a selection allocates only its result.
const inlineRegionCount = 32

// diversePieceCount is the number of pieces that an upload should have under Rules.CommitOwnerCap, so that 6 puts may
// fail.
const diversePieceCount = ids.MinimumCommitPieces + 6

var (
	uploadTiers = []tier{tierVetted, tierUnvetted}
	repairTiers = []tier{tierVetted, tierVettedReserve, tierUnvetted, tierUnvettedReserve}
)

// capWaiver is the number of caps, of the region and of the owner, that a selected node may exceed.
type capWaiver uint8

const (
	noCapWaived capWaiver = iota
	oneCapWaived
	bothCapsWaived
	// regionCapWaived keeps the owner cap.
	regionCapWaived
)

// selection is the state of one call of Selector.SelectNodes.
type selection struct {
	selector  *Selector
	random    *rand.Rand
	occupancy Occupancy
	nodes     []*fleet.Node
	waiver    capWaiver
	// prefersRegionSurvival closes a region before Rules.RegionCap. See isRegionClosed.
	prefersRegionSurvival bool
	// unhealthyRegions counts the request's holders that are not healthy, by region.
	unhealthyRegions keySet
	// excessRegions counts the request's excess holders, by region.
	excessRegions keySet
	// prefersListedSurvival closes a region beyond the caps. See hasListedMajority.
	prefersListedSurvival bool
	// reusesExcessSubnets admits targets beyond the caps in the subnet of an excess slot.
	reusesExcessSubnets bool
	// prefersOwnerDiversity selects the first diversePieceCount nodes under Rules.CommitOwnerCap.
	prefersOwnerDiversity bool
	// deferredOwners get a piece in a tier only when no other owner has room. skipsDeferredOwners holds until then.
	deferredOwners      []fleet.OwnerID
	skipsDeferredOwners bool
}

func (selection *selection) selectNodes(request Request) {
	selector := selection.selector
	if request.IsNewSegment && selector.rules.MustSurviveRegion {
		selection.occupancy.rules.RegionCap = min(selector.rules.RegionCap, maxUploadRegionCap)
	}
	for _, alias := range request.Holders {
		node := selector.view.Nodes.GetNode(alias)
		if request.IsNewSegment && node != nil && node.Facts.IsHealthy() && selection.occupancy.HasRoomBeyondCaps(node) {
			selection.occupancy.AddHolderBeyondCaps(node)
			continue
		}
		switch state := selection.occupancy.AddSlot(selector.view.Nodes, alias, false); {
		case state == SlotExcess:
			selection.excessRegions.add(uint64(node.Region))
		case state == SlotUnhealthy && node != nil:
			selection.unhealthyRegions.add(uint64(node.Region))
		}
	}
	for _, alias := range request.Excluded {
		selection.occupancy.AddSlot(selector.view.Nodes, alias, true)
	}
	selection.prefersRegionSurvival = selection.canSurviveRegion(request)
	count := min(max(request.Count, 0), ids.TotalPieces)
	selection.nodes = slices.Grow(selection.nodes, count)
	if request.Purpose == ForVetting {
		selection.addVettingTargets(count)
		return
	}
	if request.Purpose == ForVettedMove {
		selection.addProportionally(tierVetted, count)
		selection.addBeyondCaps(tierVetted, count, bothCapsWaived)
		return
	}

	if selection.prefersOwnerDiversity {
		selection.occupancy.rules.OwnerCap = selector.rules.CommitOwnerCap
		for _, poolTier := range uploadTiers {
			selection.addProportionally(poolTier, diversePieceCount)
		}
		selection.occupancy.rules.OwnerCap = selector.rules.OwnerCap
	}
	selection.addUnvettedShare(count)
	if request.IsNewSegment && len(request.Excluded) > 0 {
		// A region in which no put has succeeded may be down, although its nodes are not yet offline.
		selection.addForRegionSurvival(count)
	}
	tiers := repairTiers
	if request.Purpose == ForUpload {
		tiers = uploadTiers
	}
	for _, poolTier := range tiers {
		if poolTier == tierUnvetted {
			selection.addVettedBeyondCaps(request, count)
		}
		if len(selection.deferredOwners) > 0 {
			selection.skipsDeferredOwners = true
			selection.addProportionally(poolTier, count)
			selection.skipsDeferredOwners = false
		}
		selection.addProportionally(poolTier, count)
	}
	// Health takes precedence over the survival of a dominant region, so a stored segment gets as many targets as
	// Rules.RegionCap admits. The checker counts those.
	if selection.prefersRegionSurvival {
		selection.prefersRegionSurvival = false
		for _, poolTier := range tiers {
			selection.addProportionally(poolTier, count)
		}
	}
	if request.IsNewSegment {
		selection.addForRegionSurvival(count)
	}
	nodes := selection.nodes
	selection.random.Shuffle(len(nodes), func(left, right int) {
		nodes[left], nodes[right] = nodes[right], nodes[left]
	})

	switch request.Purpose {
	case ForUpload, ForRepair, ForVetting, ForVettedMove:
		return
	case ForUrgentRepair:
		count = min(count, len(nodes)+selection.occupancy.CountWaivedPieces())
	case ForExit:
	}
	if selector.rules.MustSurviveRegion {
		selection.prefersListedSurvival = true
		for _, poolTier := range tiers {
			selection.addBeyondCaps(poolTier, count, bothCapsWaived)
		}
		selection.prefersListedSurvival = false
	}
	for _, poolTier := range tiers {
		selection.addBeyondCaps(poolTier, count, bothCapsWaived)
	}
	// For a segment with few pieces, one more in the subnet of an excess slot is safer than none.
	selection.reusesExcessSubnets = true
	count = min(count, len(selection.nodes)+selection.occupancy.CountWaivedPieces())
	for _, poolTier := range tiers {
		selection.addBeyondCaps(poolTier, count, bothCapsWaived)
	}
}

// canSurviveRegion reports whether a stored segment can survive its largest region. One that cannot would
// only fill the small regions, without which uploads are refused.
func (selection *selection) canSurviveRegion(request Request) bool {
	occupancy := &selection.occupancy
	canSurvive := ids.TotalPieces-occupancy.largestRegionCount >= ids.RequiredPieces
	return occupancy.rules.MustSurviveRegion && canSurvive && !request.IsNewSegment && request.Purpose != ForVetting
}

// addForRegionSurvival adds nodes in the regions that have a piece, if Occupancy.NeedsRegionWaiver holds. It ends at
// ids.MinimumCommitPieces outside the largest region, so that some puts may fail.
func (selection *selection) addForRegionSurvival(maxLength int) {
	occupancy := &selection.occupancy
	if !occupancy.NeedsRegionWaiver() {
		return
	}
	var cursors []regionCursor
	for index := range selection.selector.regions {
		if pieceCount := occupancy.countListedRegionPieces(selection.selector.regions[index].id); pieceCount > 0 {
			cursors = append(cursors, regionCursor{regionIndex: index, load: float64(pieceCount)})
		}
	}
	selection.waiver = regionCapWaived
	for len(cursors) > 0 && len(selection.nodes) < maxLength {
		largestCount := occupancy.countLargestRegionPieces()
		lowest := selection.findLowestCursor(cursors)
		pieceCount := int(lowest.load)
		if occupancy.healthyCount+len(occupancy.waivedHolders)-largestCount >= ids.MinimumCommitPieces ||
			(len(cursors) == 1 && pieceCount == largestCount) {
			break
		}
		isAdded := slices.ContainsFunc(uploadTiers, func(poolTier tier) bool {
			return selection.addFromRegion(&regionCursor{source: selection.selector, regionIndex: lowest.regionIndex}, poolTier)
		})
		lowest.load++
		if !isAdded {
			*lowest = cursors[len(cursors)-1]
			cursors = cursors[:len(cursors)-1]
		}
	}
	selection.waiver = noCapWaived
}

// addUnvettedShare adds the unvetted part of count nodes, unless the segment is about to depend on such holders.
func (selection *selection) addUnvettedShare(count int) {
	// Randomized rounding keeps the share exact for small counts.
	shareCount := min(int(float64(count)*selection.selector.unvettedShare+selection.random.Float64()), count)
	if selection.occupancy.unvettedCount > 0 && selection.occupancy.countVettedPieces() < GuaranteedPieceCount {
		return
	}
	for range shareCount {
		if !selection.addFromPool(&selection.selector.unvetted) {
			return
		}
	}
}

func (selection *selection) addVettingTargets(targetLength int) {
	for source := selection.selector; source != nil && len(selection.nodes) < targetLength; {
		if !selection.addFromPool(&source.vettingTargets) {
			source = source.parent
		}
	}
}

// countWaivedVettedPieces returns how many of freeCount further pieces go to vetted nodes beyond the caps. Otherwise
// each vetted holder that leaves would bring the segment closer to depending on unvetted nodes.
func (selection *selection) countWaivedVettedPieces(request Request, freeCount int) int {
	occupancy := &selection.occupancy
	vettedCount := occupancy.countVettedPieces()
	switch {
	case request.IsNewSegment:
		return min(occupancy.CountWaivedVettedPieces(), freeCount)
	case request.Purpose == ForExit:
	case selection.selector.vettedCount < ids.RequiredPieces:
		return 0
	default:
		// A repair first reserves the pieces that restore the segment's health.
		values := selection.selector.view.Settings
		healthBesideOneRegion := ids.TotalPieces - GuaranteedPieceCount + occupancy.rules.RegionCap
		minHealth := min(settings.GetSettledHealth(values), healthBesideOneRegion)
		minHealth = max(minHealth, occupancy.rules.CapWaiverThreshold)
		freeCount = min(freeCount, occupancy.healthyCount+freeCount-minHealth)
	}
	if vettedCount+freeCount < ids.RequiredPieces && !occupancy.rules.MustSurviveUnvetted {
		return 0
	}
	return max(min(GuaranteedPieceCount-vettedCount, freeCount), 0)
}

func (selection *selection) addVettedBeyondCaps(request Request, maxLength int) {
	targetLength := len(selection.nodes) + selection.countWaivedVettedPieces(request, maxLength-len(selection.nodes))
	if request.IsNewSegment || request.Purpose == ForExit {
		selection.addBeyondCaps(tierVetted, targetLength, bothCapsWaived)
		return
	}
	selection.addBeyondCaps(tierVetted, targetLength, oneCapWaived)
	// A piece beyond both caps takes a free slot and can lower the health by 1. The other free slots must compensate
	// for that, and still settle the segment.
	missingCount := ids.RequiredPieces - selection.occupancy.countVettedPieces()
	healthDeficit := max(settings.GetSettledHealth(selection.selector.view.Settings)-selection.occupancy.healthyCount, 0)
	if length := len(selection.nodes); length+2*missingCount+healthDeficit <= maxLength {
		selection.addBeyondCaps(tierVetted, min(length+missingCount, targetLength), bothCapsWaived)
	}
}

// addBeyondCaps is addProportionally with each waiver up to maxWaiver in turn.
func (selection *selection) addBeyondCaps(poolTier tier, targetLength int, maxWaiver capWaiver) {
	for waiver := oneCapWaived; waiver <= maxWaiver; waiver++ {
		selection.waiver = waiver
		selection.addProportionally(poolTier, targetLength)
	}
	selection.waiver = noCapWaived
}

// regionCursor is the progress of addProportionally in one region.
type regionCursor struct {
	// source is the subset or the parent that supplies the region's next node.
	source      *Selector
	regionIndex int
	// load is the region's number of pieces over its share.
	load float64
}

// addProportionally adds nodes of poolTier until the selection has targetLength, or none has room.
// Each comes from the region that is furthest below its share. A random fraction of a piece
// per region rounds the shares.
func (selection *selection) addProportionally(poolTier tier, targetLength int) {
	if len(selection.nodes) >= targetLength {
		return
	}
	cursors := make([]regionCursor, 0, inlineRegionCount)
	for index := range selection.selector.regions {
		region := &selection.selector.regions[index]
		pieceCount := float64(selection.occupancy.countRegionPieces(region.id)) + selection.random.Float64()
		cursors = append(cursors, regionCursor{selection.selector, index, pieceCount * region.pieceCost})
	}
	for len(selection.nodes) < targetLength {
		lowest := selection.findLowestCursor(cursors)
		if lowest == nil {
			return
		}
		if !selection.addFromRegion(lowest, poolTier) {
			*lowest = cursors[len(cursors)-1]
			cursors = cursors[:len(cursors)-1]
		}
	}
}

// findLowestCursor returns the cursor with the lowest load, or nil. Under prefersRegionSurvival it skips the closed
// regions, whose cursors must remain because pieces in other regions can reopen them.
func (selection *selection) findLowestCursor(cursors []regionCursor) (lowest *regionCursor) {
	for index := range cursors {
		cursor := &cursors[index]
		if lowest != nil && cursor.load >= lowest.load {
			continue
		}
		mayReopen := selection.prefersRegionSurvival || selection.prefersListedSurvival
		if !mayReopen || !selection.isRegionClosed(cursor.source.regions[cursor.regionIndex].id) {
			lowest = cursor
		}
	}
	return lowest
}

// isRegionClosed reports whether region is at its limit. Unless a cap is waived, its unhealthy slots may stay listed
// and become healthy again, so they count toward maxUploadRegionCap until the other regions have the rest of a
// segment. Until then, a region with most of the healthy pieces is closed too, because the segment may have empty slots.
func (selection *selection) isRegionClosed(region fleet.RegionID) bool {
	if slices.Contains(selection.selector.excludedRegions, region) {
		return true
	}
	if selection.waiver != noCapWaived {
		return selection.prefersListedSurvival && selection.hasListedMajority(region)
	}
	occupancy := &selection.occupancy
	pieceCount := occupancy.countRegionPieces(region)
	if pieceCount >= occupancy.rules.RegionCap {
		return true
	}
	if !selection.prefersRegionSurvival {
		return false
	}
	if outsideCount := occupancy.healthyCount - pieceCount; outsideCount < ids.TotalPieces-maxUploadRegionCap {
		if pieceCount > outsideCount {
			return true
		}
		pieceCount += selection.unhealthyRegions.getCount(uint64(region))
	}
	return pieceCount >= maxUploadRegionCap
}

// hasListedMajority reports whether region has most of the healthy and excess pieces, and the others have too few.
func (selection *selection) hasListedMajority(region fleet.RegionID) bool {
	occupancy := &selection.occupancy
	pieceCount := occupancy.countListedRegionPieces(region) + selection.excessRegions.getCount(uint64(region))
	outsideCount := occupancy.healthyCount + occupancy.excessCount - pieceCount
	return pieceCount > outsideCount && outsideCount < ids.MinimumCommitPieces
}

// addFromRegion reports whether it found a node with room.
func (selection *selection) addFromRegion(cursor *regionCursor, poolTier tier) bool {
	for ; cursor.source != nil; cursor.source = cursor.source.parent {
		region := &cursor.source.regions[cursor.regionIndex]
		if selection.isRegionClosed(region.id) {
			return false
		}
		if selection.addFromPool(&region.pools[poolTier]) {
			cursor.load += region.pieceCost
			return true
		}
	}
	return false
}

// addFromPool reports whether it found a node with room.
func (selection *selection) addFromPool(pool *pool) bool {
	candidateCount := len(pool.candidates)
	if candidateCount == 0 {
		return false
	}
	for range drawsPerNode {
		member := pool.drawCandidate(selection.random)
		if member != nil && selection.addIfRoom(member) {
			return true
		}
	}
	// A stride coprime to candidateCount visits every candidate once.
	index := selection.random.IntN(candidateCount)
	stride := drawCoprime(candidateCount, selection.random)
	for range candidateCount {
		if selection.addIfRoom(&pool.candidates[index]) {
			return true
		}
		index = (index + stride) % candidateCount
	}
	return false
}

func (selection *selection) addIfRoom(member *candidate) bool {
	switch occupancy := &selection.occupancy; {
	case selection.selector.isExcluded != nil && selection.selector.isExcluded(member.node.Alias):
		return false
	case selection.skipsDeferredOwners && slices.Contains(selection.deferredOwners, member.owner):
		return false
	case selection.isRegionClosed(member.region):
		return false
	case occupancy.checkRoom(member.location) == nil:
		occupancy.addHealthyPiece(member.location)
	case selection.waiver == oneCapWaived && occupancy.ExceedsBothCaps(member.node):
		return false
	case selection.waiver == regionCapWaived && member.owner != fleet.NoOwner &&
		occupancy.countOwnerPieces(member.owner) >= occupancy.rules.OwnerCap:
		return false
	case selection.waiver != noCapWaived && occupancy.IsTargetBeyondCaps(member.node),
		selection.reusesExcessSubnets && occupancy.HasRoomBeyondCaps(member.node):
		occupancy.AddHolderBeyondCaps(member.node)
	default:
		return false
	}
	selection.nodes = append(selection.nodes, member.node)
	return true
}
