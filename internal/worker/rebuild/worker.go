// Package rebuild is the worker side of repair. A Worker leases batches of segments,
// reads 29 pieces of each with one call per source, rebuilds the missing pieces,
// stores them with one call per target, and commits the slot changes per shard.
//
// The order of the durable steps makes a crash at any point safe: pieces are stored
// before they are committed, and garbage collection removes those that never are.
package rebuild

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// DefaultMemoryLimit fits two rebuilds of the largest segment at the lowest
	// health, and leaves half of 1 GiB to buffer pools and the garbage collector.
	DefaultMemoryLimit = 448 << 20
	// A batch is about 1,000 segments of 29 KiB.
	maxBatchSegments = 4096
	maxBatchBytes    = 64 << 20
	// maxActiveBatches keeps the nodes, the cores and the log busy at the same time.
	maxActiveBatches = 16
	// leaseLoopCount batches are leased at the same time, because one takes two round
	// trips and a linearizable read. Under a bandwidth limit one is enough.
	leaseLoopCount = 4
	// cappedBatchSpan is the size of a batch under a bandwidth limit, as time at
	// the limit. Work that is leased further ahead would weaken the order.
	cappedBatchSpan = 250 * time.Millisecond
	// backlogPollInterval is short against cappedBatchSpan.
	backlogPollInterval = 20 * time.Millisecond
	// errorDelay follows a failed request for work.
	errorDelay = 500 * time.Millisecond
)

// Config holds the dependencies of a Worker.
type Config struct {
	Coordinator Coordinator
	Fleet       fleet.Source
	Pool        *piecerpc.Pool
	Keys        *order.Keyring
	// GetControlTime returns an estimate of the control group's time, for order expiry.
	GetControlTime func() clustertime.Time
	// ReportSuspect receives failed reads, which are reasons to challenge a node. It
	// is called concurrently and must not block.
	ReportSuspect func(ids.NodeAlias, ids.PieceID)
	// MemoryLimit bounds the piece bytes in memory. 0 is DefaultMemoryLimit.
	MemoryLimit int64
	Logger      *slog.Logger
}

// Worker executes repairs and moves. Any number of workers may run.
type Worker struct {
	Config
	pacer *bandwidth.Pacer
	// putWindow applies to repair that is not urgent.
	putWindow *bandwidth.PutWindow
	memory    *semaphore.Weighted
	leases    leaseRegistry
	avoided   avoidList
	// sourceSeed is random, so that workers prefer different nodes.
	sourceSeed uint32
	// urgentCores and backgroundCores bound the goroutines that code and hash.
	// Repair that is not urgent leaves half of the cores to other work.
	urgentCores, backgroundCores chan struct{}
}

// NewWorker returns a Worker that does nothing until Run.
func NewWorker(config Config) *Worker {
	if config.MemoryLimit == 0 {
		config.MemoryLimit = DefaultMemoryLimit
	}
	coreCount := runtime.GOMAXPROCS(0)
	worker := &Worker{
		Config:          config,
		putWindow:       bandwidth.NewPutWindow(),
		memory:          semaphore.NewWeighted(config.MemoryLimit),
		sourceSeed:      rand.Uint32(),
		urgentCores:     make(chan struct{}, coreCount),
		backgroundCores: make(chan struct{}, (coreCount+1)/2),
	}
	worker.pacer = bandwidth.NewPacer(worker.getBandwidthLimit, worker.leaseBytes)
	return worker
}

// Run works until ctx is canceled.
func (worker *Worker) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { worker.pacer.Run(ctx) })
	tasks.Go(func() { worker.renewLeases(ctx) })
	activeBatches := semaphore.NewWeighted(maxActiveBatches)
	for index := range leaseLoopCount {
		tasks.Go(func() { worker.runLeaseLoop(ctx, index == 0, activeBatches, &tasks) })
	}
	return nil
}

// runLeaseLoop leases batches and starts them on tasks, until ctx is canceled.
func (worker *Worker) runLeaseLoop(ctx context.Context, runsUnderLimit bool, activeBatches *semaphore.Weighted, tasks *sync.WaitGroup) {
	for (runsUnderLimit || worker.waitUntilUnlimited(ctx)) && activeBatches.Acquire(ctx, 1) == nil {
		next, err := worker.leaseBatch(ctx)
		if err != nil && ctx.Err() == nil {
			worker.Logger.Warn("cannot lease repair work", "error", err)
			_ = poll.SleepFor(ctx, errorDelay)
		}
		if next == nil {
			activeBatches.Release(1)
			continue
		}
		started := make(chan struct{})
		tasks.Go(func() {
			defer activeBatches.Release(1)
			next.run(sync.OnceFunc(func() { close(started) }))
		})
		// At most one batch of each loop waits for memory, so other workers can take the rest.
		<-started
		worker.waitForBandwidth(ctx)
	}
}

// waitUntilUnlimited reports whether there is no bandwidth limit before ctx ends.
func (worker *Worker) waitUntilUnlimited(ctx context.Context) bool {
	for {
		view, viewChanged := worker.Fleet.GetView()
		if settings.RepairBandwidthLimit.Get(view.Settings) == 0 {
			return true
		}
		select {
		case <-viewChanged:
		case <-ctx.Done():
			return false
		}
	}
}

// waitForBandwidth returns when less than one batch waits for byte leases.
func (worker *Worker) waitForBandwidth(ctx context.Context) {
	for worker.getBandwidthLimit() != 0 && poll.SleepFor(ctx, backlogPollInterval) == nil {
		if worker.pacer.GetBacklog()+worker.putWindow.GetBacklog() <= worker.getBatchByteLimit() {
			return
		}
	}
}

func (worker *Worker) getBandwidthLimit() int64 {
	view, _ := worker.Fleet.GetView()
	return settings.RepairBandwidthLimit.Get(view.Settings)
}

func (worker *Worker) getBatchByteLimit() int64 {
	byteLimit := min(maxBatchBytes, worker.MemoryLimit/4)
	if limit := worker.getBandwidthLimit(); limit != 0 {
		return min(byteLimit, int64(float64(limit)*cappedBatchSpan.Seconds()))
	}
	return byteLimit
}

func (worker *Worker) leaseBytes(ctx context.Context, byteCount int64) (time.Time, error) {
	sentAt := time.Now()
	response, err := worker.Coordinator.LeaseBytes(ctx, &repairpb.LeaseBytesRequest{ByteCount: uint64(byteCount)})
	return sentAt.Add(time.Duration(response.GetValidForUs()) * time.Microsecond), err
}
