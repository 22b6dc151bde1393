// Package repair is the coordinator side of repair. The leader of each shard leases the
// segments of the checker's queue to workers, verifies and commits their results, and
// reports the queue to the scheduler on the control leader.
//
// docs/repair.md describes the behavior. The worker side is package rebuild.
package repair

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// reportTimeout bounds one report to the scheduler, after which a newer one is sent.
const reportTimeout = time.Second

// Config holds the dependencies of a Service.
type Config struct {
	Groups  replication.Groups
	Fleet   fleet.Source
	Checker *checker.Checker
	Keys    *order.Keyring
	// SchedulerState is registered in the control group.
	SchedulerState *schedule.State
	// VisitCurrentReceipts, if not nil, is that of objectapi.Server. It changes only the cost of a commit.
	VisitCurrentReceipts func(aliases []ids.NodeAlias, receipts []order.Receipt, accept func(index int))
	// GetIncarnation returns the cluster incarnation, to which leases are bound.
	GetIncarnation func() ids.Incarnation
	// SyncFleet returns once a shard has applied at least epoch. It is
	// (*metadata.Maintainer).SyncFleet.
	SyncFleet func(ctx context.Context, shard ids.ShardID, epoch fleet.Epoch) error
	// ReportQueue calls ScheduleService.ReportQueue on the control leader. See
	// NewQueueReporter.
	ReportQueue func(context.Context, *repairpb.ReportQueueRequest) (*repairpb.ReportQueueResponse, error)
	// Losses may be nil.
	Losses LossReporter
	Logger *slog.Logger
}

// NewQueueReporter returns the Config.ReportQueue that uses coordinators.
func NewQueueReporter(
	coordinators *router.Router,
) func(context.Context, *repairpb.ReportQueueRequest) (*repairpb.ReportQueueResponse, error) {
	return func(ctx context.Context, request *repairpb.ReportQueueRequest) (*repairpb.ReportQueueResponse, error) {
		return router.CallMethod(
			ctx,
			coordinators,
			ids.ControlGroup,
			repairpb.NewScheduleServiceClient,
			repairpb.ScheduleServiceClient.ReportQueue,
			request,
		)
	}
}

// Service implements the three services of package repairpb.
type Service struct {
	repairpb.UnimplementedWorkServiceServer
	repairpb.UnimplementedReportServiceServer
	config    Config
	scheduler *schedule.Service
	// terms is indexed by shard, and has nil for a shard with another leader.
	terms        []atomic.Pointer[shardTerm]
	commitWindow *commitWindow
}

// NewService returns a Service that serves while Run is active.
func NewService(config Config) *Service {
	hasFailingRegion := func() bool { return len(config.Checker.GetAssessor().GetFailingRegions()) > 0 }
	return &Service{
		config:    config,
		scheduler: schedule.NewService(config.Groups, config.SchedulerState, config.Fleet, hasFailingRegion),
		terms:     make([]atomic.Pointer[shardTerm], config.Groups.GetShardCount()),

		commitWindow: newCommitWindow(),
	}
}

// Register adds the services to registrar.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	repairpb.RegisterWorkServiceServer(registrar, service)
	repairpb.RegisterReportServiceServer(registrar, service)
	service.scheduler.Register(registrar)
}

// Run serves the groups that this coordinator leads until ctx is canceled. The caller
// runs Config.Checker.
func (service *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { service.scheduler.Run(ctx) })
	replication.RunWhileShardLeader(ctx, service.config.Groups, service.leadShard)
	tasks.Wait()
	return nil
}

// getShard validates the shard of a request and returns its state.
func (service *Service) getShard(shard uint32) (*shardTerm, *queue.Queue, error) {
	if _, err := replication.GetShardGroup(service.config.Groups, shard); err != nil {
		return nil, nil, err
	}
	repairQueue, err := service.config.Checker.GetQueue(ids.ShardID(shard))
	if err != nil {
		return nil, nil, err
	}
	term := service.terms[shard].Load()
	if term == nil {
		return nil, nil, fmt.Errorf("repair service of shard %d has not started: %w", shard, rpcerror.ErrUnavailable)
	}
	return term, repairQueue, nil
}
