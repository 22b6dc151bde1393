package rebuild

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// Node 1 takes 500 ms for a piece and the others 50 ms. Placement draws node 2 twice as often as each other.
func TestBalancerShortensQueuesAndKeepsTheDrawnShares(t *testing.T) {
	const nodeCount, pieceCount, pieceSize = 20, 20_000, 1 << 20
	const arrivalInterval = 28 * time.Millisecond
	view := fleettest.NewView(nodeCount)
	nodes := slices.Collect(view.Nodes.AllNodes())
	selector := placement.NewSelector(view)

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
			selected := balancer.selectTarget(drawn, pieceSize, selector, func(*fleet.Node) bool {
				return allowsExchange
			})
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
				t.Errorf("node %d got %+d pieces over its draws, expected at most %d either way",
					node.Alias, count, limit)
			}
		}
		return totalDelay
	}
	drawnDelay := simulateWrites(false)
	if balancedDelay := simulateWrites(true); balancedDelay > drawnDelay*2/3 {
		t.Errorf("pieces waited %s in total, expected at most two thirds of the %s as drawn", balancedDelay, drawnDelay)
	}
}

func TestSlowNodeKeepsThePieceThatWaitsForOneOther(t *testing.T) {
	const pieceSize, queueDelay = 1 << 20, 350 * time.Millisecond
	view := fleettest.NewView(100)
	slowNode := view.Nodes.GetNode(1)
	balancer := targetBalancer{
		random: rand.New(rand.NewPCG(1, 0)),
		predictWrite: func(node *fleet.Node, _ int) transfer.Prediction {
			if node == slowNode {
				return transfer.Prediction{QueueDelay: queueDelay}
			}
			return transfer.Prediction{}
		},
	}
	selected := balancer.selectTarget(slowNode, pieceSize, placement.NewSelector(view), func(*fleet.Node) bool { return true })
	if selected != slowNode {
		t.Errorf("node %d got the piece, expected node %d", selected.Alias, slowNode.Alias)
	}
}

// countExchangedTargets balances pieceCount pieces, which placement has drawn for the overloaded node 1 of view.
// It returns the number that went to the aliases from firstCountedAlias on.
func countExchangedTargets(t *testing.T, view fleet.View, pieceCount int, firstCountedAlias ids.NodeAlias) (count int) {
	layout, err := segment.NewLayout(ids.MaxSegmentSize)
	testcheck.RequireNoError(t, err)
	task := &segmentTask{leasedSegment: leasedSegment{layout: layout}}
	policy := newTargetPolicy(placement.NewSelector(view), nil, nil)
	overloadedNode := view.Nodes.GetNode(1)
	balancer := &targetBalancer{
		random: rand.New(rand.NewPCG(1, 0)),
		predictWrite: func(node *fleet.Node, _ int) transfer.Prediction {
			if node.Alias == overloadedNode.Alias {
				return transfer.Prediction{QueueDelay: time.Minute}
			}
			return transfer.Prediction{}
		},
	}
	for range pieceCount {
		clear(balancer.surpluses) // The peers then have equal costs, and only their draw decides.
		balanced := &piece{task: task, target: overloadedNode}
		task.balanceTargets([]*piece{balanced}, balancer, policy)
		if balanced.target.Alias >= firstCountedAlias {
			count++
		}
	}
	return count
}

func TestBalancerLeavesTheRepairReserveFree(t *testing.T) {
	const pieceCount, firstFullAlias = 1000, 11
	view := fleettest.ModifyNodes(fleettest.NewView(100), func(node *fleet.Node) {
		node.Space = fleet.Space{FreeBytes: 500e9, UsedBytes: 500e9}
		if node.Alias >= firstFullAlias {
			node.Space = fleet.Space{FreeBytes: 50e9, UsedBytes: 950e9}
		}
	})
	if count := countExchangedTargets(t, view, pieceCount, firstFullAlias); count != 0 {
		t.Errorf("%d of %d pieces went to nodes with only the repair reserve left, expected 0", count, pieceCount)
	}
}

func TestBalancerGivesNoMorePiecesToASubnetWithManyNodes(t *testing.T) {
	const pieceCount, subnetCount = 1000, 11
	view := fleettest.ModifyNodes(fleettest.NewView(100), func(node *fleet.Node) {
		node.Subnet = min(node.Subnet, subnetCount)
	})
	const expectedCount = pieceCount / (subnetCount - 1)
	count := countExchangedTargets(t, view, pieceCount, subnetCount)
	if count < expectedCount/2 || count > expectedCount*3/2 {
		t.Errorf("the subnet with 90 nodes got %d of %d pieces, expected about %d", count, pieceCount, expectedCount)
	}
}
