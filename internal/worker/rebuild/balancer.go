package rebuild

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// alternativeCount nodes are compared with the node that placement drew.
	alternativeCount = 4
	// A queue delay costs nothing up to freeQueueDelay, so a slow node has its next piece before its link is idle. Beyond
	// that it costs queueDelayWeight times its duration, because the longest queue delays the end of a repair.
	freeQueueDelay   = 400 * time.Millisecond
	queueDelayWeight = 3
	// A surplus costs the time in which surplusBytesPerSecond would transfer it.
	surplusBytesPerSecond = 8 << 20
	// maxDeficitBytes bounds a node's deficit, and so the queue that the deficit outweighs. A
	// node whose link cannot carry its share gets what the link carries.
	maxDeficitBytes = 4 * surplusBytesPerSecond
)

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
	drawn *fleet.Node, size int, selector *placement.Selector, hasRoom func(*fleet.Node) bool,
) *fleet.Node {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	selected := drawn
	lowestCost := balancer.getCost(drawn, size)
	for range alternativeCount {
		candidate := selector.DrawPeer(drawn, balancer.random)
		if candidate == nil {
			continue
		}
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
	excessDelay := max(0, balancer.predictWrite(node, size).QueueDelay-freeQueueDelay)
	return queueDelayWeight*excessDelay + surplusCost
}
