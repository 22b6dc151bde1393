package rebuild

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// planTimeout covers the scheduler's wait for work and an election.
	planTimeout = 10 * time.Second
	// leaseTimeout bounds the time for which a shard without a leader delays the
	// other shards' part of a batch.
	leaseTimeout = 2 * time.Second
	// loadReportTimeout ends a report whose content is too old for the control of the rate.
	loadReportTimeout = time.Second
	// commitTimeout is long, because a result that is given up must be rebuilt.
	commitTimeout = 30 * time.Second
)

// Coordinator is the worker's part of repairpb.ScheduleService, repairpb.RepairLoadService and
// repairpb.WorkService. Each method retries within its own timeout.
type Coordinator interface {
	PlanBatch(context.Context, *repairpb.PlanBatchRequest) (*repairpb.PlanBatchResponse, error)
	LeaseBytes(context.Context, *repairpb.LeaseBytesRequest) (*repairpb.LeaseBytesResponse, error)
	ReportRepairLoad(context.Context, *repairpb.RepairLoadReport) (*repairpb.RepairLoadResponse, error)
	LeaseSegments(context.Context, *repairpb.LeaseSegmentsRequest) (*repairpb.LeaseSegmentsResponse, error)
	RenewLeases(context.Context, *repairpb.RenewLeasesRequest) (*repairpb.RenewLeasesResponse, error)
	CommitResults(context.Context, *repairpb.CommitResultsRequest) (*repairpb.CommitResultsResponse, error)
}

// NewCoordinator returns a Coordinator that sends each call to its group's leader.
func NewCoordinator(coordinators *router.Router) Coordinator { return routedCoordinator{coordinators} }

type routedCoordinator struct{ router *router.Router }

func (routed routedCoordinator) PlanBatch(
	ctx context.Context, request *repairpb.PlanBatchRequest,
) (*repairpb.PlanBatchResponse, error) {
	return callLeader(
		ctx,
		routed.router,
		ids.ControlGroup,
		planTimeout,
		repairpb.NewScheduleServiceClient,
		repairpb.ScheduleServiceClient.PlanBatch,
		request,
	)
}

func (routed routedCoordinator) LeaseBytes(
	ctx context.Context, request *repairpb.LeaseBytesRequest,
) (*repairpb.LeaseBytesResponse, error) {
	return callLeader(
		ctx,
		routed.router,
		ids.ControlGroup,
		6*bandwidth.Window,
		repairpb.NewScheduleServiceClient,
		repairpb.ScheduleServiceClient.LeaseBytes,
		request,
	)
}

func (routed routedCoordinator) ReportRepairLoad(
	ctx context.Context, report *repairpb.RepairLoadReport,
) (*repairpb.RepairLoadResponse, error) {
	return callLeader(
		ctx,
		routed.router,
		ids.ControlGroup,
		loadReportTimeout,
		repairpb.NewRepairLoadServiceClient,
		repairpb.RepairLoadServiceClient.ReportRepairLoad,
		report,
	)
}

func (routed routedCoordinator) LeaseSegments(
	ctx context.Context, request *repairpb.LeaseSegmentsRequest,
) (*repairpb.LeaseSegmentsResponse, error) {
	return callLeader(
		ctx,
		routed.router,
		ids.ShardID(request.Shard).Group(),
		leaseTimeout,
		repairpb.NewWorkServiceClient,
		repairpb.WorkServiceClient.LeaseSegments,
		request,
	)
}

func (routed routedCoordinator) RenewLeases(
	ctx context.Context, request *repairpb.RenewLeasesRequest,
) (*repairpb.RenewLeasesResponse, error) {
	return callLeader(
		ctx,
		routed.router,
		ids.ShardID(request.Shard).Group(),
		ranking.LeaseDuration/3,
		repairpb.NewWorkServiceClient,
		repairpb.WorkServiceClient.RenewLeases,
		request,
	)
}

func (routed routedCoordinator) CommitResults(
	ctx context.Context, request *repairpb.CommitResultsRequest,
) (*repairpb.CommitResultsResponse, error) {
	return callLeader(
		ctx,
		routed.router,
		ids.ShardID(request.Shard).Group(),
		commitTimeout,
		repairpb.NewWorkServiceClient,
		repairpb.WorkServiceClient.CommitResults,
		request,
	)
}

func callLeader[Client, Request, Response any](
	ctx context.Context,
	coordinators *router.Router,
	group ids.GroupID,
	timeout time.Duration,
	newClient func(grpc.ClientConnInterface) Client,
	method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return router.CallMethod(ctx, coordinators, group, newClient, method, request)
}
