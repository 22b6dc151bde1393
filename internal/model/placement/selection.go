package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// inlineRegionCount is the number of regions up to which a selection allocates only its result.
const inlineRegionCount = 32

var (
	uploadTiers = []tier{tierVetted, tierUnvetted}
	repairTiers = []tier{tierVetted, tierVettedReserve, tierUnvetted, tierUnvettedReserve}
)

// selection is the state of one call of Selector.SelectNodes.
type selection struct {
	selector      *Selector
	random        *rand.Rand
	occupancy     Occupancy
	nodes         []*fleet.Node
	areCapsWaived bool
	isNewSegment  bool
	// skippedRegions get no node from addProportionally.
	skippedRegions map[fleet.RegionID]bool
}

func (selection *selection) selectNodes(request Request) {
	selector := selection.selector
	for _, alias := range request.Holders {
		selection.occupancy.AddSlot(selector.view.Nodes, alias, false)
	}
	for _, alias := range request.Excluded {
		selection.occupancy.AddSlot(selector.view.Nodes, alias, true)
	}
	count := min(max(request.Count, 0), ids.TotalPieces)
	selection.nodes = slices.Grow(selection.nodes, count)
	if request.Purpose == ForVetting {
		selection.addVettingTargets(count)
		return
	}

	// Randomized rounding keeps the share exact for small counts.
	for range min(int(float64(count)*selector.unvettedShare+selection.random.Float64()), count) {
		if !selection.addFromPool(&selector.unvetted) {
			break
		}
	}
	tiers := repairTiers
	if request.Purpose == ForUpload {
		tiers = uploadTiers
	}
	for _, poolTier := range tiers {
		selection.addProportionally(poolTier, count)
		if poolTier == tierVetted {
			selection.addVettedBeyondCaps(request.Purpose, count)
		}
	}
	nodes := selection.nodes
	selection.random.Shuffle(len(nodes), func(left, right int) {
		nodes[left], nodes[right] = nodes[right], nodes[left]
	})

	switch request.Purpose {
	case ForUpload, ForRepair, ForVetting:
		return
	case ForUrgentRepair:
		count = min(count, len(nodes)+selection.occupancy.CountWaivedPieces())
	case ForExit:
	}
	selection.areCapsWaived = true
	for _, poolTier := range tiers {
		selection.addProportionally(poolTier, count)
	}
}

// addOutsideLargestRegions starts a selection in the regions that did not get the most pieces of refused. An owner
// with nodes everywhere can otherwise reach its cap where other nodes could have taken the pieces.
func (selection *selection) addOutsideLargestRegions(refused *Occupancy) {
	selection.skippedRegions = map[fleet.RegionID]bool{}
	for index := range selection.selector.regions {
		region := selection.selector.regions[index].id
		selection.skippedRegions[region] = refused.countRegionPieces(region) == refused.largestRegionCount
	}
	for _, poolTier := range uploadTiers {
		selection.addProportionally(poolTier, ids.TotalPieces-vettedUploadPieceCount)
	}
	selection.skippedRegions = nil
}

func (selection *selection) addVettingTargets(targetLength int) {
	for source := selection.selector; source != nil && len(selection.nodes) < targetLength; {
		if !selection.addFromPool(&source.vettingTargets) {
			source = source.parent
		}
	}
}

func (selection *selection) addVettedBeyondCaps(purpose Purpose, maxLength int) {
	occupancy := &selection.occupancy
	vettedCount := occupancy.countVettedPieces()
	canSurviveUnvetted := vettedCount+maxLength-len(selection.nodes) >= ids.RequiredPieces
	var waivedCount int
	switch {
	case selection.isNewSegment:
		waivedCount = occupancy.CountWaivedVettedPieces()
	// Otherwise each exit of a vetted holder would bring the segment closer to depending on unvetted nodes.
	case purpose == ForExit && (canSurviveUnvetted || occupancy.rules.MustSurviveUnvetted):
		waivedCount = GuaranteedPieceCount - vettedCount
	}
	targetLength := min(len(selection.nodes)+waivedCount, maxLength)
	selection.areCapsWaived = true
	selection.addProportionally(tierVetted, targetLength)
	selection.areCapsWaived = false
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
		if selection.skippedRegions[region.id] {
			continue
		}
		pieceCount := float64(selection.occupancy.countRegionPieces(region.id)) + selection.random.Float64()
		cursors = append(cursors, regionCursor{selection.selector, index, pieceCount * region.pieceCost})
	}
	for len(selection.nodes) < targetLength && len(cursors) > 0 {
		lowest := &cursors[0]
		for index := range cursors {
			if cursors[index].load < lowest.load {
				lowest = &cursors[index]
			}
		}
		if !selection.addFromRegion(lowest, poolTier) {
			*lowest = cursors[len(cursors)-1]
			cursors = cursors[:len(cursors)-1]
		}
	}
}

// addFromRegion reports whether it found a node with room.
func (selection *selection) addFromRegion(cursor *regionCursor, poolTier tier) bool {
	for ; cursor.source != nil; cursor.source = cursor.source.parent {
		region := &cursor.source.regions[cursor.regionIndex]
		isAtCap := selection.occupancy.countRegionPieces(region.id) >= selection.occupancy.rules.RegionCap
		if isAtCap && !selection.areCapsWaived {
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
	case occupancy.checkRoom(member.location) == nil:
		occupancy.addHealthyPiece(member.location)
	case selection.areCapsWaived && occupancy.checkDistinct(member.location) == nil:
		occupancy.AddHolderBeyondCaps(member.node)
	default:
		return false
	}
	selection.nodes = append(selection.nodes, member.node)
	return true
}
