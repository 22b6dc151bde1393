package coordinatorbench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/dataset"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxNodesPerProcess stays below a descriptor limit of 16,384.
	maxNodesPerProcess = 10_000
	// failoverDuration covers the election, the backlog and the reconnection of the nodes.
	failoverDuration = 10 * time.Second
	lostRegionName   = "nodes-0"
)

// faultPhaseNames is in the order of execution.
var faultPhaseNames = []string{"gc", "failover", "region_loss"}

// LocalOptions configures RunLocal.
type LocalOptions struct {
	// Plan.Addresses is ignored.
	Plan
	CoordinatorCount int
	Rates
	// Duration is the length of the measurement without faults.
	Duration time.Duration
	// SkipFaults ends the run after that measurement.
	SkipFaults bool
	// FaultPhases, if not empty, selects the measurements that follow it from faultPhaseNames.
	FaultPhases []string
	// BinaryDirectory holds nimbara and nimbara-lab.
	BinaryDirectory string
	ParentDirectory string
	KeepDirectory   bool
	Logger          *slog.Logger
}

// Result is the report of RunLocal. Its embedded TrafficResult is that without faults.
type Result struct {
	NodeCount    int     `json:"simulated_nodes"`
	SegmentCount int     `json:"segments"`
	LoadSeconds  float64 `json:"load_seconds"`
	JoinSeconds  float64 `json:"join_seconds"`
	TrafficResult
	ScanResult
	QueueResult
	CollectionResult
	// FailoverSeconds is the longest upload while the control leader's process is killed.
	FailoverSeconds float64 `json:"failover_seconds"`
	// CatchUpSeconds is the time from its restart with an empty disk until it votes in every group.
	CatchUpSeconds float64 `json:"catch_up_seconds"`
	// LeasesAfterFailover counts from the kill of a shard's leader, after the loss of region 0.
	LeasesAfterFailover []LeaseStep `json:"leases_after_failover"`
	// MaxRSSBytes is the highest peak resident memory of a coordinator process.
	MaxRSSBytes int64 `json:"max_rss_bytes"`
	// TrafficByPhase is the same traffic during each later measurement.
	TrafficByPhase map[string]TrafficResult `json:"traffic_by_phase"`
}

type localRun struct {
	LocalOptions
	processes *processSet
	session   *Session
	result    Result
}

// RunLocal runs every step on this machine, with one process per coordinator.
func RunLocal(ctx context.Context, options LocalOptions) (Result, error) {
	if options.CoordinatorCount < 3 || options.ReplicaCount < 3 {
		return Result{}, fmt.Errorf("%d coordinators with %d replicas cannot fail over, expected at least 3 of each",
			options.CoordinatorCount, options.ReplicaCount)
	}
	for _, name := range options.FaultPhases {
		if !slices.Contains(faultPhaseNames, name) {
			return Result{}, fmt.Errorf("--phases has %q, expected some of %q", name, faultPhaseNames)
		}
	}
	directory, err := os.MkdirTemp(options.ParentDirectory, "nimbara-coordinator-")
	if err != nil {
		return Result{}, err
	}
	if !options.KeepDirectory {
		defer os.RemoveAll(directory)
	}
	run := &localRun{
		LocalOptions: options,
		processes:    &processSet{options.BinaryDirectory, directory, map[string]*exec.Cmd{}},
	}
	run.result = Result{
		NodeCount:      options.NodeCount,
		SegmentCount:   options.SegmentCount,
		TrafficByPhase: map[string]TrafficResult{},
	}
	defer run.processes.killAll()
	deployment, err := run.loadDeployment(ctx, directory)
	if err != nil {
		return Result{}, err
	}
	for index := range deployment.Addresses {
		if err := run.startCoordinator(deployment, index); err != nil {
			return Result{}, err
		}
	}
	if run.session, err = deployment.Connect(ctx, options.Logger); err != nil {
		return Result{}, err
	}
	defer run.session.Close()
	steps := []func(context.Context) error{run.joinNodes, run.measureSteadyState}
	for index, step := range []func(context.Context) error{run.measureCollection, run.measureFailover, run.measureRegionLoss} {
		isSelected := len(options.FaultPhases) == 0 || slices.Contains(options.FaultPhases, faultPhaseNames[index])
		if isSelected && !options.SkipFaults {
			steps = append(steps, step)
		}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return Result{}, err
		}
	}
	for index := range deployment.Addresses {
		run.killCoordinator(index)
	}
	return run.result, nil
}

func (run *localRun) loadDeployment(ctx context.Context, directory string) (*Deployment, error) {
	run.Addresses = nil
	for range run.CoordinatorCount {
		address, err := allocateAddress()
		if err != nil {
			return nil, err
		}
		run.Addresses = append(run.Addresses, address)
	}
	if err := Prepare(directory, run.Plan); err != nil {
		return nil, err
	}
	deployment, err := OpenDeployment(directory)
	if err != nil {
		return nil, err
	}
	run.Logger.Info("loading the replicas", "directory", directory, "coordinators", run.Addresses)
	start := time.Now()
	loads, ctx := errgroup.WithContext(ctx)
	for index := range run.Addresses {
		loads.Go(func() error { return deployment.LoadCoordinator(ctx, index) })
	}
	err = loads.Wait()
	run.result.LoadSeconds = time.Since(start).Seconds()
	return deployment, err
}

func (run *localRun) startCoordinator(deployment *Deployment, index int) error {
	name := getCoordinatorName(index)
	return run.processes.startProcess(name, "nimbara", "coordinator", "--config", deployment.getConfigPath(name))
}

func (run *localRun) killCoordinator(index int) {
	run.result.MaxRSSBytes = max(run.result.MaxRSSBytes, run.processes.killProcess(getCoordinatorName(index)))
}

// joinNodes gives region 0 a process of its own, which measureRegionLoss freezes.
func (run *localRun) joinNodes(ctx context.Context) error {
	if err := run.session.WaitForReplicas(ctx); err != nil {
		return err
	}
	run.Logger.Info("joining the nodes")
	start := time.Now()
	for first, count := 0, run.GetRegionStart(1); first < run.NodeCount; first, count = first+count, min(maxNodesPerProcess, run.NodeCount-first-count) {
		err := run.processes.startProcess(fmt.Sprintf("nodes-%d", first), "nimbara-lab", "coordinator", "nodes",
			"--dir", run.session.Directory, "--first", strconv.Itoa(first), "--count", strconv.Itoa(count))
		if err != nil {
			return err
		}
	}
	err := run.session.WaitForNodes(ctx, run.NodeCount)
	run.result.JoinSeconds = time.Since(start).Seconds()
	return err
}

func (run *localRun) measureSteadyState(ctx context.Context) (err error) {
	run.Logger.Info("measuring scans")
	if run.result.ScanResult, err = run.session.MeasureScans(ctx); err != nil {
		return err
	}
	run.Logger.Info("measuring traffic")
	run.result.TrafficResult, err = run.session.MeasureTraffic(ctx, run.Rates, func(ctx context.Context) error {
		return poll.SleepFor(ctx, run.Duration)
	})
	return err
}

func (run *localRun) measureUnderTraffic(
	ctx context.Context, phase string, action func(context.Context) error,
) (err error) {
	run.Logger.Info("measuring under traffic", "phase", phase)
	if run.result.TrafficByPhase[phase], err = run.session.MeasureTraffic(ctx, run.Rates, action); err != nil {
		return fmt.Errorf("phase %s: %w", phase, err)
	}
	return nil
}

func (run *localRun) measureCollection(ctx context.Context) error {
	return run.measureUnderTraffic(ctx, "gc", func(ctx context.Context) (err error) {
		run.result.CollectionResult, err = run.session.MeasureCollection(ctx)
		return err
	})
}

func (run *localRun) measureFailover(ctx context.Context) error {
	var leaderIndex int
	err := run.measureUnderTraffic(ctx, "failover", func(ctx context.Context) (err error) {
		// The delay includes the operations that are in progress at the kill.
		err = poll.SleepFor(ctx, time.Second)
		if err == nil {
			leaderIndex, err = run.session.findLeader(ctx, ids.ControlGroup)
		}
		if err != nil {
			return err
		}
		run.killCoordinator(leaderIndex)
		return poll.SleepFor(ctx, failoverDuration)
	})
	run.result.FailoverSeconds = run.result.TrafficByPhase["failover"].MaxUploadMilliseconds / 1000
	if err != nil {
		return err
	}
	if err := os.RemoveAll(run.session.getDataDirectory(getCoordinatorName(leaderIndex))); err != nil {
		return err
	}
	return run.measureUnderTraffic(ctx, "catch_up", func(ctx context.Context) error {
		start := time.Now()
		if err := run.startCoordinator(run.session.Deployment, leaderIndex); err != nil {
			return err
		}
		err := run.session.WaitForReplicas(ctx)
		run.result.CatchUpSeconds = time.Since(start).Seconds()
		return err
	})
}

func (run *localRun) measureRegionLoss(ctx context.Context) error {
	loss, err := run.session.ComputeLoss()
	if err != nil {
		return err
	}
	err = run.measureUnderTraffic(ctx, "region_loss", func(ctx context.Context) (err error) {
		if err := run.processes.running[lostRegionName].Process.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		run.result.QueueResult, err = run.session.MeasureQueue(ctx, loss)
		return err
	})
	if err != nil || loss.InjuredCount == 0 {
		return err
	}
	return run.measureLeasesAfterFailover(ctx, loss)
}

// measureLeasesAfterFailover kills the leader of the shard with the lowest health.
func (run *localRun) measureLeasesAfterFailover(ctx context.Context, loss dataset.Loss) error {
	lowestHealth := slices.Min(loss.LowestHealth)
	shard := ids.ShardID(slices.Index(loss.LowestHealth, lowestHealth))
	worker, err := run.session.connectWorker(ctx)
	if err != nil {
		return err
	}
	defer worker.Close()
	leaderIndex, err := run.session.findLeader(ctx, shard.Group())
	if err != nil {
		return err
	}
	killedAt := time.Now()
	run.killCoordinator(leaderIndex)
	run.result.LeasesAfterFailover, err = run.session.measureLeases(ctx, worker, killedAt, lowestHealth, []ids.ShardID{shard})
	return errors.Join(err, run.startCoordinator(run.session.Deployment, leaderIndex))
}

// findBinaryDirectory returns the directory of this program, which must also hold nimbara.
func findBinaryDirectory() (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	directory := filepath.Dir(executable)
	if _, err := os.Stat(filepath.Join(directory, "nimbara")); err != nil {
		return "", errors.Join(fmt.Errorf("the program nimbara must be in %s", directory), err)
	}
	return directory, nil
}
