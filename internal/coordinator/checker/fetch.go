package checker

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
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
