package fleetbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
)

const reportInterval = 5 * time.Second

// customerOptions selects the objects of one write log and the gateways to them.
type customerOptions struct {
	logPath   string
	endpoints []string
}

func (options *customerOptions) addFlags(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(
		&options.logPath, "log", "", `write log from "fleet preload"; one command at a time may use it`,
	)
	command.Flags().StringSliceVar(
		&options.endpoints,
		"endpoint",
		nil,
		"URL of a gateway; if repeated, each request goes to the one with the fewest outstanding",
	)
	return requireFlags(command, "log", "endpoint")
}

// useObjects calls use with the model of the log and a balancer over the gateways.
func (options *customerOptions) useObjects(use func(*workload.Objects, workload.Store) error) error {
	log, err := os.OpenFile(options.logPath, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	objects, header, err := workload.ReplayLog(log)
	if err != nil {
		return fmt.Errorf("%s: %w", options.logPath, err)
	}
	if objects.CountKeys() == 0 || len(options.endpoints) == 0 {
		return fmt.Errorf("%s has %d keys and --endpoint has %d values, expected at least 1 of each",
			options.logPath, objects.CountKeys(), len(options.endpoints))
	}
	var stores []workload.Store
	for _, endpoint := range options.endpoints {
		gateway := s3client.New(endpoint, header.Credentials.AccessKey, header.Credentials.SecretKey)
		defer gateway.Close()
		stores = append(stores, gateway)
	}
	return use(objects, newBalancer(stores))
}

type trafficOptions struct {
	customerOptions
	workload.TrafficOptions
	duration    time.Duration
	samplesPath string
}

type trafficResult struct {
	RequestCount           int   `json:"requests"`
	FailureCount           int   `json:"failed_requests"`
	AcknowledgedWriteCount int   `json:"acknowledged_writes"`
	WrongAnswerCount       int64 `json:"wrong_answers"`
}

func newTrafficCommand() *cobra.Command {
	options := trafficOptions{TrafficOptions: workload.TrafficOptions{Seed: rand.Uint64()}}
	command := &cobra.Command{
		Use:   "traffic",
		Short: "Offer open-loop S3 traffic, check every answer and log every write",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if min(options.WriteRate, options.ReadRate) < 0 {
				return fmt.Errorf("--uploads is %v and --downloads is %v, expected no negative rate",
					options.WriteRate, options.ReadRate)
			}
			return options.useObjects(func(objects *workload.Objects, store workload.Store) error {
				return runTraffic(command, objects, store, options)
			})
		},
	}
	flags := command.Flags()
	flags.Float64Var(
		&options.WriteRate, "uploads", 100, "S3 writes per second: 45% new keys, 45% overwrites, 10% deletes",
	)
	flags.Float64Var(&options.ReadRate, "downloads", 300, "S3 reads per second")
	flags.DurationVar(
		&options.duration,
		"duration",
		10*time.Minute,
		"time after which the traffic ends; SIGINT or SIGTERM ends it earlier",
	)
	flags.StringVar(
		&options.samplesPath, "samples", "", `file that receives every request's latency, for "fleet merge"`,
	)
	return options.addFlags(command)
}

func runTraffic(command *cobra.Command, objects *workload.Objects, store workload.Store, options trafficOptions) error {
	// A signal ends the arrivals, and must not fail the requests in progress.
	traffic := workload.StartTraffic(
		context.WithoutCancel(command.Context()), objects, []workload.Store{store}, options.TrafficOptions,
	)
	ctx, cancel := context.WithTimeout(command.Context(), options.duration)
	defer cancel()
	reportProgress(ctx, command, traffic)
	traffic.Stop()

	samples := traffic.GetSamples()
	result := trafficResult{
		RequestCount:     len(samples),
		FailureCount:     samples.CountFailures(),
		WrongAnswerCount: traffic.WrongAnswerCount.Load(),
	}
	result.AcknowledgedWriteCount = len(
		samples.Select(func(sample measure.Sample) bool { return sample.IsWrite && !sample.HasFailed }),
	)
	if firstError := traffic.FirstError.Load(); firstError != nil {
		command.PrintErrln("First failed request:", *firstError)
	}
	err := testbed.PrintResult(command, result)
	if options.samplesPath != "" {
		err = errors.Join(err, saveSamples(options.samplesPath, samples, result.WrongAnswerCount))
	}
	if result.WrongAnswerCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d reads returned a wrong answer, expected 0", result.WrongAnswerCount))
	}
	return err
}

// reportProgress summarizes the requests that end in each reportInterval, until ctx ends.
func reportProgress(ctx context.Context, command *cobra.Command, traffic *workload.Traffic) {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for reportedCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			recent := traffic.GetSamples()[reportedCount:]
			reportedCount += len(recent)
			reads, writes := recent.SelectOperation(false), recent.SelectOperation(true)
			command.PrintErrf(
				"%s %d requests, %d failed, p50/p99 read %.0f/%.0f ms, write %.0f/%.0f ms\n",
				now.Format(time.TimeOnly),
				len(recent),
				recent.CountFailures(),
				reads.GetQuantileMilliseconds(0.5),
				reads.GetQuantileMilliseconds(0.99),
				writes.GetQuantileMilliseconds(0.5),
				writes.GetQuantileMilliseconds(0.99),
			)
		}
	}
}
