package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

// runFollowerScenario passes a leader whose last entry is in every log, and which receives no acknowledgement.
func runFollowerScenario(t *testing.T, scenario func(s *simulation, leader, follower *member)) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runScenarioSeeds(t, 8, replicaCount, replicaCount, 1, func(s *simulation) {
				s.network.lastArrivals = map[link]time.Duration{}
				s.advance(2 * time.Second) // The group raises its feature version.
				leader := s.getControlLeader()
				s.network.admitMessage = func(_ *process, message consensus.Message) bool {
					return message.Raft.GetType() != raftpb.MsgAppResp
				}
				leader.process.propose(ids.ControlGroup, func() {})
				s.advance(50 * time.Millisecond)
				scenario(s, leader, s.chooseMemberExcept(leader))
				s.network.admitMessage = nil
			})
		})
	}
}

// An election takes 1 s.
func TestFollowerReadNeedsNoAnswerOfTheLeader(t *testing.T) {
	runFollowerScenario(t, func(s *simulation, leader, follower *member) {
		s.injectPause(leader, 600*time.Millisecond)
		s.advance(20 * time.Millisecond) // The last appends arrive.
		isCompleted := false
		follower.process.readOnAnyVoter(ids.ControlGroup, func() { isCompleted = true })
		s.advance(50 * time.Millisecond)
		if expected := s.getFeatureVersion() >= feature.Version4; isCompleted != expected {
			failf("completion of the read is %t at feature version %d, expected %t",
				isCompleted, s.getFeatureVersion(), expected)
		}
	})
}

// The follower commits the last entry, so checkRead fails if the leader answers without it.
func TestLeaderReadIncludesWhatAFollowerHasRead(t *testing.T) {
	runFollowerScenario(t, func(s *simulation, leader, follower *member) {
		for _, sender := range s.members {
			s.network.blockedUntil[link{sender, leader}] = s.now + 40*time.Millisecond
		}
		follower.process.readOnAnyVoter(ids.ControlGroup, func() {})
		s.advance(50 * time.Millisecond)
		isCompleted := false
		leader.process.read(ids.ControlGroup, func() { isCompleted = true })
		s.advance(50 * time.Millisecond)
		s.network.admitMessage = nil
		s.waitUntil("the leader's read completes", time.Second, func() bool { return isCompleted })
	})
}

// checkRead fails if the follower answers from its own log.
func TestFollowerReadWaitsForAnEntryThatOnlyOthersHave(t *testing.T) {
	runScenarioSeeds(t, 8, 3, 3, 1, func(s *simulation) {
		s.advance(2 * time.Second)
		leader := s.getControlLeader()
		follower := s.chooseMemberExcept(leader)
		s.network.blockedUntil[link{leader, follower}] = s.now + 300*time.Millisecond
		s.waitUntilServed(ids.ControlGroup, 100*time.Millisecond, (*process).propose)
		isCompleted := false
		follower.process.readOnAnyVoter(ids.ControlGroup, func() { isCompleted = true })
		s.advance(100 * time.Millisecond)
		if isCompleted {
			failf("the read completed without the acknowledged entry, expected it to wait")
		}
	})
}

func TestCutLearnsOfACommandThatOnlyAFollowerHasCommitted(t *testing.T) {
	runFollowerScenario(t, func(s *simulation, leader, follower *member) {
		node := leader.process.node
		logEnd := node.PreviewLogEnd(ids.ControlGroup)
		leader.process.propose(ids.ControlGroup, func() {})
		s.advance(50 * time.Millisecond)
		for _, sender := range s.members {
			s.network.blockedUntil[link{sender, leader}] = s.now + 40*time.Millisecond
		}
		wasRead := false
		follower.process.readOnAnyVoter(ids.ControlGroup, func() { wasRead = true })
		s.advance(50 * time.Millisecond)
		if !node.IsLastCommittedCommand(ids.ControlGroup, logEnd) {
			failf("the leader has committed the later command, expected it to lack acknowledgements")
		}
		s.network.admitMessage = nil
		s.waitUntilServed(ids.ControlGroup, time.Second, (*process).read)
		if isLast := node.IsLastCommandReadByFollowers(ids.ControlGroup, logEnd); wasRead && isLast {
			failf("the mark at index %d is exact, expected the follower's read to make it inexact", logEnd.Index)
		}
	})
}
