package repair_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/repairpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestExitsLeaveADownloadedRetainedSegmentReadable(t *testing.T) {
	const spareCount = ids.MinimumCommitPieces - ids.RequiredPieces
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, largeSize, ids.MinimumCommitPieces)
		id := cluster.uploads[0].id
		cluster.deleteSegment(id)
		expectHolders := func(situation string, expectedCount int) {
			t.Helper()
			time.Sleep(time.Second)
			report, err := cluster.GetShardReport(t.Context(),
				&repairpb.GetShardReportRequest{Shard: uint32(id.Shard()), IncludeRetainedHolders: true})
			testcheck.RequireNoError(t, err)
			if aliases := report.GetRetainedHolderAliases(); len(aliases) != expectedCount {
				t.Errorf("%s: the exits of %v wait, expected %d nodes", situation, aliases, expectedCount)
			}
		}
		cluster.setFacts(spareCount, fleet.Exiting)
		expectHolders("enough holders stay", 0)
		cluster.setFacts(spareCount+1, fleet.Exiting)
		expectHolders("after the deletion", spareCount+1)
		cluster.groups.AdvanceTime(4 * objectlimit.RetentionRenewalInterval)
		expectHolders("without a renewal", 0)
		_, err := metadata.Propose(t.Context(), cluster.groups.GetGroup(id.Shard().Group()), &shardpb.Command{
			Command: &shardpb.Command_RenewRetention{RenewRetention: &shardpb.RenewRetention{BucketId: bucketID, Version: id[:]}},
		})
		testcheck.RequireNoError(t, err)
		cluster.groups.AdvanceTime(2 * objectlimit.RetentionRenewalInterval)
		expectHolders("after a renewal", spareCount+1)
		cluster.setRangeFacts(spareCount+2, 2*spareCount+2, fleet.Disqualified)
		expectHolders("the segment is unreadable", 0)
	})
}
