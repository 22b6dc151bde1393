package simulate

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/lab/simulate/durability"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

// durabilityVariant differs from the configured run in its settings, its fleet or its failure.
type durabilityVariant struct {
	name      string
	overrides map[string]string
	// scenario has the fields that configureRun does not set.
	scenario durability.Options
	// dailyGrowth is the fraction of the segments that is uploaded each day after the loss.
	dailyGrowth float64
}

var durabilityVariants = []durabilityVariant{
	{name: "configured"},
	{name: "two-regions", scenario: durability.Options{LostRegionCount: 2}},
	{name: "unequal", scenario: durability.Options{Regions: durability.UnequalRegions}},
	{name: "unequal-two-regions", scenario: durability.Options{Regions: durability.UnequalRegions, LostRegionCount: 2}},
	{name: "region-returns", scenario: durability.Options{OutageDuration: 6 * time.Hour}},
	{name: "region-returns-1h", scenario: durability.Options{OutageDuration: time.Hour}},
	{name: "region-returns-4h", scenario: durability.Options{OutageDuration: 4 * time.Hour}},
	{name: "region-returns-12h", scenario: durability.Options{OutageDuration: 12 * time.Hour}},
	// A segment has about 73 pieces under the default settings.
	{name: "nearly-full", scenario: durability.Options{CapacityPerSegment: 73 / 0.85}, dailyGrowth: 0.1},
	{name: "exits", scenario: durability.Options{MonthlyExits: 0.02}},
	{name: "no-background", overrides: map[string]string{"repair.background_threshold": "0"}},
	{name: "background-56", overrides: map[string]string{"repair.background_threshold": "56"}},
	{name: "background-62", overrides: map[string]string{"repair.background_threshold": "62"}},
	{name: "background-grace-12h", overrides: map[string]string{"repair.background_grace": "12h"}},
	{name: "no-retention", overrides: map[string]string{"repair.slot_retention": "0s"}},
}

// selectVariants returns the configured run and the variants that options ask for.
func (options *Options) selectVariants() ([]durabilityVariant, error) {
	if options.ComparesPolicies {
		return durabilityVariants, nil
	}
	var names []string
	for _, variant := range durabilityVariants {
		names = append(names, variant.name)
	}
	variants := slices.Clone(durabilityVariants[:1])
	for _, name := range options.VariantNames {
		index := slices.Index(names, name)
		if index < 0 {
			return nil, fmt.Errorf("--variant is %q, expected one of %v", name, names[1:])
		}
		variants = append(variants, durabilityVariants[index])
	}
	return variants, nil
}

func (variant *durabilityVariant) configureRun(options *Options, values settings.Values) (durability.Options, error) {
	run := variant.scenario
	run.Seed = options.Seed
	run.NodeCount = options.NodeCount
	run.SegmentCount = int64(options.SegmentCount)
	run.SampleCount = min(options.SampleCount, options.SegmentCount)
	run.PieceBytes = population.GetMeanPieceBytes()
	run.WarmUp = options.getDuration()
	run.Duration = options.getDuration()
	run.LossTime = options.getDuration() / 2
	run.UploadsPerSecond = variant.dailyGrowth * float64(options.SegmentCount) / population.Day.Seconds()
	run.MonthlyChurn = monthlyChurn
	run.MonthlyCheaters = monthlyCheaters
	run.DetectionDelay = cheaterDetectionDelay
	var err error
	run.Settings, err = values.WithOverrides(variant.overrides)
	return run, err
}

func startDurabilityRuns(
	ctx context.Context, group *errgroup.Group, options Options, values settings.Values, result *Result,
) error {
	variants, err := options.selectVariants()
	if err != nil {
		return err
	}
	result.Durability = make([]DurabilityRow, len(variants))
	for index, variant := range variants {
		group.Go(func() error {
			runOptions, err := variant.configureRun(&options, values)
			if err != nil {
				return fmt.Errorf("variant %q: %w", variant.name, err)
			}
			result.Durability[index].Policy = variant.name
			result.Durability[index].Result, err = durability.Run(ctx, runOptions)
			return err
		})
	}
	return nil
}

func formatCount(count float64) string { return fmt.Sprintf("%.3g", count) }

// writeDurabilityTables writes tab-separated columns.
func (result *Result) writeDurabilityTables(output io.Writer) {
	first := result.Durability[0]
	cli.WriteRow(output, fmt.Sprintf("\nDurability of %d sampled segments, with %d departures and %d cheaters:",
		first.SampledSegments, first.DepartedNodes, first.Cheaters))
	cli.WriteRow(output, "VARIANT", "SAMPLE LOST", "EXPECTED LOST", "MIN HEALTH", "INJURED AT END", "ALL BYTES",
		"CALM RATE", "MEAN PIECES", "MEAN HEALTH", "MOST USED", "ANY TWO REGIONS: LOST", "FEWEST PIECES")
	for _, row := range result.Durability {
		cli.WriteRow(output, row.Policy, row.SampledSegmentsLost, formatCount(row.ExpectedSegmentsLost),
			row.MinSampledHealth, formatCount(row.InjuredAtEnd), formatBytes(row.BytesMoved),
			formatBytes(row.CalmBytesPerSecond)+"/s", formatCount(row.MeanPieces), formatCount(row.MeanHealth),
			fmt.Sprintf("%.0f%%", 100*row.MaxUsedFraction),
			formatCount(row.TwoRegionLoss.ExpectedSegmentsLost), row.TwoRegionLoss.MinSampledPieces)
	}
	cli.WriteRow(output, "\nThe regional loss:")
	cli.WriteRow(output, "VARIANT", "NODES", "INJURED", "TO NOT URGENT", "TO SAFE", "WITHOUT GRACE", "TO SETTLED",
		"BYTES", "GARBAGE", "SECOND LOSS AT 0h", "1h", "6h", "24h")
	for _, row := range result.Durability {
		storm := row.Storm
		losses := storm.SecondLossSegments
		cli.WriteRow(output, row.Policy, storm.LostNodes, formatCount(storm.InjuredSegments),
			formatSeconds(storm.SecondsToNotUrgent), formatSeconds(storm.SecondsToSafe),
			formatSeconds(storm.SecondsToSafeWithoutGrace), formatSeconds(storm.SecondsToSettled),
			formatBytes(storm.BytesMoved), formatBytes(storm.GarbageBytes),
			formatCount(losses["0h"]), formatCount(losses["1h"]), formatCount(losses["6h"]), formatCount(losses["24h"]))
	}
}
