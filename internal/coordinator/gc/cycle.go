package gc

import (
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/gcpb"
)

const (
	// leaderTimeout ends the wait for a shard without a leader, which delays the filters of all others.
	leaderTimeout = 10 * time.Second
	// passTimeout allows for a shard
	// of ten times the design size.
	passTimeout = time.Hour
	// failureRetryInterval replaces a longer gc.interval after a failed pass.
	failureRetryInterval = time.Hour
	// deliveryCostPerNode estimates the CPU time that one node's fetch costs each coordinator: a TLS
	// handshake and a stream.
	deliveryCostPerNode = 800 * time.Microsecond
)

// getNextCycleTime returns the control time at which the cycle after last is due. last may be nil.
func getNextCycleTime(last *gcpb.Cycle, values settings.Values, coordinatorCount int) clustertime.Time {
	interval := settings.GCInterval.Get(values)
	var buildCost, deliveryCost time.Duration
	for _, pass := range last.GetPasses() {
		buildCost += time.Duration(pass.DurationNanos)
		deliveryCost = max(deliveryCost, time.Duration(pass.FilterCount)*deliveryCostPerNode)
		if pass.Error != "" {
			interval = min(interval, failureRetryInterval)
		}
	}
	buildCost /= time.Duration(max(min(coordinatorCount, len(last.GetPasses())), 1))
	budgetInterval := time.Duration(float64(buildCost+deliveryCost) / settings.GCCPUBudget.Get(values))
	return clustertime.Time(last.GetCompletedAt()).Add(max(interval, budgetInterval))
}

func (service *Service) getNextCycleTime(last *gcpb.Cycle, values settings.Values) clustertime.Time {
	return getNextCycleTime(last, values, len(service.config.ListMembers()))
}

func (service *Service) runCycleIfDue(ctx context.Context) {
	if !service.cycleLock.TryAcquire(1) {
		return
	}
	defer service.cycleLock.Release(1)
	view, _ := service.config.Control.GetView()
	if settings.GCPaused.Get(view.Settings) ||
		service.getControlGroup().GetTime() < service.getNextCycleTime(service.config.State.lastCycle.Load(), view.Settings) {
		return
	}
	if err := service.runPasses(ctx, resumeCycle); err != nil && ctx.Err() == nil && !errors.Is(err, ErrPaused) {
		service.config.Logger.Warn("garbage collection cycle was not recorded", "error", err)
	}
}

// cycleStart is the treatment of the passes that an interrupted cycle has completed.
type cycleStart uint8

const (
	resumeCycle cycleStart = iota
	restartCycle
)

// runPasses runs one pass at a time on each coordinator, and announces all filters together, so each node
// fetches once. The caller holds cycleLock.
func (service *Service) runPasses(ctx context.Context, start cycleStart) error {
	service.isCycleRunning.Store(true)
	defer service.isCycleRunning.Store(false)
	leaders, err := service.config.Builders.ListLeaders(ctx)
	if err != nil {
		return err
	}
	shardsByLeader := map[string][]ids.ShardID{}
	for shard := range ids.ShardID(len(service.spools)) {
		leader := leaders[shard.Group()]
		shardsByLeader[leader] = append(shardsByLeader[leader], shard)
	}
	cycle := &gcpb.Cycle{Passes: make([]*gcpb.Pass, len(service.spools))}
	builders, buildContext := errgroup.WithContext(ctx)
	for _, shards := range shardsByLeader {
		builders.Go(func() (err error) {
			for _, shard := range shards {
				request := &gcpb.BuildFiltersRequest{Shard: uint32(shard), MayResume: start == resumeCycle}
				if cycle.Passes[shard], err = service.runPass(buildContext, request); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := builders.Wait(); err != nil {
		return err
	}
	_, err = control.Propose(ctx, service.getControlGroup(), control.TagGC, cycle)
	return err
}

// runPass returns an error only if the cycle must end. It reports any other failure in the pass.
func (service *Service) runPass(ctx context.Context, request *gcpb.BuildFiltersRequest) (*gcpb.Pass, error) {
	passContext, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	pass, err := service.config.Builders.BuildFilters(passContext, request)
	if ctx.Err() != nil || errors.Is(err, ErrPaused) {
		return nil, errors.Join(ctx.Err(), err)
	}
	if err != nil {
		service.config.Logger.Error("garbage collection pass failed and sends no filter",
			"shard", request.Shard, "error", err)
		pass = &gcpb.Pass{Error: strings.ToValidUTF8(err.Error(), "?")}
	}
	return pass, nil
}

// RunCycle implements gcpb.GarbageAdminServer.
func (service *Service) RunCycle(ctx context.Context, _ *gcpb.RunCycleRequest) (*gcpb.Status, error) {
	if err := service.getControlGroup().CheckLeader(); err != nil {
		return nil, err
	}
	if err := service.cycleLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer service.cycleLock.Release(1)
	if err := service.runPasses(ctx, restartCycle); err != nil {
		return nil, err
	}
	return service.GetStatus(ctx, nil)
}

// GetStatus implements gcpb.GarbageAdminServer. Its times are those of the wall clock.
func (service *Service) GetStatus(ctx context.Context, _ *gcpb.GetStatusRequest) (*gcpb.Status, error) {
	status := &gcpb.Status{IsRunning: service.isCycleRunning.Load()}
	return status, service.getControlGroup().Read(ctx, func(_ kv.Reader, now clustertime.Time) error {
		view, _ := service.config.Control.GetView()
		status.LastCycle = service.config.State.lastCycle.Load()
		status.IsPaused = settings.GCPaused.Get(view.Settings)
		nextCycleAt := max(now, service.getNextCycleTime(status.LastCycle, view.Settings))
		status.NextCycleAt = service.config.Control.ToWallTime(int64(nextCycleAt))
		if completedAt := status.LastCycle.GetCompletedAt(); completedAt != 0 {
			status.LastCycle = proto.CloneOf(status.LastCycle)
			status.LastCycle.CompletedAt = service.config.Control.ToWallTime(completedAt)
		}
		for node := range view.Nodes.AllNodes() {
			if !node.Facts.IsFinal() && !service.config.AllowsCollection(node.Alias) {
				status.WithheldNodeCount++
			}
		}
		return nil
	})
}
