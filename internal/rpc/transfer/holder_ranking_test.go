package transfer

import (
	"testing"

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
