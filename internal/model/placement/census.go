package placement

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxCensusRegionCount bounds the cost of census.countMinPieces, which enumerates subsets of the largest regions.
const maxCensusRegionCount = 10

// regionCounts is indexed by a region's position in descending order of size. The last element sums the regions
// beyond maxCensusRegionCount.
type regionCounts [maxCensusRegionCount + 1]int32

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

// census counts a set of nodes by owner and region. It bounds the result of every maximal placement, which is one
// that has no room for another node. Selection is random and repair moves no healthy piece, so an owner can reach its
// cap in a region that others could have filled. An owner cap that suits only the best placement is then too low.
type census struct {
	all, owned, unowned regionCounts
	owners              []regionCounts
}

// CountMinHealth returns a lower bound of the health of a segment that has only nodes as holders, and room for no
// other of them. It ignores subnets.
func (rules Rules) CountMinHealth(nodes []*fleet.Node) int {
	return newCensus(nodes).countMinPieces(rules.RegionCap, rules.OwnerCap)
}

func newCensus(nodes []*fleet.Node) *census {
	regionIndexes := rankRegions(nodes)
	result := &census{}
	ownerIndexes := map[fleet.OwnerID]int{}
	for _, node := range nodes {
		regionIndex := regionIndexes[node.Region]
		result.all[regionIndex]++
		if node.Owner == fleet.NoOwner {
			result.unowned[regionIndex]++
			continue
		}
		result.owned[regionIndex]++
		ownerIndex, found := ownerIndexes[node.Owner]
		if !found {
			ownerIndex = len(result.owners)
			ownerIndexes[node.Owner] = ownerIndex
			result.owners = append(result.owners, regionCounts{})
		}
		result.owners[ownerIndex][regionIndex]++
	}
	// No result depends on the order. A mixed one ends countPiecesWithFullRegions early in a large fleet.
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(result.owners), func(left, right int) {
		result.owners[left], result.owners[right] = result.owners[right], result.owners[left]
	})
	return result
}

// rankRegions returns the index into regionCounts of each region ID.
func rankRegions(nodes []*fleet.Node) []int {
	var sizes, regions []int
	for _, node := range nodes {
		for len(sizes) <= int(node.Region) {
			regions = append(regions, len(sizes))
			sizes = append(sizes, 0)
		}
		sizes[node.Region]++
	}
	slices.SortStableFunc(regions, func(left, right int) int { return cmp.Compare(sizes[right], sizes[left]) })
	indexes := make([]int, len(regions))
	for index, region := range regions {
		indexes[region] = min(index, maxCensusRegionCount)
	}
	return indexes
}

// countMinPieces returns a lower bound of the health of a maximal placement.
func (census *census) countMinPieces(regionCap, ownerCap int) int {
	fillableCount := 0
	for fillableCount < maxCensusRegionCount && int(census.all[fillableCount]) >= regionCap {
		fillableCount++
	}
	minCount := ids.TotalPieces
	for fullRegionSet := range uint(1) << fillableCount {
		minCount = min(minCount, census.countPiecesWithFullRegions(fullRegionSet, regionCap, ownerCap))
	}
	return minCount
}

// countPiecesWithFullRegions is countMinPieces for the placements in which exactly fullRegionSet is at regionCap.
// Every node elsewhere then holds a piece, unless its owner is at ownerCap. So each piece in a full region
// displaces at most one.
func (census *census) countPiecesWithFullRegions(fullRegionSet uint, regionCap, ownerCap int) int {
	insideCount := bits.OnesCount(fullRegionSet) * regionCap
	_, outsideCount := census.unowned.splitCounts(fullRegionSet, regionCap)
	displacedCount := 0
	for index := range census.owners {
		if max(insideCount, outsideCount) >= ids.TotalPieces {
			return ids.TotalPieces
		}
		insideNodeCount, outsideNodeCount := census.owners[index].splitCounts(fullRegionSet, regionCap)
		maxOwnedCount := min(outsideNodeCount, ownerCap)
		minOwnedCount := min(outsideNodeCount, max(ownerCap-insideNodeCount, 0))
		outsideCount += maxOwnedCount
		displacedCount += maxOwnedCount - minOwnedCount
	}
	ownedInsideCount, _ := census.owned.splitCounts(fullRegionSet, regionCap)
	return insideCount + outsideCount - min(displacedCount, ownedInsideCount)
}

// countMinSurvivingPieces returns a lower bound of the pieces of a maximal placement outside its largest region.
func (census *census) countMinSurvivingPieces(regionCap, ownerCap int) int {
	largestCount := 0
	for regionIndex := range maxCensusRegionCount {
		pieceCount := int(census.unowned[regionIndex])
		for index := range census.owners {
			pieceCount += min(int(census.owners[index][regionIndex]), ownerCap)
		}
		largestCount = max(largestCount, pieceCount)
	}
	return census.countMinPieces(regionCap, ownerCap) - min(largestCount, regionCap)
}
