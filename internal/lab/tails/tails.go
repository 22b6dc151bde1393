// Package tails measures the slowest requests of open-loop traffic through the Go
// client, calm and under one disturbance at a time.
package tails

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	keyCount           = 300
	preloadConcurrency = 32
	// warmUpDuration precedes the disturbance, so that it hits requests in progress.
	warmUpDuration = 500 * time.Millisecond
)

// Options configures Run.
type Options struct {
	testbed.Options
	workload.TrafficOptions
	Scenarios  []string
	ObjectSize testbed.ByteSize
	Duration   time.Duration
}

// Latencies are quantiles in milliseconds, counted from the scheduled time.
type Latencies struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
}

// Result describes the requests that were scheduled during one scenario.
type Result struct {
	Writes          Latencies `json:"writes"`
	Reads           Latencies `json:"reads"`
	ErrorCount      int       `json:"errors"`
	MeanPiecesAtAck float64   `json:"mean_pieces_at_ack"`
	// CPUCores is the CPU time of all processes divided by the elapsed time.
	CPUCores float64 `json:"cpu_cores"`
}

// NewCommand returns the "tails" command.
func NewCommand() *cobra.Command {
	options := Options{ObjectSize: 29 << 10}
	options.Shape = devcluster.DefaultShape
	options.NodeCount = 100
	command := &cobra.Command{
		Use:   "tails",
		Short: "Measure p99 and p99.9 with a frozen region, slow nodes, a dead leader and a hot key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			results, err := Run(command.Context(), options)
			if err != nil {
				return err
			}
			return testbed.PrintResult(command, results)
		},
	}
	testbed.AddFlags(command, &options.Options)
	flags := command.Flags()
	flags.StringSliceVar(&options.Scenarios, "scenarios", scenarioNames, "scenarios to run, in order, on one cluster")
	flags.Var(&options.ObjectSize, "size", "size of every object")
	flags.Float64Var(&options.WriteRate, "uploads", 100, "writes a second")
	flags.Float64Var(&options.ReadRate, "downloads", 300, "reads a second")
	flags.DurationVar(
		&options.Duration,
		"duration",
		4*time.Second,
		"duration of each scenario; a frozen region is detected after 5 s",
	)
	return command
}

// Run returns the result of each scenario. A wrong answer is an error.
func Run(ctx context.Context, options Options) (map[string]Result, error) {
	for _, name := range options.Scenarios {
		if !slices.Contains(scenarioNames, name) {
			return nil, fmt.Errorf("--scenarios has %q, expected any of %v", name, scenarioNames)
		}
	}
	if options.ObjectSize < 1 || options.Duration <= 0 || options.WriteRate < 0 || options.ReadRate < 0 {
		return nil, errors.New("--size and --duration must be positive, and the rates not negative")
	}
	results := map[string]Result{}
	err := testbed.Run(ctx, options.Options, func(bed *testbed.Testbed) (err error) {
		for index, name := range options.Scenarios {
			bed.Logf("Running %s", name)
			results[name], err = runScenario(ctx, bed, options, name, fmt.Sprintf("scenario-%d", index))
			if err != nil {
				return fmt.Errorf("scenario %s: %w", name, err)
			}
		}
		return nil
	})
	return results, err
}

func runScenario(
	ctx context.Context, bed *testbed.Testbed, options Options, name, bucket string,
) (result Result, err error) {
	// A new client has no latency estimates from the previous scenario.
	cluster, err := bed.NewClient()
	if err != nil {
		return result, err
	}
	defer cluster.Close()
	objects, err := preloadObjects(ctx, cluster, bucket, int(options.ObjectSize), name == hotKey)
	if err != nil {
		return result, err
	}
	fault, err := prepareDisturbance(ctx, bed, name)
	if err != nil {
		return result, err
	}
	store := &countingStore{ClientStore: workload.ClientStore{Client: cluster}}
	traffic := workload.StartTraffic(ctx, objects, []workload.Store{store}, options.TrafficOptions)
	time.Sleep(warmUpDuration)
	cpuBefore, beforeError := bed.CPU.Read()
	startedAt := time.Now()
	putsBefore := store.putCount.Load()
	piecesBefore := store.pieceCount.Load()
	err = fault.begin()
	time.Sleep(options.Duration)
	cpuAfter, afterError := bed.CPU.Read()
	endedAt := time.Now()
	traffic.Stop()
	if err = errors.Join(err, beforeError, afterError, fault.end()); err != nil {
		return result, err
	}
	if wrongCount := traffic.WrongAnswerCount.Load(); wrongCount > 0 {
		return result, fmt.Errorf("%d reads: %w", wrongCount, workload.ErrWrongAnswer)
	}
	if firstError := traffic.FirstError.Load(); firstError != nil {
		bed.Logf("First failed request: %v", *firstError)
	}
	samples := traffic.GetSamples().SelectInterval(startedAt, endedAt)
	cpuMilliseconds, _ := cpuAfter.Subtract(cpuBefore, 1).DivideMilliseconds(1)
	return Result{
		Writes:     summarizeLatencies(samples.SelectOperation(true)),
		Reads:      summarizeLatencies(samples.SelectOperation(false)),
		ErrorCount: samples.CountFailures(),
		MeanPiecesAtAck: float64(store.pieceCount.Load()-piecesBefore) / float64(
			max(store.putCount.Load()-putsBefore, 1),
		),
		CPUCores: cpuMilliseconds / measure.ToMilliseconds(endedAt.Sub(startedAt)),
	}, nil
}

func preloadObjects(
	ctx context.Context, cluster *client.Client, bucket string, size int, hasOneKey bool,
) (*workload.Objects, error) {
	objects, err := workload.NewObjects(bucket, size)
	if err != nil {
		return nil, err
	}
	if _, err := cluster.CreateBucket(ctx, bucket); err != nil {
		return nil, err
	}
	count := keyCount
	if hasOneKey {
		count = 1
	}
	return objects, workload.ForEachIndex(count, preloadConcurrency, func(int) error {
		return objects.Put(ctx, workload.ClientStore{Client: cluster}, objects.AddKey())
	})
}

func summarizeLatencies(samples measure.Samples) Latencies {
	return Latencies{
		len(samples),
		samples.GetQuantileMilliseconds(0.5),
		samples.GetQuantileMilliseconds(0.99),
		samples.GetQuantileMilliseconds(0.999),
	}
}

// countingStore sums the pieces that uploads have when they are acknowledged.
type countingStore struct {
	workload.ClientStore
	putCount, pieceCount atomic.Int64
}

func (store *countingStore) Put(ctx context.Context, bucket, key string, content []byte) error {
	result, err := store.Client.Put(
		ctx, bucket, key, bytes.NewReader(content), int64(len(content)), client.PutOptions{},
	)
	if err == nil {
		store.putCount.Add(1)
		store.pieceCount.Add(int64(result.PieceCount))
	}
	return err
}

// Delete succeeds for a missing key, as it does in S3.
func (store *countingStore) Delete(ctx context.Context, bucket, key string) error {
	if err := store.ClientStore.Delete(ctx, bucket, key); !errors.Is(err, client.ErrObjectNotFound) {
		return err
	}
	return nil
}
