package placement

import (
	"math/rand/v2"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// drawsPerNode bounds rejection sampling. Choosing 80 of 100 nodes takes 2 draws
// a node on average; a segment that needs more than 4 has few candidates left,
// and a scan finds those sooner.
const drawsPerNode = 4

type candidate struct {
	location
	node *fleet.Node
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

func newPool(nodes []*fleet.Node, rules Rules) pool {
	result := pool{candidates: make([]candidate, len(nodes))}
	for index, node := range nodes {
		result.candidates[index] = candidate{getLocation(node), node}
	}
	if rules.DistinctSubnets {
		result.groupBySubnet()
	}
	return result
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
	pool.candidates, pool.groupStarts = sorted, append(groupEnds, int32(len(sorted)))
}

func (pool *pool) getGroupCount() int {
	if pool.groupStarts == nil {
		return len(pool.candidates)
	}
	return len(pool.groupStarts) - 1
}

// drawCandidate picks a group uniformly and then a member, so that starting more
// nodes in one subnet attracts no more pieces.
func (pool *pool) drawCandidate(random *rand.Rand) *candidate {
	group := random.IntN(pool.getGroupCount())
	if pool.groupStarts == nil {
		return &pool.candidates[group]
	}
	start, end := pool.groupStarts[group], pool.groupStarts[group+1]
	return &pool.candidates[start+random.Int32N(end-start)]
}

// appendNodes extends selected to targetLength, or until no candidate has room.
func (pool *pool) appendNodes(selected []*fleet.Node, targetLength int, occupancy *Occupancy, random *rand.Rand) []*fleet.Node {
	candidateCount := len(pool.candidates)
	if candidateCount == 0 {
		return selected
	}
	selectIfRoom := func(member *candidate) {
		if occupancy.checkLocation(member.location) == nil {
			occupancy.addLocation(member.location)
			selected = append(selected, member.node)
		}
	}
	for draws := drawsPerNode * (targetLength - len(selected)); draws > 0 && len(selected) < targetLength; draws-- {
		selectIfRoom(pool.drawCandidate(random))
	}
	if len(selected) >= targetLength {
		return selected
	}
	// A stride coprime to candidateCount visits every candidate once.
	index, stride := random.IntN(candidateCount), drawCoprime(candidateCount, random)
	for remaining := candidateCount; remaining > 0 && len(selected) < targetLength; remaining-- {
		selectIfRoom(&pool.candidates[index])
		if index += stride; index >= candidateCount {
			index -= candidateCount
		}
	}
	return selected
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
