package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	replacementTimeout = 10 * time.Second
	zoneGroupCount     = 9
)

func TestGuaranteesHoldWithZonesAndReplacement(t *testing.T) {
	total := runSeeds(t, 24, RunWithZones)
	expectCoverage(t, total, "substitute_voter_seconds", "joint_configuration_ticks", "writes_acknowledged", "reads")
	for _, fault := range zoneFaults {
		expectCoverage(t, total, "fault_"+fault.name)
	}
}

func newZoneSimulation(config Config, replicaCount int) *simulation {
	s := newReliableSimulation(config, replicaCount, zoneGroupCount)
	s.parameters.hasZones = true
	s.parameters.replacementTimeout = replacementTimeout
	s.parameters.requestInterval = 100 * time.Millisecond
	return s
}

func runZoneScenario(t *testing.T, memberCount, replicaCount int, scenario func(*simulation)) {
	t.Parallel()
	runSeeds(t, 2, func(config Config) (Report, error) {
		s := newZoneSimulation(config, replicaCount)
		s.isUpgraded = true
		return s.executeOnSettledCluster(memberCount, scenario)
	})
}

func (s *simulation) chooseZoneMembers() []*member {
	return s.listZoneMembers(s.random.IntN(zoneCount))
}

func (s *simulation) hasReplaced(group ids.GroupID, failedMembers []*member) bool {
	isFailed := func(replica *pb.Replica) bool { return slices.Contains(failedMembers, s.findMember(replica.Member)) }
	return len(s.listVoters(group)) == s.parameters.replicaCount &&
		!slices.ContainsFunc(s.histories[group].current.state.Configuration.Replicas, isFailed)
}

func (s *simulation) waitUntilReplaced(failedMembers ...*member) {
	s.waitUntil("the failed members are in no configuration", replacementTimeout+healingTimeout, func() bool {
		return !slices.ContainsFunc(s.histories, func(h *history) bool { return !s.hasReplaced(h.group, failedMembers) })
	})
}

func (s *simulation) describeVoters() (description string) {
	for _, history := range s.histories {
		var names []string
		for _, voter := range s.listVoters(history.group) {
			names = append(names, voter.name)
		}
		slices.Sort(names)
		description += fmt.Sprintln(names)
	}
	return description
}

// findDependentGroup returns a group whose voters outside one zone are no quorum.
func (s *simulation) findDependentGroup() (group ids.GroupID, found bool) {
	for _, history := range s.histories {
		for _, omitted := range []pb.VoterTransition{
			pb.VoterTransition_VOTER_TRANSITION_PROMOTION, pb.VoterTransition_VOTER_TRANSITION_DEMOTION,
		} {
			var zoneVoterCounts [zoneCount]int
			voterCount := 0
			for _, replica := range history.current.state.Configuration.Replicas {
				if replica.IsVoter && replica.Transition != omitted {
					zoneVoterCounts[s.findMember(replica.Member).zone]++
					voterCount++
				}
			}
			if 2*slices.Max(zoneVoterCounts[:]) >= voterCount {
				return history.group, true
			}
		}
	}
	return 0, false
}

func (s *simulation) expectNoNewReplica(action func()) {
	createdCount := s.report["replicas_created"]
	action()
	if addedCount := s.report["replicas_created"] - createdCount; addedCount != 0 {
		failf("%d replicas were created, expected none", addedCount)
	}
}

func TestRestartsAfterTheReplacementOfAZoneStallNoGroup(t *testing.T) {
	for _, shape := range [][2]int{{9, 5}, {6, 3}} {
		t.Run(fmt.Sprintf("%d_members_%d_replicas", shape[0], shape[1]), func(t *testing.T) {
			runZoneScenario(t, shape[0], shape[1], func(s *simulation) {
				initialVoters := s.describeVoters()
				lostMembers := s.chooseZoneMembers()
				for _, member := range lostMembers {
					member.crash()
				}
				s.waitUntilAllServed(3 * time.Second)
				s.waitUntilReplaced(lostMembers...)
				s.injectCrash(s.chooseMemberExcept(lostMembers...), time.Second)
				s.waitUntilAllServed(3 * time.Second)
				s.advance(3 * time.Second)
				for _, survivor := range s.listProcesses() {
					s.injectCrash(survivor.member, 0)
				}
				s.waitUntilAllServed(10 * time.Second)

				for _, member := range lostMembers {
					member.disk = choose(s.random, member.disk, member.savedDisks[0].clone(), newDisk(zoneGroupCount))
				}
				s.heal()
				s.checkLiveness()
				if voters := s.describeVoters(); voters != initialVoters {
					failf("the voters are\n%sexpected\n%s", voters, initialVoters)
				}
			})
		})
	}
}

func TestControlGroupIsReplacedFirst(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		lostMembers := s.chooseZoneMembers()
		for _, member := range s.members {
			member.degradation.shardSnapshotDelay = 20 * time.Second
		}
		s.partitionMembers(lostMembers, time.Hour)
		s.expectNoNewReplica(func() {
			s.waitUntil("the control group has no lost voter", 2*replacementTimeout, func() bool {
				isLost := func(voter *member) bool { return slices.Contains(lostMembers, voter) }
				return !slices.ContainsFunc(s.listVoters(ids.ControlGroup), isLost)
			})
		})
		s.measureWrites()
	})
}

func TestSubstituteReceivesTwoSnapshotsAtATime(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		substitute := s.members[zoneCount]
		substitute.degradation.shardSnapshotDelay = 20 * time.Second
		s.members[0].crash()
		s.advance(replacementTimeout + 38*time.Second)
		if createdCount := s.report["replicas_created"]; createdCount != 2 {
			failf("%d replicas were created in the time of one transfer, expected 2", createdCount)
		}
		s.waitUntilReplaced(s.members[0])
	})
}

func TestSubstituteGivesNoZoneAMajorityAndFillsNoDisk(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		neighbor := s.members[zoneCount].process.node
		neighbor.SetLowOnSpace(true)
		s.members[0].crash()
		s.expectNoNewReplica(func() { s.advance(3 * replacementTimeout) })
		neighbor.SetLowOnSpace(false)
		s.waitUntilReplaced(s.members[0])
		if group, found := s.findDependentGroup(); found {
			failf("group %s depends on one zone", group)
		}
		s.expectNoNewReplica(func() {
			s.changeMembership(consensus.RemoveMember(s.members[0].name, false))
			s.checkLiveness()
		})
	})
}

func TestMinorityWithTheControlLeaderReplacesNobody(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		s.partitionMembers(s.listVoters(ids.ControlGroup)[:4], time.Hour)
		s.advance(3 * replacementTimeout)
		s.waitUntilServed(ids.ControlGroup, time.Second, (*process).propose)
		if membership := s.getMembership(); membership.Version != 1 {
			failf("the membership is %v, expected version 1", membership)
		}
	})
}

func TestRollingRestartReplacesNobody(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		s.expectNoNewReplica(func() {
			for _, member := range slices.Repeat(s.members, 2) {
				s.injectCrash(member, replacementTimeout*3/4)
				s.advance(replacementTimeout)
			}
		})
	})
}

func TestFlappingMemberIsReplacedOnce(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		target := choose(s.random, s.members...)
		for range 10 {
			s.injectCrash(target, replacementTimeout/2)
			s.advance(replacementTimeout)
		}
		if version := s.getMembership().Version; version != 2 || !s.hasReplaced(ids.ControlGroup, []*member{target}) {
			failf("the membership has version %d, expected one completed replacement\n%s", version, s.describeCluster())
		}
		s.checkLiveness()
	})
}

func TestMemberThatReturnsDuringTheCopyKeepsItsVotes(t *testing.T) {
	runZoneScenario(t, 6, 3, func(s *simulation) {
		// The target is no voter of the control group, which needs no copy.
		target := s.chooseMemberExcept(s.listVoters(ids.ControlGroup)...)
		initialVoters := s.describeVoters()
		for _, member := range s.members {
			member.degradation.shardSnapshotDelay = replacementTimeout / 2
		}
		target.crash()
		s.waitUntil("the member has failed", 2*replacementTimeout, func() bool { return s.getMembership().Version == 2 })
		target.start()
		s.waitUntil("the cluster has settled", healingTimeout, func() bool {
			if voters := s.describeVoters(); voters != initialVoters {
				failf("the voters are\n%sexpected\n%s", voters, initialVoters)
			}
			return s.isSettled()
		})
	})
}

func TestUnfinishedUpgradeReplacesNobody(t *testing.T) {
	// The members of this seed support only feature.Minimum.
	s := newZoneSimulation(Config{Seed: 4, Workload: ChecksumWorkload{}}, 3)
	s.parameters.hasZones = false
	_, err := s.executeOnSettledCluster(4, func(s *simulation) {
		s.members[0].crash()
		s.advance(3 * replacementTimeout)
	})
	state := s.histories[ids.ControlGroup].current.state
	if err != nil || state.FeatureVersion != feature.Version3 || state.Membership.Version != 1 {
		t.Errorf("the run returned %v with the state %v, expected feature version 3 and the first membership", err, state)
	}
}

func TestDistanceBetweenZonesDemotesNobody(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		s.advance(3 * adaptationTimeout)
		s.expectStableLeaders()
	})
}

func TestCongestionBetweenTheRemainingZonesDemotesNobody(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		for _, member := range s.chooseZoneMembers() {
			member.crash()
		}
		s.advance(4 * adaptationTimeout)
		s.network.zoneQueueDelay = 25 * time.Millisecond
		s.expectStableLeaders()
	})
}

func TestSlowMemberOfAZoneIsDemoted(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		s.advance(adaptationTimeout)
		target := choose(s.random, s.members...)
		target.degradation = degradations[choose(s.random, "delay", "packet_loss")](s)
		s.waitUntil("the member has given up its leaderships", adaptationTimeout, func() bool {
			return target.hasProblem(fitness.CauseSlowNetwork) && target.countLedGroups() == 0
		})
	})
}

func (s *simulation) expectStableLeaders() {
	for range 60 {
		s.expectNoElectionFor(time.Second)
		for _, process := range s.listProcesses() {
			if problems := process.node.GetFitnessStatus().Problems; len(problems) > 0 {
				failf("%s has the problems %v, expected none", process.member.name, problems)
			}
		}
	}
}

func TestUnstartedMemberCausesNoCopy(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		unstarted := s.addMember()
		s.expectNoNewReplica(func() {
			s.changeMembership(s.appendZones(consensus.AddMember(unstarted.name, unstarted.name)))
			s.advance(3 * replacementTimeout)
		})
	})
}

func TestSecondOutageDuringTheReturnKeepsTheSubstitutes(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		lostMembers := s.chooseZoneMembers()
		for _, member := range lostMembers {
			member.crash()
			s.advance(replacementTimeout)
		}
		s.waitUntilReplaced(lostMembers...)
		s.heal()
		s.expectNoNewReplica(func() {
			for _, member := range lostMembers {
				member.degradation = degradation{controlSnapshotDelay: time.Hour, shardSnapshotDelay: time.Hour}
			}
			s.waitUntil("the zone has recovered", healingTimeout, func() bool { return s.countSubstituteVoters() == 0 })
			for _, member := range lostMembers {
				member.crash()
			}
			s.advance(3 * replacementTimeout)
			s.waitUntilReplaced(lostMembers...)
		})
	})
}

func (s *simulation) measureMeanReadLatency(group ids.GroupID, interval time.Duration) time.Duration {
	const readCount = 100
	var totalLatency time.Duration
	completedCount := 0
	for range readCount {
		sentAt := s.now
		s.listLeaders(group)[0].read(group, func() {
			totalLatency += s.now - sentAt
			completedCount++
		})
		s.advance(s.drawDelay(interval))
	}
	s.waitUntil("every read has succeeded", time.Second, func() bool { return completedCount == readCount })
	return totalLatency / readCount
}

func TestReadOfABusyGroupTakesOneRoundTripBetweenZones(t *testing.T) {
	runZoneScenario(t, 3, 3, func(s *simulation) {
		s.advance(adaptationTimeout)
		const group = 1
		roundTrips := zoneRoundTrips[s.listLeaders(group)[0].member.zone]
		slices.Sort(roundTrips[:])
		latency := s.measureMeanReadLatency(group, 10*time.Millisecond)
		s.report["read_latency_percent"] = int(100 * latency / roundTrips[1])
		if latency > roundTrips[1]*13/10 {
			failf("the mean latency of a read is %s, expected at most 1.3 round trips of %s", latency, roundTrips[1])
		}
	})
}

func TestReturnedZoneCompletesTheMajorityForItsOwnRecovery(t *testing.T) {
	runZoneScenario(t, 9, 5, func(s *simulation) {
		lostMembers := s.listZoneMembers(0)
		for _, member := range lostMembers {
			member.crash()
		}
		s.waitUntilReplaced(lostMembers...)
		s.advance(time.Second)
		stoppedMembers := s.members[1:3]
		for _, member := range stoppedMembers {
			member.crash()
		}
		for _, member := range lostMembers {
			member.disk = choose(s.random, member.disk, newDisk(zoneGroupCount))
			member.start()
		}
		s.waitUntilReplaced(stoppedMembers...)
	})
}
