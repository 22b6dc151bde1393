package fleetbench

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/testbed"
)

// mergedResult has the keys of storm.Result that do not need access to the processes.
type mergedResult struct {
	observation
	DetectionSeconds float64 `json:"detection_seconds"`
	storm.TrafficFigures
	// The rates are those of the requests scheduled from the loss until safety.
	UploadsPerSecond   float64 `json:"uploads_per_second"`
	DownloadsPerSecond float64 `json:"downloads_per_second"`
	WrongAnswerCount   int64   `json:"wrong_answers"`
	// Intervals shows when the requests were slow.
	Intervals []intervalFigures `json:"intervals"`
}

// intervalDuration separates a failover from the repair around it.
const intervalDuration = 2 * time.Second

// intervalFigures describes the requests that were scheduled in one intervalDuration.
type intervalFigures struct {
	SecondsAfterLoss     float64 `json:"seconds_after_loss"`
	P50Milliseconds      float64 `json:"p50_ms"`
	ReadP99Milliseconds  float64 `json:"read_p99_ms"`
	WriteP99Milliseconds float64 `json:"write_p99_ms"`
	FailureCount         int     `json:"failed_requests"`
}

func newMergeCommand() *cobra.Command {
	var observationPath string
	var lossUnixSeconds float64
	var calmDuration time.Duration
	command := &cobra.Command{
		Use:   "merge SAMPLES...",
		Short: "Combine an observation with the samples of every traffic generator",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, samplePaths []string) error {
			result, err := mergeFiles(
				observationPath, samplePaths, time.UnixMilli(int64(lossUnixSeconds*1000)), calmDuration,
			)
			if err != nil {
				return err
			}
			return testbed.PrintResult(command, result)
		},
	}
	flags := command.Flags()
	flags.StringVar(&observationPath, "observation", "", `output of "fleet observe --json"`)
	flags.Float64Var(&lossUnixSeconds, "loss-time", 0, "Unix time in seconds at which the region began to be cut off")
	flags.DurationVar(
		&calmDuration,
		"calm",
		15*time.Second,
		"duration before the loss that counts as calm; earlier requests are warm-up",
	)
	return requireFlags(command, "observation", "loss-time")
}

func mergeFiles(
	observationPath string, samplePaths []string, lostAt time.Time, calmDuration time.Duration,
) (mergedResult, error) {
	var observed observation
	if err := loadJSON(observationPath, &observed); err != nil {
		return mergedResult{}, err
	}
	return mergeSamples(observed, samplePaths, lostAt, calmDuration)
}

func mergeSamples(
	observed observation, samplePaths []string, lostAt time.Time, calmDuration time.Duration,
) (result mergedResult, err error) {
	result.observation = observed
	if !lostAt.Before(result.DetectedAt) {
		return result, fmt.Errorf("--loss-time is %s, expected a time before the detection at %s",
			lostAt, result.DetectedAt)
	}
	calmStart := lostAt.Add(-calmDuration)
	stormDuration := max(
		result.DetectedAt.Sub(lostAt)+time.Duration(result.SecondsToFinished*float64(time.Second)), storm.Window,
	)
	stormEnd := lostAt.Add(stormDuration)

	var samples measure.Samples
	for _, path := range samplePaths {
		hostSamples, wrongAnswerCount, err := loadSamples(path)
		if err != nil {
			return result, err
		}
		if len(hostSamples) == 0 || hostSamples[0].ScheduledAt.After(calmStart) ||
			hostSamples[len(hostSamples)-1].ScheduledAt.Before(stormEnd) {
			return result, fmt.Errorf("the %d samples of %s do not cover %s to %s",
				len(hostSamples), path, calmStart, stormEnd)
		}
		samples = append(samples, hostSamples.SelectInterval(calmStart, stormEnd)...)
		result.WrongAnswerCount += wrongAnswerCount
	}
	stormSamples := samples.SelectInterval(lostAt, stormEnd)
	result.DetectionSeconds = result.DetectedAt.Sub(lostAt).Seconds()
	result.TrafficFigures = storm.SummarizeTraffic(samples, calmStart, lostAt, lostAt, stormEnd)
	result.UploadsPerSecond = float64(len(stormSamples.SelectOperation(true))) / stormDuration.Seconds()
	result.DownloadsPerSecond = float64(len(stormSamples.SelectOperation(false))) / stormDuration.Seconds()
	for start := calmStart; start.Before(stormEnd); start = start.Add(intervalDuration) {
		selected := samples.SelectInterval(start, start.Add(intervalDuration))
		result.Intervals = append(result.Intervals, summarizeInterval(selected, start.Sub(lostAt)))
	}
	return result, nil
}

func summarizeInterval(samples measure.Samples, timeAfterLoss time.Duration) intervalFigures {
	return intervalFigures{
		SecondsAfterLoss:     timeAfterLoss.Seconds(),
		P50Milliseconds:      samples.GetQuantileMilliseconds(0.5),
		ReadP99Milliseconds:  samples.SelectOperation(false).GetQuantileMilliseconds(0.99),
		WriteP99Milliseconds: samples.SelectOperation(true).GetQuantileMilliseconds(0.99),
		FailureCount:         samples.CountFailures(),
	}
}
