package gc

import (
	"context"
	"errors"
	"strings"
	"time"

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
	// deliveryCostPerNode estimates the coordinator CPU time of one node's fetch: a TLS
	// handshake and a stream with each of up to five coordinators.
	deliveryCostPerNode = 4 * time.Millisecond
)

// getNextCycleTime returns the control time at which the cycle after last is due. last may be nil.
func getNextCycleTime(last *gcpb.Cycle, values settings.Values) clustertime.Time {
	interval := settings.GCInterval.Get(values)
	var buildCost, deliveryCost time.Duration
	for _, pass := range last.GetPasses() {
		buildCost += time.Duration(pass.DurationNanos)
		deliveryCost = max(deliveryCost, time.Duration(pass.FilterCount)*deliveryCostPerNode)
		if pass.Error != "" {
			interval = min(interval, failureRetryInterval)
		}
	}
	budgetInterval := time.Duration(float64(buildCost+deliveryCost) / settings.GCCPUBudget.Get(values))
	return clustertime.Time(last.GetCompletedAt()).Add(max(interval, budgetInterval))
}

func (service *Service) runCycleIfDue(ctx context.Context) {
	if !service.cycleLock.TryAcquire(1) {
		return
	}
	defer service.cycleLock.Release(1)
	view, _ := service.config.Control.GetView()
	if settings.GCPaused.Get(view.Settings) ||
		service.getControlGroup().GetTime() < getNextCycleTime(service.config.State.lastCycle.Load(), view.Settings) {
		return
	}
	if err := service.runPasses(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, ErrPaused) {
		service.config.Logger.Warn("garbage collection cycle was not recorded", "error", err)
	}
}

// runPasses runs one pass at a time, so a cycle takes one core of the cluster, and
// announces all filters together, so each node fetches once. The caller holds cycleLock.
func (service *Service) runPasses(ctx context.Context) error {
	service.isCycleRunning.Store(true)
	defer service.isCycleRunning.Store(false)
	cycle := &gcpb.Cycle{}
	for index := range service.spools {
		passContext, cancel := context.WithTimeout(ctx, passTimeout)
		pass, err := service.config.Build(passContext, ids.ShardID(index))
		cancel()
		if ctx.Err() != nil || errors.Is(err, ErrPaused) {
			return errors.Join(ctx.Err(), err)
		}
		if err != nil {
			service.config.Logger.Error("garbage collection pass failed and sends no filter",
				"shard", index, "error", err)
			pass = &gcpb.Pass{Error: strings.ToValidUTF8(err.Error(), "?")}
		}
		cycle.Passes = append(cycle.Passes, pass)
	}
	_, err := control.Propose(ctx, service.getControlGroup(), control.TagGC, cycle)
	return err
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
	if err := service.runPasses(ctx); err != nil {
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
		nextCycleAt := max(now, getNextCycleTime(status.LastCycle, view.Settings))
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
