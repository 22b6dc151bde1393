package transfer

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestHolderThatWasBusyRanksLastAfterItsPause(t *testing.T) {
	checkHolderRanksLast(t, holderState{busyCount: 1})
}

func TestHolderThatHasStalledRanksLastAfterItsFailurePeriod(t *testing.T) {
	checkHolderRanksLast(t, holderState{stallCount: 1})
}

func checkHolderRanksLast(t *testing.T, state holderState) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	plan := NewScheduler(SchedulerConfig{Pool: pool}).NewSession(SessionConfig{}).newPlan(directionRead)
	holders := []Holder{
		{Node: &fleet.Node{Alias: 1, ID: ids.NodeID{1}}, Number: 1},
		{Node: &fleet.Node{Alias: 2, ID: ids.NodeID{2}}, Number: 2},
	}
	// The session's jitter prefers the same holder in both rounds.
	for holderIndex := range holders {
		read := &Read{Segment: &Segment{}, Holders: holders, holderStates: make([]holderState, len(holders))}
		read.holderStates[holderIndex] = state
		if bestIndex := int(plan.rankHolders(nil, read)[0].getHolderIndex()); bestIndex == holderIndex {
			t.Errorf("holder %d with state %+v ranks first, expected the other", holderIndex, state)
		}
	}
}

func TestStalledReadMovesToAConnectedHolderOnlyAfterCongestion(t *testing.T) {
	const unconnectedIndex, connectedIndex = 0, 1
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	holders := []Holder{
		{Node: &fleet.Node{Alias: 1, ID: ids.NodeID{1}}, Number: 1},
		{Node: &fleet.Node{Alias: 2, ID: ids.NodeID{2}}, Number: 2},
	}
	for wasCongested, expectedIndex := range map[bool]int{false: unconnectedIndex, true: connectedIndex} {
		scheduler := NewScheduler(SchedulerConfig{Pool: pool})
		for wasCongested && scheduler.GetCongestedReadCount() == 0 {
			scheduler.readThrottle.LowerLimit()
		}
		session := scheduler.NewSession(SessionConfig{})
		plan := session.newPlan(directionRead)
		connected := plan.getNode(holders[connectedIndex].Node)
		connected.isConnected = true
		connected.forecast.startDelay = time.Minute
		read := &Read{Segment: &Segment{}, Holders: holders, holderStates: make([]holderState, len(holders))}
		stalled := &call{session: session, phase: phaseSent, requests: []request{{read: read}}}
		stalled.isStalled.Store(true)
		session.replaceSlowRead(stalled, callForecast{}, plan)
		if !read.holderStates[expectedIndex].isTaken {
			t.Errorf("with congestion %t, the holder states are %+v, expected a request to holder %d",
				wasCongested, read.holderStates, expectedIndex)
		}
	}
}

func TestHolderWithANeededRootRanksFirstUntilItHasARequest(t *testing.T) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	plan := NewScheduler(SchedulerConfig{Pool: pool}).NewSession(SessionConfig{Priority: piecerpc.Background}).newPlan(directionRead)
	const neededIndex = 1
	holders := []Holder{
		{Node: &fleet.Node{Alias: 1, ID: ids.NodeID{1}}, Number: 1},
		{Node: &fleet.Node{Alias: 2, ID: ids.NodeID{2}}, Number: 2, HasNeededRoot: true},
	}
	plan.getNode(holders[0].Node).forecast.startDelay = time.Second
	plan.getNode(holders[neededIndex].Node).forecast.startDelay = 1300 * time.Millisecond
	read := &Read{Segment: &Segment{}, Holders: holders, holderStates: make([]holderState, len(holders)), rangeSize: 128 << 10}
	for _, expectedIndex := range []uint8{neededIndex, 0} {
		if bestIndex := plan.rankHolders(nil, read)[0].getHolderIndex(); bestIndex != expectedIndex {
			t.Errorf("holder %d ranks first, expected %d", bestIndex, expectedIndex)
		}
		read.Segment.requestedPieces.add(holders[neededIndex].Number)
	}
}
