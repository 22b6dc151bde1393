package placement

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// fibonacciMultiplier is 2^64 divided by the golden ratio.
const fibonacciMultiplier = 0x9e3779b97f4a7c15

// ringBucketBits gives selectNearest about 20 nodes to sort in a fleet of 20,000.
const ringBucketBits = 10

// ring gives each node a pseudorandom position, and orders the nodes by their distance from origin.
type ring struct{ seed, origin uint64 }

// newRing takes the origin in revolutions.
func newRing(seed uint64, phase float64) ring {
	return ring{seed: seed, origin: uint64(int64((phase-float64(int64(phase)))*(1<<32))) << 32}
}

func (ring ring) getDistance(node *fleet.Node) uint64 {
	return mixBits(ring.seed+uint64(node.Alias)*fibonacciMultiplier) - ring.origin
}

// sortNodes returns a copy of nodes, nearest first.
func (ring ring) sortNodes(nodes []*fleet.Node) []*fleet.Node {
	type entry struct {
		distance uint64
		node     *fleet.Node
	}
	entries := make([]entry, len(nodes))
	for index, node := range nodes {
		entries[index] = entry{ring.getDistance(node), node}
	}
	slices.SortFunc(entries, func(left, right entry) int { return cmp.Compare(left.distance, right.distance) })
	sorted := make([]*fleet.Node, len(entries))
	for index := range sorted {
		sorted[index] = entries[index].node
	}
	return sorted
}

// selectNearest returns the first count results of sortNodes, in another order. It sorts only the
// bucket of distances in which they end, because uploads wait for it after each change of the fleet.
func (ring ring) selectNearest(nodes []*fleet.Node, count int) []*fleet.Node {
	count = min(max(count, 0), len(nodes))
	getBucket := func(node *fleet.Node) int { return int(ring.getDistance(node) >> (64 - ringBucketBits)) }
	var bucketSizes [1 << ringBucketBits]int
	for _, node := range nodes {
		bucketSizes[getBucket(node)]++
	}
	lastBucket := 0
	missingCount := count
	for missingCount > bucketSizes[lastBucket] {
		missingCount -= bucketSizes[lastBucket]
		lastBucket++
	}
	nearest := make([]*fleet.Node, 0, count)
	var lastBucketNodes []*fleet.Node
	for _, node := range nodes {
		if bucket := getBucket(node); bucket < lastBucket {
			nearest = append(nearest, node)
		} else if bucket == lastBucket {
			lastBucketNodes = append(lastBucketNodes, node)
		}
	}
	return append(nearest, ring.sortNodes(lastBucketNodes)[:missingCount]...)
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
