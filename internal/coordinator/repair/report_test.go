package repair_test

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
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

func TestReplicaWithoutALeaderReportsTheUsageOfItsLastLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 0)
	cluster.waitUntil("the empty shards are scanned", func(sum totals) bool { return sum.total == 0 })
	cluster.addSegments(5, smallSize, 80)
	shard := cluster.uploads[0].id.Shard()
	request := &repairpb.GetShardReportRequest{
		Shard: uint32(shard), Fresh: true, IncludeNodes: true, IncludeAccounts: true, MeasuredBucketIds: []uint64{bucketID},
	}
	expected, err := cluster.GetShardReport(t.Context(), request)
	testcheck.RequireNoError(t, err)
	cluster.groups.GetTestGroup(shard.Group()).SetLeader(false)

	request.ReadsLocalReplica = true
	if _, err := cluster.GetShardReport(t.Context(), request); !errors.Is(err, rpcerror.ErrUnavailable) {
		t.Errorf("a coordinator without a replica returned %v, expected %v", err, rpcerror.ErrUnavailable)
	}
	cluster.servesReplicas.Store(true)
	actual, err := cluster.GetShardReport(t.Context(), request)
	testcheck.RequireNoError(t, err)
	if actual.StoredBytes == 0 || !proto.Equal(actual.Nodes, expected.Nodes) || !proto.Equal(actual.Accounts, expected.Accounts) {
		t.Errorf("the replica reports %v, expected the usage in %v", actual, expected)
	}
}
