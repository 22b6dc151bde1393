package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

// restartWithRetention restarts the members in turn with another Config.RetainedLogBytes.
func (s *simulation) restartWithRetention(retainedLogBytes int) {
	s.parameters.retainedLogBytes = retainedLogBytes
	for _, member := range s.members {
		s.injectCrash(member, 0)
		s.checkLiveness()
	}
}

// waitUntilSnapshotsAreNeeded returns once no other log reaches back to that of lagging, in any group.
func (s *simulation) waitUntilSnapshotsAreNeeded(lagging *member) {
	s.waitUntil("the logs are truncated", 2*time.Minute, func() bool {
		return !slices.ContainsFunc(s.histories, func(h *history) bool {
			lastIndex := lagging.disk.logs[h.group].header.GetLastIndex()
			return slices.ContainsFunc(s.members, func(other *member) bool {
				return other != lagging && other.disk.logs[h.group].header.GetBaseIndex() <= lastIndex
			})
		})
	})
}

func TestNewLeaderSendsSnapshotBeforeItsFirstCommit(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.restartWithRetention(0)
		s.injectIsolation(s.members[2], time.Hour)
		s.waitUntilSnapshotsAreNeeded(s.members[2])
		s.members[0].crash()
		clear(s.network.blockedUntil)
		s.waitUntilAllServed(10 * time.Second)
	})
}

func TestLongSnapshotTransferIsNotRepeated(t *testing.T) {
	const groupCount, busyGroup, retainedLogBytes = 33, 1, 16 << 10
	runScenarioSeeds(t, 1, 3, 3, groupCount, func(s *simulation) {
		s.restartWithRetention(retainedLogBytes)
		s.expectEvenLeaders()
		leader := s.listLeaders(busyGroup)[0]
		lagging := s.chooseMemberExcept(leader.member)
		// The group writes about 20 times retainedLogBytes during each transfer.
		lagging.degradation.shardSnapshotDelay = 40 * time.Second
		s.repeat(25*time.Millisecond, func() {
			for _, leader := range s.listLeaders(busyGroup) {
				leader.propose(busyGroup, func() {})
			}
		})
		lagging.crash()
		lastIndex := lagging.disk.logs[busyGroup].header.LastIndex
		// The busy group may move to the other running member, so both logs must be truncated.
		s.waitUntil("the logs are truncated", time.Minute, func() bool {
			return !slices.ContainsFunc(s.members, func(other *member) bool {
				return other != lagging && other.disk.logs[busyGroup].header.BaseIndex <= lastIndex
			})
		})
		lagging.start()
		s.waitUntil("the transfer begins", time.Minute, func() bool { return s.report["snapshots_sent"] > 0 })
		leader = s.listLeaders(busyGroup)[0]
		// The entries after the snapshot must come from the log of the next leader.
		s.network.admitMessage = func(sender *process, message consensus.Message) bool {
			isToLagging := message.Raft.GetTo() == lagging.disk.stores[busyGroup].replicaID
			return sender != leader || message.Group != busyGroup || !isToLagging || len(message.Raft.Entries) == 0
		}
		s.waitUntil("the snapshot is installed", time.Minute, func() bool {
			return lagging.disk.stores[busyGroup].state.Index > lastIndex
		})
		leader.member.crash()
		s.waitUntilServed(busyGroup, 10*time.Second, (*process).propose)
	})
}

func TestTransferThatOutlastsAllRetentionIsNotRepeated(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		const shard = 1
		s.isUpgraded = true
		s.restartWithRetention(1 << 10)
		lagging := s.members[2]
		lagging.degradation.shardSnapshotDelay = 40 * time.Second
		lagging.crash()
		s.waitUntilSnapshotsAreNeeded(lagging)
		lagging.start()
		s.advance(90 * time.Second) // The deltas together take as long as the dump.
		if members := s.listLeaders(shard)[0].node.GetGroupStatus(shard).LaggingMembers; len(members) > 0 {
			failf("the lagging members are %v, expected none", members)
		}
	})
}

// On a slow link, the votes and heartbeats of a term overtake the appends of earlier terms.
func TestAppendOfAnEarlierTermCausesNoSnapshot(t *testing.T) {
	runScenario(t, 3, 3, 1, func(s *simulation) {
		const group = ids.ControlGroup
		leader := s.listLeaders(group)[0]
		firstTerm := leader.views[group].LeaderTerm
		lagging := s.chooseMemberExcept(leader.member)
		var delayedAppend consensus.Message
		s.network.admitMessage = func(sender *process, message consensus.Message) bool {
			if sender != leader {
				return message.Raft.GetType() != raftpb.MsgPreVote
			}
			if message.Raft.GetType() != raftpb.MsgApp || message.Raft.GetTo() != lagging.disk.stores[group].replicaID {
				return true
			}
			if message.Raft.GetTerm() == firstTerm {
				delayedAppend = message
			}
			return false
		}
		s.waitUntil("an append is delayed", time.Minute, func() bool { return delayedAppend.Raft != nil })
		s.injectIsolation(leader.member, time.Hour)
		s.waitUntil("the term ends", time.Minute, func() bool { return leader.views[group].LeaderTerm == 0 })
		clear(s.network.blockedUntil)
		s.waitUntil("the same member leads a later term", time.Minute, func() bool {
			term := leader.views[group].LeaderTerm
			return term > firstTerm && lagging.disk.logs[group].header.GetTerm() == term
		})
		lagging.process.run(func() { lagging.process.receive(leader, delayedAppend) })
		s.advance(time.Second)
		if snapshotCount := s.report["snapshots_sent"]; snapshotCount != 0 {
			failf("%d snapshots were sent, expected none", snapshotCount)
		}
		s.network.admitMessage = nil
	})
}

func TestLeaderReportsFollowerThatAcknowledgesNothing(t *testing.T) {
	for name, injectFault := range map[string]func(s *simulation, leader, follower *member){
		"hung disk": func(s *simulation, _, follower *member) { s.injectDiskStall(follower, time.Hour) },
		"one-way partition": func(s *simulation, leader, follower *member) {
			s.network.blockedUntil[link{follower, leader}] = s.now + time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, 2, func(s *simulation) {
				leader := s.getControlLeader()
				follower := s.chooseMemberExcept(leader)
				injectFault(s, leader, follower)
				s.advance(3 * time.Second)
				lagging := leader.process.node.GetGroupStatus(ids.ControlGroup).LaggingMembers
				if !slices.Equal(lagging, []string{follower.name}) {
					failf("the lagging members are %v, expected only %s", lagging, follower.name)
				}
			})
		})
	}
}

// A follower keeps each response in memory until its sync, and then sends all of them at once.
func TestHungDiskAccumulatesNoResponses(t *testing.T) {
	const stallDuration, maxBurstCount = 2 * time.Minute, 1500
	runScenarioSeeds(t, 1, 3, 3, 2, func(s *simulation) {
		s.injectDiskStall(s.members[0], stallDuration)
		s.advance(stallDuration)
		previousCount := s.eventCount
		s.advance(50 * time.Millisecond)
		if burstCount := s.eventCount - previousCount; burstCount > maxBurstCount {
			failf("the end of the stall caused %d events, expected at most %d", burstCount, maxBurstCount)
		}
	})
}

func TestLaggingMemberBoundsTheLogsOfTheOthers(t *testing.T) {
	const groupCount, retainedLogBytes = 6, 8 << 10
	runScenarioSeeds(t, 1, 3, 3, groupCount, func(s *simulation) {
		s.parameters.flushInterval = 200 * time.Millisecond
		s.restartWithRetention(retainedLogBytes)
		s.injectDiskStall(s.members[2], time.Hour)
		s.advance(90 * time.Second)
		byteCount := 0
		for _, replica := range s.members[0].disk.loadReplicas() {
			byteCount += consensus.SumEntrySizes(replica.Entries)
		}
		if limit := 5 * groupCount * retainedLogBytes; byteCount > limit {
			failf("the logs have %d bytes, expected at most %d", byteCount, limit)
		}
	})
}
