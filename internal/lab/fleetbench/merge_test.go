package fleetbench

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/storm"
)

func TestMergeMeasuresFromTheCalmUntilSafety(t *testing.T) {
	lostAt := time.Unix(1_800_000_000, 0)
	// Each host sends 10 requests a second from 20 s before the loss until 40 s after it.
	var reads, writes measure.Samples
	for offset := -20 * time.Second; offset < 40*time.Second; offset += 100 * time.Millisecond {
		read := measure.Sample{ScheduledAt: lostAt.Add(offset), Latency: 10 * time.Millisecond}
		write := measure.Sample{ScheduledAt: lostAt.Add(offset), Latency: 20 * time.Millisecond, IsWrite: true}
		switch {
		case offset < -10*time.Second || offset >= 30*time.Second:
			read.Latency, read.HasFailed = time.Minute, true
		case offset >= 12*time.Second && offset < 12400*time.Millisecond:
			write.Latency, write.HasFailed = time.Second, true
		}
		reads, writes = append(reads, read), append(writes, write)
	}
	directory := t.TempDir()
	observationPath := filepath.Join(directory, "observation")
	samplePaths := []string{filepath.Join(directory, "reads"), filepath.Join(directory, "writes")}
	encoded, err := json.Marshal(
		observation{DetectedAt: lostAt.Add(5 * time.Second), RepairFigures: storm.RepairFigures{SecondsToFinished: 25}},
	)
	err = errors.Join(
		err,
		os.WriteFile(observationPath, encoded, 0o600),
		saveSamples(samplePaths[0], reads, 2),
		saveSamples(samplePaths[1], writes, 1),
	)
	if err != nil {
		t.Fatal(err)
	}

	result, err := mergeFiles(observationPath, samplePaths, lostAt, 10*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	actual := [...]float64{
		result.DetectionSeconds, result.CalmP99Milliseconds, result.StormP99Milliseconds, result.ErrorFraction,
		result.UploadsPerSecond, result.DownloadsPerSecond, float64(result.WrongAnswerCount),
	}
	if expected := [...]float64{5, 20, 1000, 4.0 / 800, 10, 10, 3}; actual != expected {
		t.Errorf("mergeFiles gave %v, expected %v", actual, expected)
	}
	slowInterval := intervalFigures{
		SecondsAfterLoss: 12, P50Milliseconds: 10, ReadP99Milliseconds: 10, WriteP99Milliseconds: 1000, FailureCount: 4,
	}
	if len(result.Intervals) != 20 || result.Intervals[11] != slowInterval {
		t.Errorf("the intervals are %+v, expected 20 with %+v at index 11", result.Intervals, slowInterval)
	}
	if _, err := mergeFiles(observationPath, samplePaths, lostAt, time.Minute); err == nil {
		t.Error("mergeFiles accepted samples that begin after the calm, expected an error")
	}
	if _, err := mergeFiles(observationPath, []string{observationPath}, lostAt, time.Second); err == nil {
		t.Error("mergeFiles accepted JSON as samples, expected an error")
	}
}
