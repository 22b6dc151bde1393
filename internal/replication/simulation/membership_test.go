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
