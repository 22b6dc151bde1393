package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func expectKnownBug(t *testing.T, bug testcheck.KnownBug, memberCount int, scenario func(*simulation)) {
	testcheck.ExpectFailure(t, bug, func() error {
		_, err := executeScenario(Config{Seed: 1, Workload: ChecksumWorkload{}}, memberCount, 3, 2, scenario)
		return err
	})
}

func TestRunningMajorityServesAfterARestart(t *testing.T) {
	bug := testcheck.KnownBug{Name: "history-6", ExpectedError: errors.New("two of three replicas elect no leader")}
	expectKnownBug(t, bug, 3, func(s *simulation) {
		s.members[0].crash()
		s.injectCrash(s.members[1], 0)
		s.advance(45 * time.Second)
		if !s.hasAllLeaders() {
			failf("%w", bug.ExpectedError)
		}
	})
}

func TestGroupOfFiveSurvivesTwoLostDisksAtTheEndOfAnOutage(t *testing.T) {
	loseDisks := func(outageDuration time.Duration, leaderlessError error) error {
		s := newReliableSimulation(Config{Seed: 1, Workload: ChecksumWorkload{}}, 5, 1)
		s.isUpgraded = true
		_, err := s.executeOnSettledCluster(5, func(s *simulation) {
			s.waitUntilUpgraded()
			s.members[0].crash()
			s.members[1].crash()
			s.advance(outageDuration)
			s.injectWipe(s.members[2], 0)
			s.injectWipe(s.members[3], 0)
			s.members[0].start()
			s.members[1].start()
			s.advance(45 * time.Second)
			if !s.hasAllLeaders() {
				failf("%w", leaderlessError)
			}
		})
		return err
	}
	testcheck.RequireNoError(t, loseDisks(time.Second, errors.New("no leader was elected although no voter was demoted")))
	bug := testcheck.KnownBug{Name: "partial-polls", ExpectedError: errors.New("three intact replicas of five elect no leader")}
	testcheck.ExpectFailure(t, bug, func() error { return loseDisks(demotionTimeout, bug.ExpectedError) })
}
