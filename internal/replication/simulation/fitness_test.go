package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// The bounds for any one degraded member or link.
	adaptationTimeout = 10 * time.Second
	alertTimeout      = time.Minute
	maxLatencyFactor  = 2

	fitnessGroupCount = 10
)

// measureWrites sends a gateway's writes for 5 s, and returns their 99th percentile. Each must succeed,
// which requires a leader that the gateway reaches and whose control replica can authorize the write.
func (s *simulation) measureWrites() time.Duration {
	const writeCount = 500
	var latencies []time.Duration
	for range writeCount {
		group := 1 + ids.GroupID(s.random.IntN(len(s.histories)-1))
		sentAt := s.now
		s.waitUntil("the group has a leader", time.Second, func() bool { return len(s.listLeaders(group)) > 0 })
		leader := s.listLeaders(group)[0]
		control := leader.views[ids.ControlGroup]
		isCurrent := control.IsCurrent && leader.GetElapsed()-control.CurrentAsOf < 5*time.Second
		if !isCurrent || leader.member.degradation.isCutFromGateway {
			failf("%s leads group %s and cannot serve the gateway", leader.member.name, group)
		}
		leader.propose(group, func() { latencies = append(latencies, s.now-sentAt) })
		s.advance(10 * time.Millisecond)
	}
	s.waitUntil("every write has succeeded", 5*time.Second, func() bool { return len(latencies) == writeCount })
	slices.Sort(latencies)
	return latencies[writeCount*99/100]
}

func (m *member) countLedGroups() (groupCount int) {
	for _, view := range m.process.views {
		if view.LeaderTerm != 0 {
			groupCount++
		}
	}
	return groupCount
}

func (m *member) hasProblem(cause fitness.Cause) bool {
	problems := m.process.node.GetFitnessStatus().Problems
	return slices.ContainsFunc(problems, func(problem *pb.Problem) bool { return problem.Cause == string(cause) })
}

func (s *simulation) expectNoElectionFor(duration time.Duration) {
	termCount := s.report["leader_terms"]
	s.advance(duration)
	if added := s.report["leader_terms"] - termCount; added != 0 {
		failf("there were %d elections in %s, expected none", added, duration)
	}
}

func (s *simulation) getControlLeader() *member { return s.listLeaders(ids.ControlGroup)[0].member }

func (s *simulation) chooseMemberExcept(excluded ...*member) *member {
	isExcluded := func(candidate *member) bool { return slices.Contains(excluded, candidate) }
	return choose(s.random, slices.DeleteFunc(slices.Clone(s.members), isExcluded)...)
}

// runFitnessScenario runs scenario on balanced members that are past their start.
func runFitnessScenario(t *testing.T, memberCount, replicaCount int, scenario func(*simulation)) {
	t.Parallel()
	runScenarioSeeds(t, 1, memberCount, replicaCount, fitnessGroupCount, func(s *simulation) {
		s.advance(adaptationTimeout)
		s.expectEvenLeaders()
		scenario(s)
	})
}

func TestDegradedMemberLeadsNothingUntilItIsWell(t *testing.T) {
	for name, cause := range map[string]fitness.Cause{
		"control_cut": fitness.CauseControlLag,
		"gateway_cut": fitness.CauseCallerLink,
		"packet_loss": fitness.CauseSlowNetwork,
		"delay":       fitness.CauseSlowNetwork,
		"slow_disk":   fitness.CauseSlowDisk,
	} {
		// The flag simulation.count selects the long version.
		shapes := [][2]int{{3, 3}, {5, 3}}
		faultDuration := 30 * time.Second
		if *seedCount > 0 {
			shapes = append(shapes, [2]int{5, 5})
			faultDuration = 10 * time.Minute
		}
		for _, shape := range shapes {
			t.Run(fmt.Sprintf("%s/%d_members_%d_replicas", name, shape[0], shape[1]), func(t *testing.T) {
				runFitnessScenario(t, shape[0], shape[1], func(s *simulation) {
					s.expectDemotion(degradations[name](s), cause, faultDuration)
				})
			})
		}
	}
}

func (s *simulation) expectDemotion(fault degradation, expectedCause fitness.Cause, duration time.Duration) {
	calmLatency := s.measureWrites()
	target := s.chooseMemberExcept(fault.cutMember)
	target.degradation = fault
	alertDeadline := s.now + alertTimeout
	s.advance(adaptationTimeout)
	if count := target.countLedGroups(); count > 0 {
		failf("%s leads %d groups, expected none", target.name, count)
	}
	if latency := s.measureWrites(); latency > maxLatencyFactor*calmLatency {
		failf("p99 is %s, expected at most %d times %s", latency, maxLatencyFactor, calmLatency)
	}
	s.waitUntil("the cause is reported", alertDeadline-s.now, func() bool { return target.hasProblem(expectedCause) })
	s.expectNoElectionFor(duration)

	target.degradation = degradation{}
	s.expectNoElectionFor(adaptationTimeout)
	share := fitnessGroupCount / len(s.members)
	s.waitUntil("the member leads again", time.Minute, func() bool { return target.countLedGroups() > 0 })
	for range 50 {
		s.advance(consensus.TickInterval)
		if count := target.countLedGroups(); count > share+1 {
			failf("%s leads %d groups after its recovery, expected at most %d", target.name, count, share+1)
		}
	}
	if s.parameters.replicaCount == len(s.members) { // Otherwise no single transfer may complete the balance.
		s.expectEvenLeaders()
	}
}

func TestEveryLinkBetweenMembersCanBeCutInTurn(t *testing.T) {
	runFitnessScenario(t, 5, 3, func(s *simulation) {
		calmLatency := s.measureWrites()
		for index, first := range s.members {
			for _, second := range s.members[:index] {
				first.degradation.cutMember = second
				s.advance(adaptationTimeout)
				if latency := s.measureWrites(); latency > maxLatencyFactor*calmLatency {
					failf("p99 is %s, expected at most %d times %s", latency, maxLatencyFactor, calmLatency)
				}
				if !first.hasProblem(fitness.CauseBrokenLink) || !second.hasProblem(fitness.CauseBrokenLink) {
					failf("%s and %s do not both report their link", first.name, second.name)
				}
				first.degradation = degradation{}
				for _, restarted := range []*member{first, second} { // A restart ends the hold-down.
					s.injectCrash(restarted, 0)
					s.checkLiveness()
				}
				s.advance(adaptationTimeout)
			}
		}
	})
}

func TestWipedMemberLeadsNothingBeforeItHasTheControlGroup(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		target := choose(s.random, s.members...)
		target.degradation.controlSnapshotDelay = time.Minute
		s.injectWipe(target, 0)
		for range time.Minute / consensus.TickInterval {
			s.advance(consensus.TickInterval)
			if count := target.countLedGroups(); count > 0 {
				failf("%s leads %d groups without the control group, expected none", target.name, count)
			}
		}
		s.advance(adaptationTimeout)
		s.expectEvenLeaders()
	})
}

func TestSlownessOfEveryMemberMovesNoLeader(t *testing.T) {
	for name, fault := range map[string]degradation{
		"delay": {sendDelay: 150 * time.Millisecond}, "slow_disk": {syncDelay: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runFitnessScenario(t, 5, 5, func(s *simulation) {
				for _, member := range s.members {
					member.degradation = fault
				}
				s.expectNoElectionFor(30 * time.Second)
				s.heal()
				s.expectNoElectionFor(30 * time.Second)
			})
		})
	}
}

// The syncs are out of phase, so each leader's own is sometimes the last, and a write then waits over 4 s.
func TestLeadersKeepLeadingWhileEveryDiskIsEquallySlow(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		for index, member := range s.members {
			member.degradation.syncDelay = 2200*time.Millisecond + time.Duration(index)*20*time.Millisecond
		}
		termCount := s.report["leader_terms"]
		for range 90 {
			s.advance(time.Second)
			for group := range ids.GroupID(fitnessGroupCount) {
				if len(s.listLeaders(group)) == 0 || s.report["leader_terms"] != termCount {
					failf("group %s has lost its leader, expected no election", group)
				}
			}
		}
	})
}

// handOverOnSlowDisks cuts the control leader off from the gateway, and waits until it leads nothing.
func (s *simulation) handOverOnSlowDisks() {
	for _, member := range s.members {
		member.degradation.syncDelay = time.Second
	}
	s.advance(adaptationTimeout)
	target := s.getControlLeader()
	target.degradation.isCutFromGateway = true
	s.waitUntil("the unfit member leads nothing", 2*adaptationTimeout, func() bool {
		return target.countLedGroups() == 0
	})
}

func TestUnfitMemberHandsOverWhileEveryDiskIsSlow(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		s.handOverOnSlowDisks()
		s.waitUntilAllServed(15 * time.Second)
		s.expectNoElectionFor(30 * time.Second)
	})
}

func TestHandOverOnSlowDisksEndsWithinTenSeconds(t *testing.T) {
	t.Parallel()
	runScenarioSeeds(t, 60, 5, 5, fitnessGroupCount, func(s *simulation) {
		s.advance(adaptationTimeout)
		s.handOverOnSlowDisks()
		s.advance(adaptationTimeout)
		if !s.hasAllLeaders() {
			failf("a group has no working leader after %s", adaptationTimeout)
		}
	})
}

func TestSlowLeadersReturnNoGroupToAnUnfitMember(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		target := s.getControlLeader()
		for _, member := range s.members {
			member.degradation.syncDelay = 1200 * time.Millisecond // A write can take longer than a stall.
		}
		target.degradation = degradation{isCutFromGateway: true}
		s.advance(3 * adaptationTimeout)
		s.network.admitMessage = func(sender *process, message consensus.Message) bool {
			if message.Raft.GetType() == raftpb.MsgTimeoutNow && s.members[message.Raft.GetTo()-1] == target {
				failf("%s transfers group %s to the unfit member", sender.member.name, message.Group)
			}
			return true
		}
		s.advance(time.Minute)
		if count := target.countLedGroups(); count > 0 {
			failf("%s leads %d groups, expected none", target.name, count)
		}
	})
}

func TestUnfitLeaderHandsOverToMembersInHoldDown(t *testing.T) {
	for name, fault := range map[string]degradation{
		"slow_disk": {syncDelay: 1500 * time.Millisecond}, "gateway_cut": {isCutFromGateway: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFitnessScenario(t, 7, 3, func(s *simulation) {
				const group = ids.GroupID(1)
				leader := s.makeFollowersRecentlyUnfit(group)
				leader.degradation = fault
				s.waitUntil("the unfit member leads nothing", 2*adaptationTimeout, func() bool {
					leader.process.propose(group, func() {})
					return leader.countLedGroups() == 0
				})
			})
		})
	}
}

// makeFollowersRecentlyUnfit demotes them twice, which ranks them last for two minutes. It returns the leader.
func (s *simulation) makeFollowersRecentlyUnfit(group ids.GroupID) *member {
	leader := s.listLeaders(group)[0].member
	for _, recoveryTime := range []time.Duration{4 * adaptationTimeout, adaptationTimeout} {
		for _, replica := range s.histories[group].current.state.Configuration.Replicas {
			s.findMember(replica.Member).degradation.isCutFromGateway = replica.Member != leader.name
		}
		s.advance(adaptationTimeout)
		s.heal()
		s.advance(recoveryTime)
	}
	if len(s.listLeaders(group)) == 0 || s.listLeaders(group)[0].member != leader {
		failf("%s does not lead group %s while the other replicas are in hold-down", leader.name, group)
	}
	return leader
}

func TestGatewayThatReachesAMinorityMovesNoLeader(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		for _, member := range s.members[:3] {
			member.degradation.isCutFromGateway = true
		}
		s.expectNoElectionFor(30 * time.Second)
	})
}

func TestMemberAtADistantSiteKeepsItsLeaders(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		s.members[0].degradation.sendDelay = 150 * time.Millisecond
		s.injectTotalCrash(nil, 0)
		s.checkLiveness()
		s.expectEvenLeaders()
		s.expectNoElectionFor(time.Minute)
	})
}

func TestHoldDownGrowsWithEachRecurrence(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		// The disk is slow only under a leader's load.
		target := s.members[0]
		demotionCount := 0
		for range 600 {
			isLeading := target.countLedGroups() > 0
			if !isLeading && target.degradation.syncDelay > 0 {
				demotionCount++
			}
			target.degradation = degradation{}
			if isLeading {
				target.degradation = degradations["slow_disk"](s)
			}
			s.advance(time.Second)
		}
		if demotionCount != 3 {
			failf("%s lost its leaderships %d times in 10 minutes, expected 3", target.name, demotionCount)
		}
	})
}

func TestRestartedMemberOfAMinorityWithWrongClocksConfirmsNoLaterTime(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		for _, wrong := range s.members[:2] {
			wrong.degradation = degradations["clock_skew"](s)
		}
		s.advance(time.Second)
		s.members[4].crash()
		s.members[0].crash()
		s.members[0].start()
		getError := func(p *process, clock fitness.ClockOrigin) time.Duration {
			return clock.GetTime(p.GetElapsed()).Sub(s.getWallTime())
		}
		for range adaptationTimeout / consensus.TickInterval {
			s.advance(consensus.TickInterval)
			for _, p := range s.listProcesses() {
				if lead := getError(p, p.node.GetConfirmedClock()); lead > time.Second {
					failf("the confirmed time of %s is ahead by %s", p.member.name, lead)
				}
			}
		}
		for _, p := range s.listProcesses() {
			estimateError, confirmedError := getError(p, p.node.GetMajorityClock()), getError(p, p.node.GetConfirmedClock())
			if max(estimateError.Abs(), confirmedError.Abs()) > time.Second {
				failf("the time of %s is wrong by %s, and its confirmed time by %s", p.member.name, estimateError, confirmedError)
			}
		}
	})
}

func TestStoppedMemberWithAWrongClockConfirmsNoTime(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		skew := degradations["clock_skew"](s)
		s.members[0].degradation = skew
		s.advance(time.Second)
		s.members[0].crash()
		s.advance(adaptationTimeout)
		s.members[1].degradation = skew
		s.members[2].degradation = skew
		s.advance(time.Second)
		for _, p := range s.listProcesses() {
			if lead := p.node.GetConfirmedClock().GetTime(p.GetElapsed()).Sub(s.getWallTime()); lead > time.Second {
				failf("the confirmed time of %s is ahead by %s", p.member.name, lead)
			}
		}
	})
}

func TestMemberWithAWrongClockKnowsTheTimeOfTheMajority(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		s.members[2].crash()
		s.members[0].degradation = degradations["clock_skew"](s)
		for range adaptationTimeout / consensus.TickInterval {
			s.advance(consensus.TickInterval)
			for _, p := range s.listProcesses() {
				skew := p.node.GetMajorityClock().GetTime(p.GetElapsed()).Sub(s.getWallTime())
				if skew.Abs() > time.Second {
					failf("the time of %s is wrong by %s", p.member.name, skew)
				}
			}
		}
		if !s.members[0].hasProblem(fitness.CauseClockSkew) || s.members[1].hasProblem(fitness.CauseClockSkew) {
			failf("expected only %s to report its clock", s.members[0].name)
		}
	})
}

func TestBusyGroupsGetLeadersOfTheirOwn(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		var busyGroups []ids.GroupID
		for group, view := range s.chooseMemberExcept(s.getControlLeader()).process.views {
			if view.LeaderTerm != 0 && len(busyGroups) < 2 {
				busyGroups = append(busyGroups, ids.GroupID(group))
			}
		}
		s.repeat(50*time.Millisecond, func() {
			group := choose(s.random, busyGroups...)
			for _, leader := range s.listLeaders(group) {
				leader.node.RecordRequests(group, 500)
			}
		})
		s.advance(time.Minute)
		for _, group := range busyGroups {
			if leader := s.listLeaders(group)[0].member; leader.countLedGroups() > fitnessGroupCount/3+1 {
				failf("%s leads a busy group and %d in all", leader.name, leader.countLedGroups())
			}
		}
		if s.listLeaders(busyGroups[0])[0] == s.listLeaders(busyGroups[1])[0] {
			failf("one member leads both busy groups")
		}
		s.expectNoElectionFor(2 * time.Minute)
	})
}

func TestControlLeaderThatLosesTwoLinksGivesUpItsGroups(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		target := s.getControlLeader()
		first := s.chooseMemberExcept(target)
		second := s.chooseMemberExcept(target, first)
		first.degradation.cutMember = target
		second.degradation.cutMember = target
		s.advance(adaptationTimeout)
		s.measureWrites()
		if count := target.countLedGroups(); count > 0 || !target.hasProblem(fitness.CausePartitioned) {
			failf("%s leads %d groups, expected none and a report of the partition", target.name, count)
		}
	})
}

func TestHoldDownEndsWhenMostMembersAreDemoted(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		for _, target := range s.members[:2] {
			s.heal()
			target.degradation = degradations["gateway_cut"](s)
			s.waitUntil("it leads nothing", adaptationTimeout, func() bool { return target.countLedGroups() == 0 })
		}
		s.waitUntil("the first leads", adaptationTimeout, func() bool { return s.members[0].countLedGroups() > 0 })
	})
}

// Each group has less than the margin of its leader's load.
func TestRestartedMemberRegainsItsShareOfManyBusyGroups(t *testing.T) {
	const groupCount = 36
	runScenarioSeeds(t, 1, 3, 3, groupCount, func(s *simulation) {
		s.repeat(50*time.Millisecond, func() {
			for _, p := range s.listProcesses() {
				for group := range ids.GroupID(groupCount) {
					p.node.RecordRequests(group, 100)
				}
			}
		})
		s.injectKill(s.members[0], 10*time.Second)
		s.advance(25 * time.Second)
		if count := s.members[0].countLedGroups(); count < groupCount/3-2 {
			failf("the restarted member leads %d of %d groups", count, groupCount)
		}
		s.expectNoElectionFor(10 * time.Second)
	})
}

func TestWipedMemberDoesNotRequestAllSnapshotsAtOnce(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		s.injectWipe(s.members[0], 0)
		s.waitUntil("every snapshot is installed", healingTimeout, func() bool {
			if count := s.report["snapshots_sent"] - s.report["snapshots_installed"]; count > fitnessGroupCount/2 {
				failf("%d of %d snapshots are in transfer", count, fitnessGroupCount)
			}
			return s.report["snapshots_installed"] >= fitnessGroupCount
		})
	})
}

func TestSurvivorThatIsSlowAfterAFailoverKeepsItsGroupsAtFirst(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		killed := s.getControlLeader()
		survivor := s.chooseMemberExcept(killed)
		s.injectKill(killed, time.Hour)
		survivor.degradation = degradations["delay"](s)
		s.advance(adaptationTimeout)
		if survivor.countLedGroups() == 0 {
			failf("%s leads no group %s after the failover", survivor.name, adaptationTimeout)
		}
		s.waitUntil("the survivor is demoted",
			2*adaptationTimeout, func() bool { return survivor.countLedGroups() == 0 })
	})
}

func TestMemberThatReadsItsRowsSlowlyLeadsNothing(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		target := s.chooseMemberExcept(s.getControlLeader())
		target.degradation.shardApplyDelay = 400 * time.Millisecond
		s.advance(adaptationTimeout)
		if count := target.countLedGroups(); count > 0 {
			failf("%s leads %d groups, expected none", target.name, count)
		}
		s.waitUntil("the problem is reported", alertTimeout, func() bool {
			return target.hasProblem(fitness.CauseSlowDisk)
		})
	})
}

func TestRestartsAfterARouteChangeMakeNoMemberUnfit(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		s.advance(adaptationTimeout)
		for _, member := range s.members {
			member.degradation.sendDelay = 40 * time.Millisecond
		}
		s.advance(adaptationTimeout)
		if s.members[2].hasProblem(fitness.CauseSlowNetwork) {
			failf("%s reports a slow network before the restarts, expected no problem", s.members[2].name)
		}
		for _, member := range s.members[:2] {
			s.injectCrash(member, 0)
			s.advance(adaptationTimeout)
		}
		s.advance(alertTimeout)
		if s.members[2].hasProblem(fitness.CauseSlowNetwork) {
			failf("%s reports a slow network after the restarts of its peers, expected no problem", s.members[2].name)
		}
	})
}
