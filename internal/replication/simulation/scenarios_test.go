package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/fitness"
)

// runScenario runs scenario on a settled cluster with a reliable network.
func runScenario(t *testing.T, memberCount, replicaCount, groupCount int, scenario func(*simulation)) Report {
	return runScenarioSeeds(t, 5, memberCount, replicaCount, groupCount, scenario)
}

func runScenarioSeeds(t *testing.T, seedCount uint64, memberCount, replicaCount, groupCount int,
	scenario func(*simulation),
) Report {
	return runSeeds(t, seedCount, func(config Config) (Report, error) {
		return executeScenario(config, memberCount, replicaCount, groupCount, scenario)
	})
}

func executeScenario(config Config, memberCount, replicaCount, groupCount int, scenario func(*simulation),
) (Report, error) {
	return newReliableSimulation(config, replicaCount, groupCount).executeOnSettledCluster(memberCount, scenario)
}

func newReliableSimulation(config Config, replicaCount, groupCount int) *simulation {
	s := newSimulation(config)
	s.parameters = parameters{
		replicaCount:     replicaCount,
		groupCount:       groupCount,
		retainedLogBytes: 1 << 20,
		requestInterval:  20 * time.Millisecond,
		syncLatency:      2 * time.Millisecond,
		applyLatency:     time.Millisecond,
		flushInterval:    5 * time.Second,
	}
	s.network = network{latency: time.Millisecond, blockedUntil: s.network.blockedUntil}
	return s
}

func (s *simulation) executeOnSettledCluster(memberCount int, scenario func(*simulation)) (Report, error) {
	return s.execute(func() {
		s.foundCluster(memberCount)
		s.checkLiveness()
		s.advance(s.drawDelay(time.Second))
		scenario(s)
	})
}

func (s *simulation) expectNoLeaderFor(duration time.Duration, reason string) {
	s.advance(4 * time.Second) // A leader without a quorum steps down.
	termCount := s.report["leader_terms"]
	s.advance(duration)
	if len(s.listLeaders(ids.ControlGroup)) > 0 || s.report["leader_terms"] != termCount {
		failf("a group has a leader, expected none")
	}
	if description := s.describeCluster(); !strings.Contains(description, reason) {
		failf("no wait reason contains %q:\n%s", reason, description)
	}
}

func (s *simulation) waitUntilAllServed(timeout time.Duration) {
	for _, history := range s.histories {
		s.waitUntilServed(history.group, timeout, (*process).propose)
	}
}

func (s *simulation) changeMembership(change consensus.MembershipChange) {
	isCommitted := false
	s.waitUntil("the membership change is committed", healingTimeout, func() bool {
		for _, leader := range s.listLeaders(ids.ControlGroup) {
			if !isCommitted {
				leader.run(func() {
					leader.node.ChangeMembership(change, func(result any, err error) {
						isCommitted = isCommitted || result == nil && err == nil
					})
				})
			}
		}
		return isCommitted
	})
}

func (s *simulation) expectEvenLeaders() {
	s.waitUntil("the leaders are spread evenly", healingTimeout, func() bool {
		counts := make([]int, len(s.members))
		for _, history := range s.histories {
			for _, leader := range s.listLeaders(history.group) {
				counts[slices.Index(s.members, leader.member)]++
			}
		}
		return s.isSettled() && slices.Max(counts)-slices.Min(counts) <= 1
	})
}

func TestWritesResumeWithinTwoSecondsOfLeaderFreeze(t *testing.T) {
	runScenario(t, 3, 3, 17, func(s *simulation) {
		frozenAt := s.now
		s.injectPause(s.members[0], time.Hour)
		for _, history := range s.histories {
			s.waitUntil("another member leads", 2*time.Second, func() bool {
				return slices.ContainsFunc(s.listLeaders(history.group), func(leader *process) bool {
					return !leader.isPaused
				})
			})
		}
		if stall := s.now - frozenAt; stall > 2*time.Second {
			failf("the last group had a leader after %s, expected at most 2s", stall)
		}
	})
}

const (
	shortPauseCount    = 30
	shortPauseInterval = 800 * time.Millisecond
)

// runShortPauses pauses each of targets in turn, and then all members. It returns the number of terms that began.
func (s *simulation) runShortPauses(targets []*member) int {
	termCount := s.report["leader_terms"]
	for _, target := range targets {
		s.injectPause(target, 600*time.Millisecond)
		s.advance(shortPauseInterval)
	}
	for _, member := range s.members {
		s.injectPause(member, 10*time.Second)
	}
	s.advance(15 * time.Second)
	return s.report["leader_terms"] - termCount
}

// Each round pauses every member once, in a random order, so no member is slower than the others.
func TestShortPausesCauseNoElection(t *testing.T) {
	runScenarioSeeds(t, 40, 3, 3, 3, func(s *simulation) {
		var targets []*member
		for len(targets) < shortPauseCount {
			for _, index := range s.random.Perm(len(s.members)) {
				targets = append(targets, s.members[index])
			}
		}
		if added := s.runShortPauses(targets); added != 0 {
			failf("there were %d elections, expected none", added)
		}
	})
}

// hasMostRecentPauses reports whether target had most of some seven consecutive pauses. Those span the window
// in which a link's delay is measured.
func hasMostRecentPauses(targets []*member, target *member) bool {
	const windowLength = 7
	for end := range targets {
		window := slices.Clone(targets[max(end+1-windowLength, 0) : end+1])
		if 2*len(slices.DeleteFunc(window, func(other *member) bool { return other != target })) > windowLength {
			return true
		}
	}
	return false
}

// Independent draws can give one member most pauses, which makes it unfit. Its leaderships, and those that
// return to it, must move by a transfer and not by a timeout. No other leadership may move.
func TestShortPausesMoveOnlyTheLeadershipsOfAnUnfitMember(t *testing.T) {
	runScenarioSeeds(t, 40, 3, 3, 3, func(s *simulation) {
		var targets []*member
		for range shortPauseCount {
			targets = append(targets, choose(s.random, s.members...))
		}
		startTime := s.now
		transferredTerms := map[[2]uint64]bool{}
		returnableCounts := map[*member]int{}
		s.network.admitMessage = func(sender *process, message consensus.Message) bool {
			term := [2]uint64{uint64(message.Group), message.Raft.GetTerm()}
			// Raft marks the vote requests of a transfer with a context.
			if message.Raft.GetType() == raftpb.MsgVote && len(message.Raft.Context) == 0 {
				failf("%s requests votes in group %s after a timeout", sender.member.name, message.Group)
			}
			if message.Raft.GetType() != raftpb.MsgTimeoutNow || transferredTerms[term] {
				return true
			}
			transferredTerms[term] = true
			startedTargets := targets[:min(1+int((s.now-startTime)/shortPauseInterval), len(targets))]
			isDemoted := fitness.IsDemoted(sender.node.GetFitnessStatus().State)
			switch receiver := s.members[message.Raft.GetTo()-1]; {
			case isDemoted && hasMostRecentPauses(startedTargets, sender.member):
				returnableCounts[sender.member]++
			case returnableCounts[receiver] > 0:
				returnableCounts[receiver]--
			default:
				failf("%s is not slower than the others, and transfers group %s to %s", sender.member.name, message.Group, receiver.name)
			}
			return true
		}
		if added := s.runShortPauses(targets) - len(transferredTerms); added > 0 {
			failf("there were %d elections, expected none", added)
		}
	})
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.injectDiskStall(s.members[0], time.Hour)
		s.waitUntilAllServed(6 * time.Second)
	})
}

// checkVoteAfterStepDown hangs a leader's disk until one second after stepDownLimit, and then needs its vote.
func (s *simulation) checkVoteAfterStepDown(stepDownLimit time.Duration) {
	s.advance(adaptationTimeout)
	s.injectKill(s.members[4], time.Hour)
	s.advance(5 * time.Second)
	hung := s.members[0]
	if hung.countLedGroups() == 0 {
		failf("%s leads no group before its disk hangs, expected some", hung.name)
	}
	for _, member := range s.members[1:4] {
		member.degradation.syncDelay = time.Second // It declines a transfer.
	}
	s.injectDiskStall(hung, stepDownLimit+time.Second)
	s.waitUntil("the hung member leads nothing", stepDownLimit, func() bool { return hung.countLedGroups() == 0 })
	s.injectKill(s.members[3], time.Hour)
	for _, member := range s.members {
		member.degradation = degradation{}
	}
	s.waitUntilAllServed(30 * time.Second)
}

// A leader steps down at most 8 s after a quorum has its write. The limits allow 1 s for that write to begin.
func TestLeaderThatStepsDownForItsDiskStillVotes(t *testing.T) {
	t.Run("ordered appends take two syncs", func(t *testing.T) {
		runScenario(t, 5, 5, 10, func(s *simulation) {
			s.network.lastArrivals = map[link]time.Duration{}
			s.checkVoteAfterStepDown(11 * time.Second)
		})
	})
	t.Run("reordered appends are repeated and take four", func(t *testing.T) {
		runScenario(t, 5, 5, 10, func(s *simulation) { s.checkVoteAfterStepDown(13 * time.Second) })
	})
}

func TestEarlierOutageDoesNotDelayAStepDown(t *testing.T) {
	runScenario(t, 5, 5, 10, func(s *simulation) {
		const outageDuration = 45 * time.Second
		s.advance(adaptationTimeout)
		hung := s.members[0]
		for _, member := range s.members[1:] {
			member.degradation.syncDelay = time.Second // It declines a transfer.
			s.injectDiskStall(member, outageDuration)
		}
		s.injectDiskStall(hung, time.Hour)
		s.advance(outageDuration)
		if hung.countLedGroups() == 0 {
			failf("%s leads no group after the outage, expected some", hung.name)
		}
		s.waitUntil("the hung member leads nothing", 12*time.Second, func() bool { return hung.countLedGroups() == 0 })
	})
}

func TestDrainMovesLeadersWithoutElectionTimeout(t *testing.T) {
	runScenario(t, 3, 3, 17, func(s *simulation) {
		draining := s.members[0].process
		s.advance(time.Second)
		draining.run(draining.node.Drain)
		s.waitUntil("the node has handed over", 300*time.Millisecond, func() bool {
			return !draining.node.CanHandOver()
		})
		s.members[0].crash()
		s.waitUntilAllServed(300 * time.Millisecond)
	})
}

func TestAddedMembersReceiveReplicasAndLeaders(t *testing.T) {
	runScenario(t, 3, 3, 17, func(s *simulation) {
		for range 2 {
			added := s.addMember()
			added.start()
			s.changeMembership(consensus.AddMember(added.name, added.name))
		}
		s.expectEvenLeaders()
		s.changeMembership(consensus.SetReplicaCount(5))
		s.checkLiveness()
		s.members[0].crash()
		s.members[3].crash()
		s.waitUntilAllServed(5 * time.Second)
	})
}

func TestDeadMemberIsReplaced(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.members[0].crash()
		added := s.addMember()
		added.start()
		s.changeMembership(consensus.ReplaceMember(s.members[0].name, added.name, added.name))
		s.checkLiveness()
		s.members[1].crash()
		s.waitUntilAllServed(5 * time.Second)
	})
}

func TestIntactRestartKeepsReplicaID(t *testing.T) {
	total := runScenario(t, 3, 3, 3, func(s *simulation) {
		for _, member := range s.members {
			s.injectCrash(member, s.drawDelay(time.Second))
			s.checkLiveness()
		}
	})
	if total["replicas_created"] != 0 {
		t.Errorf("%d replicas were created, expected none", total["replicas_created"])
	}
}

func TestEmptyDisksNeverBootstrap(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		for _, member := range s.members {
			s.injectCrash(member, 0)
			member.disk = newDisk(len(s.histories))
		}
		s.expectNoLeaderFor(10*time.Second, "the data directory is empty")
		s.overrideRecovery()
		s.expectNoLeaderFor(10*time.Second, "the data directory is empty")
	})
}

func TestColdStartWithDeadMemberWaitsForOverride(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.members[2].crash()
		s.injectCrash(s.members[0], 0)
		s.injectCrash(s.members[1], 0)
		s.expectNoLeaderFor(20*time.Second, "waiting for a poll reply from member-2")
		s.overrideRecovery("member-2")
		s.waitUntilAllServed(5 * time.Second)
		s.heal()
		s.checkLiveness()
		s.expectUnchangedOutcomes()
	})
}

// expectUnchangedOutcomes requires that the overrides lost no applied command, and applied no refused one.
func (s *simulation) expectUnchangedOutcomes() {
	for _, earlier := range s.allHistories {
		for serial, expected := range earlier.commands {
			actual := s.histories[earlier.group].commands[serial]
			if (actual == commandApplied) != (expected == commandApplied) {
				failf("command %d of group %s has state %d, expected %d as in epoch %d",
					serial, earlier.group, actual, expected, earlier.epoch)
			}
		}
	}
}

// A member may answer the first round, and then acknowledge an entry that its leader commits and loses.
func TestColdStartNeedsASecondPollRound(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		s.network.admitMessage = func(_ *process, message consensus.Message) bool {
			return message.Signal.GetPollReply().GetRound() == 0
		}
		s.injectTotalCrash(nil, 0)
		s.expectNoLeaderFor(10*time.Second, "waiting for a poll reply")
		s.heal()
		s.checkLiveness()
	})
}

// waitUntilLogsAreEqual precedes the loss of a majority, because an override may
// lose the entries that the survivors lack.
func (s *simulation) waitUntilLogsAreEqual() {
	s.waitUntil("the logs are equal", healingTimeout, func() bool {
		return !slices.ContainsFunc(s.histories, func(h *history) bool { return !s.hasConverged(h, h.current.state) })
	})
}

func TestOverrideRecoversFromLostMajority(t *testing.T) {
	runScenario(t, 5, 5, 3, func(s *simulation) {
		s.waitUntilLogsAreEqual()
		for _, member := range s.members[:3] {
			member.crash()
		}
		if s.random.IntN(2) == 0 {
			s.injectCrash(s.members[3], 0)
		}
		s.expectNoLeaderFor(5*time.Second, "member-0, member-1, member-2")
		expectedTime := startTime.Add(s.now + time.Hour)
		s.overrideRecovery("member-0", "member-1", "member-2")
		s.waitUntilAllServed(5 * time.Second)
		if shardTime := s.histories[1].current.state.Time; shardTime < int64(expectedTime) {
			failf("the time of a shard is %d after the override, expected at least %d", shardTime, expectedTime)
		}
		s.heal() // The returning majority of the old configuration must not elect a leader.
		s.checkLiveness()
		s.expectUnchangedOutcomes()
	})
}

func TestOverrideRecoversFromTwoEmptyDisks(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.waitUntilLogsAreEqual()
		for _, member := range s.members[:2] {
			s.injectCrash(member, 0)
			member.disk = newDisk(len(s.histories))
		}
		s.expectNoLeaderFor(5*time.Second, "this replica lacks contact with a leader; an election needs 2 voters")
		s.overrideRecovery()
		s.checkLiveness()
		s.expectUnchangedOutcomes()
	})
}

// A flush is reported after more entries were applied, and those are only in the log.
func TestLogKeepsEntriesAppliedAfterTheFlush(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		member := s.members[0]
		member.process.flushStores()
		flushed := member.disk.stores[1]
		for range 5 {
			s.waitUntilAllServed(time.Second)
		}
		s.advance(time.Second) // Gossip tells every replica that the others have these entries.
		member.process.run(func() { member.process.node.RecordFlush(1, flushed.replicaID, flushed.state.Index) })
		s.advance(100 * time.Millisecond)
		baseIndex := member.disk.logs[1].header.BaseIndex
		if flushedIndex := member.disk.stores[1].state.Index; baseIndex > flushedIndex {
			failf("the log is truncated through %d, expected at most the flushed index %d", baseIndex, flushedIndex)
		}
	})
}
