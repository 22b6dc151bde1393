package placement

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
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

// NewRandomSubset returns a selector that draws from size nodes, which seed determines.
// It uses the remaining nodes only for a segment that the subset cannot complete.
//
// Under the subnet rule, the subset has at most one node of a subnet, and a subnet with
// many nodes is in no more subsets than a subnet with one.
func (selector *Selector) NewRandomSubset(size int, seed uint64) *Selector {
	if !selector.rules.DistinctSubnets || size >= len(selector.nodes) {
		return selector.NewRotatingSubset(size, seed, 0)
	}
	// The second seed makes a subnet's position independent of the choice of its node.
	seenSubnets := make(map[fleet.SubnetID]bool, len(selector.nodes))
	shuffled := newRing(mixBits(seed), 0).sortNodes(selector.nodes)
	representatives := slices.DeleteFunc(shuffled, func(node *fleet.Node) bool {
		isSeen := seenSubnets[node.Subnet]
		seenSubnets[node.Subnet] = true
		return isSeen
	})
	return selector.restrictTo(newRing(seed, 0).selectNearest(representatives, size))
}

func (selector *Selector) restrictTo(nodes []*fleet.Node) *Selector {
	subset := &Selector{
		view: selector.view, rules: selector.rules, nodes: nodes, vettedCount: selector.vettedCount, parent: selector,
	}
	for index := range selector.regions {
		region := &selector.regions[index]
		subset.regions = append(subset.regions, regionPools{id: region.id, pieceCost: region.pieceCost})
	}
	subset.buildPools()
	return subset
}
