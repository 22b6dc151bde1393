package measure

import (
	"math"
	"slices"
	"sync"
	"time"
)

// Sample is one request. Its latency counts from its scheduled time.
type Sample struct {
	ScheduledAt time.Time
	Latency     time.Duration
	IsWrite     bool
	HasFailed   bool
}

// Samples is a list of requests in any order.
type Samples []Sample

// Recorder collects samples from concurrent requests.
type Recorder struct {
	mutex   sync.Mutex
	samples Samples
}

// Record adds a request that ends now.
func (recorder *Recorder) Record(scheduledAt time.Time, isWrite bool, err error) {
	sample := Sample{
		ScheduledAt: scheduledAt,
		Latency:     time.Since(scheduledAt),
		IsWrite:     isWrite,
		HasFailed:   err != nil,
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.samples = append(recorder.samples, sample)
}

// GetSamples returns a copy of the samples so far.
func (recorder *Recorder) GetSamples() Samples {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return slices.Clone(recorder.samples)
}

// Select returns the samples that match.
func (samples Samples) Select(matches func(Sample) bool) Samples {
	var selected Samples
	for _, sample := range samples {
		if matches(sample) {
			selected = append(selected, sample)
		}
	}
	return selected
}

// SelectInterval returns the samples scheduled at or after start and before end.
func (samples Samples) SelectInterval(start, end time.Time) Samples {
	return samples.Select(func(sample Sample) bool {
		return !sample.ScheduledAt.Before(start) && sample.ScheduledAt.Before(end)
	})
}

// GetQuantileMilliseconds returns the nearest-rank quantile of the latencies,
// failed requests included, or 0 without samples.
func (samples Samples) GetQuantileMilliseconds(quantile float64) float64 {
	if len(samples) == 0 {
		return 0
	}
	latencies := make([]time.Duration, len(samples))
	for index, sample := range samples {
		latencies[index] = sample.Latency
	}
	slices.Sort(latencies)
	return ToMilliseconds(latencies[max(0, int(math.Ceil(quantile*float64(len(latencies))))-1)])
}

// GetWorstQuantileMilliseconds returns the highest quantile among the intervals of
// length window that begin at whole seconds after start and end by end.
func (samples Samples) GetWorstQuantileMilliseconds(
	quantile float64, start, end time.Time, window time.Duration,
) float64 {
	worst := samples.SelectInterval(start, start.Add(window)).GetQuantileMilliseconds(quantile)
	for from := start.Add(time.Second); !from.Add(window).After(end); from = from.Add(time.Second) {
		worst = max(worst, samples.SelectInterval(from, from.Add(window)).GetQuantileMilliseconds(quantile))
	}
	return worst
}

// ToMilliseconds converts duration for a report.
func ToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// SelectOperation returns the writes or the reads.
func (samples Samples) SelectOperation(isWrite bool) Samples {
	return samples.Select(func(sample Sample) bool { return sample.IsWrite == isWrite })
}

// CountFailures returns the number of failed requests.
func (samples Samples) CountFailures() int {
	return len(samples.Select(func(sample Sample) bool { return sample.HasFailed }))
}
