package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// silentFaults leave the gossip of their target running, although it acknowledges no entry.
var silentFaults = map[string]func(s *simulation, target *member){
	"no messages arrive": func(s *simulation, target *member) {
		for _, other := range s.members {
			s.network.blockedUntil[link{other, target}] = s.now + time.Hour
		}
	},
	"hung disk": func(_ *simulation, target *member) { target.degradation.syncDelay = time.Hour },
}

func (s *simulation) stopWorkload() { s.parameters.requestInterval = time.Hour }

func (s *simulation) expectReductionKeepsQuorums() {
	s.changeMembership(consensus.SetReplicaCount(3))
	s.advance(15 * time.Second)
	s.waitUntilAllServed(10 * time.Second)
}

func TestReductionOfReplicasKeepsAQuorumOfWorkingVoters(t *testing.T) {
	for name, injectFault := range silentFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 5, 6, func(s *simulation) {
				s.stopWorkload()
				s.injectCrash(s.members[3], time.Hour)
				s.advance(10 * time.Second)
				injectFault(s, s.members[4])
				s.advance(30 * time.Second)
				s.expectReductionKeepsQuorums()
			})
		})
	}
}

func TestReductionCountsNoVoterThatFailedJustBeforeIt(t *testing.T) {
	runScenario(t, 5, 5, 10, func(s *simulation) {
		controlLeader := s.listLeaders(ids.ControlGroup)[0].member
		others := slices.DeleteFunc(slices.Clone(s.members), func(other *member) bool { return other == controlLeader })
		s.injectCrash(others[0], time.Hour)
		s.injectCrash(others[1], time.Hour)
		s.expectReductionKeepsQuorums()
	})
}

func (s *simulation) expectDependencyOnZone(zone int) {
	for _, observer := range s.members {
		zones := observer.process.node.ListZones()
		index := slices.IndexFunc(zones, func(status *pb.ZoneStatus) bool {
			return status.Name == s.listZoneMembers(zone)[0].getZoneName()
		})
		if zones[index].DependentGroupCount == 0 {
			failf("%s reports the zones %v, expected groups that depend on zone %d", observer.name, zones, zone)
		}
	}
}

func TestZoneStatusCountsOnlyWorkingVoters(t *testing.T) {
	for name, injectFault := range silentFaults {
		t.Run(name, func(t *testing.T) {
			runZoneScenario(t, 5, 5, func(s *simulation) {
				injectFault(s, s.listZoneMembers(0)[0])
				s.advance(10 * time.Second)
				s.expectDependencyOnZone(1)
			})
		})
	}
}

func TestZoneStatusRequiresLinksBetweenTheOtherZones(t *testing.T) {
	runZoneScenario(t, 3, 3, func(s *simulation) {
		s.listZoneMembers(0)[0].degradation.cutMember = s.listZoneMembers(1)[0]
		s.advance(30 * time.Second)
		s.expectDependencyOnZone(2)
	})
}

func TestSpareReplacesAMemberAfterHalfHaveFailed(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		lostZone := s.listZoneMembers(2)
		for _, lost := range lostZone {
			s.injectCrash(lost, time.Hour)
		}
		s.waitUntilReplaced(lostZone...)
		third := s.listZoneMembers(0)[0]
		s.injectCrash(third, time.Hour)
		s.waitUntilReplaced(third)
	})
}

func TestRestartIgnoresAReplacedMemberThatBrieflyRanWithAnEmptyDisk(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		failed := s.listZoneMembers(0)[0]
		for _, other := range s.members {
			other.degradation.shardSnapshotDelay = 5 * time.Second
		}
		failed.crash()
		s.waitUntil("the member is marked as failed", 2*replacementTimeout, func() bool {
			return consensus.FindMember(s.getMembership(), failed.name).IsFailed
		})
		failed.disk = newDisk(zoneGroupCount)
		failed.start()
		for range 100 {
			s.advance(20 * time.Millisecond)
			// The member is a learner of the control group only until the shards have removed it.
			if absent := s.histories[ids.ControlGroup].current.state.Configuration.AbsentMembers; len(absent) > 0 {
				failf("the control group lists %q as absent, expected no member", absent)
			}
		}
		failed.crash()
		s.waitUntilReplaced(failed)
		s.advance(5 * time.Second)
		for _, survivor := range s.listProcesses() {
			s.injectCrash(survivor.member, 0)
		}
		s.waitUntilAllServed(10 * time.Second)
	})
}

func TestLeadershipTransfersMakeNoGroupDependOnAZone(t *testing.T) {
	runZoneScenario(t, 5, 5, func(s *simulation) {
		s.advance(adaptationTimeout)
		termCount := s.report["leader_terms"]
		drained := s.members[0].process
		drained.run(drained.node.Drain)
		for range 300 {
			s.advance(10 * time.Millisecond)
			for _, p := range s.listProcesses() {
				for _, zone := range p.node.ListZones() {
					if zone.DependentGroupCount > 0 {
						failf("%s reports that %d groups depend on %s, expected none", p.member.name, zone.DependentGroupCount, zone.Name)
					}
				}
			}
		}
		if s.report["leader_terms"] == termCount {
			failf("no leadership has moved, expected those of %s", drained.member.name)
		}
	})
}

// Hung followers answer heartbeats, so the leader stays, and its commit index stops.
func TestLeaderReportsAMajorityOfHungDisks(t *testing.T) {
	// faultDetectionTime is how long safe-to-stop watches the groups.
	const faultDetectionTime = 4 * time.Second
	for name, isLeaderHung := range map[string]bool{"two followers": false, "the leader and a follower": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, 1, func(s *simulation) {
				leader := s.getControlLeader()
				working := leader
				if isLeaderHung {
					working = s.chooseMemberExcept(leader)
				}
				var hungNames []string
				for _, member := range s.members {
					if member != working {
						s.injectDiskStall(member, time.Hour)
						hungNames = append(hungNames, member.name)
					}
				}
				for range 5 {
					s.advance(faultDetectionTime)
					lagging := leader.process.node.GetGroupStatus(ids.ControlGroup).LaggingMembers
					if slices.Sort(lagging); !slices.Equal(lagging, hungNames) {
						failf("the lagging members are %v, expected %v", lagging, hungNames)
					}
					if voters := working.process.node.ListCurrentVoters(ids.ControlGroup); !slices.Equal(voters, []string{working.name}) {
						failf("the current voters are %v, expected only %s", voters, working.name)
					}
				}
			})
		})
	}
}

func TestReplicasChangeWhileMostDisksAreSlow(t *testing.T) {
	runScenario(t, 5, 5, 1, func(s *simulation) {
		for _, member := range s.members {
			member.degradation.syncDelay = slowSyncDelay
		}
		s.advance(10 * time.Second)
		s.changeMembership(consensus.SetReplicaCount(3))
		s.waitUntil("the group has 3 voters", 60*slowSyncDelay, func() bool { return len(s.listVoters(ids.ControlGroup)) == 3 })
	})
}
