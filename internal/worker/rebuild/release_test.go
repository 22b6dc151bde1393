package rebuild

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

func TestPlanIsObsoleteOnlyIfAChangeLetsANewJobRestoreMuchMore(t *testing.T) {
	newRepair := func(health, targetCount int) ranking.Assessment {
		return ranking.Assessment{
			Action: ranking.ActionRepair, Counts: ranking.Counts{Health: health},
			WriteCount: 80 - health, TargetCount: targetCount,
		}
	}
	unrecoverable := newRepair(28, 50)
	unrecoverable.Action = ranking.ActionSalvage
	for _, testCase := range []struct {
		name                      string
		planned, current          ranking.Assessment
		storedCount, pendingCount int
		isExpectedObsolete        bool
	}{
		{"lost health", newRepair(40, 40), newRepair(38, 20), 39, 1, true},
		{"gained targets", newRepair(35, 1), newRepair(35, 30), 0, 1, true},
		{"failed targets without a change", newRepair(35, 10), newRepair(40, 5), 5, 1, false},
		{"most writes pending", newRepair(40, 60), newRepair(35, 60), 0, 40, false},
		{"no other target", newRepair(40, 5), newRepair(35, 1), 4, 1, false},
		{"unrecoverable", newRepair(40, 60), unrecoverable, 0, 5, false},
	} {
		job := &job{plan: ranking.Plan{Assessment: testCase.planned}}
		for range testCase.storedCount {
			job.outputs = append(job.outputs, output{state: outputStored})
		}
		for range testCase.pendingCount {
			job.outputs = append(job.outputs, output{state: outputSent})
		}
		if isObsolete := job.isPlanObsolete(&testCase.current); isObsolete != testCase.isExpectedObsolete {
			t.Errorf("%s: isPlanObsolete returned %t, expected %t", testCase.name, isObsolete, testCase.isExpectedObsolete)
		}
	}
}
