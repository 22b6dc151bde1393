package simulation

import (
	"testing"
	"time"
)

const slowSyncDelay = 3 * time.Second

func runWithMostDisksSlow(t *testing.T, scenario func(*simulation)) {
	runScenarioSeeds(t, 4, 5, 5, fitnessGroupCount, func(s *simulation) {
		s.advance(adaptationTimeout)
		s.expectEvenLeaders()
		for _, member := range s.members[:3] {
			member.degradation.syncDelay = slowSyncDelay
		}
		scenario(s)
	})
}

func TestGroupsKeepLeadersWhileMostDisksAreSlow(t *testing.T) {
	runWithMostDisksSlow(t, func(s *simulation) {
		for range 60 {
			s.advance(time.Second)
			if !s.hasAllLeaders() {
				failf("a group has no leader, expected each to keep its own\n%s", s.describeCluster())
			}
		}
	})
}

// The vote request, the votes and the first entry each wait for up to two syncs. The timeout allows for one split vote.
func TestCandidateWithAFastDiskWaitsForTheVotesOfSlowOnes(t *testing.T) {
	runWithMostDisksSlow(t, func(s *simulation) {
		s.advance(adaptationTimeout)
		s.members[0].crash()
		s.members[4].degradation.syncDelay = slowSyncDelay
		s.waitUntil("every group has a leader", 14*slowSyncDelay, s.hasAllLeaders)
	})
}
