package simulation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

func (s *simulation) joinMember() *member {
	added := s.addMember()
	added.start()
	s.changeMembership(consensus.AddMember(added.name, added.name))
	return added
}

func TestTotalCrashDuringAdditionKeepsNewMember(t *testing.T) {
	runScenarioSeeds(t, 20, 3, 3, 3, func(s *simulation) {
		s.joinMember().degradation.controlSnapshotDelay = time.Minute
		s.advance(s.drawDelay(500 * time.Millisecond))
		s.injectTotalCrash(nil, 0)
		s.heal()
		s.checkLiveness()
	})
}

func TestDiskOfFormerSoleVoterElectsNoLeader(t *testing.T) {
	runScenarioSeeds(t, 20, 1, 3, 3, func(s *simulation) {
		founder := s.members[0]
		oldDisk := founder.disk.clone()
		s.joinMember()
		s.joinMember()
		s.checkLiveness()
		if s.random.IntN(2) == 0 {
			s.injectTotalCrash(nil, 0)
		}
		s.injectCrash(founder, 0)
		founder.disk = oldDisk
		s.injectIsolation(founder, time.Second)
		s.checkLiveness()
		if voters := founder.process.node.GetGroupStatus(ids.ControlGroup).Voters; len(voters) != 3 {
			failf("the control group has the voters %v, expected 3", voters)
		}
	})
}

func TestSoleVoterThatContinuedAloneIsReplaced(t *testing.T) {
	runScenario(t, 1, 3, 3, func(s *simulation) {
		// A second run produces a disk with a higher term and a longer log than those of the group.
		var divergedDisk disk
		_, err := executeScenario(s.config, 1, 3, 3, func(isolated *simulation) {
			for range 5 {
				isolated.injectTotalCrash(nil, 0)
				isolated.advance(10 * time.Second)
			}
			divergedDisk = isolated.members[0].disk
		})
		if err != nil {
			failf("%w", err)
		}
		s.joinMember()
		s.joinMember()
		s.checkLiveness()
		s.injectTotalCrash(nil, 0)
		s.members[0].disk = divergedDisk
		s.checkLiveness()
	})
}

func (s *simulation) replaceMember(old *member, fault degradation) {
	added := s.addMember()
	added.degradation = fault
	added.start()
	s.changeMembership(consensus.ReplaceMember(old.name, added.name, added.name))
}

func TestReplacedMembersServeUntilTheirShardsHaveMoved(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		for _, old := range s.members[:3] {
			s.replaceMember(old, degradation{shardSnapshotDelay: 30 * time.Second})
		}
		s.advance(20 * time.Second)
		s.measureWrites()
		s.heal()
		s.checkLiveness()
	})
}

func TestMemberWithHungDiskIsReplaced(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.members[0].degradation = degradation{syncDelay: time.Hour, shardApplyDelay: time.Hour}
		s.advance(10 * time.Second)
		s.replaceMember(s.members[0], degradation{})
		s.checkLiveness()
	})
}
