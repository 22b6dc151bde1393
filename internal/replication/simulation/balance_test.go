package simulation

import (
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
