package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// A call costs the worker, the network and the node more than 20 further small pieces in it. So a batch whose calls are
// small reads from as few nodes as it can (journal/worker-cost.md).
const (
	// minCoveredReads share enough holders for a gain.
	minCoveredReads = 64
	// Nodes count as equally fast up to equalSpeedFactor times the median prediction, which is noisy in a busy process.
	equalSpeedFactor = 2
)

// coverNode is a preferred holder of some reads of a batch.
type coverNode struct {
	// nodeIndex is the index in plan.nodes.
	nodeIndex   int
	readIndexes []int32
	// cost is the predicted duration of a call, divided by the number of readIndexes.
	cost time.Duration
}

// spareNodes sets plannedNode.isSpared for as many nodes as leave each of reads its required count of preferred holders.
// The slow nodes go first, and those with the fewest pieces.
func (plan *plan) spareNodes(reads []*Read) {
	if len(reads) < minCoveredReads || plan.session.getPriority() != piecerpc.Background {
		return
	}
	nodes, surplusCounts := plan.listCoverNodes(reads)
	requestedSize := 0
	for _, read := range reads {
		requestedSize += read.RequiredCount * (read.rangeSize + requestOverhead)
	}
	if requestedSize >= len(nodes)*maxPreferredCallSize {
		return // Such calls are large enough, and more nodes are faster.
	}
	plan.sortByCost(nodes, requestedSize/len(nodes))
	isNeeded := func(readIndex int32) bool { return surplusCounts[readIndex] <= 0 }
	for _, node := range nodes {
		if slices.ContainsFunc(node.readIndexes, isNeeded) {
			continue
		}
		plan.nodes[node.nodeIndex].isSpared = true
		for _, readIndex := range node.readIndexes {
			surplusCounts[readIndex]--
		}
	}
}

// listCoverNodes also returns the number of preferred holders that each read has beyond its required count.
func (plan *plan) listCoverNodes(reads []*Read) (nodes []coverNode, surplusCounts []int) {
	type holding struct{ nodeIndex, readIndex int32 }
	holdings := make([]holding, 0, len(reads)*len(reads[0].Holders))
	surplusCounts = make([]int, len(reads))
	for readIndex, read := range reads {
		surplusCounts[readIndex] = -read.RequiredCount
		for index := range read.Holders {
			holder := &read.Holders[index]
			if nodeIndex := plan.getNodeIndex(holder.Node); plan.nodes[nodeIndex].getTier(read, holder) == TierPreferred {
				holdings = append(holdings, holding{nodeIndex: int32(nodeIndex), readIndex: int32(readIndex)})
				surplusCounts[readIndex]++
			}
		}
	}
	for _, held := range holdings {
		plan.nodes[held.nodeIndex].pieceCount++
	}
	nodes = make([]coverNode, len(plan.nodes))
	storage := make([]int32, len(holdings))
	for nodeIndex := range nodes {
		pieceCount := plan.nodes[nodeIndex].pieceCount
		nodes[nodeIndex] = coverNode{nodeIndex: nodeIndex, readIndexes: storage[:0:pieceCount]}
		storage = storage[pieceCount:]
	}
	for _, held := range holdings {
		node := &nodes[held.nodeIndex]
		node.readIndexes = append(node.readIndexes, held.readIndex)
	}
	return slices.DeleteFunc(nodes, func(node coverNode) bool { return len(node.readIndexes) == 0 }), surplusCounts
}

// sortByCost puts the highest cost first. callSize is that of a typical call.
func (plan *plan) sortByCost(nodes []coverNode, callSize int) {
	durations := make([]time.Duration, len(nodes))
	for index, node := range nodes {
		durations[index] = plan.nodes[node.nodeIndex].forecast.predictCompletion(callSize)
	}
	minDuration := equalSpeedFactor * slices.Sorted(slices.Values(durations))[len(durations)/2]
	for index := range nodes {
		nodes[index].cost = max(durations[index], minDuration) / time.Duration(len(nodes[index].readIndexes))
	}
	slices.SortFunc(nodes, func(left, right coverNode) int { return cmp.Compare(right.cost, left.cost) })
}
