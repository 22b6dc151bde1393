package fitness

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	reportInterval = time.Second
	reportTimeout  = 2 * time.Second
	// jobDecay is the weight that past jobs keep after each reportInterval: a half-life of 14 s.
	jobDecay = 0.95
	// minJobSamples keeps one unlucky batch of large segments from suspending a worker.
	minJobSamples = 4
)

var workShareGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "nimbara_worker_work_share",
	Help: "Part of its capacity that the worker uses for repair: 0 while it is suspended, 1 normally.",
}, []string{"worker"})

var unreachableShardsGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "nimbara_worker_unreachable_shards",
	Help: "Shards whose leaders do not answer the worker's requests for repair work.",
})

// Config holds the dependencies of a Monitor.
type Config struct {
	WorkerName string
	Fleet      fleet.Source
	// PoolConfig is that of the worker's transfers, so that probes take the same route. Its ReceivedSize, if any,
	// counts only those transfers.
	PoolConfig   piecerpc.PoolConfig
	Coordinators *router.Router
	Logger       *slog.Logger
}

// Monitor measures one worker and compares it with its peers. It is safe for concurrent use.
type Monitor struct {
	config     Config
	instanceID uint64

	mutex     sync.Mutex
	breaker   circuitBreaker
	workShare float64
	reachable float64
	// These counts decay by jobDecay.
	succeededJobs, failedJobs float64
	lastSuccessAt             time.Time
	unanswered                unansweredJobs
}

// NewMonitor returns a Monitor with a work share of 1.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, instanceID: rand.Uint64(), workShare: 1, reachable: 1}
}

// RepairStatus has the parts of a report that do not depend on the Monitor.
type RepairStatus interface {
	GetBottleneck() repairpb.Bottleneck
	GetSpoolProblem() string
	GetUnreachableShardCount() int
}

// Run probes nodes and exchanges reports until ctx is canceled.
func (monitor *Monitor) Run(ctx context.Context, repair RepairStatus) error {
	var probers sync.WaitGroup
	defer probers.Wait()
	probers.Go(func() { monitor.runProbes(ctx) })
	probers.Go(func() {
		poll.RunAtEachTick(ctx, reportInterval, func() { monitor.attributeUnansweredJobs(ctx, monitor.countReachableByLeader) })
	})
	var bestPeer *repairpb.WorkerScores
	poll.RunNowAndAtEachTick(ctx, reportInterval, func() {
		callContext, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		report := monitor.updateWorkShare(bestPeer, time.Now())
		report.Bottleneck = repair.GetBottleneck()
		report.SpoolProblem = repair.GetSpoolProblem()
		report.UnreachableShardCount = uint32(repair.GetUnreachableShardCount())
		unreachableShardsGauge.Set(float64(report.UnreachableShardCount))
		response, err := router.CallMethod(callContext, monitor.config.Coordinators, ids.ControlGroup,
			repairpb.NewWorkerServiceClient, repairpb.WorkerServiceClient.ReportWorker, report)
		if err != nil {
			monitor.config.Logger.Debug("cannot report the worker's state", "error", err)
			return
		}
		bestPeer = response.BestPeerScores
	})
	return nil
}

// RecordJobs counts jobs that stored a piece, and jobs that another worker took over.
func (monitor *Monitor) RecordJobs(succeededCount, failedCount int) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.succeededJobs += float64(succeededCount)
	monitor.failedJobs += float64(failedCount)
	if succeededCount > 0 {
		monitor.lastSuccessAt = time.Now()
	}
}

// GetWorkShare returns the part of its capacity that the worker may use, from 0 to 1.
func (monitor *Monitor) GetWorkShare() float64 {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.workShare
}

// CheckReady returns the cause of the current suspension, or nil.
func (monitor *Monitor) CheckReady() error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.workShare > 0 {
		return nil
	}
	return errors.New("the worker takes no repair work, because " + monitor.breaker.problem)
}

// updateWorkShare returns the report of the new state.
func (monitor *Monitor) updateWorkShare(bestPeer *repairpb.WorkerScores, now time.Time) *repairpb.WorkerReport {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	jobCount := monitor.succeededJobs + monitor.failedJobs
	observation := observation{
		own:           scores{reachable: monitor.reachable},
		hasJobSamples: jobCount >= minJobSamples,
		bestPeer:      scores{reachable: bestPeer.GetReachableFraction(), success: bestPeer.GetSuccessFraction()},
	}
	if observation.hasJobSamples {
		observation.own.success = monitor.succeededJobs / jobCount
	}
	previousShare := monitor.workShare
	monitor.workShare = monitor.breaker.applyObservation(observation, now)
	workShareGauge.WithLabelValues(monitor.config.WorkerName).Set(monitor.workShare)
	if previousShare > 0 && monitor.workShare == 0 {
		monitor.config.Logger.Error("repair is suspended on this worker", "problem", monitor.breaker.problem)
	} else if previousShare == 0 && monitor.workShare > 0 {
		monitor.config.Logger.Info("repair resumes on this worker", "work_share", monitor.workShare)
	}

	decay := jobDecay
	if monitor.workShare == 0 {
		decay = 0 // Only the jobs after the suspension can show whether the problem remains.
	}
	monitor.succeededJobs *= decay
	monitor.failedJobs *= decay
	return &repairpb.WorkerReport{
		Name:       monitor.config.WorkerName,
		InstanceId: monitor.instanceID,
		Scores: &repairpb.WorkerScores{
			ReachableFraction: observation.own.reachable,
			SuccessFraction:   observation.own.success,
		},
		WorkShare: monitor.workShare,
		Problem:   monitor.breaker.problem,
	}
}
