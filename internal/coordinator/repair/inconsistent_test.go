package repair_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestInconsistentResultsBackOffUntilARebuildClearsTheFlag(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, 45)
		var isWorkerCorrect atomic.Bool
		var reportCount atomic.Int64
		cluster.setCommitHook(func(_ context.Context, request *repairpb.CommitResultsRequest) error {
			if result := request.Results[0]; !isWorkerCorrect.Load() {
				result.Replacements = nil
				result.IsInconsistent = true
				reportCount.Add(1)
			}
			return nil
		})
		cluster.startWorker()
		// The delays are 1, 32, 64 and 128 s, and then 256 s.
		time.Sleep(4 * time.Minute)
		cluster.waitUntil("the segment is flagged", func(sum totals) bool { return sum.inconsistent == 1 })
		if count := reportCount.Load(); count != 5 {
			t.Errorf("the segment had %d attempts, expected 5", count)
		}

		// A loss of health ends the delay.
		isWorkerCorrect.Store(true)
		cluster.setFacts(1, fleet.Disqualified)
		if sum := cluster.waitUntilRepaired(); sum.inconsistent != 0 {
			t.Errorf("%d segments are flagged after the repair, expected 0", sum.inconsistent)
		}
		cluster.checkPieces(ids.TotalPieces)
	})
}

func TestSegmentWithAStoredInconsistentFlagIsRepaired(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, ids.TotalPieces)
		id := cluster.uploads[0].id
		_, err := metadata.ChangeSegments(t.Context(), cluster.groups.GetGroup(id.Shard().Group()), metadata.ChangeBatch{
			Segments: []metadata.SegmentChange{{Segment: id, FlagInconsistent: true}},
		})
		testcheck.RequireNoError(t, err)
		cluster.setFacts(45, fleet.Disqualified)
		cluster.startWorker()
		cluster.waitForHealth(ids.TotalPieces)
		cluster.waitUntil("the flag is cleared", func(sum totals) bool { return sum.inconsistent+sum.queued == 0 })
	})
}
