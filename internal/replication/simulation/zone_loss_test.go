package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

// replaceOneMemberPerZone makes the copies of the zones end at different times.
func (s *simulation) replaceOneMemberPerZone() {
	for index, old := range s.members[:zoneCount] {
		s.replaceMember(old, degradation{shardSnapshotDelay: time.Duration(index) * 5 * time.Second})
	}
}

func TestMovingGroupNeverDependsOnOneZone(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, replicaCount int
		startMoves                func(*simulation)
	}{
		"3_replicas": {3, 3, (*simulation).replaceOneMemberPerZone},
		"5_replicas": {6, 5, (*simulation).replaceOneMemberPerZone},
		"growth":     {6, 3, func(s *simulation) { s.changeMembership(consensus.SetReplicaCount(5)) }},
		"reduction":  {6, 5, func(s *simulation) { s.changeMembership(consensus.SetReplicaCount(3)) }},
	} {
		t.Run(name, func(t *testing.T) {
			runZoneScenario(t, test.memberCount, test.replicaCount, func(s *simulation) {
				s.repeat(5*time.Millisecond, func() {
					if group, found := s.findDependentGroup(); found {
						failf("group %s depends on one zone\n%s", group, s.describeVoters())
					}
				})
				test.startMoves(s)
				s.advance(healingTimeout / 2)
				s.checkLiveness()
			})
		})
	}
}

func TestLossOfAZoneDuringAMoveStallsNoGroup(t *testing.T) {
	for _, shape := range [][2]int{{3, 3}, {6, 5}} {
		t.Run(fmt.Sprintf("%d_members_%d_replicas", shape[0], shape[1]), func(t *testing.T) {
			runZoneScenario(t, shape[0], shape[1], func(s *simulation) {
				s.replaceMember(s.members[0], degradation{shardSnapshotDelay: time.Second})
				s.waitUntil("a shard has an additional voter", healingTimeout, func() bool {
					return slices.ContainsFunc(s.histories[1:], func(h *history) bool { return len(s.listVoters(h.group)) > shape[1] })
				})
				for _, member := range s.listZoneMembers(0) {
					member.crash()
				}
				s.waitUntilAllServed(5 * time.Second)
			})
		})
	}
}

func TestDestructionOfASecondZoneLosesNoAcknowledgedWrite(t *testing.T) {
	for _, shape := range [][2]int{{9, 5}, {6, 3}} {
		t.Run(fmt.Sprintf("%d_members_%d_replicas", shape[0], shape[1]), func(t *testing.T) {
			runZoneScenario(t, shape[0], shape[1], func(s *simulation) {
				zones := s.random.Perm(zoneCount)
				for _, member := range s.listZoneMembers(zones[0]) {
					member.crash()
				}
				s.waitUntilReplaced(s.listZoneMembers(zones[0])...)
				s.advance(adaptationTimeout)

				acknowledgedGroups := map[uint64]ids.GroupID{}
				for range 500 {
					group := s.chooseGroup()
					for _, leader := range s.listLeaders(group) {
						serial := s.commandCount
						leader.propose(group, func() { acknowledgedGroups[serial] = group })
					}
					s.advance(time.Millisecond)
				}
				// A destroyed zone also loses the messages that it has yet to send.
				for _, member := range s.listZoneMembers(zones[1]) {
					member.crash()
				}
				s.network.dropsMessagesOfCrashed = true
				s.continueWith(s.listZoneMembers(zones[2])...)
				if len(acknowledgedGroups) < 300 {
					failf("%d of 500 writes were acknowledged, expected most", len(acknowledgedGroups))
				}
				for serial, group := range acknowledgedGroups {
					if s.histories[group].commands[serial] != commandApplied {
						failf("group %s has lost the acknowledged command %d", group, serial)
					}
				}
			})
		})
	}
}

func TestZoneWithAQuorumServesWhileTheOtherZoneFails(t *testing.T) {
	for name, inject := range map[string]func(*simulation, *member, time.Duration) bool{
		"pause": (*simulation).injectPause, "hung_disk": (*simulation).injectDiskStall,
	} {
		t.Run(name, func(t *testing.T) {
			runZoneScenario(t, 6, 3, func(s *simulation) {
				for _, member := range s.listZoneMembers(0) {
					member.crash()
				}
				s.waitUntilReplaced(s.listZoneMembers(0)...)
				inject(s, s.members[1], time.Hour)
				s.advance(5 * time.Second)
				s.waitUntilAllServed(3 * time.Second)
			})
		})
	}
}

func TestMemberWithAHungDiskIsReplacedUntilItsDiskReturns(t *testing.T) {
	const hangDuration = 90 * time.Second
	for name, inject := range map[string]func(*simulation, *member){
		"log": func(s *simulation, target *member) { s.injectDiskStall(target, hangDuration) },
		"state": func(s *simulation, target *member) {
			target.degradation.shardApplyDelay = hangDuration
			s.advance(2 * time.Second)
			target.degradation.shardApplyDelay = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			runZoneScenario(t, 6, 3, func(s *simulation) {
				initialVoters := s.describeVoters()
				target := choose(s.random, s.members...)
				inject(s, target)
				s.waitUntilReplaced(target)
				s.expectNoNewReplica(func() { s.advance(2 * replacementTimeout) })
				s.waitUntil("the voters have returned", 5*hangDuration, func() bool { return s.describeVoters() == initialVoters })
				s.checkLiveness()
			})
		})
	}
}

func TestSlowDisksOfAllMembersReplaceNobody(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		for _, member := range s.members {
			member.degradation.syncDelay = 5 * time.Second
		}
		s.advance(10 * replacementTimeout)
		s.heal()
		s.checkLiveness()
		if version := s.getMembership().Version; version != 1 {
			failf("the membership has version %d, expected 1", version)
		}
	})
}
