package simulation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/replication/consensus"
)

// measureQueriesPerRead reads group 1 at interval, beside the simulation's own requests.
func (s *simulation) measureQueriesPerRead(interval time.Duration) float64 {
	queryCount := 0
	s.network.admitMessage = func(_ *process, message consensus.Message) bool {
		queryCount += len(message.Signal.GetTermQuery().GetGroups())
		return true
	}
	leader := s.listLeaders(1)[0]
	initialReadCount := s.report["reads"]
	for range 1000 {
		leader.read(1, func() {})
		s.advance(interval)
	}
	return float64(queryCount) / float64(s.report["reads"]-initialReadCount)
}

func TestOnlyABusyLeaderAsksTheNearestQuorumFirst(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		s.network.latency = 100 * time.Microsecond
		s.advance(adaptationTimeout)
		busyCount := s.measureQueriesPerRead(5 * time.Millisecond)
		idleCount := s.measureQueriesPerRead(30 * time.Millisecond)
		// Concurrent reads of a group share their queries.
		if busyCount > 2.5 || idleCount < 3 {
			failf("a read took %.2f queries on a busy leader and %.2f on an idle one, expected about 2 and 4",
				busyCount, idleCount)
		}
	})
}

func TestReadsOfABusyLeaderHardlyWaitForAFrozenFollower(t *testing.T) {
	runFitnessScenario(t, 3, 3, func(s *simulation) {
		const group = 1
		leader := s.listLeaders(group)[0]
		for _, follower := range s.members {
			if follower == leader.member {
				continue
			}
			s.measureQueriesPerRead(time.Millisecond)
			s.injectPause(follower, 500*time.Millisecond)
			for range 500 {
				sentAt := s.now
				leader.read(group, func() {
					if latency := s.now - sentAt; latency > 40*time.Millisecond {
						failf("a read took %s while %s was frozen, expected at most 40ms", latency, follower.name)
					}
				})
				s.advance(time.Millisecond)
			}
			s.advance(adaptationTimeout)
		}
	})
}
