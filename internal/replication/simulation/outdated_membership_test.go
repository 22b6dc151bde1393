package simulation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/replication/consensus"
)

// No entry follows the change, so only a write of the commit index alone makes its commit durable.
func TestCommitOfAMembershipChangeSurvivesATotalCrash(t *testing.T) {
	runIdleScenario(t, 3, 3, 2, func(s *simulation) {
		const addedName = "unstarted"
		s.changeMembership(consensus.AddMember(addedName, addedName))
		s.advance(consensus.TickInterval) // The syncs end.
		s.stopAllExcept()
		s.startAll()
		for _, process := range s.listProcesses() {
			if consensus.FindMember(process.node.GetMembership(), addedName) == nil {
				failf("%s starts with %v, expected the member %q", process.member.name, process.node.GetMembership(), addedName)
			}
		}
	})
}

// The configuration of the shard on the old disk names no other member, but its member list does.
func TestDiskFromBeforeARaisedReplicaCountElectsNoLeader(t *testing.T) {
	runScenario(t, 3, 1, 2, func(s *simulation) {
		soleVoter := s.listLeaders(1)[0].member
		oldDisk := soleVoter.copyFlushedDisk()
		s.changeMembership(consensus.SetReplicaCount(3))
		s.advance(5 * time.Second)
		s.checkLiveness()

		const isolationDuration = 10 * time.Second
		s.injectIsolation(soleVoter, isolationDuration)
		s.injectCrash(soleVoter, time.Second) // The messages in transit are lost.
		soleVoter.disk = oldDisk
		s.advance(isolationDuration)
		if groupCount := soleVoter.countLedGroups(); groupCount != 0 {
			failf("the old disk leads %d groups, expected none", groupCount)
		}
		s.checkLiveness()
	})
}

// A restarted replica accepts a grant only from the leader of the newest announcement.
func TestTermOfADivergedSoleVoterHidesNoLeader(t *testing.T) {
	runScenario(t, 1, 3, 2, func(s *simulation) {
		founder := s.members[0]
		var divergedGossip consensus.Message
		_, err := executeScenario(s.config, 1, 3, 2, func(isolated *simulation) {
			isolated.members[0].seeds = []string{"observer"}
			isolated.network.admitMessage = func(_ *process, message consensus.Message) bool {
				if message.Signal.GetGossip() != nil {
					divergedGossip = message
				}
				return false
			}
			for range 20 {
				isolated.injectTotalCrash(nil, 0)
				isolated.advance(5 * time.Second)
			}
		})
		if err != nil {
			failf("%w", err)
		}
		s.joinMember()
		restarted := s.joinMember()
		s.checkLiveness()
		restarted.crash()
		s.waitUntilAllServed(10 * time.Second)

		for group, report := range divergedGossip.Signal.GetGossip().Groups {
			if term := s.histories[group].current.state.Term; report.Term <= term {
				failf("the diverged replica announces term %d, expected more than %d", report.Term, term)
			}
		}
		restarted.start()
		restarted.process.run(func() { restarted.process.node.Receive(founder.name, divergedGossip) })
		s.checkLiveness()
	})
}
