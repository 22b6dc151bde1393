package rebuild

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// Node 1 takes 500 ms for a piece and the others 50 ms. Placement draws node 2 twice as often as each other.
func TestBalancerShortensQueuesAndKeepsTheDrawnShares(t *testing.T) {
	const nodeCount, pieceCount, pieceSize = 20, 20_000, 1 << 20
	const arrivalInterval = 28 * time.Millisecond
	var nodes []*fleet.Node
	for index := range nodeCount {
		nodes = append(nodes, &fleet.Node{Alias: ids.NodeAlias(index + 1)})
	}
	peers := peerIndex{getPeerKey(nodes[0]): nodes}

	simulateWrites := func(allowsExchange bool) (totalDelay time.Duration) {
		var now time.Duration
		idleTimes := map[*fleet.Node]time.Duration{}
		surplusCounts := map[*fleet.Node]int{}
		balancer := targetBalancer{
			random: rand.New(rand.NewPCG(1, 0)),
			predictWrite: func(node *fleet.Node, _ int) transfer.Prediction {
				return transfer.Prediction{QueueDelay: max(0, idleTimes[node]-now)}
			},
		}
		random := rand.New(rand.NewPCG(2, 0))
		weightedNodes := append(slices.Clone(nodes), nodes[1])
		for range pieceCount {
			now += arrivalInterval
			drawn := weightedNodes[random.IntN(len(weightedNodes))]
			selected := balancer.selectTarget(drawn, pieceSize, peers, func(*fleet.Node) bool { return allowsExchange })
			surplusCounts[drawn]--
			surplusCounts[selected]++
			totalDelay += max(0, idleTimes[selected]-now)
			idleTimes[selected] = max(now, idleTimes[selected]) + 50*time.Millisecond
			if selected == nodes[0] {
				idleTimes[selected] += 450 * time.Millisecond
			}
		}
		for node, count := range surplusCounts {
			if limit := maxDeficitBytes / pieceSize; count < -limit || count > limit {
				t.Errorf("node %d got %+d pieces over its draws, expected at most %d either way", node.Alias, count, limit)
			}
		}
		return totalDelay
	}
	drawnDelay := simulateWrites(false)
	if balancedDelay := simulateWrites(true); balancedDelay > drawnDelay*2/3 {
		t.Errorf("pieces waited %s in total, expected at most two thirds of the %s as drawn", balancedDelay, drawnDelay)
	}
}
