// Package worker assembles the process that repairs, audits and probes.
package worker

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/monitoring"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/rpc/challenge"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/reachability"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
	"github.com/nimbara/nimbara/internal/rpc/suspect"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/worker/auditor"
	"github.com/nimbara/nimbara/internal/worker/checkpoint"
	"github.com/nimbara/nimbara/internal/worker/fitness"
	"github.com/nimbara/nimbara/internal/worker/rebuild"
)

const (
	// gcPercent lets the heap reach its limit with 2 collections instead of 7, which
	// would all fall into the first second of a repair.
	gcPercent = 400
	// warmDialsPerSecond opens 15,000 connections in a minute. A worker that dials them when
	// a repair starts makes no progress for seconds, and delays customers at the nodes.
	warmDialsPerSecond = 250
	// warmInterval is the delay after which offline sources are replaced by others.
	warmInterval = 2 * time.Second
	// reservedDescriptors serve the coordinators, the spool and the probes. A worker accepts no customers.
	reservedDescriptors = 1024
	// checkpointDirectoryName is beside the configuration file, because systemd empties a service's temporary directories.
	checkpointDirectoryName = "checkpoints"
)

// Run works until ctx is canceled. It waits for the coordinators without a time limit.
func Run(ctx context.Context, settings *config.Worker, logger *slog.Logger) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	// The heap grows by up to the memory budget in the first seconds of a repair.
	if err := processlimit.RequestHugePages(); err != nil {
		logger.Warn("running without huge pages", "error", err)
	}
	if err := processlimit.CollapseProgramPages(); err != nil {
		logger.Debug("running without huge pages for the program", "error", err)
	}
	poolConfig := piecerpc.PoolConfig{MaxConnections: getConnectionLimit(processlimit.GetDescriptorLimit())}
	return RunWithPool(ctx, settings, poolConfig, logger)
}

// getConnectionLimit returns the number of node connections. Each node without one costs a handshake in most batches.
func getConnectionLimit(descriptorLimit int) int {
	return descriptorLimit - min(reservedDescriptors, descriptorLimit/4)
}

// RunWithPool is Run with a configuration for the connections to the nodes.
func RunWithPool(
	ctx context.Context, settings *config.Worker, poolConfig piecerpc.PoolConfig, logger *slog.Logger,
) error {
	identity, err := pki.GetRoleIdentity(settings.GetCertificate())
	if err != nil {
		return err
	}
	memoryBudget, err := getMemoryBudget(settings)
	if err != nil {
		return err
	}
	spoolDirectory := spillfile.GetDirectory()
	spoolCapacity, err := getSpoolCapacity(spoolDirectory)
	if err != nil {
		logger.Error("running without a spool", "error", err)
	}
	checkpointCapacity, err := getCheckpointCapacity(settings.Directory)
	if err != nil {
		logger.Error("running without checkpoints", "error", err)
	}
	coordinators, err := settings.NewRouter()
	if err != nil {
		return err
	}
	defer coordinators.Close()
	watcher, err := fleetwatch.WaitForFleet(ctx, coordinators, logger)
	if err != nil {
		return err
	}
	poolConfig.ReceivedSize = new(atomic.Int64)
	pool := piecerpc.NewPool(poolConfig)
	defer pool.Close()

	recorder := &servicereport.Recorder{}
	scheduler := transfer.NewScheduler(transfer.SchedulerConfig{
		Pool: pool, Keys: watcher.GetKeyring(), GetControlTime: watcher.GetControlTime, Recorder: recorder,
		MinTransferCount: rebuild.MinTransferCount,
	})
	reporter := servicereport.NewReporter(servicereport.Config{
		Recorder: recorder, Send: servicereport.NewSendFunc(coordinators), Logger: logger,
		ReadPiece: challenge.PieceReader{Scheduler: scheduler}.ReadPiece,
	})
	suspects := suspect.NewReporter(coordinators, logger)
	auditWorker := auditor.NewWorker(auditor.Config{
		Router: coordinators, Fleet: watcher, Scheduler: scheduler, Keys: watcher.GetKeyring(), Logger: logger,
	})
	monitor := fitness.NewMonitor(fitness.Config{
		WorkerName: identity.Name, Fleet: watcher, PoolConfig: poolConfig, Coordinators: coordinators, Logger: logger,
	})
	repairWorker := rebuild.NewWorker(rebuild.Config{
		Coordinator:   rebuild.NewCoordinator(coordinators),
		Fleet:         watcher,
		Transfers:     scheduler,
		Fitness:       monitor,
		ReportSuspect: suspects.ReportPiece,
		MemoryBudget:  memoryBudget,
		Spool:         spillfile.NewSpool(spoolDirectory, spoolCapacity),
		Checkpoints:   checkpoint.NewDirectory(filepath.Join(settings.Directory, checkpointDirectoryName), checkpointCapacity),
		Logger:        logger,

		AreProcessorsSaturated: processlimit.AreProcessorsSaturated,
	})

	group, ctx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{watcher.Run, watcher.RunProbes, suspects.Run, auditWorker.Run, repairWorker.Run} {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error { return monitor.Run(ctx, repairWorker) })
	checkReady := func(ctx context.Context) error { return errors.Join(watcher.Refresh(ctx), monitor.CheckReady()) }
	group.Go(func() error { return monitoring.Serve(ctx, settings.MetricsListen, checkReady) })
	group.Go(func() error {
		processlimit.AdjustMemoryLimit(ctx, memoryBudget+runtimeOverhead, pool.GetConnectionCount)
		return nil
	})
	group.Go(func() error {
		prepareHeap(ctx, memoryBudget, pool.GetConnectionCount)
		return nil
	})
	group.Go(func() error {
		poll.RunNowAndAtEachTick(ctx, warmInterval, func() {
			_ = pool.WarmConnections(
				ctx, repairWorker.ListPreferredSources(), warmDialsPerSecond, nil,
			) // It fails only when ctx ends.
		})
		return nil
	})
	group.Go(func() error {
		reporter.Run(ctx)
		return nil
	})
	group.Go(func() error {
		reachability.ReportLinks(ctx, coordinators, reachability.FailedLinks)
		return nil
	})
	logger.Info("worker started",
		"memory_budget_bytes", memoryBudget, "spool_directory", spoolDirectory, "spool_capacity_bytes", spoolCapacity)
	return group.Wait()
}
