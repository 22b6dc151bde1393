package grpcserver

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var closedConnections = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "nimbara_coordinator_closed_connections_total",
	Help: "Connections that the coordinator closed, by the limit that was exceeded.",
}, []string{"limit"})

// evictionDivisor sets the share of a limit that one eviction frees, which amortizes
// the sort over many admissions.
const evictionDivisor = 16

// source is the unit of fairness: a node that has joined, or else a subnet.
type source struct {
	node   ids.NodeID
	subnet fleet.SubnetID
}

// pool limits the sum of a quantity over connections.
type pool struct {
	name  string
	limit int64
	// getUsage returns the part of usage that belongs to one member.
	getUsage func(*connection) int64
	usage    atomic.Int64

	// evictionMutex admits one eviction. It is acquired before any connection's mutex.
	evictionMutex sync.Mutex
	// mutex guards the fields below. It is acquired after a connection's mutex.
	mutex   sync.Mutex
	members map[*connection]struct{}
	// membersByNode lists the members whose source is a node, oldest first.
	membersByNode map[ids.NodeID][]*connection
}

func newPool(name string, limit int64, getUsage func(*connection) int64) *pool {
	closedConnections.WithLabelValues(name) // Exports the series at 0, so that rate() sees the first closure.
	return &pool{
		name:          name,
		limit:         limit,
		getUsage:      getUsage,
		members:       map[*connection]struct{}{},
		membersByNode: map[ids.NodeID][]*connection{},
	}
}

func newConnectionPool(name string, limit int64) *pool {
	return newPool(name, limit, func(*connection) int64 { return 1 })
}

func (p *pool) addMember(member *connection, usage int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.members[member] = struct{}{}
	p.usage.Add(usage)
}

// removeMember requires the mutex of member.
func (p *pool) removeMember(member *connection, usage int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.members, member)
	p.usage.Add(-usage)
	node := member.source.node
	p.membersByNode[node] = slices.DeleteFunc(p.membersByNode[node], func(sibling *connection) bool {
		return sibling == member
	})
	if len(p.membersByNode[node]) == 0 {
		delete(p.membersByNode, node)
	}
}

// addNodeMember returns the oldest connection of node if it now has too many, or nil.
// The caller holds the mutex of member, whose source is node.
func (p *pool) addNodeMember(member *connection, node ids.NodeID) (excess *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	siblings := append(p.membersByNode[node], member)
	if len(siblings) > maxConnectionsPerNode {
		excess = siblings[0]
		siblings = slices.Delete(siblings, 0, 1)
	}
	p.membersByNode[node] = siblings
	return excess
}

func (p *pool) listMembers() []*connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.members))
}

// enforceLimit closes connections if the usage exceeds the limit. The caller must not
// hold a connection's mutex.
func (p *pool) enforceLimit() {
	if p.usage.Load() <= p.limit {
		return
	}
	p.evictionMutex.Lock()
	defer p.evictionMutex.Unlock()
	if p.usage.Load() <= p.limit {
		return
	}
	var candidates []candidate
	for _, member := range p.listMembers() {
		if usage := p.getUsage(member); usage > 0 {
			origin, lastRequestAt := member.getActivity()
			candidates = append(
				candidates, candidate{connection: member, source: origin, usage: usage, lastRequestAt: lastRequestAt},
			)
		}
	}
	for _, victim := range selectVictims(candidates, p.usage.Load()-(p.limit-p.limit/evictionDivisor)) {
		victim.connection.closeAtLimit(p.name)
	}
}

type candidate struct {
	connection    *connection
	source        source
	usage         int64
	lastRequestAt int64
	// sourceUsage is the usage of this candidate and of those in its source that are kept longer.
	sourceUsage int64
}

// selectVictims reorders candidates, and returns a prefix whose usage is at least excess.
// Each victim is from the source that then uses most. Within a source, the largest
// connection is first, and among equal ones the least recently used.
func selectVictims(candidates []candidate, excess int64) []candidate {
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(left.usage, right.usage), cmp.Compare(right.lastRequestAt, left.lastRequestAt))
	})
	usageBySource := map[source]int64{}
	for index := range candidates {
		current := &candidates[index]
		usageBySource[current.source] += current.usage
		current.sourceUsage = usageBySource[current.source]
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(
			cmp.Compare(right.sourceUsage, left.sourceUsage), cmp.Compare(left.lastRequestAt, right.lastRequestAt),
		)
	})
	victimCount := 0
	for ; victimCount < len(candidates) && excess > 0; victimCount++ {
		excess -= candidates[victimCount].usage
	}
	return candidates[:victimCount]
}
