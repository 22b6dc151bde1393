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
