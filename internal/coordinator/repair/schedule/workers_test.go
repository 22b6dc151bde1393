package schedule

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestWorkerIsComparedOnlyWithRunningPeersThatTakeWork(t *testing.T) {
	var registry workerRegistry
	now := time.Now()
	for _, step := range []struct {
		description                    string
		delay                          time.Duration
		instanceID                     uint64
		workShare, reachable, expected float64
	}{
		{"the first worker has no peer", 0, 1, 1, 0.9, 0},
		{"a worker is not its own peer", 0, 1, 1, 0.9, 0},
		{"the second worker sees the first", 0, 2, 0, 1, 0.9},
		{"a suspended worker is no peer", 0, 1, 1, 0.9, 0},
		{"a stopped worker is no peer", 2 * workerReportLifetime, 2, 0, 1, 0},
	} {
		now = now.Add(step.delay)
		best, err := registry.recordReport(&repairpb.WorkerReport{
			InstanceId: step.instanceID,
			WorkShare:  step.workShare,
			Scores:     &repairpb.WorkerScores{ReachableFraction: step.reachable},
		}, now)
		testcheck.RequireNoError(t, err)
		if best.ReachableFraction != step.expected {
			t.Errorf("%s: the best fraction is %g, expected %g",
				step.description, best.ReachableFraction, step.expected)
		}
	}
}
