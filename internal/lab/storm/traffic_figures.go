package storm

import (
	"time"

	"github.com/nimbara/nimbara/internal/lab/measure"
)

// baselinePeriod names the traffic before the loss.
const baselinePeriod = "calm"

// TrafficFigures describes the customers' requests.
type TrafficFigures struct {
	CalmP99Milliseconds float64 `json:"calm_p99_ms"`
	// StormP99Milliseconds is that of the worst Window.
	StormP99Milliseconds float64 `json:"storm_p99_ms"`
	// Latency is keyed by period and operation, such as "storm_read". LatencyOverBaseline divides
	// each period after the loss by the one before.
	Latency             map[string]Quantiles      `json:"latency"`
	LatencyOverBaseline map[string]QuantileRatios `json:"latency_over_baseline"`
	ErrorFraction       float64                   `json:"error_fraction"`
	FailedListingCount  int                       `json:"failed_listings"`
	// LastFailureSeconds is the time from the loss to the start of the last failed request, or 0.
	LastFailureSeconds float64 `json:"last_failure_seconds"`
}

// Quantiles summarizes request latencies.
type Quantiles struct {
	RequestCount     int     `json:"requests"`
	P50Milliseconds  float64 `json:"p50_ms"`
	P95Milliseconds  float64 `json:"p95_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
}

// QuantileRatios divides one Quantiles by another.
type QuantileRatios struct {
	P50 float64 `json:"p50"`
	P95 float64 `json:"p95"`
	P99 float64 `json:"p99"`
}

// SummarizeTraffic computes the latencies before and after the loss, and the error fraction of all samples.
func SummarizeTraffic(samples measure.Samples, baselineStart, baselineEnd, lostAt, end time.Time) TrafficFigures {
	baselineSamples := samples.SelectInterval(baselineStart, baselineEnd)
	stormSamples := samples.SelectInterval(lostAt, end)
	figures := TrafficFigures{
		CalmP99Milliseconds:  baselineSamples.GetQuantileMilliseconds(0.99),
		StormP99Milliseconds: stormSamples.GetWorstQuantileMilliseconds(0.99, lostAt, end, Window),
		Latency:              map[string]Quantiles{},
		LatencyOverBaseline:  map[string]QuantileRatios{},
		ErrorFraction:        float64(samples.CountFailures()) / float64(max(len(samples), 1)),
	}
	figures.addPeriod(baselinePeriod, baselineSamples)
	figures.addPeriod("storm", stormSamples)
	for _, sample := range stormSamples {
		if sample.HasFailed {
			figures.LastFailureSeconds = max(figures.LastFailureSeconds, sample.ScheduledAt.Sub(lostAt).Seconds())
		}
	}
	return figures
}

func (figures *TrafficFigures) addPeriod(period string, samples measure.Samples) {
	figures.addOperation(period, "_read", samples.SelectOperation(false))
	figures.addOperation(period, "_write", samples.SelectOperation(true))
}

// addListings adds the listings, which the other figures do not include.
func (figures *TrafficFigures) addListings(samples measure.Samples, baseline calmPeriod, lostAt, detectedAt, end time.Time) {
	figures.addOperation(baselinePeriod, "_list", samples.SelectInterval(baseline.start, baseline.end))
	figures.addOperation("storm", "_list", samples.SelectInterval(lostAt, end))
	figures.addOperation("undetected", "_list", samples.SelectInterval(lostAt, detectedAt))
	figures.FailedListingCount = samples.CountFailures()
}

func (figures *TrafficFigures) addOperation(period, suffix string, samples measure.Samples) {
	quantiles := Quantiles{
		RequestCount:     len(samples),
		P50Milliseconds:  samples.GetQuantileMilliseconds(0.5),
		P95Milliseconds:  samples.GetQuantileMilliseconds(0.95),
		P99Milliseconds:  samples.GetQuantileMilliseconds(0.99),
		P999Milliseconds: samples.GetQuantileMilliseconds(0.999),
	}
	baseline := figures.Latency[baselinePeriod+suffix]
	figures.Latency[period+suffix] = quantiles
	if baseline.RequestCount > 0 && quantiles.RequestCount > 0 {
		figures.LatencyOverBaseline[period+suffix] = QuantileRatios{
			P50: quantiles.P50Milliseconds / baseline.P50Milliseconds,
			P95: quantiles.P95Milliseconds / baseline.P95Milliseconds,
			P99: quantiles.P99Milliseconds / baseline.P99Milliseconds,
		}
	}
}
