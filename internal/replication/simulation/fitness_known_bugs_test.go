package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestGroupsKeepLeadersWhileMostDisksAreSlow(t *testing.T) {
	const observedSeconds = 60
	bug := testcheck.KnownBug{Name: "lead-equally-slow", ExpectedError: errors.New("a group lacks a leader for over a tenth of the time")}
	scenario := func(s *simulation) {
		s.advance(adaptationTimeout)
		for _, member := range s.members[:3] {
			member.degradation.syncDelay = 3 * time.Second
		}
		leaderlessSeconds := 0
		for range observedSeconds {
			s.advance(time.Second)
			if !s.hasAllLeaders() {
				leaderlessSeconds++
			}
		}
		if leaderlessSeconds > observedSeconds/10 {
			failf("%d of %d s: %w", leaderlessSeconds, observedSeconds, bug.ExpectedError)
		}
	}
	testcheck.ExpectFailure(t, bug, func() error {
		_, err := executeScenario(Config{Seed: 1, Workload: ChecksumWorkload{}}, 5, 5, fitnessGroupCount, scenario)
		return err
	})
}
