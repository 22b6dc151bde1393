package placement

import (
	"math/rand/v2"
	"sync"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

type candidate struct {
	location
	node *fleet.Node
}

// sharedSubnet has the candidates of a pool in a subnet with several selectable nodes.
type sharedSubnet struct {
	candidates []candidate
	// poolCount is the number of the tier's pools that have a candidate of the subnet.
	poolCount *int
}

// pool is a set of selectable nodes. It is immutable once its selector is built.
type pool struct {
	// singles are the only selectable nodes of their subnets.
	singles []candidate
	subnets []sharedSubnet
	// singleCount is the final length of singles, and is set before the first is added.
	singleCount int

	groupOnce   sync.Once
	ownerGroups [][]*candidate
}

func (pool *pool) getSubnetCount() int { return len(pool.singles) + len(pool.subnets) }

// drawCandidate picks a subnet uniformly and then a member, so that starting more nodes in one
// subnet attracts no more pieces. For the same reason, it may return nil instead of a member of
// a subnet that spans regions.
func (pool *pool) drawCandidate(random *rand.Rand) *candidate {
	index := random.IntN(pool.getSubnetCount())
	if index < len(pool.singles) {
		return &pool.singles[index]
	}
	subnet := &pool.subnets[index-len(pool.singles)]
	if random.IntN(*subnet.poolCount) != 0 {
		return nil
	}
	return &subnet.candidates[random.IntN(len(subnet.candidates))]
}

// getOwnerGroups returns all candidates, grouped by owner. Only a pool with few usable candidates needs them.
func (pool *pool) getOwnerGroups() [][]*candidate {
	pool.groupOnce.Do(func() {
		groupIndexes := map[uint64]int32{}
		addCandidates := func(candidates []candidate) {
			for index := range candidates {
				groupIndex := int(internKey(groupIndexes, candidates[index].owner))
				if groupIndex == len(pool.ownerGroups) {
					pool.ownerGroups = append(pool.ownerGroups, nil)
				}
				pool.ownerGroups[groupIndex] = append(pool.ownerGroups[groupIndex], &candidates[index])
			}
		}
		addCandidates(pool.singles)
		for _, subnet := range pool.subnets {
			addCandidates(subnet.candidates)
		}
	})
	return pool.ownerGroups
}

// poolBuilder adds the candidates of shared subnets to pools.
type poolBuilder struct {
	subnetIndexes map[poolSubnet]int
	poolCounts    map[tierSubnet]*int
}

type poolSubnet struct {
	pool   *pool
	subnet uint64
}

type tierSubnet struct {
	tier   tier
	subnet uint64
}

func newPoolBuilder() *poolBuilder {
	return &poolBuilder{subnetIndexes: map[poolSubnet]int{}, poolCounts: map[tierSubnet]*int{}}
}

func (builder *poolBuilder) addCandidate(target *pool, poolTier tier, member candidate, isSubnetShared bool) {
	if !isSubnetShared {
		if target.singles == nil {
			target.singles = make([]candidate, 0, target.singleCount)
		}
		target.singles = append(target.singles, member)
		return
	}
	index, found := builder.subnetIndexes[poolSubnet{target, member.subnet}]
	if !found {
		key := tierSubnet{poolTier, member.subnet}
		if builder.poolCounts[key] == nil {
			builder.poolCounts[key] = new(int)
		}
		*builder.poolCounts[key]++
		index = len(target.subnets)
		builder.subnetIndexes[poolSubnet{target, member.subnet}] = index
		target.subnets = append(target.subnets, sharedSubnet{poolCount: builder.poolCounts[key]})
	}
	target.subnets[index].candidates = append(target.subnets[index].candidates, member)
}

// DrawPeer returns nil or a node of the same region and tier as node, with the probabilities of SelectNodes. A
// piece that goes to the peer instead uses the repair reserve and the unvetted share only if it would on node.
func (selector *Selector) DrawPeer(node *fleet.Node, random *rand.Rand) *fleet.Node {
	nodeTier := getTier(node, selector.reserve)
	for index := range selector.regions {
		region := &selector.regions[index]
		peers := &region.pools[nodeTier]
		if region.id != node.Region || peers.getSubnetCount() == 0 {
			continue
		}
		if peer := peers.drawCandidate(random); peer != nil {
			return peer.node
		}
	}
	return nil
}
