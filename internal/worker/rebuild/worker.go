// Package rebuild is the worker side of repair. A Worker leases batches of segments, and passes each through two stages.
// A job reads 29 pieces, and ends when it has rebuilt and verified the missing ones. The delivery then stores those
// pending pieces, lowest health first, and commits the slot changes per shard. Package transfer schedules the reads and
// the writes.
//
// No slow write holds memory that a job waits for: those have their own part of the budget, and the other pending pieces
// move to a spool file. Those of urgent segments also get checkpoints, which outlast a restart.
// journal/repair-delivery.md has the design.
//
// The order of the durable steps makes a crash at any point safe: pieces are stored
// before they are committed, and garbage collection removes those that never are.
package rebuild

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/worker/checkpoint"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// MinTransferCount is the transfer.SchedulerConfig.MinTransferCount of a worker. On a link of 10 Mbit/s, each of as many
// urgent writes still has several times the rate below which it times out.
const MinTransferCount = 64

// Fitness decides how much work a Worker takes, from the results of its jobs.
type Fitness interface {
	// GetWorkShare returns the part of its capacity that the worker may use. At 0 it is suspended.
	GetWorkShare() float64
	// RecordJobs counts jobs that stored a piece, and jobs that another worker took over.
	RecordJobs(succeededCount, failedCount int)
	// RecordUnansweredJob counts a job that failed for lack of answers. node is one that did not answer.
	RecordUnansweredJob(node ids.NodeAlias)
}

// Config holds the dependencies of a Worker.
type Config struct {
	Coordinator Coordinator
	Fleet       fleet.Source
	Transfers   *transfer.Scheduler
	Fitness     Fitness
	// ReportSuspect receives failed reads, which are reasons to challenge a node. It
	// is called concurrently and must not block.
	ReportSuspect func(ids.NodeAlias, ids.PieceID)
	// AreProcessorsSaturated is that of package processlimit outside tests.
	AreProcessorsSaturated func() bool
	// MemoryBudget bounds the piece bytes in memory.
	MemoryBudget int64
	// Spool holds the pending pieces that MemoryBudget has no room for.
	Spool Spool
	// Checkpoints keeps pending pieces of urgent segments for the next process.
	Checkpoints *checkpoint.Directory
	Logger      *slog.Logger
}

// Worker executes repairs and moves. Any number of workers may run.
type Worker struct {
	Config
	id       ranking.WorkerID
	pacer    *bandwidth.Pacer
	load     *loadLimiter
	memory   *memoryBudget
	cores    *coreLimiter
	backlogs [workClassCount]backlog
	leases   registry[*lease]
	delivery *delivery
	// isEmergency is from the scheduler's last response. It only sizes the requests, because the scheduler enforces the limit.
	isEmergency atomic.Bool
	// setupDuration is the time from the plan of the last batch until it had requested its ranges.
	setupDuration atomic.Int64
	// isOverloaded is set while the worker is saturated, and its backlog exceeds maxSaturatedBacklog.
	isOverloaded atomic.Bool
	// isStalled is repairpb.RenewLeasesRequest.IsStalled.
	isStalled atomic.Bool
	// isSchedulerUnreachable is set while no load report has been answered for rateLifetime.
	isSchedulerUnreachable atomic.Bool
	// leasingBytes is the lease.plannedBytes of the LeaseSegments calls in progress.
	leasingBytes atomic.Int64
	// goroutines are those that Run waits for.
	goroutines sync.WaitGroup

	// policies replaces Config.Fleet.
	policies     *policyCache
	copyFailures copyFailureTracker
	statistics   statistics

	unreachableShards unreachableShards
	batchSizer        batchSizer
	stalledHolders    stalledHolders
	// connectionSeed is random, so that workers connect to different nodes first.
	connectionSeed uint32
}

// NewWorker returns a Worker that does nothing until Run.
func NewWorker(config Config) *Worker {
	worker := &Worker{
		Config:         config,
		id:             ranking.WorkerID(rand.Uint64()),
		memory:         &memoryBudget{limits: newMemoryLimits(config.MemoryBudget)},
		load:           newLoadLimiter(),
		cores:          newCoreLimiter(runtime.GOMAXPROCS(0)),
		connectionSeed: rand.Uint32(),
	}
	worker.policies = newPolicyCache(config.Fleet, config.Transfers.ListFailingNodes)
	worker.Fleet = worker.policies
	worker.pacer = bandwidth.NewPacer(worker.getBandwidthLimit, worker.leaseBytes)
	worker.delivery = newDelivery(worker)
	return worker
}

// Run works until ctx is canceled.
func (worker *Worker) Run(ctx context.Context) error {
	goroutines := &worker.goroutines
	defer goroutines.Wait()
	goroutines.Go(func() { worker.policies.Run(ctx) })
	goroutines.Go(func() { worker.pacer.Run(ctx) })
	goroutines.Go(func() { worker.reportLoad(ctx) })
	goroutines.Go(func() { worker.delivery.run(ctx) })
	goroutines.Go(func() { worker.renewLeases(ctx) })
	goroutines.Go(func() { worker.publishStatistics(ctx) })
	goroutines.Go(func() { worker.runTakeoverLoop(ctx) })
	goroutines.Go(func() { worker.recoverCheckpoints(ctx) })
	for index := range leaseLoopCount {
		goroutines.Go(func() { worker.runLeaseLoop(ctx, index) })
	}
	return nil
}

// isSuspended reports whether the worker reads nothing and renews no lease. It still delivers the pieces that it has
// rebuilt, because their segments may become unrecoverable before another worker has read them.
func (worker *Worker) isSuspended() bool { return worker.Fitness.GetWorkShare() == 0 }

// isThrottled reports whether the bandwidth limit delays the worker, so that another one would be no faster.
func (worker *Worker) isThrottled() bool {
	return worker.pacer.IsThrottled() && !worker.isSchedulerUnreachable.Load()
}

func (worker *Worker) getBandwidthLimit() int64 {
	view, _ := worker.Fleet.GetView()
	return bandwidth.GetLimit(view.Settings, worker.isEmergency.Load())
}

func (worker *Worker) leaseBytes(ctx context.Context, byteCount int64, extension time.Duration) (time.Time, error) {
	sentAt := time.Now()
	request := &repairpb.LeaseBytesRequest{ByteCount: uint64(byteCount), ExtensionUs: uint64(extension.Microseconds())}
	response, err := worker.Coordinator.LeaseBytes(ctx, request)
	if err == nil {
		worker.isEmergency.Store(response.IsEmergency)
	}
	return sentAt.Add(time.Duration(response.GetValidForUs()) * time.Microsecond), err
}

// ListPreferredSources returns the healthy nodes in the order in which the worker should connect
// to them. If the pool cannot connect to all, reads prefer the connected ones.
func (worker *Worker) ListPreferredSources() []piecerpc.Node {
	view, _ := worker.Fleet.GetView()
	var nodes []*fleet.Node
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsHealthy() {
			nodes = append(nodes, node)
		}
	}
	getPosition := func(node *fleet.Node) uint32 { return (uint32(node.Alias) ^ worker.connectionSeed) * 0x9e3779b1 }
	slices.SortFunc(nodes, func(left, right *fleet.Node) int {
		return cmp.Compare(getPosition(left), getPosition(right))
	})
	sources := make([]piecerpc.Node, len(nodes))
	for index, node := range nodes {
		sources[index] = piecerpc.Node{ID: node.ID, Address: node.Address}
	}
	return sources
}
