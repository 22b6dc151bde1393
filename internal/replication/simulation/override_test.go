package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// requestOverride sends one override to every process, as the operator's command does. Each
// request arrives after its own delay.
func (s *simulation) requestOverride(excluded []string, meanDelay time.Duration, onRefusal func(error)) {
	request := consensus.OverrideRequest{
		ExcludedMembers: excluded, Epoch: uint64(s.getWallTime().Unix()), WallTime: startTime.Add(s.now),
	}
	for _, process := range s.listProcesses() {
		request.Epoch = max(request.Epoch, process.node.GetHighestEpoch()+1)
	}
	s.overrides[request.Epoch] = request
	for _, process := range s.listProcesses() {
		process.schedule(s.drawDelay(meanDelay), func() {
			if _, err := process.node.Override(request); err != nil {
				onRefusal(err)
			}
		})
	}
}

func (s *simulation) overrideRecovery(excluded ...string) {
	s.requestOverride(excluded, time.Millisecond, func(err error) { failf("%w", err) })
}

func (s *simulation) hasAllLeaders() bool {
	return !slices.ContainsFunc(s.histories, func(h *history) bool { return len(s.listLeaders(h.group)) == 0 })
}

// stopAllExcept leaves only survivors running until the next call, and returns the other names.
func (s *simulation) stopAllExcept(survivors ...*member) (excluded []string) {
	for _, member := range s.members {
		member.isExcluded = !slices.Contains(survivors, member)
		if member.isExcluded {
			member.crash()
			excluded = append(excluded, member.name)
		}
		member.start()
	}
	return excluded
}

func (s *simulation) startAll() { s.stopAllExcept(s.members...) }

// continueWith overrides the recovery of all members but survivors.
func (s *simulation) continueWith(survivors ...*member) {
	excluded := s.stopAllExcept(survivors...)
	s.advance(4 * time.Second)
	s.overrideRecovery(excluded...)
	s.waitUntilAllServed(10 * time.Second)
}

// chooseSurvivors returns random members among which every group has a replica.
func (s *simulation) chooseSurvivors() (survivors []*member) {
	lacksReplica := func(h *history) bool {
		return !slices.ContainsFunc(survivors, func(m *member) bool { return m.disk.stores[h.group].state != nil })
	}
	minCount := 1 + s.random.IntN(len(s.members)-1)
	for _, index := range s.random.Perm(len(s.members)) {
		if len(survivors) < minCount || slices.ContainsFunc(s.histories, lacksReplica) {
			survivors = append(survivors, s.members[index])
		}
	}
	return survivors
}

// runOverride repeats an override, which crashes interrupt, until every group has a leader.
func (s *simulation) runOverride() {
	const maxAttemptCount = 30
	for range maxAttemptCount {
		survivors := s.chooseSurvivors()
		excluded := s.stopAllExcept(survivors...)
		if s.random.IntN(2) == 0 {
			s.injectRollback(choose(s.random, survivors...), 0)
		}
		for _, member := range s.members {
			member.isDamaged = true // An override may leave a single replica.
		}
		s.advance(4 * time.Second)
		s.logger.Info("requesting an override", "excluded_members", excluded)
		s.requestOverride(excluded, 20*time.Millisecond, func(error) { s.report["overrides_refused"]++ })
		if s.random.IntN(3) == 0 {
			s.advance(s.drawDelay(choose(s.random, 100*time.Millisecond, time.Second)))
			s.injectCrash(choose(s.random, survivors...), s.drawDelay(time.Second))
			s.report["overrides_interrupted"]++
		}
		s.advance(choose(s.random, 3*time.Second, 8*time.Second))
		if s.hasAllLeaders() {
			s.startAll()
			return
		}
	}
	failf("a group has no leader after %d overrides\n%s", maxAttemptCount, s.describeCluster())
}

func runRandomOverrides(config Config) (Report, error) {
	return newSimulation(config).runRandomOverrides()
}

func (s *simulation) runRandomOverrides() (Report, error) {
	// Survivors that lack a membership change could not know whom to exclude.
	candidates := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name == "membership_change" })
	return s.execute(func() {
		s.foundCluster(s.parameters.replicaCount + choose(s.random, 0, 0, 1, 2))
		for range 3 {
			s.runFaults(candidates, s.drawDelay(8*time.Second))
			s.runOverride()
		}
		s.runFaults(candidates, 15*time.Second)
		s.heal()
		s.checkLiveness()
	})
}

func TestGuaranteesHoldAcrossOverrides(t *testing.T) {
	total := runSeeds(t, 40, runRandomOverrides)
	expectCoverage(t, total, "histories_forked", "overrides_interrupted", "replicas_created")
}

func TestGuaranteesHoldAcrossOverridesAndReplacements(t *testing.T) {
	runSeeds(t, 10, func(config Config) (Report, error) {
		s := newSimulation(config)
		s.parameters.hasZones = true
		s.parameters.replacementTimeout = 2 * time.Second
		return s.runRandomOverrides()
	})
}

// A restore starts with the same replica IDs, epoch and positions as the cluster before it.
func TestLogOfAnotherClusterIsDiscarded(t *testing.T) {
	var foreignLogs []storedLog
	_, err := executeScenario(Config{Seed: 100, Workload: ChecksumWorkload{}}, 3, 3, 2, func(s *simulation) {
		s.advance(2 * time.Second)
		foreignLogs = s.members[0].disk.clone().logs
	})
	testcheck.RequireNoError(t, err)
	for _, log := range foreignLogs {
		log.header.ClusterId++
	}
	runScenario(t, 3, 3, 2, func(s *simulation) {
		target := s.members[0]
		s.damageDisk(target, 0, func() { target.disk.logs = disk{logs: foreignLogs}.clone().logs })
		s.checkLiveness()
	})
}

func TestExcludedMemberYieldsToLaterOverride(t *testing.T) {
	for name, survivorCount := range map[string]int{"without a quorum": 1, "with a quorum": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, 3, func(s *simulation) {
				s.continueWith(s.members[0])
				s.continueWith(s.members[1 : 1+survivorCount]...)
				s.stopAllExcept()
				s.advance(time.Second) // The messages in transit are lost.
				s.stopAllExcept(s.members[0])
				s.expectNoLeaderFor(10*time.Second, "waiting for a poll reply from member-1, member-2")
				s.startAll()
				s.checkLiveness()
			})
		})
	}
}

func TestOverrideWithQuorumDiscardsEntriesOfExcludedMember(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		oldDisk := s.members[0].disk.clone()
		s.members[1].crash()
		s.waitUntilAllServed(5 * time.Second)
		s.advance(time.Second)
		s.stopAllExcept()
		s.members[0].disk = oldDisk
		s.continueWith(s.members[:2]...)
		s.advance(10 * time.Second)
		s.startAll()
		s.checkLiveness()
	})
}

// The entries that only the log without a store and the excluded member hold are lost.
func TestOverrideTreatsALogWithoutAStoreAsALostReplica(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		s.members[1].crash()
		s.waitUntilAllServed(5 * time.Second)
		s.stopAllExcept()
		clear(s.members[0].disk.stores)
		s.continueWith(s.members[:2]...)
		s.startAll()
		s.checkLiveness()
	})
}

func TestOverrideKeepsReplicasOfSurvivors(t *testing.T) {
	total := runScenario(t, 5, 5, 3, func(s *simulation) {
		s.stopAllExcept()
		s.continueWith(s.members[:4]...)
		s.advance(time.Second)
		s.listLeaders(ids.ControlGroup)[0].member.crash()
		s.waitUntilAllServed(5 * time.Second)
	})
	if total["snapshots_sent"] != 0 {
		t.Errorf("%d snapshots were sent, expected none", total["snapshots_sent"])
	}
}

func TestSurvivorsOfOverrideRestartInTurn(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.stopAllExcept()
		s.continueWith(s.members[:2]...)
		for _, survivor := range s.members[:2] {
			s.advance(2 * time.Second)
			s.injectCrash(survivor, 0)
			s.waitUntilAllServed(10 * time.Second)
		}
	})
}

func TestCrashAfterOverrideKeepsItsTime(t *testing.T) {
	runScenario(t, 3, 3, 2, func(s *simulation) {
		survivor := s.members[0]
		excluded := s.stopAllExcept(survivor)
		s.advance(4 * time.Second)
		expectedTime := startTime.Add(s.now + time.Hour)
		s.overrideRecovery(excluded...)
		s.waitUntil("the override of the shard is durable", time.Second, func() bool {
			return survivor.disk.getEpoch(1) != 0
		})
		survivor.crash()
		s.startAll()
		s.checkLiveness()
		if shardTime := s.histories[1].current.state.Time; shardTime < int64(expectedTime) {
			failf("the time of the shard is %d, expected at least %d", shardTime, expectedTime)
		}
	})
}

func TestOverrideEndsAnUpgradeWithoutTheExcludedMember(t *testing.T) {
	const minimumVersionSeed = 4
	_, err := executeScenario(Config{Seed: minimumVersionSeed, Workload: ChecksumWorkload{}}, 5, 5, 2, func(s *simulation) {
		excluded := s.stopAllExcept(s.members[1:]...)
		s.isUpgraded = true
		for _, survivor := range s.members[1:] {
			s.injectCrash(survivor, 0)
			s.advance(5 * time.Second)
		}
		s.waitUntilAllServed(time.Second)
		s.overrideRecovery(excluded...)
		s.waitUntil("every group has the latest feature version", 5*time.Second, func() bool {
			return !slices.ContainsFunc(s.histories, func(h *history) bool {
				return h.current.state.FeatureVersion != feature.Latest
			})
		})
	})
	testcheck.RequireNoError(t, err)
}

func TestColdStartAfterCompletedOverrideIgnoresUnstartedMember(t *testing.T) {
	runScenario(t, 3, 3, 5, func(s *simulation) {
		s.continueWith(s.members[0])
		s.startAll()
		s.checkLiveness()
		s.changeMembership(consensus.AddMember("unstarted", "unstarted"))
		s.advance(time.Second)
		s.injectTotalCrash(nil, 0)
		s.waitUntilAllServed(10 * time.Second)
	})
}

func TestSurvivorsRestartInTurnOnceTheExcludedMembersAreRemoved(t *testing.T) {
	runScenario(t, 5, 3, 10, func(s *simulation) {
		s.continueWith(s.members[2:]...)
		for _, excluded := range s.members[:2] {
			s.changeMembership(consensus.RemoveMember(excluded.name, false))
			s.advance(5 * time.Second)
		}
		for _, survivor := range s.members[2:] {
			s.advance(5 * time.Second)
			s.injectCrash(survivor, 0)
			s.waitUntilAllServed(10 * time.Second)
		}
	})
}

func TestEmptyMemberAcceptsAnOverrideThatHasAlreadyFinished(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		for _, member := range s.members[1:] {
			s.injectCrash(member, 0)
			member.disk = newDisk(len(s.histories))
		}
		s.advance(5 * time.Second)
		s.requestOverride(nil, time.Second, func(err error) { failf("%w", err) })
		s.advance(20 * time.Second)
		s.checkLiveness()
	})
}

func TestSurvivorsRestartWithoutAnExcludedMemberThatIsBeingReplaced(t *testing.T) {
	for name, survivorCount := range map[string]int{"sole voter": 1, "two voters": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, 5, func(s *simulation) {
				survivors := s.members[:survivorCount]
				s.stopAllExcept()
				s.continueWith(survivors...)
				s.advance(2 * time.Second)
				// One change, so that the crash precedes the departure of at least one member.
				s.changeMembership(func(membership *pb.Membership) (err error) {
					for _, excluded := range s.members[survivorCount:] {
						newName := "new-" + excluded.name
						err = errors.Join(err, consensus.ReplaceMember(excluded.name, newName, newName)(membership))
					}
					return err
				})
				s.stopAllExcept()
				s.stopAllExcept(survivors...)
				for _, process := range s.listProcesses() {
					process.node.SetOutdatedMembers([]string{"new-member-1", "new-member-2"})
				}
				s.waitUntilAllServed(15 * time.Second)
			})
		})
	}
}
