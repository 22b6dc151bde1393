package placement

import (
	"cmp"
	"math/bits"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// NewRotatingSubset returns a selector that draws from size nodes. It uses the
// remaining nodes only for a segment that the subset cannot complete.
//
// The subset is stable across views: seed places the nodes on a ring, and the subset is
// the size nodes that follow phase, which is measured in revolutions. Advancing phase by
// 0.01 exchanges 1% of the fleet.
func (selector *Selector) NewRotatingSubset(size int, seed uint64, phase float64) *Selector {
	if size >= len(selector.nodes) {
		return selector
	}
	return selector.restrictTo(newRing(seed, phase).selectNearest(selector.nodes, size))
}

// ListRing returns all nodes in the order in which NewRotatingSubset takes them.
func (selector *Selector) ListRing(seed uint64, phase float64) []*fleet.Node {
	return newRing(seed, phase).sortNodes(selector.nodes)
}

// NewRandomSubset returns a selector that draws from size nodes, which seed determines. Its cost is proportional to size,
// and a change of the view changes few of them. It uses the remaining nodes only for a segment that the subset cannot
// complete.
//
// Under the subnet rule, the subset has at most one node of a subnet, and a subnet with
// many nodes is in no more subsets than a subnet with one.
func (selector *Selector) NewRandomSubset(size int, seed uint64) *Selector {
	if size >= len(selector.nodes) {
		return selector
	}
	nodes := make([]*fleet.Node, 0, max(size, 0))
	aliasBits := bits.Len(uint(len(selector.subnetPositions)))
	for index := uint64(0); index < 1<<aliasBits && len(nodes) < size; index++ {
		alias := permuteBits(index, aliasBits, seed)
		if alias >= uint64(len(selector.subnetPositions)) || selector.subnetPositions[alias].size == 0 {
			continue
		}
		position := selector.subnetPositions[alias]
		node := selector.view.Nodes.GetNode(ids.NodeAlias(alias))
		if mixBits(seed^uint64(node.Subnet))%uint64(position.size) == uint64(position.rank) {
			nodes = append(nodes, node)
		}
	}
	return selector.restrictTo(nodes)
}

// permuteBits is a pseudorandom permutation of the numbers with bitCount bits. Each of its steps is a bijection.
func permuteBits(value uint64, bitCount int, seed uint64) uint64 {
	mask := uint64(1)<<bitCount - 1
	for range 3 {
		seed = mixBits(seed + fibonacciMultiplier)
		value = (value*(seed|1) + seed>>32) & mask
		value ^= value >> ((bitCount + 1) / 2)
	}
	return value
}

func (selector *Selector) restrictTo(nodes []*fleet.Node) *Selector {
	subset := *selector
	subset.nodes = nodes
	subset.parent = cmp.Or(selector.parent, selector)
	subset.regions = make([]regionPools, len(selector.regions))
	for index := range selector.regions {
		subset.regions[index].id = selector.regions[index].id
		subset.regions[index].pieceCost = selector.regions[index].pieceCost
	}
	subset.buildPools()
	return &subset
}
