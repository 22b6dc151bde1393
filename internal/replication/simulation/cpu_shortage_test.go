package simulation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/replication/fitness"
)

func newCPUShortage(schedulingDelay time.Duration) degradation {
	return degradation{schedulingDelay: schedulingDelay, sendDelay: 2 * schedulingDelay, syncDelay: 6 * schedulingDelay}
}

func (s *simulation) expectOnlyProblem(target *member, expected fitness.Cause) {
	s.advance(alertTimeout / 2)
	problems := target.process.node.GetFitnessStatus().Problems
	if len(problems) != 1 || !target.hasProblem(expected) || target.countLedGroups() > 0 {
		failf("%s has the problems %v and leads %d groups, expected only %s and none",
			target.name, problems, target.countLedGroups(), expected)
	}
}

func TestOnlyMemberWithoutProcessorTimeNamesThatCause(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		s.members[0].degradation = newCPUShortage(20 * time.Millisecond)
		s.expectOnlyProblem(s.members[0], fitness.CauseSlowCPU)
	})
}

func TestSlowDiskIsFoundAmongBusyMembers(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		for _, member := range s.members {
			member.degradation = newCPUShortage(5 * time.Millisecond)
		}
		s.members[0].degradation.syncDelay += 400 * time.Millisecond
		s.expectOnlyProblem(s.members[0], fitness.CauseSlowDisk)
	})
}

// Saturated members with equal loads take turns in having the longest queue.
func TestBusyMembersDemoteNobody(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		for _, busiest := range s.members {
			for _, member := range s.members {
				member.degradation = newCPUShortage(5 * time.Millisecond)
			}
			busiest.degradation = newCPUShortage(45 * time.Millisecond)
			s.expectNoElectionFor(10 * time.Second)
		}
	})
}
