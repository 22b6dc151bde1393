package fitness

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestUnansweredJobsSuspendAWorkerOnlyIfTheLeaderReachesTheirNodes(t *testing.T) {
	for name, testCase := range map[string]struct {
		// The nodes answer the leader from returnSecond on, and the jobs fail before endSecond.
		returnSecond, endSecond int
		expectsSuspension       bool
	}{
		"dead nodes":                         {60, 60, false},
		"timeouts after the nodes' return":   {20, 40, false},
		"an outage between two probes":       {0, 2, false},
		"a firewall of the worker":           {0, 10, true},
		"a firewall that outlasts an outage": {5, 60, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			monitor := NewMonitor(Config{Logger: slog.New(slog.DiscardHandler)})
			bestPeer := &repairpb.WorkerScores{ReachableFraction: 1, SuccessFraction: 1}
			wasSuspended := false
			for second := range testCase.endSecond {
				for alias := range ids.NodeAlias(100) {
					monitor.RecordUnansweredJob(alias + 1)
				}
				monitor.RecordJobs(1, 0)
				monitor.attributeUnansweredJobs(t.Context(), func(_ context.Context, aliases []uint32) int {
					if second < testCase.returnSecond {
						return 0
					}
					return len(aliases)
				})
				wasSuspended = wasSuspended || monitor.updateWorkShare(bestPeer, time.Now()).WorkShare == 0
				time.Sleep(time.Second)
			}
			if wasSuspended != testCase.expectsSuspension {
				t.Errorf("%s: wasSuspended is %t, expected %t", name, wasSuspended, testCase.expectsSuspension)
			}
		})
	}
}
