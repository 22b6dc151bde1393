package transfer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestSparseBatchReadsFromFewNodesAndNotFromSlowOnes(t *testing.T) {
	const nodeCount, slowCount, readCount, holderCount = 1700, 50, 790, 47
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	session := NewScheduler(SchedulerConfig{Pool: pool}).NewSession(SessionConfig{Priority: piecerpc.Background})
	plan := session.newPlan(directionRead)
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = fleet.Node{Alias: ids.NodeAlias(index + 1), ID: ids.NodeID{byte(index), byte(index >> 8)}}
	}
	for index := range slowCount {
		plan.getNode(&nodes[index]).forecast.startDelay = 10 * time.Second
	}
	random := rand.New(rand.NewPCG(1, 0))
	reads := make([]*Read, readCount)
	for index := range reads {
		read := &Read{Segment: &Segment{}, RequiredCount: ids.RequiredPieces, rangeSize: 1088, holderStates: make([]holderState, holderCount)}
		for number, nodeIndex := range random.Perm(nodeCount)[:holderCount] {
			read.Holders = append(read.Holders, Holder{Node: &nodes[nodeIndex], Number: ids.PieceNumber(number)})
		}
		reads[index] = read
	}
	plan.spareNodes(reads)
	for _, read := range reads {
		session.advanceRead(read, plan)
		if read.pendingCount != read.RequiredCount {
			t.Fatalf("a read has %d requests, expected %d", read.pendingCount, read.RequiredCount)
		}
	}
	// Without spareNodes, it is three quarters.
	if maxCount := nodeCount * 2 / 3; len(plan.calls) > maxCount {
		t.Errorf("the batch has %d calls, expected at most %d", len(plan.calls), maxCount)
	}
	for _, planned := range plan.calls {
		if planned.call.node.Alias <= slowCount {
			t.Errorf("the slow node %d has a call", planned.call.node.Alias)
		}
	}
}
