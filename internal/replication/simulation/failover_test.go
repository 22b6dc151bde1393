package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// The election timeout alone takes 1 s, and a split vote adds at least 400 ms.
func TestKilledLeaderIsReplacedWithoutElectionTimeout(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runScenario(t, replicaCount, replicaCount, 17, func(s *simulation) {
				// Followers that miss the last appends are rejected, and must nominate another.
				killed := s.members[0]
				s.network.blockedUntil[link{killed, s.members[1+s.random.IntN(replicaCount-1)]}] = s.now + time.Hour
				for group := range ids.GroupID(len(s.histories)) {
					killed.process.propose(group, func() {})
				}
				s.advance(s.drawDelay(5 * time.Millisecond))
				s.injectKill(killed, time.Hour)
				s.waitUntil("every group has a leader", 125*time.Millisecond, func() bool {
					return !slices.ContainsFunc(s.histories, func(h *history) bool {
						return len(s.listLeaders(h.group)) == 0
					})
				})
			})
		})
	}
}

func TestRefusalsSeenByAMinorityCauseNoElection(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runScenario(t, replicaCount, replicaCount, 17, func(s *simulation) {
				s.expectEvenLeaders()
				termCount := s.report["leader_terms"]
				for _, observer := range s.members[1 : 1+replicaCount/2] {
					s.reportRefusals(observer, s.members[0], 10*time.Second)
				}
				s.advance(10 * time.Second)
				s.waitUntilAllServed(time.Second)
				if added := s.report["leader_terms"] - termCount; added != 0 {
					failf("there were %d elections, expected none", added)
				}
			})
		})
	}
}

func TestRefusalsDoNotEndPassivity(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.injectKill(s.members[0], time.Hour)
		s.injectKill(s.members[1], 0)
		s.expectNoLeaderFor(10*time.Second, "waiting for a poll reply from member-0")
	})
}

// The survivors of a failover lead more groups than the failed member last reported.
// A transfer to that member would block the group's writes until it times out.
func TestLeadershipIsNotTransferredToFailedMember(t *testing.T) {
	for name, scenario := range map[string]func(*simulation){
		"kill": func(s *simulation) {
			s.injectKill(s.members[0], time.Hour)
			s.advance(100 * time.Millisecond)
		},
		"crash": func(s *simulation) {
			s.injectCrash(s.members[0], time.Hour)
			s.advance(1200 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, 17, func(s *simulation) {
				s.expectEvenLeaders()
				s.advance(4 * time.Second)
				scenario(s)
				for range 4 {
					s.waitUntilAllServed(400 * time.Millisecond)
				}
			})
		})
	}
}

func TestGroupsOfAKilledLeaderSpreadOverItsFollowers(t *testing.T) {
	runScenario(t, 6, 3, 48, func(s *simulation) {
		s.expectEvenLeaders()
		killed := s.members[1]
		orphans := slices.DeleteFunc(slices.Clone(s.histories), func(h *history) bool {
			return !slices.Contains(s.listLeaders(h.group), killed.process)
		})
		s.injectKill(killed, time.Hour)
		s.waitUntil("every group has a leader", 125*time.Millisecond, func() bool {
			return !slices.ContainsFunc(orphans, func(h *history) bool { return len(s.listLeaders(h.group)) == 0 })
		})
		inheritedCounts := map[*process]int{}
		for _, orphan := range orphans {
			successor := s.listLeaders(orphan.group)[0]
			if inheritedCounts[successor]++; inheritedCounts[successor] > len(orphans)*3/4 {
				failf("one member inherited %d of %d groups, expected at most three quarters",
					inheritedCounts[successor], len(orphans))
			}
		}
	})
}

// The followers still hear the leader, so they campaign only after its quorum check has failed.
func TestLeaderThatReceivesNothingIsReplaced(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		leader := s.getControlLeader()
		for _, sender := range s.members {
			s.network.blockedUntil[link{sender, leader}] = s.now + time.Hour
		}
		s.waitUntilServed(ids.ControlGroup, 4500*time.Millisecond, (*process).propose)
	})
}

// The revocation of a coordinator needs a majority of current voters without it.
func TestStoppingOneEndOfABrokenLinkMakesTheOtherCurrent(t *testing.T) {
	runScenario(t, 3, 3, 6, func(s *simulation) {
		stopped := s.getControlLeader()
		other := s.chooseMemberExcept(stopped)
		other.degradation.cutMember = stopped
		s.advance(30 * time.Second)
		stopped.crash()
		s.waitUntil("every group has two current voters", 10*time.Second, func() bool {
			return !slices.ContainsFunc(s.histories, func(h *history) bool {
				voters := other.process.node.ListCurrentVoters(h.group)
				return len(s.listLeaders(h.group)) == 0 || len(voters) != 2 || slices.Contains(voters, stopped.name)
			})
		})
	})
}
