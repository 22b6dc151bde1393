package accounting

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// An interval waits for accounting.interval, within these bounds, for a shard whose previous report it has.
const (
	minReportTimeout = 5 * time.Second
	maxReportTimeout = sampleTimeout / 2
)

// shardReports has the report of each shard that the interval up to endTime has used.
type shardReports struct {
	reports []*repairpb.ShardReport
	endTime int64
}

// fetchReports returns a report of every shard for the interval that follows period. A shard without a leader does not
// change, so its report from the previous interval stands in for it, except in a close by the operator. The caller holds sampleLock.
func (service *Service) fetchReports(
	ctx context.Context, period *ledgerpb.Period, request *repairpb.GetShardReportRequest,
) ([]*repairpb.ShardReport, error) {
	previous := service.lastSample
	// Another leader has recorded a later interval if the times differ.
	if request.Fresh || previous.reports == nil || previous.endTime != period.GetEndTime() {
		return service.config.FetchReports(ctx, request)
	}
	view, _ := service.config.State.core.GetView()
	timeout := min(max(settings.AccountingInterval.Get(view.Settings), minReportTimeout), maxReportTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reports, err := service.config.FetchReports(ctx, request)
	if err == nil || len(reports) != len(previous.reports) {
		return reports, err
	}
	service.config.Logger.Warn("accounting uses the previous reports of the shards that did not answer", "error", err)
	for shard, report := range reports {
		if report == nil {
			reports[shard] = previous.reports[shard]
		}
	}
	return reports, nil
}
