package placement

import (
	"math/rand/v2"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// drawsPerNode bounds rejection sampling. A pool that needs more has few candidates left,
// and a scan finds those sooner.
const drawsPerNode = 8

type candidate struct {
	location
	node *fleet.Node
	// subnetRegionCount is the number of regions whose pools of the same tier have a group of the
	// node's subnet, or 0 if the subnet rule is off.
	subnetRegionCount int32
}

// pool is an immutable set of selectable nodes.
type pool struct {
	// candidates of one group are adjacent. A group is a subnet, or a single node
	// if the subnet rule is off.
	candidates []candidate
	// groupStarts has the index of each group's first candidate, then
	// len(candidates). It is nil if every group has one candidate.
	groupStarts []int32
}

func (pool *pool) addNode(node *fleet.Node) {
	pool.candidates = append(pool.candidates, candidate{location: getLocation(node), node: node})
}

// groupBySubnet reorders the candidates with a counting sort.
func (pool *pool) groupBySubnet() {
	groupBySubnet := make(map[fleet.SubnetID]int32, len(pool.candidates))
	groupByCandidate := make([]int32, len(pool.candidates))
	var groupEnds []int32
	for index, member := range pool.candidates {
		group, found := groupBySubnet[member.subnet]
		if !found {
			group = int32(len(groupEnds))
			groupBySubnet[member.subnet] = group
			groupEnds = append(groupEnds, 0)
		}
		groupByCandidate[index] = group
		groupEnds[group]++
	}
	if len(groupEnds) == len(pool.candidates) {
		return
	}
	for group := 1; group < len(groupEnds); group++ {
		groupEnds[group] += groupEnds[group-1]
	}
	// Filling each group backward turns its end index into its start index.
	sorted := make([]candidate, len(pool.candidates))
	for index, group := range groupByCandidate {
		groupEnds[group]--
		sorted[groupEnds[group]] = pool.candidates[index]
	}
	pool.candidates = sorted
	pool.groupStarts = append(groupEnds, int32(len(sorted)))
}

func (pool *pool) getGroupCount() int {
	if pool.groupStarts == nil {
		return len(pool.candidates)
	}
	return len(pool.groupStarts) - 1
}

func (pool *pool) getGroup(index int) []candidate {
	if pool.groupStarts == nil {
		return pool.candidates[index : index+1]
	}
	return pool.candidates[pool.groupStarts[index]:pool.groupStarts[index+1]]
}

// groupPoolsBySubnet prepares the pools of one tier for the subnet rule.
func groupPoolsBySubnet(regions []regionPools, poolTier tier) {
	candidateCount := 0
	for index := range regions {
		candidateCount += len(regions[index].pools[poolTier].candidates)
	}
	regionCounts := make(map[fleet.SubnetID]int32, candidateCount)
	for index := range regions {
		pool := &regions[index].pools[poolTier]
		pool.groupBySubnet()
		for group := range pool.getGroupCount() {
			regionCounts[pool.getGroup(group)[0].subnet]++
		}
	}
	for index := range regions {
		candidates := regions[index].pools[poolTier].candidates
		for member := range candidates {
			candidates[member].subnetRegionCount = regionCounts[candidates[member].subnet]
		}
	}
}

// drawCandidate picks a group uniformly and then a member, so that starting more nodes in one
// subnet attracts no more pieces. For the same reason, it may return nil instead of a member of
// a subnet that spans regions.
func (pool *pool) drawCandidate(random *rand.Rand) *candidate {
	group := pool.getGroup(random.IntN(pool.getGroupCount()))
	member := &group[0]
	if len(group) > 1 {
		member = &group[random.IntN(len(group))]
	}
	if member.subnetRegionCount > 1 && random.Int32N(member.subnetRegionCount) != 0 {
		return nil
	}
	return member
}

// DrawPeer returns nil or a node of the same region and tier as node, with the probabilities of SelectNodes. A
// piece that goes to the peer instead uses the repair reserve and the unvetted share only if it would on node.
func (selector *Selector) DrawPeer(node *fleet.Node, random *rand.Rand) *fleet.Node {
	nodeTier := getTier(node, fleet.NewReserve(selector.view.Settings))
	for index := range selector.regions {
		region := &selector.regions[index]
		peers := &region.pools[nodeTier]
		if region.id != node.Region || len(peers.candidates) == 0 {
			continue
		}
		if peer := peers.drawCandidate(random); peer != nil {
			return peer.node
		}
	}
	return nil
}

// drawCoprime returns a number in [1, modulus] that is coprime to modulus.
func drawCoprime(modulus int, random *rand.Rand) int {
	for {
		value := 1 + random.IntN(modulus)
		divisor, remainder := modulus, value
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return value
		}
	}
}
