package coordinatorbench

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/simulated"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// repairDuring runs a simulated worker while during runs, and returns the number of
// segments that the shards have counted as repaired meanwhile.
func (session *Session) repairDuring(
	ctx context.Context, worker *router.Router, segmentsPerSecond float64, during func(context.Context) error,
) (uint64, error) {
	if segmentsPerSecond <= 0 {
		return 0, during(ctx)
	}
	countBefore, err := session.countRepairs(ctx)
	if err != nil {
		return 0, err
	}
	repairContext, stopRepairs := context.WithCancel(ctx)
	var repairs errgroup.Group
	repairs.Go(func() error {
		return simulated.NewRepairer(worker, session.fleet).Run(
			repairContext, session.Dataset.ShardCount, segmentsPerSecond,
		)
	})
	err = during(ctx)
	stopRepairs()
	if err := errors.Join(err, repairs.Wait()); err != nil {
		return 0, err
	}
	countAfter, err := session.countRepairs(ctx)
	return countAfter - countBefore, err
}

func (session *Session) countRepairs(ctx context.Context) (count uint64, err error) {
	reports, err := checker.FetchReports(ctx, session.router, &repairpb.GetShardReportRequest{})
	for _, report := range reports {
		count += report.GetRepair().GetSegmentsRepaired()
	}
	return count, err
}
