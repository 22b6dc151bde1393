package checker

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// FetchReports sends template to the leader of every shard and returns the reports
// indexed by shard. If some shards fail, their reports are nil and the error is
// that of the first.
func FetchReports(
	ctx context.Context, coordinators *router.Router, template *repairpb.GetShardReportRequest,
) ([]*repairpb.ShardReport, error) {
	shardCount, err := coordinators.GetShardCount(ctx)
	if err != nil {
		return nil, fmt.Errorf("get shard count: %w", err)
	}
	reports := make([]*repairpb.ShardReport, shardCount)
	var calls errgroup.Group
	for shard := range shardCount {
		request := proto.CloneOf(template)
		request.Shard = uint32(shard)
		calls.Go(func() error {
			report, err := router.CallMethod(ctx, coordinators, ids.ShardID(shard).Group(),
				repairpb.NewReportServiceClient, repairpb.ReportServiceClient.GetShardReport, request)
			if err != nil {
				return fmt.Errorf("get report of shard %d: %w", shard, err)
			}
			reports[shard] = report
			return nil
		})
	}
	return reports, calls.Wait()
}

// FetchReplicaReport sends request to the named coordinators, and returns the report of the replica that has applied
// the latest entry. It serves for a shard without a leader.
func FetchReplicaReport(
	ctx context.Context, coordinators *router.Router, names []string, request *repairpb.GetShardReportRequest,
) (*repairpb.ShardReport, error) {
	request = proto.CloneOf(request)
	request.ReadsLocalReplica = true
	reports := make([]*repairpb.ShardReport, len(names))
	var calls errgroup.Group
	for index, name := range names {
		calls.Go(func() error {
			connection, err := coordinators.GetConnection(ctx, name)
			if err == nil {
				reports[index], err = repairpb.NewReportServiceClient(connection).GetShardReport(ctx, request)
			}
			return err
		})
	}
	err := calls.Wait()
	var latest *repairpb.ShardReport
	for _, report := range reports {
		if report.GetScanTime() > latest.GetScanTime() {
			latest = report
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("no replica of shard %d has answered: %w", request.Shard, cmp.Or(err, rpcerror.ErrUnavailable))
	}
	return latest, nil
}
