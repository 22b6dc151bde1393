// Package validation runs one scenario both on a real local cluster and in the
// models, and reports the two sets of figures.
package validation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/lab/simulate/detection"
	"github.com/nimbara/nimbara/internal/lab/simulate/durability"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	segmentCount, objectSize = 2000, 29 << 10
	minHealth, maxHealth     = 52, 70
	cheaterCount             = 12
	droppedPercent           = 10
	uploadConcurrency        = 32
	runTimeout               = 10 * time.Minute
	modelTrialCount          = 1000
)

// Storm is the effect of the loss of one region.
type Storm struct {
	// Health is the 1st, 10th, 50th and 90th percentile before any repair.
	Health          [4]int  `json:"health_p1_p10_p50_p90"`
	InjuredSegments int     `json:"injured_segments"`
	BytesMoved      float64 `json:"bytes_moved"`
	histogram       durability.Histogram
}

func newStorm(histogram durability.Histogram, values settings.Values, bytesMoved float64) Storm {
	storm := Storm{
		InjuredSegments: histogram.CountBelow(settings.RepairThreshold.Get(values)),
		BytesMoved:      bytesMoved,
		histogram:       histogram,
	}
	for index, fraction := range [...]float64{0.01, 0.1, 0.5, 0.9} {
		storm.Health[index] = histogram.GetQuantile(fraction)
	}
	return storm
}

// Result has the figures of the cluster and of the models.
type Result struct {
	RealStorm      Storm `json:"real_storm"`
	SimulatedStorm Storm `json:"simulated_storm"`
	// HistogramDistance is the Kolmogorov-Smirnov statistic of the two health histograms.
	HistogramDistance float64 `json:"histogram_distance"`
	// RealChallenges has, per cheater, the challenges from its loss to its suspension.
	RealChallenges      []uint64            `json:"real_challenges_to_suspension"`
	SimulatedChallenges detection.Quantiles `json:"simulated_challenges_to_suspension"`
}

// NewCommand returns the "validate" command.
func NewCommand() *cobra.Command {
	options := testbed.Options{Shape: devcluster.DefaultShape}
	options.NodeCount = 160
	command := &cobra.Command{
		Use:   "validate",
		Short: "Compare the simulator with a real local cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := runComparison(command.Context(), options)
			if err != nil {
				return err
			}
			return testbed.PrintResult(command, result)
		},
	}
	testbed.AddFlags(command, &options)
	return command
}

type comparison struct {
	*testbed.Testbed
	nodes      []devcluster.Process
	lostCount  int
	pieceBytes float64
	result     Result
}

func runComparison(ctx context.Context, options testbed.Options) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	run := &comparison{lostCount: durability.EvenRegions.CountLargestRegion(options.NodeCount)}
	if remainingCount := options.NodeCount - run.lostCount - cheaterCount; remainingCount < ids.TotalPieces {
		return Result{}, fmt.Errorf("%d honest nodes would remain, expected at least %d: raise --nodes",
			remainingCount, ids.TotalPieces)
	}
	options.RegionCount = len(durability.EvenRegions)
	options.GetRegionIndex = func(index int) int {
		return int(durability.EvenRegions.GetRegion(index, options.NodeCount))
	}
	// Every node is vetted at once in the model, and repair waits for the histogram.
	overrides := map[string]string{
		settings.RepairPaused.GetName():           "true",
		settings.PlacementUnvettedShare.GetName(): "1",
	}
	overrides[settings.RepairBackgroundThreshold.GetName()] = "0"
	maps.Copy(overrides, options.Settings)
	options.Settings = overrides
	err := testbed.Run(ctx, options, func(bed *testbed.Testbed) (err error) {
		run.Testbed = bed
		if run.nodes, err = bed.ListProcesses(devcluster.RoleNode); err != nil {
			return err
		}
		for _, step := range []func(context.Context) error{run.uploadSegments, run.measureStorm, run.simulateStorm, run.compareDetection} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return run.result, err
}

func drawHealth(random *rand.Rand) int { return minHealth + random.IntN(maxHealth-minHealth+1) }

func (run *comparison) uploadSegments(ctx context.Context) error {
	run.Logf("Uploading %d segments with health %d to %d", segmentCount, minHealth, maxHealth)
	objects, err := workload.NewObjects(testbed.Bucket, objectSize)
	if err != nil {
		return err
	}
	return workload.ForEachIndex(segmentCount, uploadConcurrency, func(int) error {
		index := objects.AddKey()
		return objects.Put(
			ctx,
			workload.ClientStore{Client: run.Client, MaxPieces: drawHealth(rand.New(rand.NewPCG(1, uint64(index))))},
			index,
		)
	})
}

func (run *comparison) measureStorm(ctx context.Context) error {
	run.Logf("Killing the %d nodes of one region", run.lostCount)
	for _, node := range run.nodes[:run.lostCount] {
		if err := run.Kill(node.Name); err != nil {
			return err
		}
	}
	var view fleet.View
	err := poll.WaitUntil(ctx, time.Second, func() error {
		view, _ = run.Fleet.GetView()
		offlineCount := 0
		for node := range view.Nodes.AllNodes() {
			if node.Facts.HasAny(fleet.OfflineBeyondGrace) {
				offlineCount++
			}
		}
		if offlineCount != run.lostCount {
			return fmt.Errorf("%d nodes are offline, expected %d", offlineCount, run.lostCount)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var histogram durability.Histogram
	assessor := ranking.NewAssessor(view)
	err = run.VisitSegments(ctx, func(segment record.View) {
		histogram[assessor.AssessRecord(segment).Counts.Health]++
		run.pieceBytes = float64(segment.GetPieceSize())
	})
	err = errors.Join(err, run.Admin.SetSettings(ctx, map[string]string{settings.RepairPaused.GetName(): "false"}))
	if err != nil {
		return err
	}
	return poll.WaitUntil(ctx, time.Second, func() error {
		reports, err := checker.FetchReports(ctx, run.Router, &repairpb.GetShardReportRequest{Fresh: true})
		var byteCount uint64
		for _, report := range reports {
			if report.GetBelowThreshold() > 0 {
				return fmt.Errorf("a shard has %d segments below the threshold", report.GetBelowThreshold())
			}
			byteCount += report.GetRepair().GetBytesRead() + report.GetRepair().GetBytesWritten()
		}
		run.result.RealStorm = newStorm(histogram, view.Settings, float64(byteCount))
		return err
	})
}

func (run *comparison) simulateStorm(ctx context.Context) error {
	view, _ := run.Fleet.GetView()
	simulated, err := durability.Run(ctx, durability.Options{
		Seed:              1,
		Settings:          view.Settings,
		NodeCount:         len(run.nodes),
		SampleCount:       segmentCount,
		SegmentCount:      segmentCount,
		PieceBytes:        run.pieceBytes,
		Duration:          time.Hour,
		HasIdealNodes:     true,
		DrawInitialHealth: drawHealth,
	})
	if err != nil {
		return err
	}
	result := &run.result
	result.SimulatedStorm = newStorm(simulated.Storm.Timeline[0].Histogram, view.Settings, simulated.BytesMoved)
	for health := range ids.TotalPieces + 1 {
		difference := result.RealStorm.histogram.CountBelow(health) - result.SimulatedStorm.histogram.CountBelow(health)
		result.HistogramDistance = max(result.HistogramDistance, float64(max(difference, -difference))/segmentCount)
	}
	return nil
}

// compareDetection pauses repair, whose reads would also find missing pieces.
func (run *comparison) compareDetection(ctx context.Context) error {
	run.Logf("Dropping %d%% of the pieces of %d nodes", droppedPercent, cheaterCount)
	if err := run.Admin.SetSettings(ctx, map[string]string{settings.RepairPaused.GetName(): "true"}); err != nil {
		return err
	}
	initialCounts := map[string]uint64{}
	var totalPieceCount int64
	for index, process := range run.nodes[len(run.nodes)-cheaterCount:] {
		if err := run.Kill(process.Name); err != nil {
			return err
		}
		damage := faultynode.Damage{
			Action:    faultynode.Drop,
			Fraction:  droppedPercent / 100.0,
			Selection: faultynode.SelectRandom,
			Seed:      uint64(index),
		}
		_, damageError := faultynode.ApplyDamage(ctx, process.DataDirectory, damage)
		nodes, err := run.Admin.ListNodes(ctx)
		for _, node := range nodes {
			if node.NodeID.String() == process.NodeID {
				initialCounts[process.NodeID] = node.AuditsPassed + node.AuditsFailed
				totalPieceCount += int64(node.PieceCount)
			}
		}
		if err = errors.Join(damageError, err, run.Start(process.Name)); err != nil {
			return err
		}
	}
	view, _ := run.Fleet.GetView()
	random := rand.New(rand.NewPCG(1, 0))
	run.result.SimulatedChallenges = detection.NewModel(
		view.Settings, len(run.nodes), segmentCount, random,
	).MeasureDetection(
		detection.Cheater{
			PieceCount:     totalPieceCount / cheaterCount,
			DroppedPercent: droppedPercent,
			Selection:      detection.SelectRandom,
			Response:       detection.RespondNotFound,
		},
		modelTrialCount,
		random,
	).Challenges
	// A suspended node gets no new challenges, so the time of the poll does not matter.
	return poll.WaitUntil(ctx, time.Second, func() error {
		nodes, err := run.Admin.ListNodes(ctx)
		for _, node := range nodes {
			initialCount, found := initialCounts[node.NodeID.String()]
			if found && node.Facts.HasAny(fleet.Suspended|fleet.Disqualified) {
				run.result.RealChallenges = append(
					run.result.RealChallenges, node.AuditsPassed+node.AuditsFailed-initialCount,
				)
				delete(initialCounts, node.NodeID.String())
			}
		}
		slices.Sort(run.result.RealChallenges)
		if len(initialCounts) > 0 {
			return errors.Join(err, fmt.Errorf("%d cheaters are not suspended", len(initialCounts)))
		}
		return nil
	})
}
