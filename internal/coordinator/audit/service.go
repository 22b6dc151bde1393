// Package audit is the coordinator's side of audits. On the control leader it turns
// the schedule into rounds of challenges, leases them to workers and records the
// outcomes. docs/audits.md describes the behavior.
//
// The steps of a challenge are ordered so that a crash between any two is safe:
//
//  1. A shard draws a piece from its sample (package auditshard).
//  2. The challenge is committed as issued (package auditstate).
//  3. The record is read linearizably; an unlisted piece makes the challenge void. That result is committed.
//  4. A worker asks the node (package auditor).
//  5. On a failure the slot is marked lost.
//  6. One entry closes the challenge or turns it into a pending challenge.
//
// A round that does not reach step 6 is leased again, from step 4 if step 3 was committed.
package audit

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// Shards reaches the leaders of the shards. Every call is idempotent.
type Shards interface {
	DrawStripes(context.Context, *auditpb.DrawStripesRequest) (*auditpb.DrawStripesResponse, error)
	GetSampleParts(context.Context, *auditpb.GetSamplePartsRequest) (*auditpb.GetSamplePartsResponse, error)
	CheckPieces(context.Context, *auditpb.CheckPiecesRequest) (*auditpb.CheckPiecesResponse, error)
	MarkPieces(context.Context, *auditpb.MarkPiecesRequest) (*auditpb.MarkPiecesResponse, error)
	// FetchUsage returns what each node holds, indexed by shard. A shard that did not
	// answer has nil.
	FetchUsage(context.Context) ([]*repairpb.NodeUsage, error)
}

// Config holds the dependencies of a Service.
type Config struct {
	Groups  replication.Groups
	Control *control.State
	// State is the module that auditstate.Register added to Control.
	State    *auditstate.State
	Shards   Shards
	Fallback Fallback
	// Keys signs the orders of piece challenges.
	Keys *order.Keyring
	// RecordTraffic, if set, must succeed before a service report is acknowledged.
	RecordTraffic func(context.Context, *ledgerpb.RecordTraffic) error
	// Router forwards scrub reports to the control leader.
	Router *router.Router
	Logger *slog.Logger
}

// Service implements the audit services of the control leader, and the entry points
// that other components of any coordinator call.
type Service struct {
	auditpb.UnimplementedAuditWorkServer
	auditpb.UnimplementedAuditSuspectsServer
	auditpb.UnimplementedAuditScrubServer
	auditpb.UnimplementedAuditAdminServer
	auditpb.UnimplementedServiceReportsServer

	config   Config
	group    replication.Group
	proposer auditstate.Proposer
	// term is nil unless this coordinator leads the control group.
	term atomic.Pointer[term]
}

// term is the soft state of one term of leadership.
type term struct {
	startTime      clustertime.Time
	startMonotonic time.Time
	usage          atomic.Pointer[usageTable]
	fallbackQueue  chan []fallbackAttempt

	// mutex guards the remaining fields. It is not held during I/O.
	mutex   sync.Mutex
	planner *schedule.Planner
	drawer  shardDrawer
	breaker schedule.CircuitBreaker
	// roundExpiries has the time at which each issued round is leased again.
	roundExpiries map[auditstate.RoundID]clustertime.Time
	// repeatLeases has the nodes whose retries or rechecks are leased.
	repeatLeases    map[ids.NodeAlias]repeatLease
	fallbackResults map[fallbackKey]fallbackResult
	suspects        suspectQueue
	lastLeaseAt     clustertime.Time
	workers         *workerSet
	// auditableSince has the nodes that are online and hold pieces.
	auditableSince map[ids.NodeAlias]clustertime.Time

	scores            *servicescore.Tracker
	intervalStartedAt clustertime.Time
	lastReports       map[reporterProcess]lastReport
}

type repeatLease struct {
	worker string
	expiry clustertime.Time
}

func newTerm(now clustertime.Time) *term {
	scores := servicescore.NewTracker(sample.NewSecureRandom(), now)
	current := &term{
		startTime:         now,
		startMonotonic:    time.Now(),
		breaker:           schedule.CircuitBreaker{StartTime: now},
		fallbackQueue:     make(chan []fallbackAttempt, fallbackQueueLength),
		planner:           schedule.NewPlanner(sample.NewSecureRandom(), now),
		drawer:            shardDrawer{sample.NewSecureRandom()},
		roundExpiries:     map[auditstate.RoundID]clustertime.Time{},
		repeatLeases:      map[ids.NodeAlias]repeatLease{},
		fallbackResults:   map[fallbackKey]fallbackResult{},
		lastLeaseAt:       now,
		workers:           newWorkerSet(scores),
		auditableSince:    map[ids.NodeAlias]clustertime.Time{},
		scores:            scores,
		intervalStartedAt: now,
		lastReports:       map[reporterProcess]lastReport{},
	}
	current.usage.Store(&usageTable{})
	return current
}

// NewService returns a service that starts with Run.
func NewService(config Config) *Service {
	group := config.Groups.GetGroup(ids.ControlGroup)
	return &Service{config: config, group: group, proposer: auditstate.Proposer{Group: group}}
}

// Register adds the services to registrar.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	auditpb.RegisterAuditWorkServer(registrar, service)
	auditpb.RegisterAuditSuspectsServer(registrar, service)
	auditpb.RegisterAuditScrubServer(registrar, service)
	auditpb.RegisterAuditAdminServer(registrar, service)
	auditpb.RegisterServiceReportsServer(registrar, service)
}

// Run serves audits whenever this coordinator leads the control group, until ctx ends.
func (service *Service) Run(ctx context.Context) error {
	service.group.RunWhileLeader(ctx, func(ctx context.Context) {
		now := service.group.GetTime()
		current := newTerm(now)
		view, _ := service.config.Control.GetView()
		current.scores.LoadCheckpoint(service.config.State.GetServiceCheckpoint(), view.Nodes, now)
		service.term.Store(current)
		defer service.term.Store(nil)
		var loops sync.WaitGroup
		loops.Go(func() { service.refreshUsage(ctx, current) })
		loops.Go(func() { service.monitorStatus(ctx, current) })
		loops.Go(func() { service.runServiceIntervals(ctx, current) })
		loops.Go(func() { service.runSamples(ctx) })
		for range fallbackConcurrency {
			loops.Go(func() { service.runFallbackAttempts(ctx, current) })
		}
		loops.Wait()
	})
	return nil
}

// runServiceIntervals replicates the service scores until ctx ends.
func (service *Service) runServiceIntervals(ctx context.Context, current *term) {
	// This is the smallest service.interval.
	const tickInterval = 100 * time.Millisecond
	poll.RunAtEachTick(ctx, tickInterval, func() {
		err := service.closeInterval(ctx, current)
		if err != nil && ctx.Err() == nil {
			service.config.Logger.Warn("service scores were not replicated", "error", err)
		}
	})
}

// getBreakerState requires current.mutex.
func (service *Service) getBreakerState(current *term, policy *reputation.Policy) schedule.BreakerState {
	view, _ := service.config.Control.GetView()
	usage := current.usage.Load()
	return current.breaker.GetState(policy, view.Nodes.AllNodes(), func(node *fleet.Node) schedule.Node {
		pieceCount := usage.getPieceCount(node.Alias)
		// A new leader has no piece counts yet, and would otherwise count only the failing nodes.
		if len(usage.weights) == 0 {
			pieceCount = 1
		}
		record := service.config.State.GetReputation(node.Alias)
		return schedule.Node{Alias: node.Alias, Facts: node.Facts, Reputation: record, PieceCount: pieceCount}
	}, service.getTime(current))
}

func (service *Service) getTerm() (*term, error) {
	if err := service.group.CheckLeader(); err != nil {
		return nil, err
	}
	if current := service.term.Load(); current != nil {
		return current, nil
	}
	return nil, fmt.Errorf("audit scheduling is starting: %w", rpcerror.ErrUnavailable)
}

// getTime returns the control time, interpolated between log entries.
func (service *Service) getTime(current *term) clustertime.Time {
	return max(service.group.GetTime(), current.startTime.Add(time.Since(current.startMonotonic)))
}

func (service *Service) getPolicy() (policy *reputation.Policy, isPaused bool) {
	view, _ := service.config.Control.GetView()
	policy = reputation.NewPolicy(view.Settings)
	policy.FeatureVersion = service.group.GetFeatureVersion()
	return policy, settings.AuditPaused.Get(view.Settings)
}

// callShards runs call concurrently for each request and returns the errors by shard.
func callShards[Request any](requests map[ids.ShardID]Request, call func(Request) error) map[ids.ShardID]error {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	failures := map[ids.ShardID]error{}
	for shard, request := range requests {
		calls.Go(func() {
			if err := call(request); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[shard] = fmt.Errorf("shard %d: %w", shard, err)
			}
		})
	}
	calls.Wait()
	return failures
}
