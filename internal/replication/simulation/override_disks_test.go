package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// copyFlushedDisk returns the disk of the running member with everything that it has applied.
func (m *member) copyFlushedDisk() disk {
	m.process.flushStores()
	return m.disk.clone()
}

func TestOverrideChoosesTheLongestLogAlthoughItsCommitIndexIsLost(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		longest := s.members[0]
		shorter := s.members[1]
		beforeReconfiguration := longest.copyFlushedDisk()
		s.injectWipe(s.members[2], 0)
		s.advance(time.Second)
		s.checkLiveness()
		shorter.process.flushStores()
		shorter.crash()
		s.waitUntilAllServed(10 * time.Second)
		s.advance(time.Second)
		s.stopAllExcept()

		// A crash keeps the entries, but neither the unflushed store nor the latest commit index.
		longest.disk.stores = beforeReconfiguration.stores
		for group, earlier := range beforeReconfiguration.logs {
			header := proto.CloneOf(longest.disk.logs[group].header)
			header.CommitIndex = earlier.header.CommitIndex
			longest.disk.logs[group].header = header
			configurationIndex := shorter.disk.stores[group].state.Configuration.Index
			if header.CommitIndex >= configurationIndex || header.LastIndex <= shorter.disk.logs[group].header.LastIndex {
				failf("log %v is not the longest, or has committed the configuration at index %d", header, configurationIndex)
			}
		}
		s.continueWith(longest, shorter)
		s.startAll()
		s.checkLiveness()
	})
}

func TestExcludedMembersPollTheMemberWhoseLostReplicaTheyHaveRemoved(t *testing.T) {
	t.Run("as an absent member", func(t *testing.T) { checkPollOfRemovedMember(t, true) })
	// A leader below feature.Version3 stored such a configuration.
	t.Run("as an assigned voter", func(t *testing.T) { checkPollOfRemovedMember(t, false) })
}

func checkPollOfRemovedMember(t *testing.T, isListedAsAbsent bool) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		survivor := s.members[2]
		excluded := s.members[:2]
		oldDisk := survivor.copyFlushedDisk()
		s.injectWipe(survivor, 0)
		hasReplica := func(replica *pb.Replica) bool { return replica.Member == survivor.name }
		// The addition of the new replica needs a round trip, which is longer than this step.
		for deadline := s.now + healingTimeout; ; s.advance(10 * time.Microsecond) {
			if !slices.ContainsFunc(s.histories[ids.ControlGroup].current.state.Configuration.Replicas, hasReplica) {
				break
			}
			if s.now > deadline {
				failf("the lost replica of %s was not removed", survivor.name)
			}
		}
		for _, member := range excluded {
			member.process.flushStores()
		}
		s.stopAllExcept()
		if !isListedAsAbsent {
			for _, member := range excluded {
				for _, store := range member.disk.stores {
					store.state.Configuration.AbsentMembers = nil
				}
			}
		}

		survivor.disk = oldDisk
		s.continueWith(survivor)
		s.stopAllExcept()
		s.advance(time.Second) // The messages in transit are lost.
		s.stopAllExcept(excluded...)
		s.expectNoLeaderFor(10*time.Second, "waiting for a poll reply from "+survivor.name)
		s.startAll()
		s.checkLiveness()
	})
}

func TestColdStartOfAGrowingGroupIgnoresUnstartedMembers(t *testing.T) {
	runScenario(t, 3, 5, 2, func(s *simulation) {
		for _, name := range []string{"unstarted-0", "unstarted-1"} {
			s.changeMembership(consensus.AddMember(name, name))
			s.advance(time.Second)
		}
		if voters := s.getMembership().Assignments[ids.ControlGroup].Voters; len(voters) != 5 {
			failf("the assigned voters are %v, expected 5", voters)
		}
		s.injectTotalCrash(nil, 0)
		s.waitUntilAllServed(10 * time.Second)
	})
}

// Two overrides from one disk start histories with equal terms and indexes, but different entries.
func TestStoreOfASupersededHistoryIsNotContinuedByTheLog(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		survivor := s.members[0]
		s.stopAllExcept()
		commonDisk := survivor.disk.clone()
		s.continueWith(survivor)
		s.advance(200 * time.Millisecond)
		supersededStores := survivor.copyFlushedDisk().stores

		s.stopAllExcept()
		survivor.disk = commonDisk
		s.parameters.flushInterval = 1000 * time.Hour // Without a flush, the log keeps its entries.
		s.continueWith(survivor)
		s.advance(3 * time.Second)
		s.startAll()
		s.checkLiveness()

		s.damageDisk(survivor, 0, func() { survivor.disk.stores = supersededStores })
		for group, superseded := range supersededStores {
			if term := survivor.disk.logs[group].entries[superseded.state.Index].GetTerm(); term != superseded.state.Term {
				failf("the log has term %d at the index of the store %v, expected the store's term", term, superseded.state)
			}
		}
		s.advance(time.Second)
		s.checkLiveness()
	})
}

// The store has the first entry of an override but not its configuration, and the log is rolled back.
func TestOverrideContinuesAStoreThatIsBetweenTwoHistories(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		survivor := s.members[0]
		s.stopAllExcept()
		earlierDisk := survivor.disk.clone()
		s.continueWith(survivor)
		s.stopAllExcept()

		for group, fork := range s.histories {
			between := fork.stores[fork.current.state.Configuration.Index-1].clone()
			if epoch := between.state.Configuration.Epoch; epoch >= fork.epoch {
				failf("the store before the configuration has epoch %d, expected less than %d", epoch, fork.epoch)
			}
			between.replicaID = earlierDisk.stores[group].replicaID
			between.history = fork
			earlierDisk.stores[group] = between
		}
		survivor.disk = earlierDisk
		s.continueWith(survivor)
		s.startAll()
		s.checkLiveness()
	})
}
