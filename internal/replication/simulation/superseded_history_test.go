package simulation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// Neither of the two voters is a sole voter, so only the forced configuration names the member to poll.
func TestSurvivorsOfAnOverridePollTheExcludedMember(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		survivors := s.members[1:]
		s.stopAllExcept()
		s.continueWith(survivors...)
		s.continueWith(s.members[0])
		s.stopAllExcept()
		s.advance(time.Second) // The messages in transit are lost.
		s.stopAllExcept(survivors...)
		s.expectNoLeaderFor(10*time.Second, "waiting for a poll reply from member-0")
		s.startAll()
		s.checkLiveness()
	})
}

// splitHistories is an override on one member of three, while the others keep their leaders behind a partition.
// The superseded history has the higher term and the longer log, and the survivor has one replica ID in both.
type splitHistories struct {
	*simulation
	survivor *member
	// supersededLeader leads the control group in the earlier epoch.
	supersededLeader *process
}

// runIdleScenario is runScenario without the random requests and flushes.
func runIdleScenario(t *testing.T, memberCount, replicaCount, groupCount int, scenario func(*simulation)) {
	runSeeds(t, 5, func(config Config) (Report, error) {
		s := newReliableSimulation(config, replicaCount, groupCount)
		s.parameters.requestInterval = 1000 * time.Hour
		s.parameters.flushInterval = 1000 * time.Hour
		return s.executeOnSettledCluster(memberCount, scenario)
	})
}

// runWithSplitHistories sends no random requests, because the superseded leaders would acknowledge them.
func runWithSplitHistories(t *testing.T, scenario func(splitHistories)) {
	runIdleScenario(t, 3, 3, 2, func(s *simulation) {
		survivor := s.members[0]
		oldDisk := survivor.copyFlushedDisk()
		for range 4 {
			s.injectTotalCrash(nil, 0)
			s.advance(time.Second)
			s.checkLiveness()
		}
		s.injectIsolation(survivor, time.Hour)
		s.injectCrash(survivor, time.Second) // The messages in transit are lost.
		survivor.disk = oldDisk
		s.advance(30 * time.Second) // The other members balance their leaderships.
		split := splitHistories{s, survivor, s.listLeaders(ids.ControlGroup)[0]}

		s.requestOverride([]string{"member-1", "member-2"}, time.Millisecond, func(error) {}) // Those two refuse it.
		s.waitUntil("the survivor leads every group", 10*time.Second, func() bool {
			return survivor.countLedGroups() == len(s.histories)
		})
		current := survivor.process.stores[ids.ControlGroup].state
		superseded := split.supersededLeader.stores[ids.ControlGroup].state
		if superseded.Term <= current.Term || superseded.Index <= current.Index {
			failf("the superseded state is %v, expected a higher term and index than %v", superseded, current)
		}
		scenario(split)
	})
}

// deliverToSurvivor ends the partition in one direction.
func (s splitHistories) deliverToSurvivor() {
	for _, sender := range s.members {
		delete(s.network.blockedUntil, link{sender, s.survivor})
	}
}

// The deletion of a removed replica would end the leadership only after 3 s of further acknowledgements.
func TestSupersededLeaderStopsAtTheFirstGossipOfALaterEpoch(t *testing.T) {
	runWithSplitHistories(t, func(s splitHistories) {
		clear(s.network.blockedUntil)
		s.waitUntil("no excluded member leads", time.Second, func() bool {
			return s.members[1].countLedGroups()+s.members[2].countLedGroups() == 0
		})
		s.checkLiveness()
	})
}

func TestRaftMessagesOfASupersededLeaderAreIgnored(t *testing.T) {
	runWithSplitHistories(t, func(s splitHistories) {
		_, expectedTerm := s.survivor.process.node.GetLeader(ids.ControlGroup)
		s.deliverToSurvivor()
		s.advance(3 * time.Second)
		leader, term := s.survivor.process.node.GetLeader(ids.ControlGroup)
		if leader != s.survivor.name || term != expectedTerm {
			failf("the leader is %q in term %d, expected %s in term %d", leader, term, s.survivor.name, expectedTerm)
		}
	})
}

func TestSnapshotOfASupersededLeaderIsRefused(t *testing.T) {
	runWithSplitHistories(t, func(s splitHistories) {
		source := s.supersededLeader.stores[ids.ControlGroup].clone()
		receiver := s.survivor.process
		header := &pb.SnapshotHeader{
			Group: uint32(ids.ControlGroup), Term: source.state.Term, State: source.state,
			FromReplicaId: source.replicaID, ToReplicaId: receiver.stores[ids.ControlGroup].replicaID,
		}
		if receiver.node.ReceiveSnapshot(s.supersededLeader.member.name, header, source.rows) {
			failf("the snapshot of epoch %d was accepted, expected a refusal", source.state.Configuration.Epoch)
		}
	})
}

// A restarted replica knows no announcement of its own epoch with which to compare that of the superseded leader.
func TestRestartedReplicaIgnoresTheAnnouncementAndGrantOfASupersededLeader(t *testing.T) {
	runWithSplitHistories(t, func(s splitHistories) {
		s.injectCrash(s.survivor, 0)
		grantCount := 0
		// A poll states no epoch, so the superseded leader answers it with a grant.
		s.network.admitMessage = func(sender *process, message consensus.Message) bool {
			if message.Signal.GetGrant() != nil {
				grantCount++
			}
			poll := message.Signal.GetPoll()
			if sender.member == s.survivor && poll != nil && !poll.NeedsGrant {
				failf("the replica of group %s has accepted a grant of the superseded history", message.Group)
			}
			return sender.member != s.survivor || poll != nil
		}
		s.advance(time.Second)
		clear(s.network.blockedUntil)
		s.advance(3 * time.Second)
		if grantCount == 0 {
			failf("the superseded leaders sent no grant, expected some")
		}
		if leader, _ := s.survivor.process.node.GetLeader(ids.ControlGroup); leader != "" {
			failf("the survivor follows %s, expected no leader", leader)
		}
	})
}
