package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/fitness"
)

func TestRestartsAfterARouteChangeMakeNoMemberUnfit(t *testing.T) {
	bug := testcheck.KnownBug{Name: "scale-4", ExpectedError: errors.New("the member that has not restarted reports a slow network")}
	expectKnownBug(t, bug, 3, func(s *simulation) {
		s.advance(adaptationTimeout)
		for _, member := range s.members {
			member.degradation.sendDelay = 40 * time.Millisecond
		}
		s.advance(adaptationTimeout)
		if s.members[2].hasProblem(fitness.CauseSlowNetwork) {
			failf("%s reports a slow network before the restarts, expected no problem", s.members[2].name)
		}
		for _, member := range s.members[:2] {
			s.injectCrash(member, 0)
			s.advance(adaptationTimeout)
		}
		s.advance(alertTimeout)
		if s.members[2].hasProblem(fitness.CauseSlowNetwork) {
			failf("%w", bug.ExpectedError)
		}
	})
}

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
