package placement

import (
	"cmp"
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
	return selector.restrictTo(slices.Clone(selector.ListRing(seed, phase)[:max(size, 0)]))
}

// ListRing returns all nodes in the order in which NewRotatingSubset takes them.
func (selector *Selector) ListRing(seed uint64, phase float64) []*fleet.Node {
	return sortOnRing(selector.nodes, seed, phase)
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
	representatives := slices.DeleteFunc(sortOnRing(selector.nodes, mixBits(seed), 0), func(node *fleet.Node) bool {
		isSeen := seenSubnets[node.Subnet]
		seenSubnets[node.Subnet] = true
		return isSeen
	})
	return selector.restrictTo(sortOnRing(representatives, seed, 0)[:min(max(size, 0), len(representatives))])
}

// sortOnRing returns a copy of nodes, in the order of their distance from phase on the ring of seed.
func sortOnRing(nodes []*fleet.Node, seed uint64, phase float64) []*fleet.Node {
	origin := uint64(int64((phase-float64(int64(phase)))*(1<<32))) << 32
	type ringEntry struct {
		distance uint64
		node     *fleet.Node
	}
	ring := make([]ringEntry, len(nodes))
	for index, node := range nodes {
		ring[index] = ringEntry{mixBits(seed+uint64(node.Alias)*fibonacciMultiplier) - origin, node}
	}
	slices.SortFunc(ring, func(left, right ringEntry) int { return cmp.Compare(left.distance, right.distance) })
	sorted := make([]*fleet.Node, len(ring))
	for index := range sorted {
		sorted[index] = ring[index].node
	}
	return sorted
}

func (selector *Selector) restrictTo(nodes []*fleet.Node) *Selector {
	subset := &Selector{view: selector.view, rules: selector.rules, nodes: nodes, parent: selector}
	for index := range selector.regions {
		region := &selector.regions[index]
		subset.regions = append(subset.regions, regionPools{id: region.id, pieceCost: region.pieceCost})
	}
	subset.buildPools()
	return subset
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
