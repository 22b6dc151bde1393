package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func expectKnownBug(t *testing.T, bug testcheck.KnownBug, scenario func(*simulation)) {
	testcheck.ExpectFailure(t, bug, func() error {
		_, err := executeScenario(Config{Seed: 1, Workload: ChecksumWorkload{}}, 3, 3, 2, scenario)
		return err
	})
}

func TestRunningMajorityServesAfterARestart(t *testing.T) {
	bug := testcheck.KnownBug{Name: "history-6", Symptom: errors.New("two of three replicas elect no leader")}
	expectKnownBug(t, bug, func(s *simulation) {
		s.members[0].crash()
		s.injectCrash(s.members[1], 0)
		s.advance(45 * time.Second)
		if !s.hasAllLeaders() {
			failf("%w", bug.Symptom)
		}
	})
}

func TestOverrideKeepsAcknowledgedWrite(t *testing.T) {
	bug := testcheck.KnownBug{Name: "history-7", Symptom: errors.New("the override lost an acknowledged write")}
	expectKnownBug(t, bug, func(s *simulation) {
		const shard = 1
		s.members[0].crash()
		s.waitUntilAllServed(5 * time.Second)
		serial := s.commandCount
		isAcknowledged := false
		s.listLeaders(shard)[0].propose(shard, func() { isAcknowledged = true })
		s.waitUntil("the write is acknowledged", time.Second, func() bool { return isAcknowledged })
		s.continueWith(s.members[0])
		if s.histories[shard].commands[serial] != commandApplied {
			failf("%w", bug.Symptom)
		}
	})
}
