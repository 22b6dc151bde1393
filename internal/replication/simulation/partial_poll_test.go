package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

// demotionTimeout exceeds the outage after which a group with a bare majority demotes a voter.
const demotionTimeout = 14 * time.Second

func (s *simulation) waitUntilUpgraded() {
	s.waitUntil("every group has the latest feature version", healingTimeout, func() bool {
		return !slices.ContainsFunc(s.histories, func(h *history) bool { return h.current.state.FeatureVersion < feature.Latest })
	})
}

func TestBareMajorityOfFiveServesAfterEachRestart(t *testing.T) {
	for _, memberCount := range []int{5, 9} {
		t.Run(fmt.Sprintf("%d_members", memberCount), func(t *testing.T) {
			runSeeds(t, 3, func(config Config) (Report, error) {
				s := newZoneSimulation(config, 5)
				s.isUpgraded = true
				s.parameters.replacementTimeout = 0
				return s.executeOnSettledCluster(memberCount, (*simulation).restartEachDuringAZoneOutage)
			})
		})
	}
}

func (s *simulation) restartEachDuringAZoneOutage() {
	s.waitUntilUpgraded()
	initialVoters := s.describeVoters()
	oldDisks := map[*member]disk{}
	for _, member := range s.members {
		oldDisks[member] = member.disk.clone()
	}
	for _, member := range s.listZoneMembers(0) {
		member.crash()
	}
	s.advance(demotionTimeout)
	for _, member := range slices.Concat(s.listZoneMembers(1), s.listZoneMembers(2)) {
		s.injectCrash(member, time.Second)
		if s.random.IntN(2) == 0 {
			member.disk = oldDisks[member]
		}
		s.advance(2 * time.Second)
		s.waitUntilAllServed(10 * time.Second)
		s.advance(10 * time.Second)
	}
	s.heal()
	s.checkLiveness()
	if voters := s.describeVoters(); voters != initialVoters {
		failf("the voters after the outage are\n%s\nexpected\n%s", voters, initialVoters)
	}
}

func TestOutageDemotesNoVoterWithoutNeed(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCount, stoppedCount int
		featureVersion             uint32
	}{
		"one_of_five":      {5, 1, feature.Latest},
		"one_of_three":     {3, 1, feature.Latest},
		"previous_release": {5, 2, feature.Version4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newReliableSimulation(Config{Seed: 4, Workload: ChecksumWorkload{}}, test.replicaCount, 2)
			_, err := s.executeOnSettledCluster(test.replicaCount, func(s *simulation) {
				for _, member := range s.members {
					member.featureVersion = test.featureVersion
				}
				s.injectTotalCrash(nil, 0)
				s.advance(5 * time.Second)
				for _, member := range s.members[:test.stoppedCount] {
					member.crash()
				}
				s.advance(2 * demotionTimeout)
				state := s.histories[ids.ControlGroup].current.state
				if voterCount := len(s.listVoters(ids.ControlGroup)); voterCount != test.replicaCount ||
					state.FeatureVersion != test.featureVersion {
					failf("the group has %d voters at feature version %d, expected %d at %d",
						voterCount, state.FeatureVersion, test.replicaCount, test.featureVersion)
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// runWithFourWorkingVoters demotes one of five voters, which stays stopped.
func runWithFourWorkingVoters(t *testing.T, scenario func(s *simulation, leader *member, followers []*member)) {
	runSeeds(t, 3, func(config Config) (Report, error) {
		s := newReliableSimulation(config, 5, 1)
		s.isUpgraded = true
		s.parameters.requestInterval = 1000 * time.Hour
		return s.executeOnSettledCluster(5, func(s *simulation) {
			s.waitUntilUpgraded()
			s.members[0].crash()
			s.members[1].crash()
			s.advance(demotionTimeout)
			for _, voter := range s.listVoters(ids.ControlGroup) {
				voter.start()
			}
			s.advance(10 * time.Second)
			leader := s.listLeaders(ids.ControlGroup)[0].member
			scenario(s, leader, slices.DeleteFunc(s.listVoters(ids.ControlGroup), func(m *member) bool { return m == leader }))
		})
	})
}

// The leader may count an acknowledgement that its sender has lost. If the sender became active under that leader,
// it would report a log without the entry as authoritative.
func TestPartialPollEndsTheTermOfALeaderThatDidNotAnswer(t *testing.T) {
	runWithFourWorkingVoters(t, func(s *simulation, leader *member, followers []*member) {
		_, term := leader.process.node.GetLeader(ids.ControlGroup)
		s.injectPause(leader, time.Hour)
		s.network.admitMessage = func(_ *process, message consensus.Message) bool {
			return message.Raft.GetType() != raftpb.MsgPreVote
		}
		s.injectCrash(followers[0], 0)
		s.advance(3 * time.Second)
		if _, adoptedTerm := followers[0].process.node.GetLeader(ids.ControlGroup); adoptedTerm <= term {
			failf("the restarted voter has term %d, expected more than the silent leader's %d", adoptedTerm, term)
		}
	})
}

func TestRestartedVotersDoNotCompleteEachOthersPolls(t *testing.T) {
	runWithFourWorkingVoters(t, func(s *simulation, leader *member, followers []*member) {
		leader.crash()
		s.injectCrash(followers[0], 0)
		s.injectCrash(followers[1], 0)
		s.expectNoLeaderFor(20*time.Second, "waiting for a poll reply")
	})
}

// bareMajorityFaults outlast demotionTimeout, so that restarts and changing partitions meet a demoted voter.
var bareMajorityFaults = []fault{
	{"minority_crash", func(s *simulation, _ *member, duration time.Duration) bool {
		for _, member := range s.chooseMinority() {
			s.injectCrash(member, demotionTimeout+outageFactor*duration)
		}
		return true
	}},
	{"minority_partition", func(s *simulation, _ *member, duration time.Duration) bool {
		clear(s.network.blockedUntil)
		s.partitionMembers(s.chooseMinority(), demotionTimeout+outageFactor*duration)
		return true
	}},
}

// injectForgottenQuorum lets target work with one side of a partition, and then meet the other side with its earlier disk.
func (s *simulation) injectForgottenQuorum(target *member, duration time.Duration) bool {
	others := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m == target })
	s.random.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	earlierDisk := target.disk.clone()
	clear(s.network.blockedUntil)
	s.partitionMembers(others[:len(others)/2], time.Hour)
	s.advance(2*time.Second + duration)
	isDamaged := s.damageDisk(target, 0, func() { target.disk = earlierDisk })
	if s.random.IntN(2) == 0 {
		s.injectCrash(choose(s.random, others...), 0)
	}
	clear(s.network.blockedUntil)
	s.partitionMembers(others[len(others)/2:], 4*time.Second+duration)
	s.advance(4 * time.Second)
	return isDamaged
}

func (s *simulation) chooseMinority() []*member {
	voters := s.listVoters(s.chooseGroup())
	s.random.Shuffle(len(voters), func(left, right int) { voters[left], voters[right] = voters[right], voters[left] })
	return voters[:len(voters)/2]
}

// runBareMajorityFaults starts each of three periods of random faults with a demotion.
func (s *simulation) runBareMajorityFaults(hasOverrides bool) {
	candidates := slices.Concat(faults, bareMajorityFaults, slices.Repeat([]fault{
		{"rollback", (*simulation).injectRollback}, {"crash", (*simulation).injectCrash},
		{"forgotten_quorum", (*simulation).injectForgottenQuorum},
	}, 3))
	if hasOverrides {
		candidates = slices.DeleteFunc(candidates, func(f fault) bool { return f.name == "membership_change" })
	}
	s.foundCluster(s.parameters.replicaCount + choose(s.random, 0, 0, 1, 4))
	s.repeat(time.Second, func() {
		if s.hasDemotedVoter() {
			s.report["demoted_voter_seconds"]++
		}
	})
	for range 3 {
		faultyNetwork := s.network
		s.heal()
		s.network = faultyNetwork
		clear(s.network.blockedUntil)
		s.advance(5 * time.Second)
		choose(s.random, bareMajorityFaults...).inject(s, nil, 4*time.Second)
		s.advance(demotionTimeout - s.drawDelay(2*time.Second)%demotionTimeout)
		s.runFaults(candidates, 20*time.Second)
		if hasOverrides {
			s.runOverride()
		}
	}
	s.advance(2 * demotionTimeout)
	s.heal()
}

func TestGuaranteesHoldWhileAVoterIsDemoted(t *testing.T) {
	total := runSeeds(t, 12, func(config Config) (Report, error) {
		s := newSimulation(config)
		s.isUpgraded = true
		s.parameters.replicaCount = 5
		s.parameters.faultInterval = choose(s.random, time.Second, 3*time.Second)
		s.parameters.hasZones = s.random.IntN(2) == 0
		s.parameters.replacementTimeout = choose(s.random, 0, 0, 15*time.Second)
		hasOverrides := s.random.IntN(3) == 0
		s.parameters.preservesQuorum = hasOverrides || s.random.IntN(2) != 0
		return s.execute(func() {
			s.runBareMajorityFaults(hasOverrides)
			if s.parameters.preservesQuorum {
				s.checkLiveness()
			} else {
				s.advance(healingTimeout)
			}
		})
	})
	expectCoverage(t, total, "demoted_voter_seconds", "fault_forgotten_quorum", "histories_forked", "writes_acknowledged")
}

func TestReplacedDiskBesideADemotedVoterKeepsPartialPolls(t *testing.T) {
	runWithFourWorkingVoters(t, func(s *simulation, leader *member, followers []*member) {
		s.injectWipe(followers[0], time.Second)
		s.advance(demotionTimeout)
		followers[0].crash()
		s.injectCrash(leader, time.Second)
		s.advance(2 * time.Second)
		s.waitUntilAllServed(10 * time.Second)
	})
}

func TestRestartBesideADeadMemberAndAHungDiskStallsNoGroup(t *testing.T) {
	runZoneScenario(t, 5, 5, func(s *simulation) {
		s.waitUntilUpgraded()
		s.members[0].crash()
		s.injectDiskStall(s.members[1], time.Hour)
		s.advance(hungDiskDuration + demotionTimeout)
		s.injectCrash(s.members[2], time.Second)
		s.advance(2 * time.Second)
		s.waitUntilAllServed(10 * time.Second)
	})
}
