// Package listing measures what S3 listings cost, and what one account's excess of them does to another account.
package listing

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/replication"
)

const (
	// maxLargePrefixCount is the limit of formatKey.
	maxLargePrefixCount = 10_000
	// These numbers of requests in progress saturate a few cores, and none is refused.
	headConcurrency    = 64
	listingConcurrency = 8
)

// Options configures Run.
type Options struct {
	testbed.Options
	LargePrefixCount int
	// OverloadFactor is the offered rate of listings over their capacity.
	OverloadFactor float64
	// CoordinatorCores are reserved for the coordinators in the overload, so that they saturate first.
	CoordinatorCores   int
	RepairSegmentCount int
	// CapacityConcurrency listings in progress saturate the coordinators, and none is refused.
	CapacityConcurrency int
	// Duration is the length of each phase.
	Duration time.Duration
}

// Result is the report of one run.
type Result struct {
	Head          Cost           `json:"head"`
	SmallPrefix   Cost           `json:"list_10_keys"`
	FullPage      Cost           `json:"list_1000_keys"`
	LargePrefixes Cost           `json:"list_large_prefixes"`
	Overload      OverloadResult `json:"overload"`
}

// Cost describes one kind of request at saturation, through one gateway.
type Cost struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	// The CPU times of one request include the background work of the processes.
	CoordinatorMilliseconds float64 `json:"coordinator_cpu_ms"`
	GatewayMilliseconds     float64 `json:"gateway_cpu_ms"`
	// HeadRatio is their sum over that of a HEAD.
	HeadRatio float64 `json:"cpu_over_head"`
}

func (cost Cost) sumMilliseconds() float64 {
	return cost.CoordinatorMilliseconds + cost.GatewayMilliseconds
}

// NewCommand returns the "listing" command.
func NewCommand() *cobra.Command {
	var options Options
	options.Shape = devcluster.DefaultShape
	options.ShardCount = replication.DefaultShardCount
	options.NodeCount = 100
	options.GatewayCount = 9
	command := testbed.NewCommand("listing",
		"Measure the cost of listings, and one account's overload through all gateways but one", &options.Options,
		func(ctx context.Context) (Result, error) { return Run(ctx, options) })
	flags := command.Flags()
	flags.IntVar(&options.LargePrefixCount, "prefixes", 300, "number of prefixes, each with 1,000 empty objects")
	flags.Float64Var(&options.OverloadFactor, "overload", 2.5, "offered listings over the measured capacity")
	flags.IntVar(&options.CoordinatorCores, "coordinator-cores", 2, "cores that the coordinators share in the overload")
	flags.IntVar(&options.RepairSegmentCount, "repair-segments", 10_000, "segments to repair alone, and again in the overload")
	flags.IntVar(&options.CapacityConcurrency, "clients", 256, "listings in progress that measure the capacity")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of each phase")
	return command
}

// Run executes the benchmark. A wrong answer is an error, as is a failed request outside the overload.
func Run(ctx context.Context, options Options) (result Result, err error) {
	if min(options.LargePrefixCount, options.GatewayCount) < 2 || options.LargePrefixCount > maxLargePrefixCount ||
		min(options.CoordinatorCores, options.RepairSegmentCount, options.CapacityConcurrency) < 1 ||
		!(options.OverloadFactor > 0) || options.Duration <= 0 {
		return result, fmt.Errorf(
			"expected 2 to %d --prefixes, at least 2 --gateways, and a positive "+
				"--coordinator-cores, --repair-segments, --clients, --overload and --duration",
			maxLargePrefixCount,
		)
	}
	options.UsesProductionSettings = true
	var wrongAnswerCount atomic.Int64
	err = testbed.Run(ctx, options.Options, func(bed *testbed.Testbed) (err error) {
		listed := bucket{testbed.Bucket, options.LargePrefixCount, bed.Gateways[:1], &wrongAnswerCount}
		bed.Logf("Preloading %d objects", listed.countKeys())
		if err := listed.preloadKeys(ctx); err != nil {
			return err
		}
		if err := result.measureCosts(ctx, bed, listed, options.Duration); err != nil {
			return err
		}
		result.Overload, err = measureOverload(ctx, bed, listed, options)
		return err
	})
	if err == nil && wrongAnswerCount.Load() > 0 {
		err = fmt.Errorf("%d listings were wrong, expected 0", wrongAnswerCount.Load())
	}
	return result, err
}

func saturateCluster(
	ctx context.Context, bed *testbed.Testbed, concurrency int, duration time.Duration, send func(context.Context) error,
) (measure.LoopResult, error) {
	loop := measure.ClosedLoop{Concurrency: concurrency, Duration: duration, MaxOperationCount: math.MaxInt64}
	return loop.MeasureOperation(bed.CPU, 1, func() error { return send(ctx) })
}

func (result *Result) measureCosts(ctx context.Context, bed *testbed.Testbed, listed bucket, duration time.Duration) error {
	bed.Logf("Measuring each kind of request")
	for _, phase := range []struct {
		cost        *Cost
		concurrency int
		send        func(context.Context) error
	}{
		{&result.Head, headConcurrency, listed.headKey},
		{&result.SmallPrefix, listingConcurrency, listed.listSmallPrefix},
		{&result.FullPage, listingConcurrency, listed.listFullPage},
		{&result.LargePrefixes, listingConcurrency, listed.listLargePrefixes},
	} {
		measured, err := saturateCluster(ctx, bed, phase.concurrency, duration, phase.send)
		if err != nil {
			return err
		}
		*phase.cost = Cost{
			RequestsPerSecond:       measured.OperationsPerSecond,
			CoordinatorMilliseconds: measured.CPUMillisecondsByRole[devcluster.RoleCoordinator],
			GatewayMilliseconds:     measured.CPUMillisecondsByRole[devcluster.RoleGateway],
		}
		phase.cost.HeadRatio = phase.cost.sumMilliseconds() / result.Head.sumMilliseconds()
	}
	return nil
}
