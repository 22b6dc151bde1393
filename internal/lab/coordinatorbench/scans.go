package coordinatorbench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/dataset"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	scanRepeatCount = 3
	// idleDuration is the length of the measurement of the CPU use without scans.
	idleDuration = 3 * time.Second
)

// ScanResult is the cost of scans that feed the queue, accounting and audit samples.
type ScanResult struct {
	RowCount         uint64  `json:"scan_rows"`
	RowsPerCPUSecond float64 `json:"scan_rows_per_cpu_second"`
	// Seconds is the mean time until every shard has been scanned once.
	Seconds float64 `json:"scan_seconds"`
	// IdleCores is the CPU use of all coordinators without scans, mostly for heartbeats.
	IdleCores float64 `json:"idle_cores"`
}

// MeasureScans divides the rows of fresh scans by the CPU time of all coordinator
// processes, less their idle rate. No traffic may run.
func (session *Session) MeasureScans(ctx context.Context) (result ScanResult, err error) {
	// These values stop periodic scans, and make every scan draw audit samples.
	changes := map[string]string{
		settings.CheckerCPUBudget.GetName():      "0.001",
		settings.AuditChallengesPerDay.GetName(): "864000",
	}
	current, err := session.admin.ListSettings(ctx)
	if err != nil {
		return result, err
	}
	previous := map[string]string{}
	for _, setting := range current {
		if _, isChanged := changes[setting.Name]; isChanged {
			previous[setting.Name] = setting.Value
		}
	}
	if err := session.admin.SetSettings(ctx, changes); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, session.admin.SetSettings(ctx, previous)) }()

	scanShards := func() error {
		reports, err := checker.FetchReports(ctx, session.router, &repairpb.GetShardReportRequest{Fresh: true})
		result.RowCount = 0
		for _, report := range reports {
			result.RowCount += report.GetSegmentCount()
		}
		return err
	}
	if err := scanShards(); err != nil {
		return result, err
	}
	idleCPU, idleSeconds, err := session.measureCPU(ctx, func() error { return poll.SleepFor(ctx, idleDuration) })
	if err != nil {
		return result, err
	}
	scanCPU, scanSeconds, err := session.measureCPU(ctx, func() (err error) {
		for range scanRepeatCount {
			err = errors.Join(err, scanShards())
		}
		return err
	})
	result.IdleCores = idleCPU / idleSeconds
	result.Seconds = scanSeconds / scanRepeatCount
	if netCPU := scanCPU - result.IdleCores*scanSeconds; netCPU > 0 {
		result.RowsPerCPUSecond = float64(result.RowCount*scanRepeatCount) / netCPU
	}
	return result, err
}

func (session *Session) measureCPU(ctx context.Context, action func() error) (cpuSeconds, seconds float64, err error) {
	start := time.Now()
	before, beforeErr := session.readCPUSeconds(ctx)
	err = action()
	seconds = time.Since(start).Seconds()
	after, afterErr := session.readCPUSeconds(ctx)
	return after - before, seconds, errors.Join(err, beforeErr, afterErr)
}

// QueueResult is the reaction to the loss of region 0.
type QueueResult struct {
	LostNodeCount int `json:"lost_nodes"`
	InjuredCount  int `json:"injured_segments"`
	// QueuedCount is bounded: each shard keeps its lowest-health segments.
	QueuedCount uint64 `json:"queued_segments"`
	// DetectionSeconds is the time from the first offline node to the last.
	DetectionSeconds float64 `json:"detection_spread_seconds"`
	// SecondsToQueue is the time from the last offline node until the shards have
	// completed scans that find exactly InjuredCount segments below the threshold.
	SecondsToQueue float64 `json:"seconds_to_queue"`
	// Leases counts from the last offline node, and ends with the lowest health of the loaded segments.
	Leases []LeaseStep `json:"leases_after_detection"`
}

// ComputeLoss returns the effect of the loss of region 0 on the loaded segments.
func (deployment *Deployment) ComputeLoss() (dataset.Loss, error) {
	values, err := settings.Values{}.WithOverrides(deployment.Settings)
	if err != nil {
		return dataset.Loss{}, err
	}
	return deployment.Dataset.ComputeLoss(settings.RepairThreshold.Get(values)), nil
}

// MeasureQueue must be called before the first node of region 0 is found offline.
func (session *Session) MeasureQueue(ctx context.Context, loss dataset.Loss) (QueueResult, error) {
	injuredCount := loss.InjuredCount
	result := QueueResult{LostNodeCount: session.GetRegionStart(1), InjuredCount: injuredCount}
	worker, err := session.connectWorker(ctx)
	if err != nil {
		return result, err
	}
	defer worker.Close()
	if err := session.waitForFleet(ctx, func(_, offlineCount int) bool { return offlineCount > 0 }); err != nil {
		return result, err
	}
	firstDetection := time.Now()
	if err := session.waitForFleet(ctx, func(_, offlineCount int) bool {
		return offlineCount >= result.LostNodeCount
	}); err != nil {
		return result, err
	}
	lastDetection := time.Now()
	if injuredCount > 0 {
		result.Leases, err = session.measureLeases(ctx, worker, lastDetection, slices.Min(loss.LowestHealth), nil)
		if err != nil {
			return result, err
		}
	}
	err = poll.WaitUntil(ctx, pollInterval, func() error {
		reports, err := checker.FetchReports(ctx, session.router, &repairpb.GetShardReportRequest{})
		var foundCount uint64
		result.QueuedCount = 0
		for _, report := range reports {
			foundCount += report.GetBelowThreshold()
			result.QueuedCount += report.GetRepair().GetQueued()
		}
		if err == nil && foundCount != uint64(injuredCount) {
			err = fmt.Errorf("scans found %d injured segments, expected %d", foundCount, injuredCount)
		}
		return err
	})
	result.DetectionSeconds = lastDetection.Sub(firstDetection).Seconds()
	result.SecondsToQueue = time.Since(lastDetection).Seconds()
	return result, err
}

// CollectionResult is one garbage collection cycle, up to the announcement of its filters.
type CollectionResult struct {
	Seconds     float64 `json:"gc_seconds"`
	PieceCount  uint64  `json:"gc_pieces"`
	FilterBytes uint64  `json:"gc_filter_bytes"`
}

// MeasureCollection resumes garbage collection and waits for its first cycle.
func (session *Session) MeasureCollection(ctx context.Context) (result CollectionResult, err error) {
	getCycle := func() (*gcpb.Cycle, error) {
		status, err := router.CallMethod(
			ctx,
			session.router,
			ids.ControlGroup,
			gcpb.NewGarbageAdminClient,
			gcpb.GarbageAdminClient.GetStatus,
			&gcpb.GetStatusRequest{},
		)
		return status.GetLastCycle(), err
	}
	cycle, err := getCycle()
	if err != nil {
		return result, err
	}
	if cycle.GetGeneration() > 0 {
		return result, fmt.Errorf("the cluster has completed %d cycles, expected none", cycle.GetGeneration())
	}
	start := time.Now()
	if err := session.admin.SetSettings(ctx, map[string]string{settings.GCPaused.GetName(): "false"}); err != nil {
		return result, err
	}
	err = poll.WaitUntil(ctx, pollInterval, func() (err error) {
		if cycle, err = getCycle(); err == nil && cycle.GetGeneration() == 0 {
			err = errors.New("the first cycle has not completed")
		}
		return err
	})
	result.Seconds = time.Since(start).Seconds()
	for shard, pass := range cycle.GetPasses() {
		if pass.Error != "" {
			err = errors.Join(err, fmt.Errorf("pass of shard %d: %s", shard, pass.Error))
		}
		result.PieceCount += pass.PieceCount
		result.FilterBytes += pass.FilterBytes
	}
	return result, err
}
