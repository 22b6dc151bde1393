package gc

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// scheduleCheckInterval is the delay with which a due cycle starts.
const scheduleCheckInterval = 500 * time.Millisecond

// ErrPaused is returned for a pass or a cycle while gc.paused is set.
var ErrPaused = rpcerror.Define(
	codes.FailedPrecondition, "GC_PAUSED", "garbage collection is paused by the setting gc.paused",
)

// Builders reaches the leaders of the shards.
type Builders interface {
	// ListLeaders returns router.Topology.Leaders.
	ListLeaders(ctx context.Context) ([]string, error)
	// BuildFilters runs a pass on the leader of the request's shard.
	BuildFilters(ctx context.Context, request *gcpb.BuildFiltersRequest) (*gcpb.Pass, error)
}

// RoutedBuilders implements Builders with a router to the other coordinators.
type RoutedBuilders struct{ Peers *router.Router }

// ListLeaders implements Builders.
func (builders RoutedBuilders) ListLeaders(ctx context.Context) ([]string, error) {
	topology, err := builders.Peers.GetTopology(ctx)
	return topology.Leaders, err
}

// BuildFilters implements Builders.
func (builders RoutedBuilders) BuildFilters(ctx context.Context, request *gcpb.BuildFiltersRequest) (*gcpb.Pass, error) {
	group := ids.ShardID(request.Shard).Group()
	leaderContext, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	acceptRoute := func(context.Context, grpc.ClientConnInterface) (struct{}, error) { return struct{}{}, nil }
	if _, err := router.Call(leaderContext, builders.Peers, group, acceptRoute); err != nil {
		return nil, err
	}
	return router.CallMethod(ctx, builders.Peers, group,
		gcpb.NewFilterBuilderClient, gcpb.FilterBuilderClient.BuildFilters, request)
}

// Config holds the dependencies of a Service.
type Config struct {
	Groups  replication.Groups
	Control *control.State
	State   *State
	// ClusterID is sent with each filter.
	ClusterID ids.ClusterID
	// SynchronizeControl returns once Control and its modules reflect every command
	// that was acknowledged before the call.
	SynchronizeControl func(ctx context.Context) error
	// AllowsCollection is auditstate.State.AllowsGarbageCollection.
	AllowsCollection func(alias ids.NodeAlias) bool
	// WaitForOpenRounds is auditstate.State.WaitForOpenRounds.
	WaitForOpenRounds func(context.Context) (hasChallenge func(ids.NodeAlias) bool)
	Builders          Builders
	// ListMembers returns the coordinators, each of which has gc.cpu_budget.
	ListMembers func() []replication.Member
	// SpoolDirectory is on a disk with room for the filters of the shards that this coordinator leads.
	SpoolDirectory string
	Logger         *slog.Logger
}

// Service schedules cycles on the control leader, builds filters on shard leaders,
// and serves the filters that this coordinator has built.
type Service struct {
	gcpb.UnimplementedFilterBuilderServer
	gcpb.UnimplementedGarbageAdminServer
	nodepb.UnimplementedFilterServiceServer

	config Config
	// spools is indexed by shard. Only a complete pass enters it.
	spools []atomic.Pointer[spool]
	// buildLock admits one pass, which keeps the process within gc.memory_budget.
	buildLock, cycleLock, sendMemory *semaphore.Weighted
	isCycleRunning                   atomic.Bool
	// fetchingNodes has the aliases with a fetch in progress.
	fetchingNodes sync.Map
}

// NewService returns a service, which needs both Register and Run.
func NewService(config Config) *Service {
	return &Service{
		config:     config,
		spools:     make([]atomic.Pointer[spool], config.Groups.GetShardCount()),
		buildLock:  semaphore.NewWeighted(1),
		cycleLock:  semaphore.NewWeighted(1),
		sendMemory: semaphore.NewWeighted(sendMemoryLimit),
	}
}

// Register adds the services. Their .proto files say which roles may call each.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	gcpb.RegisterFilterBuilderServer(registrar, service)
	gcpb.RegisterGarbageAdminServer(registrar, service)
	nodepb.RegisterFilterServiceServer(registrar, service)
}

// Run schedules cycles and frees replaced filters until ctx is canceled.
func (service *Service) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() {
		service.getControlGroup().RunWhileLeader(ctx, func(leaderContext context.Context) {
			poll.RunAtEachTick(leaderContext, scheduleCheckInterval, func() { service.runCycleIfDue(leaderContext) })
		})
	})
	poll.RunAtEachTick(ctx, scheduleCheckInterval, service.dropOutdatedSpools)
	loops.Wait()
	service.dropAllSpools()
	return nil
}

func (service *Service) getControlGroup() replication.Group {
	return service.config.Groups.GetGroup(ids.ControlGroup)
}
