package accounting

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// An interval waits for accounting.interval, within these bounds, for a shard's leader.
const (
	minReportTimeout = 5 * time.Second
	maxReportTimeout = sampleTimeout / 2
)

// replicaReportTimeout leaves time for the interval's proposals if a replica hangs.
const replicaReportTimeout = sampleTimeout / 3

// shardReports has the report of each shard that the interval up to endTime has used.
type shardReports struct {
	reports []*repairpb.ShardReport
	endTime int64
}

// fetchReports returns a report of every shard for the interval that follows period. A shard without a leader does not
// change, so its report from the previous interval or that of a remaining replica stands in for it, except in a close by
// the operator. The caller holds sampleLock.
func (service *Service) fetchReports(
	ctx context.Context, period *ledgerpb.Period, request *repairpb.GetShardReportRequest,
) ([]*repairpb.ShardReport, error) {
	if request.Fresh {
		return service.config.FetchReports(ctx, request)
	}
	view, _ := service.config.State.core.GetView()
	timeout := min(max(settings.AccountingInterval.Get(view.Settings), minReportTimeout), maxReportTimeout)
	leadersContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reports, err := service.config.FetchReports(leadersContext, request)
	if err == nil || reports == nil {
		return reports, err
	}
	service.config.Logger.Warn("accounting uses the last known usage of the shards that did not answer", "error", err)
	previous := service.lastSample
	// Another leader has recorded a later interval if the times differ.
	hasPrevious := previous.endTime == period.GetEndTime() && len(previous.reports) == len(reports)
	replicasContext, cancelFetches := context.WithTimeout(ctx, replicaReportTimeout)
	defer cancelFetches()
	var fetches errgroup.Group
	for shard, report := range reports {
		switch {
		case report != nil:
		case hasPrevious:
			reports[shard] = previous.reports[shard]
		default:
			shardRequest := proto.CloneOf(request)
			shardRequest.Shard = uint32(shard)
			fetches.Go(func() (err error) {
				reports[shard], err = service.config.FetchReplicaReport(replicasContext, shardRequest)
				return err
			})
		}
	}
	return reports, fetches.Wait()
}
