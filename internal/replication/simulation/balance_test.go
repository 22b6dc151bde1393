package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestHotKeyThatChangesItsShardMovesFewLeaders(t *testing.T) {
	// One transfer by rate per member, and one that restores the group counts.
	const maxElectionCount = 6
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		s.repeat(50*time.Millisecond, func() {
			hotGroup := 1 + ids.GroupID(s.now/(10*time.Second)%(fitnessGroupCount-1))
			for _, leader := range s.listLeaders(hotGroup) {
				leader.node.RecordRequests(hotGroup, 100)
			}
		})
		s.advance(time.Minute)
		termCount := s.report["leader_terms"]
		s.advance(time.Minute)
		if electionCount := s.report["leader_terms"] - termCount; electionCount > maxElectionCount {
			failf("there were %d elections in the second minute, expected at most %d", electionCount, maxElectionCount)
		}
	})
}

// fitDelay does not make a member unfit.
const fitDelay = 25 * time.Millisecond

// runLoadScenario gives each shard 1,000 requests a second. A member delays its messages by a third of maxDelay for each
// shard that it leads beyond its element of capacities, up to maxDelay.
func runLoadScenario(t *testing.T, memberCount int, maxDelay time.Duration, scenario func(*simulation, map[*member]int)) {
	const shardsPerMember = 10
	delayPerShard := maxDelay / 3
	t.Parallel()
	groupCount := memberCount * shardsPerMember
	runScenarioSeeds(t, 1, memberCount, 3, groupCount, func(s *simulation) {
		capacities := map[*member]int{}
		s.repeat(50*time.Millisecond, func() {
			for group := range ids.GroupID(groupCount) {
				for _, leader := range s.listLeaders(group) {
					leader.node.RecordRequests(group, 50)
				}
			}
			for limited, capacity := range capacities {
				excessCount := max(limited.countLedGroups()-capacity, 0)
				limited.degradation.sendDelay = min(time.Duration(excessCount)*delayPerShard, maxDelay)
			}
		})
		s.advance(30 * time.Second)
		scenario(s, capacities)
	})
}

func TestSlowerMemberLeadsFewerShardsUntilItIsFastAgain(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d_members", memberCount), func(t *testing.T) {
			runLoadScenario(t, memberCount, fitDelay, func(s *simulation, capacities map[*member]int) {
				const capacity = 5
				target := s.chooseMemberExcept(s.getControlLeader())
				capacities[target] = capacity
				s.advance(25 * time.Second)
				if count := target.countLedGroups(); count < capacity-1 || count > capacity+1 {
					failf("%s leads %d groups, expected about its capacity of %d", target.name, count, capacity)
				}
				s.advance(time.Minute)
				s.expectNoElectionFor(time.Minute)
				capacities[target] = 2 * len(s.histories)
				s.waitUntil("it has its share again", 2*time.Minute, func() bool { return target.countLedGroups() >= 9 })
			})
		})
	}
}

func TestMemberThatOverloadHasDemotedRegainsHalfOfItsShards(t *testing.T) {
	runLoadScenario(t, 3, 200*time.Millisecond, func(s *simulation, capacities map[*member]int) {
		target := s.chooseMemberExcept(s.getControlLeader())
		capacities[target] = 7
		s.waitUntil("it leads nothing", adaptationTimeout, func() bool { return target.countLedGroups() == 0 })
		s.waitUntil("it leads again", time.Minute, func() bool { return target.countLedGroups() >= 4 })
		s.advance(5 * time.Second)
		s.expectNoElectionFor(15 * time.Second)
		if count := target.countLedGroups(); count < 4 || count > 6 {
			failf("%s leads %d groups, expected half of its 10", target.name, count)
		}
	})
}

func TestMemberWhoseDelayDoesNotFallKeepsHalfOfItsShare(t *testing.T) {
	runLoadScenario(t, 5, fitDelay, func(s *simulation, capacities map[*member]int) {
		target := s.chooseMemberExcept(s.getControlLeader())
		capacities[target] = -3
		s.advance(30 * time.Second)
		s.expectNoElectionFor(30 * time.Second)
		if count := target.countLedGroups(); count < 4 || count > 5 {
			failf("%s leads %d groups, expected half of its 10", target.name, count)
		}
	})
}

func TestEquallyBusyMembersKeepTheirShards(t *testing.T) {
	runLoadScenario(t, 3, fitDelay, func(s *simulation, capacities map[*member]int) {
		for _, busy := range s.members {
			capacities[busy] = 5
		}
		s.expectNoElectionFor(time.Minute)
	})
}

func TestSlowerMemberWithoutRequestsKeepsItsShards(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		s.members[0].degradation.sendDelay = fitDelay
		s.expectNoElectionFor(time.Minute)
	})
}

func TestRecoveredMemberSharesTheLoadOfALostMember(t *testing.T) {
	runLoadScenario(t, 3, fitDelay, func(s *simulation, capacities map[*member]int) {
		controlLeader := s.getControlLeader()
		limited := s.chooseMemberExcept(controlLeader)
		capacities[limited] = 3
		s.advance(time.Minute)
		capacities[limited] = 2 * len(s.histories)
		for _, lost := range s.members {
			if lost != limited && lost != controlLeader {
				lost.crash()
			}
		}
		s.advance(time.Minute)
		if count := limited.countLedGroups(); count < 12 {
			failf("%s leads %d groups and %s %d, expected about half",
				limited.name, count, controlLeader.name, controlLeader.countLedGroups())
		}
	})
}

func TestControlLeaderLeadsFewerShardsOnlyAMinuteAfterItsElection(t *testing.T) {
	runLoadScenario(t, 5, fitDelay, func(s *simulation, _ map[*member]int) {
		// An even share of 49 shards and this weight is 11.
		const weight, expectedGroupCount = 8, 1 + 11 - 8
		s.repeat(time.Second, func() {
			for _, leader := range s.listLeaders(ids.ControlGroup) {
				leader.node.SetControlWeight(weight)
			}
		})
		first := s.getControlLeader()
		s.waitUntil("the control leader has transferred its excess", time.Minute, func() bool {
			return first.countLedGroups() == expectedGroupCount
		})
		s.advance(15 * time.Second)
		s.expectNoElectionFor(30 * time.Second)

		first.crash()
		s.advance(10 * time.Second)
		second := s.getControlLeader()
		if count := second.countLedGroups(); count < 10 {
			failf("%s leads %d groups after the failover, expected at least its previous 10", second.name, count)
		}
		// The remaining four members have an even share of 14.
		s.waitUntil("its successor has transferred its excess", 70*time.Second, func() bool {
			return second.countLedGroups() == 1+14-weight
		})
	})
}
