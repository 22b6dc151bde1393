package repair_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestExitsLeaveARetainedSegmentReadable(t *testing.T) {
	const exitCount = ids.MinimumCommitPieces - ids.RequiredPieces + 1
	bug := testcheck.KnownBug{Name: "payload-4", ExpectedError: errors.New("every exiting holder is vacated")}
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, largeSize, ids.MinimumCommitPieces)
		id := cluster.uploads[0].id
		cluster.deleteSegment(id)
		cluster.setFacts(exitCount, fleet.Exiting)
		cluster.startWorker()
		time.Sleep(10 * time.Second)
		testcheck.ExpectFailure(t, bug, func() error {
			report, err := cluster.GetShardReport(t.Context(), &repairpb.GetShardReportRequest{Shard: uint32(id.Shard()), Fresh: true})
			if _, putCount, _ := cluster.countTransfers(); putCount == 0 && len(report.GetVacatedAliases()) == exitCount {
				return bug.ExpectedError
			}
			return err
		})
	})
}
