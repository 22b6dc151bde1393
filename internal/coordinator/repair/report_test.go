package repair_test

import (
	"testing"

	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestReportCountsASegmentThatWasInjuredAfterTheLastScan(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 0)
	cluster.waitUntil("the empty shards are scanned", func(sum totals) bool { return sum.total == 0 })
	cluster.addSegments(1, smallSize, 40)
	request := &repairpb.GetShardReportRequest{Shard: uint32(cluster.uploads[0].id.Shard())}
	report, err := cluster.GetShardReport(t.Context(), request)
	if err != nil || report.BelowThreshold != 1 {
		t.Errorf("%d segments are below the threshold with error %v, expected 1", report.GetBelowThreshold(), err)
	}
}
