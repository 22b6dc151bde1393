package customerload

import (
	"slices"
	"time"
)

const (
	// A period lasts at least minPeriodDuration, and until it has minPeriodSamples or a slow one, which is then its p99.
	// Further samples than maxPeriodSamples are ignored.
	minPeriodDuration = 2 * time.Second
	minPeriodSamples  = 50
	maxPeriodSamples  = 4096
	// The baseline is the median p99 of the last retainedPeriodCount periods. It follows a lasting change after half of them.
	retainedPeriodCount = 9
	// Periods count under any load until minPeriodCount exist, so that a gateway that starts during a repair has a baseline.
	minPeriodCount = 3
	// A transfer is slow beyond slowLatencyPercent of the baseline, and at least minSlowLatency.
	slowLatencyPercent = 175
	minSlowLatency     = 150 * time.Millisecond
	// A transfer is late beyond lateLatencyFactor times the baseline's p75, and at least minLateDelay more than that.
	lateLatencyFactor = 3
	minLateDelay      = 30 * time.Millisecond
)

// baseline is the latency of one direction without the load of repair. The zero value has none yet.
type baseline struct {
	// latencies are those of the period that began at periodStart.
	latencies   []time.Duration
	periodStart time.Time
	// These have the p99 and the p75 of each retained period, the oldest first.
	periodLatencies, periodQuartiles []time.Duration
	lateLatency                      time.Duration
	// A transfer is delayed beyond delayedLatency, and slow beyond slowLatency. Both are 0 until the first period ends.
	delayedLatency, slowLatency time.Duration
	// headroom is the ratio by which slowLatency exceeds the baseline.
	headroom float64
}

// addSample extends the current period. isBaseline is false while repair loads the nodes.
func (baseline *baseline) addSample(latency time.Duration, isBaseline bool, now time.Time) {
	if !isBaseline && len(baseline.periodLatencies) >= minPeriodCount {
		return
	}
	if len(baseline.latencies) == 0 {
		baseline.periodStart = now
	}
	if len(baseline.latencies) < maxPeriodSamples {
		baseline.latencies = append(baseline.latencies, latency)
	}
	isComplete := len(baseline.latencies) >= minPeriodSamples || (baseline.slowLatency != 0 && latency > baseline.slowLatency)
	if isComplete && now.Sub(baseline.periodStart) >= minPeriodDuration {
		baseline.endPeriod()
	}
}

func (baseline *baseline) endPeriod() {
	slices.Sort(baseline.latencies)
	baseline.periodLatencies = appendPeriod(baseline.periodLatencies, baseline.latencies[len(baseline.latencies)*99/100])
	baseline.periodQuartiles = appendPeriod(baseline.periodQuartiles, baseline.latencies[len(baseline.latencies)*3/4])
	baseline.latencies = baseline.latencies[:0]

	quartile := getMedian(baseline.periodQuartiles)
	baseline.lateLatency = max(lateLatencyFactor*quartile, quartile+minLateDelay)
	median := getMedian(baseline.periodLatencies)
	baseline.slowLatency = max(median*slowLatencyPercent/100, minSlowLatency)
	baseline.headroom = float64(baseline.slowLatency)/float64(max(median, time.Millisecond)) - 1
	baseline.delayedLatency = median + (baseline.slowLatency-median)/3
}

func appendPeriod(periods []time.Duration, latency time.Duration) []time.Duration {
	if len(periods) == retainedPeriodCount {
		periods = slices.Delete(periods, 0, 1)
	}
	return append(periods, latency)
}

func getMedian(latencies []time.Duration) time.Duration {
	sorted := slices.Sorted(slices.Values(latencies))
	return sorted[(len(sorted)-1)/2]
}
