// Package schedule runs on the control leader. It orders repair work across shards
// and leases the bytes of repair.bandwidth_limit to workers. It also sets the background rate. All of its state but
// State is soft: shards report again to a new leader within a second.
package schedule

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// planTimeout bounds the time for which PlanBatch waits for work.
	planTimeout = time.Second
	// restrictedPlanTimeout applies if the worker may soon have room for work that its request skips.
	restrictedPlanTimeout = 50 * time.Millisecond
)

// Service implements ScheduleService, WorkerService, CustomerLoadService and RepairLoadService of package repairpb.
type Service struct {
	repairpb.UnimplementedScheduleServiceServer
	repairpb.UnimplementedWorkerServiceServer
	repairpb.UnimplementedCustomerLoadServiceServer
	repairpb.UnimplementedRepairLoadServiceServer
	groups replication.Groups
	state  *State
	fleet  fleet.Source
	// hasFailingRegion reports whether the shards predict urgency. See ranking.Assessor.WithFailingRegions.
	hasFailingRegion func() bool
	// term is nil unless this coordinator leads the control group.
	term atomic.Pointer[term]
}

// term is the state of one term of leadership.
type term struct {
	ended <-chan struct{}
	// leaseLock admits LeaseBytes calls one at a time in arrival order, and guards allocator.
	leaseLock chan struct{}
	allocator *bandwidth.Allocator
	workers   workerRegistry
	recorder  *stateRecorder

	rateMutex sync.Mutex
	rate      *RateController

	mutex        sync.Mutex
	planner      *Planner
	background   backgroundPacer
	smallBatches smallBatchPacer
	predicted    predictedRepairPlanner
	balancer     *backlogBalancer
	emergency    emergencyTracker
	// reported is closed and replaced by each ReportQueue.
	reported chan struct{}
}

// NewService returns a Service that serves while Run is active and leads.
func NewService(groups replication.Groups, state *State, source fleet.Source, hasFailingRegion func() bool) *Service {
	return &Service{groups: groups, state: state, fleet: source, hasFailingRegion: hasFailingRegion}
}

// Register adds the service to registrar.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	repairpb.RegisterScheduleServiceServer(registrar, service)
	repairpb.RegisterWorkerServiceServer(registrar, service)
	repairpb.RegisterCustomerLoadServiceServer(registrar, service)
	repairpb.RegisterRepairLoadServiceServer(registrar, service)
}

// Run returns when ctx is canceled.
func (service *Service) Run(ctx context.Context) {
	group := service.groups.GetGroup(ids.ControlGroup)
	group.RunWhileLeader(ctx, func(leaderContext context.Context) {
		inherited := service.state.record.Load()
		started := &term{
			ended:     leaderContext.Done(),
			leaseLock: make(chan struct{}, 1),
			allocator: bandwidth.NewAllocator(time.Now().Add(getMaxExtension(inherited))),
			recorder:  newStateRecorder(group, inherited),
			rate:      NewRateController(time.Now()),
			planner:   NewPlanner(service.groups.GetShardCount()),
			balancer:  newBacklogBalancer(),
			emergency: newEmergencyTracker(inherited.GetHasLargeBacklog(), time.Now()),
			reported:  make(chan struct{}),
		}
		service.term.Store(started)
		poll.RunAtEachTick(leaderContext, storeInterval, func() {
			view, _ := service.fleet.GetView()
			started.recorder.setLargeBacklog(started.hasLargeBacklog(view.Settings))
			_ = started.recorder.storeState(leaderContext) // The next tick repeats it.
		})
		service.term.Store(nil)
		backgroundRateGauge.Set(0)
	})
}

var errTermInactive = fmt.Errorf("repair scheduler has no active term: %w", rpcerror.ErrUnavailable)

func (service *Service) getTerm() (*term, error) {
	if err := service.groups.GetGroup(ids.ControlGroup).CheckLeader(); err != nil {
		return nil, err
	}
	if term := service.term.Load(); term != nil {
		return term, nil
	}
	return nil, errTermInactive
}

// ReportQueue implements repairpb.ScheduleServiceServer.
func (service *Service) ReportQueue(
	_ context.Context, request *repairpb.ReportQueueRequest,
) (*repairpb.ReportQueueResponse, error) {
	term, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if shardCount := service.groups.GetShardCount(); int(request.Shard) >= shardCount ||
		len(request.SegmentCounts) != ranking.RankCount || len(request.ByteCounts) != ranking.RankCount {
		return nil, fmt.Errorf(
			"report has shard %d and %d and %d ranks, expected a shard below %d and %d ranks: %w",
			request.Shard,
			len(request.SegmentCounts),
			len(request.ByteCounts),
			shardCount,
			ranking.RankCount,
			rpcerror.ErrInvalidArgument,
		)
	}
	var waiting ranking.Histogram
	for rank := range waiting {
		waiting[rank] = ranking.Load{
			SegmentCount: clampCount(request.SegmentCounts[rank]),
			ByteCount:    clampCount(request.ByteCounts[rank]),
		}
	}
	leaseAges := map[ranking.WorkerID]time.Duration{}
	for worker, ageMilliseconds := range request.LeaseAgesMs {
		leaseAges[ranking.WorkerID(worker)] = time.Duration(ageMilliseconds) * time.Millisecond
	}
	term.mutex.Lock()
	defer term.mutex.Unlock()
	term.planner.SetHistogram(ids.ShardID(request.Shard), waiting, time.Now())
	term.planner.SetLeaseAges(ids.ShardID(request.Shard), leaseAges)
	term.emergency.reports[ids.ShardID(request.Shard)] = demandReport{
		demand: bandwidth.Demand{
			UrgentSegmentCount: clampCount(request.UrgentSegmentCount), InjuredBytes: clampCount(request.InjuredBytes),
		},
		reportedAt: time.Now(),
	}
	close(term.reported)
	term.reported = make(chan struct{})
	view, _ := service.fleet.GetView()
	term.emergency.updateEmergency(view.Settings, time.Now())
	return &repairpb.ReportQueueResponse{IsInTail: term.isInTail(view.Settings, time.Now())}, nil
}

// clampCount converts a wire count, leaving room to add and multiply a few of them.
func clampCount(count uint64) int64 { return int64(min(count, math.MaxInt64>>10)) }

// PlanBatch implements repairpb.ScheduleServiceServer.
func (service *Service) PlanBatch(
	ctx context.Context, request *repairpb.PlanBatchRequest,
) (*repairpb.PlanBatchResponse, error) {
	term, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	limit := ranking.Load{SegmentCount: int64(request.MaxSegments), ByteCount: clampCount(request.MaxBytes)}
	timeout := time.After(planTimeout)
	if !request.IsUrgentOnly && (request.SkipsMoves || request.SkipsBackground) {
		timeout = time.After(restrictedPlanTimeout)
	}
	takeoverAge := time.Duration(request.TakeoverAgeMs) * time.Millisecond
	response := &repairpb.PlanBatchResponse{}
	for {
		view, viewChanged := service.fleet.GetView()
		bounds := getRequestBounds(request, view.Settings)
		var assignments []Assignment
		var delay time.Duration
		hasCustomers := term.hasCustomers()
		hasFailingRegion := service.hasFailingRegion()
		term.mutex.Lock()
		response.IsEmergency = term.emergency.updateEmergency(view.Settings, time.Now())
		restoreShards := term.planner.HideShards(request.SkippedShards)
		switch {
		case settings.RepairPaused.Get(view.Settings):
		case takeoverAge != 0 && !term.balancer.mayTakeOver(ranking.WorkerID(request.WorkerId), time.Now()):
		case takeoverAge != 0:
			assignments = term.planner.PlanTakeover(limit, ranking.WorkerID(request.WorkerId), takeoverAge, time.Now())
		default:
			bounds = term.emergency.restrictBounds(bounds, time.Now())
			assignments, delay = term.planBatch(ranking.WorkerID(request.WorkerId), limit, bounds, hasCustomers, time.Now())
			term.emergency.recordBatch(assignments, view.Settings, time.Now())
			if len(assignments) == 0 && request.IsUrgentOnly {
				assignments = term.predicted.planBatch(term.planner, limit, NewRankBounds(view.Settings), hasFailingRegion, time.Now())
			}
		}
		restoreShards()
		reported := term.reported
		term.mutex.Unlock()
		for _, assignment := range assignments {
			response.Assignments = append(response.Assignments, &repairpb.LeaseSegmentsRequest{
				Shard: uint32(assignment.Shard), MaxRank: uint32(assignment.MaxRank),
				MaxSegments: uint32(assignment.Load.SegmentCount), MaxBytes: uint64(assignment.Load.ByteCount),
				WorkerId: request.WorkerId, TakeoverAgeMs: request.TakeoverAgeMs,
			})
		}
		if len(assignments) > 0 {
			return response, nil
		}
		var due <-chan time.Time
		if delay > 0 {
			due = time.After(delay)
		}
		select {
		case <-due:
		case <-reported:
		case <-viewChanged:
		case <-timeout:
			return response, nil
		case <-term.ended:
			return nil, errTermInactive
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// planBatch is called with the mutex held. delay is the time after which withheld work may be due, or 0.
func (term *term) planBatch(
	worker ranking.WorkerID, limit ranking.Load, bounds RankBounds, hasCustomers bool, now time.Time,
) (assignments []Assignment, delay time.Duration) {
	term.balancer.recordRequest(worker, now)
	injuredEnd := bounds.NormalEnd
	requestedBytes := limit.ByteCount
	isBalanced := false
	if bounds.NormalEnd > bounds.UrgentEnd && term.planner.sumLoad(0, bounds.UrgentEnd, now).SegmentCount == 0 {
		waiting := term.planner.sumLoad(bounds.UrgentEnd, bounds.NormalEnd, now)
		limit.ByteCount, isBalanced = term.balancer.getByteLimit(worker, requestedBytes, waiting.ByteCount, now)
	}
	if isBalanced && limit.ByteCount == 0 {
		return nil, nodeload.ReportInterval
	}
	if hasCustomers && !isBalanced {
		bounds, delay = term.smallBatches.restrictBounds(term.planner, limit, bounds, now)
	}
	assignments, backgroundDelay := term.background.planBatch(term.planner, limit, bounds, now)
	var injuredBytes int64
	for _, assignment := range assignments {
		if assignment.MaxRank < injuredEnd {
			injuredBytes += assignment.Load.ByteCount
		}
	}
	if injuredBytes > 0 {
		term.balancer.recordBatch(worker, injuredBytes, limit.ByteCount < requestedBytes, now)
	}
	return assignments, cmp.Or(delay, backgroundDelay)
}

// isInTail is called with the mutex held.
func (term *term) isInTail(values settings.Values, now time.Time) bool {
	return term.balancer.isInTail(now) && !term.planner.hasWork(0, NewRankBounds(values).NormalEnd)
}

// addBacklog is backlogBalancer.addReport.
func (term *term) addBacklog(worker ranking.WorkerID, backlog *repairpb.Backlog, values settings.Values) (excessBytes int64) {
	term.mutex.Lock()
	defer term.mutex.Unlock()
	now := time.Now()
	waiting := term.planner.sumLoad(0, NewRankBounds(values).NormalEnd, now)
	excessBytes = term.balancer.addReport(worker, backlog, waiting.ByteCount, now)
	if settings.RepairPaused.Get(values) {
		return 0
	}
	return excessBytes
}

// getRequestBounds excludes the ranks that the caller does not accept.
func getRequestBounds(request *repairpb.PlanBatchRequest, values settings.Values) RankBounds {
	bounds := NewRankBounds(values)
	bounds.SkipsMoves = request.IsUrgentOnly || request.SkipsMoves
	bounds.SkipsSalvage = request.IsUrgentOnly
	if request.IsUrgentOnly {
		bounds.NormalEnd = bounds.UrgentEnd
	}
	if request.IsUrgentOnly || request.SkipsBackground {
		bounds.BackgroundEnd = bounds.NormalEnd
	}
	return bounds
}

// LeaseBytes implements repairpb.ScheduleServiceServer.
func (service *Service) LeaseBytes(
	ctx context.Context, request *repairpb.LeaseBytesRequest,
) (*repairpb.LeaseBytesResponse, error) {
	receivedAt := time.Now()
	term, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	extension := time.Duration(min(request.ExtensionUs, uint64(bandwidth.MaxExtension.Microseconds()))) * time.Microsecond
	if err := service.waitForBytes(ctx, term, clampCount(request.ByteCount), extension); err != nil {
		return nil, err
	}
	validFor := time.Since(receivedAt) + bandwidth.LeasePeriod
	if err := term.recorder.coverExtension(ctx, extension); err != nil {
		return nil, err
	}
	// A quorum confirms the leadership after the lease began, so a later leader's
	// term began after it too.
	err = replication.ConfirmLeadership(ctx, service.groups.GetGroup(ids.ControlGroup))
	if err != nil {
		return nil, err
	}
	view, _ := service.fleet.GetView()
	isEmergency := term.updateEmergency(view.Settings)
	return &repairpb.LeaseBytesResponse{ValidForUs: uint64(validFor.Microseconds()), IsEmergency: isEmergency}, nil
}

func (term *term) updateEmergency(values settings.Values) (isEmergency bool) {
	term.mutex.Lock()
	defer term.mutex.Unlock()
	return term.emergency.updateEmergency(values, time.Now())
}

func (term *term) hasLargeBacklog(values settings.Values) bool {
	term.mutex.Lock()
	defer term.mutex.Unlock()
	term.emergency.updateEmergency(values, time.Now())
	return term.emergency.hasLargeBacklog(time.Now())
}

func (service *Service) waitForBytes(ctx context.Context, term *term, byteCount int64, extension time.Duration) error {
	select {
	case term.leaseLock <- struct{}{}:
		defer func() { <-term.leaseLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		view, viewChanged := service.fleet.GetView()
		isEmergency := term.updateEmergency(view.Settings)
		limit := bandwidth.GetLimit(view.Settings, isEmergency)
		if limit == 0 {
			return nil
		}
		delay := term.allocator.TryLease(byteCount, limit, extension, time.Now())
		if delay == 0 {
			return nil
		}
		select {
		case <-time.After(min(delay, planTimeout)): // An emergency may begin meanwhile.
		case <-viewChanged:
		case <-term.ended:
			return errTermInactive
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
