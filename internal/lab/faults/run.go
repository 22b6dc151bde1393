// Package faults checks the promises of the system on real processes: it runs clients
// under a seeded fault schedule, records what happens, and checks the record.
// journal/fault-testing.md describes the faults, and the Check constants the checks.
package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/history"
	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/lab/faults/wallclock"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// repairCap is in bytes per second. The preload alone is 11 s of work at this rate.
	repairCap = 1_000_000
	// calmDuration precedes the first fault. The order of repair is checked in it,
	// because a shard without a leader rightly does not delay the others.
	calmDuration = 6 * time.Second
	// queueDelay lets every shard scan the preload and report its queue.
	queueDelay           = 2 * time.Second
	pollInterval         = 500 * time.Millisecond
	linearizationTimeout = time.Minute
)

// clusterSettings compress every cycle of the system into one run.
var clusterSettings = map[string]string{
	"repair.paused":          "true",
	"repair.bandwidth_limit": strconv.Itoa(repairCap),
	// An outage of a dozen nodes causes repair.
	"repair.threshold": "70",
	// Only repair that is not urgent is distinguishable at the nodes, by its priority.
	"repair.urgent_threshold":    strconv.Itoa(ids.MinimumCommitPieces),
	"node.offline_timeout":       "3s",
	"audit.challenges_per_day":   "86400",
	"audit.timeout":              "2s",
	"service.interval":           "1s",
	"service.challenge_interval": "10s",
	"containment.deadline":       "30s",
	"upload.commit_timeout":      "12s",
	"gc.interval":                "4s",
	"gc.trash_retention":         "2s",
	"lifecycle.day":              "2s",
}

// maxDuration keeps the write count below the distance between two size classes.
const maxDuration = 20 * time.Minute

// run is the state of one seed.
type run struct {
	*testbed.Testbed
	options     Options
	plan        plan
	schedule    schedule.Schedule
	environment *environment
	report      *report
	history     history.Recorder
	versions    versionedWorkload
	// gateways has the endpoint of each gateway.
	gateways []string
	nodes    map[ids.NodeAlias]devcluster.Process
	// isDamaged has the cheaters and the nodes that lose their disk at any time in the run.
	isDamaged map[ids.NodeAlias]bool
	shards    []*shardObserver
	audits    *auditObserver
	// preloadedHealth is keyed by segment size.
	preloadedHealth map[int]int
	isRestored      bool
	// expiredVersionID is the version that a lifecycle rule deleted between the backup and the restore, or empty.
	expiredVersionID string
	// wasEmptyWhileUnserving is keyed by cheater name, and covers the latest wait for health.
	wasEmptyWhileUnserving map[string]bool
	// faultsStartedAt and capRemovedAt are trace.GetTime values.
	faultsStartedAt, capRemovedAt time.Duration
	// jumpedEndpoints has, as keys, the URL of each process whose clock has jumped.
	jumpedEndpoints sync.Map

	// mutex guards the remaining fields.
	mutex            sync.Mutex
	writeCount       int
	acknowledgements []acknowledgement
	releases         []release
	outcomes         []callOutcome
	laterWrites      []laterWrite
}

// Run runs one seed. The error reports a failure of the harness; violations are in the
// result. Either keeps the directory of the run.
func Run(ctx context.Context, options Options) (Result, error) {
	if options.CoordinatorCount == 0 {
		options.CoordinatorCount = 3 + 2*int(options.Seed%2)
	}
	options.ReplicaCount = options.CoordinatorCount
	selectedPlan := options.getPlan()
	options.NodeCount = max(options.NodeCount, selectedPlan.minNodeCount)
	if selectedPlan.adjustShape != nil {
		selectedPlan.adjustShape(&options.Shape)
	}
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	if err := wallclock.CheckSupport(); err != nil && len(options.Kinds) == 0 && !options.IsPartial {
		_, _ = fmt.Fprintf(options.Progress, "Omitting clock jumps: %v\n", err)
		options.Kinds = slices.DeleteFunc(schedule.ListKinds(), func(kind schedule.Kind) bool {
			return kind == schedule.KindClockJump
		})
	}
	directory, err := os.MkdirTemp(options.ParentDirectory, fmt.Sprintf("nimbara-faults-%d-", options.Seed))
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err != nil {
		return Result{}, err
	}
	r := &run{
		options:         options,
		plan:            selectedPlan,
		preloadedHealth: map[int]int{},
		schedule: schedule.Generate(
			schedule.Options{
				Seed:     options.Seed,
				Duration: options.Duration,
				Shape:    options.Shape,
				Kinds:    options.Kinds,
			},
		),
		environment: newEnvironment(filepath.Join(directory, "hosts")),
	}
	if !r.plan.usesSchedule {
		r.schedule.Lanes = nil
		r.schedule.Restore = nil
	}
	r.versions.run = r
	r.report = newReport(func(format string, arguments ...any) { r.Logf(format, arguments...) })
	startedAt := time.Now()
	err = r.runInDirectory(ctx, directory)
	result := r.report.Result
	result.Seed = options.Seed
	result.CoordinatorCount = options.CoordinatorCount
	result.Seconds = time.Since(startedAt).Seconds()
	if ctx.Err() != nil || (err == nil && len(result.Violations) == 0 && !options.KeepDirectory) {
		return result, errors.Join(ctx.Err(), os.RemoveAll(directory))
	}
	result.Directory = directory
	if err != nil {
		err = fmt.Errorf("seed %d, with logs in %s: %w", options.Seed, directory, err)
	}
	return result, errors.Join(
		err,
		history.SaveOperations(filepath.Join(directory, "history.jsonl"), r.history.ListOperations()),
		saveJSON(filepath.Join(directory, "schedule.json"), r.schedule),
		saveJSON(filepath.Join(directory, "result.json"), result),
	)
}

func saveJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}

func (r *run) runInDirectory(ctx context.Context, directory string) error {
	timeline, err := os.Create(filepath.Join(directory, "timeline.log"))
	if err != nil {
		return err
	}
	defer timeline.Close()
	err = os.Mkdir(r.environment.directory, 0o700)
	for index, cheat := range r.listCheats() {
		name := r.schedule.Cheaters[index]
		r.environment.conditions[name] = host.Conditions{Cheat: cheat}
		err = errors.Join(err, host.SaveConditions(r.environment.directory, name, r.environment.conditions[name]))
	}
	if err != nil {
		return err
	}
	options := r.options.Options
	options.ParentDirectory = directory
	options.KeepDirectory = true
	options.Progress = io.MultiWriter(timeline, options.Progress)
	options.GetCommandLine = func(process devcluster.Process) []string {
		return host.GetCommandLine(r.environment.directory, process)
	}
	options.Settings = maps.Clone(clusterSettings)
	maps.Copy(options.Settings, r.plan.settings)
	maps.Copy(options.Settings, r.options.Settings)
	return testbed.Run(ctx, options, func(bed *testbed.Testbed) error {
		r.Testbed = bed
		return runSteps(r.indexProcesses, func() error { return r.runPhases(ctx) }, r.checkRecords)
	})
}

func (r *run) indexProcesses() error {
	processes, err := r.ListProcesses()
	r.environment.cluster = r.Cluster
	r.environment.processes = map[string]devcluster.Process{}
	byNodeID := map[string]devcluster.Process{}
	for _, process := range processes {
		r.environment.processes[process.Name] = process
		byNodeID[process.NodeID] = process
		if process.Role == devcluster.RoleGateway {
			r.gateways = append(r.gateways, "http://"+process.Address)
		}
	}
	r.nodes = map[ids.NodeAlias]devcluster.Process{}
	r.isDamaged = map[ids.NodeAlias]bool{}
	view, _ := r.Fleet.GetView()
	for node := range view.Nodes.AllNodes() {
		r.nodes[node.Alias] = byNodeID[node.ID.String()]
	}
	r.markDamagedNodes()
	for range r.options.ShardCount {
		r.shards = append(
			r.shards, &shardObserver{report: r.report, isDamaged: r.isDamaged, sizes: map[ids.SegmentID]int{}},
		)
	}
	r.audits = &auditObserver{run: r, challengedNodes: map[ids.NodeAlias]*auditpb.NodeAudit{}}
	return err
}

// markDamagedNodes must not run concurrently with the shard observers.
func (r *run) markDamagedNodes() {
	damagedNames := r.schedule.ListDamagedNodes()
	for alias, node := range r.nodes {
		r.isDamaged[alias] = slices.Contains(damagedNames, node.Name)
	}
}

// startTasks runs tasks concurrently until the returned function, which waits for them.
func startTasks(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	return func() { cancel(); group.Wait() }
}

func (r *run) setSetting(ctx context.Context, name, value string) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	return r.Admin.SetSettings(ctx, map[string]string{name: value})
}

// removeRepairCap ends the interval that CheckRepairCap covers. Only its first call records the time.
func (r *run) removeRepairCap(ctx context.Context) error {
	r.capRemovedAt = cmp.Or(r.capRemovedAt, trace.GetTime())
	return r.setSetting(ctx, "repair.bandwidth_limit", "0")
}

func (r *run) startObservers(ctx context.Context) (stop func()) {
	observers := []func(context.Context){r.audits.observePendingChallenges}
	for shard := range ids.ShardID(len(r.shards)) {
		observers = append(observers, func(ctx context.Context) { r.observeShard(ctx, shard) })
	}
	return startTasks(ctx, observers...)
}

func (r *run) runPhases(ctx context.Context) error {
	stopServiceObserver := startTasks(ctx, r.observeService)
	defer stopServiceObserver()
	if err := r.runPhase(ctx, r.plan.beforePreload); err != nil {
		return err
	}
	stopObservers := r.startObservers(ctx)
	defer stopObservers()

	r.Logf("Seed %d at %s (trace time %d): the cheaters are %v",
		r.options.Seed, time.Now().Format(time.RFC3339Nano), trace.GetTime(), r.schedule.Cheaters)
	if err := errors.Join(
		r.versions.createBucket(ctx),
		r.preloadSegments(ctx), poll.SleepFor(ctx, queueDelay), r.setSetting(ctx, "repair.paused", "false"),
	); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	stopCustomers := startTasks(ctx, r.runCustomers)
	err := poll.SleepFor(ctx, calmDuration)
	r.faultsStartedAt = trace.GetTime()
	err = errors.Join(err, r.runPhase(ctx, r.plan.duringWorkload))
	stopCustomers()
	if err != nil {
		return err
	}

	r.Logf("All faults have ended")
	if r.schedule.Restore != nil || r.plan.afterHealing != nil {
		// A restore or an override revives the versions that lifecycle rules delete in the lost history. The nodes
		// purge their pieces within the shortened gc.trash_retention, so no rule runs until expireVersion raises it.
		err = r.setSetting(ctx, settings.LifecyclePaused.GetName(), "true")
	}
	err = errors.Join(err, r.checkHealed(ctx))
	stopObservers() // Their checks assume one history.
	if err == nil {
		err = r.runPhase(ctx, r.plan.afterHealing)
	}
	if err == nil && r.schedule.Restore != nil {
		err = r.runRestore(ctx)
	}
	r.report.expect(CheckLiveness, err == nil, "an operator's call failed after healing: %v", err)
	return ctx.Err()
}

func (r *run) checkHealed(ctx context.Context) error {
	return runSteps(
		func() error { return r.checkRunning(slices.Collect(maps.Keys(r.environment.processes))...) },
		func() error { return r.removeRepairCap(ctx) },
		func() error { r.waitForHealth(ctx); r.checkAvailability(ctx); return r.checkPieces(ctx) },
		func() error { return r.checkLaterWrites(ctx) },
		func() error { return r.checkVerdicts(ctx) },
	)
}

// checkRecords runs the checks that need only what has been recorded.
func (r *run) checkRecords() error {
	verdict := history.CheckOperations(r.history.ListOperations(), linearizationTimeout)
	r.report.countCases(CheckLinearizable, verdict.CheckedCount)
	for _, key := range verdict.IllegalKeys {
		r.report.expect(CheckLinearizable, false, "the history of key %s has no linearization", key)
	}
	checkVersions(r.report, r.versions.writes, r.versions.listings)
	checkSuccessRates(r.report, r.outcomes, r.faultsStartedAt)
	traces, err := r.readTraces()
	if err != nil {
		return err
	}
	segmentSizes := map[ids.SegmentID]int{}
	preloadedHealth := map[ids.SegmentID]int{}
	for _, shard := range r.shards {
		for id, size := range shard.sizes {
			segmentSizes[id] = size
			preloadedHealth[id] = r.preloadedHealth[size]
		}
	}
	checkDurability(r.report, traces, segmentSizes, r.acknowledgements)
	checkRepairCap(r.report, listRepairTransfers(traces, r.capRemovedAt, r.releases), repairCap)
	checkRepairProgress(r.report, r.shards)
	checkRepairOrder(r.report, listRepairTransfers(traces, r.faultsStartedAt, nil), preloadedHealth)
	for _, outcome := range r.report.PartialOutcomes {
		checkPartialOutcome(r.report, outcome, listRepairTransfers(traces, outcome.windowEnd, nil))
	}
	r.audits.checkPassedChallenges(traces)
	if len(verdict.UndecidedKeys) > 0 {
		err = fmt.Errorf("the search for a linearization of keys %v exceeded %s",
			verdict.UndecidedKeys, linearizationTimeout)
	}
	return errors.Join(err, r.checkLogs())
}
