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
)

// selection is the state of one call of Selector.SelectNodes.
type selection struct {
	selector  *Selector
	random    *rand.Rand
	occupancy Occupancy
	nodes     []*fleet.Node
	waiver    capWaiver
}

func (selection *selection) selectNodes(request Request) {
	selector := selection.selector
	if request.IsNewSegment && selector.rules.MustSurviveRegion {
		selection.occupancy.rules.RegionCap = min(selector.rules.RegionCap, maxUploadRegionCap)
	}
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

	selection.addUnvettedShare(count)
	tiers := repairTiers
	if request.Purpose == ForUpload {
		tiers = uploadTiers
	}
	for _, poolTier := range tiers {
		if poolTier == tierUnvetted {
			selection.addVettedBeyondCaps(request, count)
		}
		selection.addProportionally(poolTier, count)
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
	for _, poolTier := range tiers {
		selection.addBeyondCaps(poolTier, count, bothCapsWaived)
	}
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
	maxWaiver := oneCapWaived // A repair must not lower the health.
	if request.IsNewSegment || request.Purpose == ForExit {
		maxWaiver = bothCapsWaived
	}
	selection.addBeyondCaps(tierVetted, targetLength, maxWaiver)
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
		if isAtCap && selection.waiver == noCapWaived {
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
	case selection.waiver == oneCapWaived && occupancy.ExceedsBothCaps(member.node):
		return false
	case selection.waiver != noCapWaived && occupancy.checkDistinct(member.location) == nil:
		occupancy.AddHolderBeyondCaps(member.node)
	default:
		return false
	}
	selection.nodes = append(selection.nodes, member.node)
	return true
}
