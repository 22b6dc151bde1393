// Package simulate implements "nimbara-lab simulate": the production audit,
// placement and repair policies on a virtual clock.
package simulate

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/lab/simulate/detection"
	"github.com/nimbara/nimbara/internal/lab/simulate/durability"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	monthlyChurn    = 0.02
	monthlyCheaters = 0.002
	// cheaterDetectionDelay is the longest detection target.
	cheaterDetectionDelay = population.Day
	trafficDuration       = time.Hour
	honestBatchSize       = 250
)

// Options configures Run.
type Options struct {
	NodeCount, SegmentCount, DayCount    int
	SampleCount, TrialCount, WorkerCount int
	BandwidthLimit                       testbed.ByteSize
	Settings                             map[string]string
	Seed                                 uint64
	// ComparesPolicies adds one durability run per element of durabilityVariants, and
	// VariantNames those that it names.
	ComparesPolicies bool
	VariantNames     []string
	// SkipsDetection leaves only the durability runs.
	SkipsDetection bool
}

// Result is the report of one run. Every figure is simulated.
type Result struct {
	IsSimulated   bool                          `json:"simulated"`
	Seed          uint64                        `json:"seed"`
	TrialCount    int                           `json:"trials"`
	Detection     []DetectionRow                `json:"detection"`
	Traffic       detection.Traffic             `json:"audit_traffic"`
	Honest        detection.HonestResult        `json:"honest"`
	Service       []*ServiceRow                 `json:"service"`
	HonestService detection.HonestServiceResult `json:"honest_service"`
	// Durability starts with the configured policy.
	Durability []DurabilityRow `json:"durability"`
}

// DurabilityRow is the durability run of one policy.
type DurabilityRow struct {
	Policy string `json:"policy"`
	durability.Result
}

// Check returns an error if the configured policy lost a sampled segment or
// disqualified an honest node.
func (result *Result) Check() error {
	if lostCount := result.Durability[0].SampledSegmentsLost; lostCount+result.Honest.Disqualifications > 0 {
		return fmt.Errorf("%d sampled segments lost and %d honest nodes disqualified, expected 0 of each",
			lostCount, result.Honest.Disqualifications)
	}
	return nil
}

func (options *Options) validate() error {
	for _, flag := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"nodes", options.NodeCount, 2 * ids.TotalPieces, 1_000_000},
		{"segments", options.SegmentCount, 1, 1e12},
		{"days", options.DayCount, 1, 3650},
		{"sample", options.SampleCount, 1, 10_000_000},
		{"trials", options.TrialCount, 1, 1_000_000},
		{"parallel", options.WorkerCount, 1, 1024},
	} {
		if flag.value < flag.minimum || flag.value > flag.maximum {
			return fmt.Errorf("--%s is %d, expected %d to %d", flag.name, flag.value, flag.minimum, flag.maximum)
		}
	}
	return nil
}

// Run executes every experiment. The result depends on Seed, and not on WorkerCount.
func Run(ctx context.Context, options Options) (*Result, error) {
	overrides := map[string]string{
		settings.RepairBandwidthLimit.GetName(): strconv.FormatInt(int64(options.BandwidthLimit), 10),
	}
	maps.Copy(overrides, options.Settings)
	values, err := settings.Values{}.WithOverrides(overrides)
	if err != nil {
		return nil, err
	}
	if err := options.validate(); err != nil {
		return nil, err
	}
	result := &Result{IsSimulated: true, Seed: options.Seed, TrialCount: options.TrialCount}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(options.WorkerCount)
	if err := startDurabilityRuns(groupContext, group, options, values, result); err != nil {
		return nil, err
	}
	if options.SkipsDetection {
		return result, group.Wait()
	}

	seeds := rand.New(rand.NewPCG(options.Seed, 0))
	startTask := func(task func(random *rand.Rand)) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
		group.Go(func() error {
			if groupContext.Err() == nil {
				task(random)
			}
			return groupContext.Err()
		})
	}
	model := detection.NewModel(values, options.NodeCount, int64(options.SegmentCount), seeds)
	startTask(func(random *rand.Rand) { result.Traffic = model.MeasureTraffic(trafficDuration, random) })
	result.startServiceTasks(model, options, startTask)
	result.Detection = listDetectionRows(options)
	for index := range result.Detection {
		startTask(func(random *rand.Rand) { result.Detection[index].measure(model, options.TrialCount, random) })
	}
	honestBatches := make([]detection.HonestResult, (options.NodeCount+honestBatchSize-1)/honestBatchSize)
	for index := range honestBatches {
		startTask(func(random *rand.Rand) {
			for range min(honestBatchSize, options.NodeCount-index*honestBatchSize) {
				honestBatches[index].Add(
					model.SimulateHonestNode(options.getDuration(), population.BitRotFraction, random),
				)
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, batch := range honestBatches {
		result.Honest.Add(batch)
	}
	return result, nil
}

func (options *Options) getDuration() time.Duration {
	return time.Duration(options.DayCount) * population.Day
}
