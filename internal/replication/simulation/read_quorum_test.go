package simulation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/replication/consensus"
)

func TestReadAsksOnlyAQuorum(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		queryCount := 0
		s.network.admitMessage = func(_ *process, message consensus.Message) bool {
			queryCount += len(message.Signal.GetTermQuery().GetGroups())
			return true
		}
		initialReadCount := s.report["reads"]
		s.advance(time.Minute)
		// The round trips are exponentially distributed, so some rounds are hedged.
		if readCount := s.report["reads"] - initialReadCount; queryCount > 5*readCount/2 {
			failf("%d reads caused %d queries, expected at most 2.5 of 4 for each", readCount, queryCount)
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
