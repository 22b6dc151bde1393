// Package nodemachine measures one node machine of a large fleet: its node processes share a core,
// and each gets few calls, of one piece each, from many clients. Every call then pays for a wake-up,
// which the saturated nodes of the other benchmarks do not.
package nodemachine

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// These rates are relative to Options.CallsPerSecond. Their defaults are those of 60,000 repaired segments a second
// among 17,000 nodes.
const (
	repairGetRate = 0.3
	repairPutRate = 0.015
)

// Options configures Run.
type Options struct {
	testbed.Options
	// ClientCount is the number of connections to each node.
	ClientCount int
	// CallsPerSecond is the rate of one node.
	CallsPerSecond float64
	// Duration is the length of each phase.
	Duration time.Duration
}

// Result is the report of one run.
type Result struct {
	Put  PhaseResult `json:"put"`
	Get  PhaseResult `json:"get"`
	Dial PhaseResult `json:"dial"`
	// These calls run beside those of Get, whose CPU time is subtracted.
	RepairGet PhaseResult `json:"repair_get"`
	RepairPut PhaseResult `json:"repair_put"`
}

// PhaseResult describes calls of one kind. CPU time includes the nodes' heartbeats and other idle work.
type PhaseResult struct {
	CallCount               int     `json:"calls"`
	NodeMicrosecondsPerCall float64 `json:"node_cpu_us_per_call"`
	NodeCores               float64 `json:"node_cores"`
	P50Milliseconds         float64 `json:"p50_ms"`
	P99Milliseconds         float64 `json:"p99_ms"`
}

// NewCommand returns the "node-machine" command. Its defaults are those of the full fleet benchmark.
func NewCommand() *cobra.Command {
	var options Options
	options.Shape = devcluster.DefaultShape
	options.NodeCount = 23
	options.CoordinatorCount = 1
	options.WorkerCount = 0
	command := testbed.NewCommand("node-machine",
		"Measure the CPU time of a lightly loaded node for a 1 KiB put, a get, a dial and the calls of a repair", &options.Options,
		func(ctx context.Context) (Result, error) { return Run(ctx, options) })
	flags := command.Flags()
	flags.IntVar(&options.ClientCount, "clients", 112, "number of connections to each node")
	flags.Float64Var(&options.CallsPerSecond, "rate", 17, "calls a second to each node")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of each phase")
	return command
}

// Run executes the benchmark. Any failed call or wrong answer is an error.
func Run(ctx context.Context, options Options) (result Result, err error) {
	if min(options.NodeCount, options.ClientCount) < 1 || !(options.CallsPerSecond >= 1) || options.Duration <= 0 {
		return result, errors.New("--nodes, --clients and --rate must be at least 1, and --duration positive")
	}
	options.UsesProductionSettings = true
	err = testbed.Run(ctx, options.Options, func(bed *testbed.Testbed) error {
		callers, err := connectClients(ctx, bed, options.ClientCount)
		if err != nil {
			return err
		}
		defer callers.closePools()
		if err := pinNodesToLastCore(bed); err != nil {
			return err
		}
		measurePhase := func(relativeRate float64, send func() error) (PhaseResult, error) {
			return measureCalls(ctx, bed, relativeRate*options.CallsPerSecond*float64(options.NodeCount), options.Duration, send)
		}
		measureGets := func() (PhaseResult, error) {
			return measurePhase(1, func() error { return callers.getRandomPieces(ctx, customerCall) })
		}
		measureRepair := func(relativeRate float64, send func() error) (PhaseResult, error) {
			var customers errgroup.Group
			customers.Go(func() error {
				_, err := measureGets()
				return err
			})
			phase, err := measurePhase(relativeRate, send)
			phase.NodeMicrosecondsPerCall *= 1 - result.Get.NodeCores/phase.NodeCores
			return phase, errors.Join(err, customers.Wait())
		}
		var errs [5]error
		result.Put, errs[0] = measurePhase(1, func() error { return callers.putRandomPieces(ctx, customerCall) })
		result.Get, errs[1] = measureGets()
		result.RepairGet, errs[2] = measureRepair(repairGetRate, func() error { return callers.getRandomPieces(ctx, repairGet) })
		result.RepairPut, errs[3] = measureRepair(repairPutRate, func() error { return callers.putRandomPieces(ctx, repairPut) })
		result.Dial, errs[4] = measurePhase(1, func() error { return callers.dialRandomNode(ctx) })
		return errors.Join(errs[:]...)
	})
	return result, err
}

func measureCalls(
	ctx context.Context, bed *testbed.Testbed, totalRate float64, duration time.Duration, send func() error,
) (PhaseResult, error) {
	before, err := bed.CPU.Read()
	if err != nil {
		return PhaseResult{}, err
	}
	start := time.Now()
	samples, callError := measure.OfferRequests(ctx, totalRate, duration, send)
	after, err := bed.CPU.Read()
	nodeSeconds := after.Subtract(before, 1)[devcluster.RoleNode].Seconds()
	return PhaseResult{
		CallCount:               len(samples),
		NodeMicrosecondsPerCall: nodeSeconds * 1e6 / float64(max(len(samples), 1)),
		NodeCores:               nodeSeconds / time.Since(start).Seconds(),
		P50Milliseconds:         samples.GetQuantileMilliseconds(0.5),
		P99Milliseconds:         samples.GetQuantileMilliseconds(0.99),
	}, errors.Join(callError, err)
}

func pinNodesToLastCore(bed *testbed.Testbed) error {
	_, lastCore, err := testbed.SplitCores(1)
	if err != nil {
		return err
	}
	return bed.PinProcesses(lastCore, devcluster.RoleNode)
}
