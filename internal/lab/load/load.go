// Package load measures one operation at saturation: closed-loop clients, with every
// answer checked.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/devcluster"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
)

// Operation is what the benchmark repeats.
type Operation string

// The operations.
const (
	Upload   Operation = "upload"
	Download Operation = "download"
	Audit    Operation = "audit"
)

const (
	// The default concurrency keeps concurrentBytes in progress, within these bounds.
	concurrentBytes = 256 << 20
	minConcurrency  = 2
	maxConcurrency  = 128
	// Downloads and audits choose among preloadBytes of objects, at most maxPreloadCount.
	preloadBytes    = 1 << 30
	maxPreloadCount = 2000
	warmUpDuration  = time.Second
)

// Options configures Run.
type Options struct {
	testbed.Options
	Operation  Operation
	UsesS3     bool
	ObjectSize testbed.ByteSize
	// MaxUploadBytes ends an upload run early, which bounds its disk use.
	MaxUploadBytes testbed.ByteSize
	Concurrency    int
	Duration       time.Duration
}

// Result is the report of one run. CPU time covers all processes, the benchmark included.
type Result struct {
	Operations                  int                         `json:"operations"`
	Concurrency                 int                         `json:"concurrency"`
	OperationsPerSecond         float64                     `json:"operations_per_second"`
	CPUMillisecondsPerOperation float64                     `json:"cpu_ms_per_operation"`
	CPUMillisecondsByRole       map[devcluster.Role]float64 `json:"cpu_ms_per_operation_by_role"`
	CPUSecondsPerGiB            float64                     `json:"cpu_seconds_per_gib,omitempty"`
	P50Milliseconds             float64                     `json:"p50_ms"`
	P99Milliseconds             float64                     `json:"p99_ms"`
}

// NewCommand returns the "load" command.
func NewCommand() *cobra.Command {
	options := Options{ObjectSize: 29 << 10, MaxUploadBytes: 3 << 30}
	options.Shape = devcluster.DefaultShape
	options.NodeCount = 100
	var interfaceName string
	var coreCount int
	command := &cobra.Command{
		Use:   "load",
		Short: "Measure uploads, downloads or stripe audits at saturation",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.UsesS3 = interfaceName == "s3"; !options.UsesS3 && interfaceName != "client" {
				return fmt.Errorf("--interface is %q, expected client or s3", interfaceName)
			}
			if err := measure.PinToCores(max(coreCount, 1)); err != nil {
				return err
			}
			result, err := Run(command.Context(), options)
			if err != nil {
				return err
			}
			return testbed.PrintResult(command, result)
		},
	}
	testbed.AddFlags(command, &options.Options)
	flags := command.Flags()
	flags.StringVar((*string)(&options.Operation), "operation", string(Upload), "upload, download or audit")
	flags.StringVar(&interfaceName, "interface", "client", "client (the Go API) or s3")
	flags.Var(&options.ObjectSize, "size", "size of every object")
	flags.Var(&options.MaxUploadBytes, "max-upload", "end an upload run after this many bytes")
	flags.IntVar(&options.Concurrency, "concurrency", 0, "requests in progress (default: 128, fewer for large objects)")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "duration of the measurement")
	flags.IntVar(&coreCount, "cores", 16, "number of cores for all processes together")
	return command
}

// Run executes the benchmark. Any failed operation or wrong answer is an error.
func Run(ctx context.Context, options Options) (result Result, err error) {
	if options.Operation != Upload && options.Operation != Download && options.Operation != Audit {
		return result, fmt.Errorf("--operation is %q, expected upload, download or audit", options.Operation)
	}
	if options.ObjectSize < 1 || options.Duration <= 0 || options.Concurrency < 0 {
		return result, errors.New("--size, --duration and --concurrency must be positive")
	}
	saturatingConcurrency := min(maxConcurrency, max(minConcurrency, concurrentBytes/int(options.ObjectSize)))
	if options.Concurrency == 0 {
		options.Concurrency = saturatingConcurrency
	}
	objects, err := workload.NewObjects(testbed.Bucket, int(options.ObjectSize))
	if err != nil {
		return result, err
	}
	err = testbed.Run(ctx, options.Options, func(bed *testbed.Testbed) error {
		clientStore := workload.ClientStore{Client: bed.Client}
		selectStore := func() workload.Store {
			if options.UsesS3 {
				return bed.Gateways[rand.IntN(len(bed.Gateways))]
			}
			return clientStore
		}
		operation := func() error { return objects.Put(ctx, selectStore(), objects.AddKey()) }
		maxOperationCount := max(1, int64(options.MaxUploadBytes/options.ObjectSize))
		if options.Operation != Upload {
			objectCount := min(maxPreloadCount, max(1, preloadBytes/int(options.ObjectSize)))
			bed.Logf("Preloading %d objects", objectCount)
			if err := workload.ForEachIndex(objectCount, saturatingConcurrency, func(int) error { return operation() }); err != nil {
				return err
			}
			operation, maxOperationCount = func() error { return objects.Get(ctx, selectStore(), rand.IntN(objectCount)) }, 1<<62
		}
		if options.Operation == Audit {
			audits, err := newStripeAudits(ctx, bed)
			if err != nil {
				return err
			}
			defer audits.auditor.Pool.Close()
			operation = func() error { return audits.auditRandomStripe(ctx) }
		}

		bed.Logf("Running %s with concurrency %d", options.Operation, options.Concurrency)
		if _, err := repeatOperation(operation, options.Concurrency, warmUpDuration, maxOperationCount/8); err != nil {
			return err
		}
		if result, err = measureOperation(bed, options, operation, maxOperationCount); err != nil {
			return err
		}
		bed.Logf("Reading %d objects back", objects.CountKeys())
		return objects.CheckAll(ctx, clientStore, saturatingConcurrency).FirstError
	})
	return result, err
}

func measureOperation(bed *testbed.Testbed, options Options, operation func() error, maxOperationCount int64) (Result, error) {
	cpuBefore, err := bed.CPU.Read()
	if err != nil {
		return Result{}, err
	}
	start := time.Now()
	samples, err := repeatOperation(operation, options.Concurrency, options.Duration, maxOperationCount)
	elapsed := time.Since(start)
	cpuAfter, cpuError := bed.CPU.Read()

	result := Result{
		Operations: len(samples), Concurrency: options.Concurrency, OperationsPerSecond: float64(len(samples)) / elapsed.Seconds(),
		P50Milliseconds: samples.GetQuantileMilliseconds(0.5), P99Milliseconds: samples.GetQuantileMilliseconds(0.99),
	}
	result.CPUMillisecondsPerOperation, result.CPUMillisecondsByRole = cpuAfter.Subtract(cpuBefore, 1).DivideMilliseconds(len(samples))
	if options.Operation != Audit {
		result.CPUSecondsPerGiB = result.CPUMillisecondsPerOperation / 1000 * (1 << 30) / float64(options.ObjectSize)
	}
	return result, errors.Join(err, cpuError)
}

// repeatOperation starts operations for duration, at most maxCount, until one fails.
func repeatOperation(operation func() error, concurrency int, duration time.Duration, maxCount int64) (measure.Samples, error) {
	var recorder measure.Recorder
	var startedCount atomic.Int64
	var group errgroup.Group
	end := time.Now().Add(duration)
	for range concurrency {
		group.Go(func() error {
			for start := time.Now(); start.Before(end) && startedCount.Add(1) <= maxCount; start = time.Now() {
				if err := operation(); err != nil {
					startedCount.Store(maxCount)
					return err
				}
				recorder.Record(start, false, nil)
			}
			return nil
		})
	}
	err := group.Wait()
	return recorder.GetSamples(), err
}
