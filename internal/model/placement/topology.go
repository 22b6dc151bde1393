package placement

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// maxLoadFactor is the load limit: the multiple of the mean load that the caps may expect of a node.
	// Without it, a few nodes in small regions would each need a piece of every segment.
	maxLoadFactor = 3
	// unitsPerNode is the part of a segment that one node can hold. See topology.unitsPerPiece.
	unitsPerNode = maxLoadFactor * ids.TotalPieces
	// minUsableRegionPieces is the number of pieces of every segment that a usable region can
	// hold. That needs 5 nodes, and 2.1% of the fleet.
	minUsableRegionPieces = 5
)

// topology counts one node of each subnet by failure domain.
type topology struct {
	domains   *Domains
	classes   nodeClasses
	nodeCount int
	// regionSizes is indexed by region.
	regionSizes []int
	owners      ownerSizes
	// unitsPerPiece expresses fractions of a piece in integers, so that every process derives
	// the same goals. It is unitsPerNode in a small fleet, where each node can hold a piece of
	// every segment.
	unitsPerPiece int
}

// newTopology returns the topology of the nodes that have all of classes.
func (domains *Domains) newTopology(classes nodeClasses) *topology {
	result := &topology{
		domains: domains, classes: classes, regionSizes: make([]int, domains.regionCount),
		owners: make(ownerSizes, domains.OwnerCount),
	}
	for node := range result.allNodes {
		result.nodeCount++
		result.regionSizes[node.region]++
		result.owners[node.OwnerIndex]++
	}
	result.unitsPerPiece = max(result.nodeCount, unitsPerNode)
	return result
}

func (topology *topology) allNodes(yield func(NodeDomains) bool) {
	isSubnetCounted := make([]bool, topology.domains.SubnetCount)
	for _, node := range topology.domains.Nodes {
		if node.classes&topology.classes != topology.classes || isSubnetCounted[node.SubnetIndex] {
			continue
		}
		isSubnetCounted[node.SubnetIndex] = true
		if !yield(node) {
			return
		}
	}
}

// countOutsideOwners counts the nodes outside the largest region.
func (topology *topology) countOutsideOwners() ownerSizes {
	sizes := make(ownerSizes, len(topology.owners))
	largestRegion := slices.Index(topology.regionSizes, slices.Max(topology.regionSizes))
	for node := range topology.allNodes {
		if int(node.region) != largestRegion {
			sizes[node.OwnerIndex]++
		}
	}
	return sizes
}

// hasDominantRegion reports whether the other regions are too small to let every segment survive the largest within
// the load limit.
func (topology *topology) hasDominantRegion(regionCap int) bool {
	return topology.countUsableRegions() < minRegionCount ||
		topology.countPiecesWithoutLargest(1, regionCap) < ids.MinimumCommitPieces
}

func (topology *topology) countUsableRegions() (regionCount int) {
	for _, nodeCount := range topology.regionSizes {
		if nodeCount*unitsPerNode >= minUsableRegionPieces*topology.unitsPerPiece {
			regionCount++
		}
	}
	return regionCount
}

func (topology *topology) countRegions() (regionCount int) {
	for _, nodeCount := range topology.regionSizes {
		if nodeCount > 0 {
			regionCount++
		}
	}
	return regionCount
}

// getNextCap returns the lowest even split of a segment that exceeds domainCap. Caps change in
// these steps, so that a few nodes that join or leave change none.
func getNextCap(domainCap int) int {
	domainCount := max((ids.TotalPieces-1)/domainCap, 1)
	return (ids.TotalPieces + domainCount - 1) / domainCount
}

// findRegionCap returns the lowest cap, from placement.region_cap on, under which the nodes hold a complete segment.
// Fewer pieces suffice if the regions are numerous enough for the cap but too small, or if the alternative is no cap.
func (topology *topology) findRegionCap(values settings.Values) int {
	completeCount := topology.countPiecesWithoutLargest(0, ids.TotalPieces)
	for regionCap := settings.PlacementRegionCap.Get(values); ; regionCap = getNextCap(regionCap) {
		requiredCount := completeCount
		if topology.countUsableRegions()*regionCap >= ids.TotalPieces {
			requiredCount = min(completeCount, settings.GetMinRestoredHealth(values))
		}
		isLastUsefulCap := getNextCap(regionCap) == ids.TotalPieces && topology.countRegions() >= minRegionCount &&
			topology.countPiecesWithoutLargest(1, regionCap) >= ids.MinimumCommitPieces
		if isLastUsefulCap || topology.countPiecesWithoutLargest(0, regionCap) >= requiredCount {
			return regionCap
		}
	}
}

// findOwnerCap returns the lowest cap, from placement.owner_cap on, under which a segment is as complete as regionCap
// allows.
func (topology *topology) findOwnerCap(values settings.Values, regionCap int) int {
	ownerCap := settings.PlacementOwnerCap.Get(values)
	reachableCount := topology.countPiecesWithoutLargest(0, regionCap)
	for ownerCap < ids.TotalPieces && topology.countPiecesWithinCaps(Caps{regionCap, ownerCap}) < reachableCount {
		ownerCap = getNextCap(ownerCap)
	}
	return ownerCap
}

// countPiecesWithoutLargest returns the health that segments can reach under regionCap and the load limit, without the
// lostCount largest regions.
func (topology *topology) countPiecesWithoutLargest(lostCount, regionCap int) int {
	ascending := slices.Sorted(slices.Values(topology.regionSizes))
	units := 0
	for _, nodeCount := range ascending[:max(len(ascending)-lostCount, 0)] {
		units += min(nodeCount*unitsPerNode, regionCap*topology.unitsPerPiece)
	}
	return min(units/topology.unitsPerPiece, ids.TotalPieces)
}

// countPiecesWithinCaps returns a health that segments can reach under caps and the load limit. It assigns the pieces
// greedily, so a higher one may exist.
func (topology *topology) countPiecesWithinCaps(caps Caps) int {
	regionUnits := make([]int, len(topology.regionSizes))
	ownerUnits := make([]int, len(topology.owners))
	totalUnits := 0
	for _, isOwned := range [...]bool{false, true} {
		for node := range topology.allNodes {
			if (node.OwnerIndex != unownedIndex) != isOwned {
				continue
			}
			units := min(unitsPerNode, caps.Region*topology.unitsPerPiece-regionUnits[node.region])
			if isOwned {
				units = min(units, caps.Owner*topology.unitsPerPiece-ownerUnits[node.OwnerIndex])
			}
			regionUnits[node.region] += units
			ownerUnits[node.OwnerIndex] += units
			totalUnits += units
			if totalUnits >= ids.TotalPieces*topology.unitsPerPiece {
				return ids.TotalPieces
			}
		}
	}
	return totalUnits / topology.unitsPerPiece
}

// ownerSizes counts nodes by NodeDomains.OwnerIndex.
type ownerSizes []int

func (sizes ownerSizes) countNodes() (nodeCount int) {
	for _, size := range sizes {
		nodeCount += size
	}
	return nodeCount
}

// findLargest returns the index of the largest owner, or unownedIndex if no node has one.
func (sizes ownerSizes) findLargest() (largestIndex int) {
	largestSize := 0
	for index, size := range sizes {
		if index != unownedIndex && size > largestSize {
			largestIndex = index
			largestSize = size
		}
	}
	return largestIndex
}

// canLoseLargest reports whether the nodes of an upload remain without the largest owner.
func (sizes ownerSizes) canLoseLargest() bool {
	nodeCount := sizes.countNodes()
	if index := sizes.findLargest(); index != unownedIndex {
		nodeCount -= sizes[index]
	}
	return nodeCount >= ids.MinimumCommitPieces
}

func (sizes ownerSizes) canHoldUpload(ownerCap int) bool {
	pieceCount := sizes[unownedIndex]
	for _, size := range sizes[unownedIndex+1:] {
		pieceCount += min(size, ownerCap)
	}
	return pieceCount >= ids.MinimumCommitPieces
}

// isCapTooLow reports whether the nodes can hold an upload only under a higher cap.
func (sizes ownerSizes) isCapTooLow(ownerCap int) bool {
	return sizes.countNodes() >= ids.MinimumCommitPieces && !sizes.canHoldUpload(ownerCap)
}
