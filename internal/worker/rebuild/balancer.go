package rebuild

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// alternativeCount nodes are compared with the node that placement drew.
	alternativeCount = 4
	// A surplus costs as much as the queue delay in which surplusBytesPerSecond would transfer it.
	surplusBytesPerSecond = 8 << 20
	// maxDeficitBytes bounds what a node is owed, and so the queue that its deficit outweighs. A
	// node whose link cannot carry its share gets what the link carries.
	maxDeficitBytes = 4 * surplusBytesPerSecond
)

// peerKey has the properties that a target shares with every node that may replace it.
type peerKey struct {
	region fleet.RegionID
	facts  fleet.Facts
}

func getPeerKey(node *fleet.Node) peerKey { return peerKey{region: node.Region, facts: node.Facts} }

// peerIndex groups the selectable nodes.
type peerIndex map[peerKey][]*fleet.Node

func newPeerIndex(nodes *fleet.Table) peerIndex {
	index := peerIndex{}
	for node := range nodes.AllNodes() {
		if node.Facts.IsSelectable() {
			index[getPeerKey(node)] = append(index[getPeerKey(node)], node)
		}
	}
	return index
}

// targetBalancer lets speed decide when a node gets a piece, but not how many it gets. A piece that
// placement drew for a busy node goes to an idle peer, and a later piece goes the opposite way. It is
// safe for concurrent use.
type targetBalancer struct {
	predictWrite func(node *fleet.Node, size int) transfer.Prediction

	mutex  sync.Mutex
	random *rand.Rand
	// surpluses has the bytes that each node was sent, less those that were drawn for it. Invariant:
	// the sum is 0, and no entry is below -maxDeficitBytes.
	surpluses map[ids.NodeAlias]int
}

// selectTarget returns drawn, or a peer of it for which hasRoom holds, as the target of size bytes.
func (balancer *targetBalancer) selectTarget(
	drawn *fleet.Node, size int, peers peerIndex, hasRoom func(*fleet.Node) bool,
) *fleet.Node {
	candidates := peers[getPeerKey(drawn)]
	if len(candidates) == 0 {
		return drawn
	}
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	selected := drawn
	lowestCost := balancer.getCost(drawn, size)
	for range alternativeCount {
		candidate := candidates[balancer.random.IntN(len(candidates))]
		if cost := balancer.getCost(candidate, size); cost < lowestCost && hasRoom(candidate) {
			selected = candidate
			lowestCost = cost
		}
	}
	if selected != drawn && balancer.surpluses[drawn.Alias]-size >= -maxDeficitBytes {
		if balancer.surpluses == nil {
			balancer.surpluses = map[ids.NodeAlias]int{}
		}
		balancer.surpluses[drawn.Alias] -= size
		balancer.surpluses[selected.Alias] += size
	}
	return selected
}

func (balancer *targetBalancer) getCost(node *fleet.Node, size int) time.Duration {
	surplusCost := time.Duration(balancer.surpluses[node.Alias]) * (time.Second / surplusBytesPerSecond)
	return balancer.predictWrite(node, size).QueueDelay + surplusCost
}
