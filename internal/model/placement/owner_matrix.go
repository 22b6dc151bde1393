package placement

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxMatrixRegionCount bounds the cost of ownerMatrix.countMinPieces, which enumerates subsets of the largest regions.
const maxMatrixRegionCount = 10

// regionCounts is indexed by a region's position in descending order of size. The last element sums the regions
// beyond maxMatrixRegionCount.
type regionCounts [maxMatrixRegionCount + 1]int32

// splitCounts returns the sum of the regions in the bit set regionSet, at most regionCap of each, and the sum of
// the others.
func (counts *regionCounts) splitCounts(regionSet uint, regionCap int) (insideCount, outsideCount int) {
	for index, count := range counts {
		if regionSet&(1<<index) != 0 {
			insideCount += min(int(count), regionCap)
		} else {
			outsideCount += int(count)
		}
	}
	return insideCount, outsideCount
}

// ownerMatrix counts nodes by owner and region. It bounds the result of a proportional draw, in which an owner can reach
// its cap in a region that others could have filled. Under a cap that suits only the best placement, those others would
// always need more than their share.
type ownerMatrix struct {
	all, owned, unowned regionCounts
	owners              []regionCounts
}

func (topology *topology) newOwnerMatrix() *ownerMatrix {
	regions := make([]int, len(topology.regionSizes))
	for region := range regions {
		regions[region] = region
	}
	slices.SortStableFunc(regions, func(left, right int) int {
		return cmp.Compare(topology.regionSizes[right], topology.regionSizes[left])
	})
	positions := make([]int, len(regions))
	for position, region := range regions {
		positions[region] = min(position, maxMatrixRegionCount)
	}
	rows := make([]regionCounts, len(topology.owners))
	matrix := &ownerMatrix{owners: rows[unownedIndex+1:]}
	for node := range topology.allNodes {
		rows[node.OwnerIndex][positions[node.region]]++
		matrix.all[positions[node.region]]++
	}
	matrix.unowned = rows[unownedIndex]
	for position := range matrix.owned {
		matrix.owned[position] = matrix.all[position] - matrix.unowned[position]
	}
	// No result depends on the order. A mixed one ends countPiecesWithFullRegions early in a large fleet.
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(matrix.owners), func(left, right int) {
		matrix.owners[left], matrix.owners[right] = matrix.owners[right], matrix.owners[left]
	})
	return matrix
}

// countMinPieces returns a lower bound of the pieces that a draw places within caps.
func (matrix *ownerMatrix) countMinPieces(caps Caps) int {
	fillableCount := 0
	for fillableCount < maxMatrixRegionCount && int(matrix.all[fillableCount]) >= caps.Region {
		fillableCount++
	}
	minCount := ids.TotalPieces
	for fullRegionSet := range uint(1) << fillableCount {
		minCount = min(minCount, matrix.countPiecesWithFullRegions(fullRegionSet, caps))
	}
	return minCount
}

// countPiecesWithFullRegions is countMinPieces for the draws in which exactly fullRegionSet reaches its cap.
// Every node elsewhere then holds a piece, unless its owner is at its cap. So each piece in a full region
// displaces at most one.
func (matrix *ownerMatrix) countPiecesWithFullRegions(fullRegionSet uint, caps Caps) int {
	insideCount := bits.OnesCount(fullRegionSet) * caps.Region
	_, outsideCount := matrix.unowned.splitCounts(fullRegionSet, caps.Region)
	displacedCount := 0
	for index := range matrix.owners {
		if max(insideCount, outsideCount) >= ids.TotalPieces {
			return ids.TotalPieces
		}
		insideNodeCount, outsideNodeCount := matrix.owners[index].splitCounts(fullRegionSet, caps.Region)
		maxOwnedCount := min(outsideNodeCount, caps.Owner)
		minOwnedCount := min(outsideNodeCount, max(caps.Owner-insideNodeCount, 0))
		outsideCount += maxOwnedCount
		displacedCount += maxOwnedCount - minOwnedCount
	}
	ownedInsideCount, _ := matrix.owned.splitCounts(fullRegionSet, caps.Region)
	return insideCount + outsideCount - min(displacedCount, ownedInsideCount)
}

// countMinSurvivors returns a lower bound of the pieces of a draw outside its largest region.
func (matrix *ownerMatrix) countMinSurvivors(caps Caps) int {
	largestCount := 0
	for position := range maxMatrixRegionCount {
		pieceCount := int(matrix.unowned[position])
		for index := range matrix.owners {
			pieceCount += min(int(matrix.owners[index][position]), caps.Owner)
		}
		largestCount = max(largestCount, pieceCount)
	}
	return matrix.countMinPieces(caps) - min(largestCount, caps.Region)
}

// raiseCapForSurvival returns the lowest owner cap, from that of caps on, under which a draw has
// ids.MinimumCommitPieces outside its largest region, or as many as without a cap. It raises none for fewer than
// ids.RequiredPieces.
func (matrix *ownerMatrix) raiseCapForSurvival(caps Caps) int {
	caps.Region = min(caps.Region, ids.TotalPieces-ids.MinimumCommitPieces)
	reachableCount := min(matrix.countMinSurvivors(Caps{caps.Region, ids.TotalPieces}), ids.MinimumCommitPieces)
	for reachableCount >= ids.RequiredPieces && matrix.countMinSurvivors(caps) < reachableCount {
		caps.Owner = getNextCap(caps.Owner)
	}
	return caps.Owner
}
