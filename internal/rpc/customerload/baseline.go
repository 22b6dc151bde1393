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
	// minLoadedPeriodDuration applies under the load of repair. It is shorter than the time in which the rate doubles.
	minLoadedPeriodDuration = 250 * time.Millisecond
	// The baseline is at least the median of the last retainedPeriodCount periods. It follows a rise after risePeriodCount.
	retainedPeriodCount = 9
	risePeriodCount     = 2
	// Periods count under any load until minPeriodCount exist, so that a gateway that starts during a repair has a baseline.
	minPeriodCount = 3
	// A transfer is slow beyond slowLatencyPercent of the baseline, and at least minSlowLatency.
	slowLatencyPercent = 175
	minSlowLatency     = 150 * time.Millisecond
	// A transfer is late beyond lateLatencyFactor times the baseline's p75, and at least minLateDelay more than that.
	lateLatencyFactor = 3
	minLateDelay      = 30 * time.Millisecond
)

// period collects consecutive latencies.
type period struct {
	latencies []time.Duration
	start     time.Time
}

func (period *period) addLatency(latency time.Duration, now time.Time) {
	if len(period.latencies) == 0 {
		period.start = now
	}
	if len(period.latencies) < maxPeriodSamples {
		period.latencies = append(period.latencies, latency)
	}
}

// takePercentiles empties the period, which has at least one latency.
func (period *period) takePercentiles() (p75, p99 time.Duration) {
	latencies := period.latencies
	period.latencies = latencies[:0]
	slices.Sort(latencies)
	return latencies[len(latencies)*3/4], latencies[len(latencies)*99/100]
}

// percentileHistory estimates one percentile of the latency without the load of repair.
type percentileHistory struct {
	// retained has the values of the retained periods, the oldest first.
	retained []time.Duration
	// recentMinimum is the lowest value of the last risePeriodCount retained periods and of all later ones. Repair lowers
	// no latency, so a period under its load can show that a rise has ended.
	recentMinimum time.Duration
}

func (history *percentileHistory) retainPeriod(latency time.Duration) {
	if len(history.retained) == retainedPeriodCount {
		history.retained = slices.Delete(history.retained, 0, 1)
	}
	history.retained = append(history.retained, latency)
	history.recentMinimum = slices.Min(history.retained[max(len(history.retained)-risePeriodCount, 0):])
}

func (history *percentileHistory) addLoadedPeriod(latency time.Duration) {
	history.recentMinimum = min(history.recentMinimum, latency)
}

func (history *percentileHistory) getEstimate() time.Duration {
	sorted := slices.Sorted(slices.Values(history.retained))
	return max(sorted[(len(sorted)-1)/2], history.recentMinimum)
}

// baseline is the latency of one direction without the load of repair. The zero value has none yet.
type baseline struct {
	// loadedPeriod has the samples under the load of repair, and unloadedPeriod the others.
	unloadedPeriod, loadedPeriod period
	p75, p99                     percentileHistory
	lateLatency                  time.Duration
	// A transfer is delayed beyond delayedLatency, and slow beyond slowLatency. Both are 0 until the first period ends.
	delayedLatency, slowLatency time.Duration
	// headroom is the ratio by which slowLatency exceeds the baseline.
	headroom float64
}

// addSample extends the current period. isBaseline is false while repair loads the nodes.
func (baseline *baseline) addSample(latency time.Duration, isBaseline bool, now time.Time) {
	if isBaseline || len(baseline.p99.retained) < minPeriodCount {
		baseline.addUnloadedSample(latency, now)
	} else {
		baseline.addLoadedSample(latency, now)
	}
}

func (baseline *baseline) addUnloadedSample(latency time.Duration, now time.Time) {
	period := &baseline.unloadedPeriod
	period.addLatency(latency, now)
	isComplete := len(period.latencies) >= minPeriodSamples || (baseline.slowLatency != 0 && latency > baseline.slowLatency)
	if !isComplete || now.Sub(period.start) < minPeriodDuration {
		return
	}
	p75, p99 := period.takePercentiles()
	baseline.p75.retainPeriod(p75)
	baseline.p99.retainPeriod(p99)
	baseline.loadedPeriod.latencies = baseline.loadedPeriod.latencies[:0]
	baseline.updateThresholds()
}

func (baseline *baseline) addLoadedSample(latency time.Duration, now time.Time) {
	period := &baseline.loadedPeriod
	period.addLatency(latency, now)
	if len(period.latencies) < minPeriodSamples || now.Sub(period.start) < minLoadedPeriodDuration {
		return
	}
	p75, p99 := period.takePercentiles()
	baseline.p75.addLoadedPeriod(p75)
	baseline.p99.addLoadedPeriod(p99)
	baseline.updateThresholds()
}

func (baseline *baseline) updateThresholds() {
	p75, p99 := baseline.p75.getEstimate(), baseline.p99.getEstimate()
	baseline.lateLatency = max(lateLatencyFactor*p75, p75+minLateDelay)
	baseline.slowLatency = max(p99*slowLatencyPercent/100, minSlowLatency)
	baseline.headroom = float64(baseline.slowLatency)/float64(max(p99, time.Millisecond)) - 1
	baseline.delayedLatency = p99 + (baseline.slowLatency-p99)/3
}
