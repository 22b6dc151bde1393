package schedule

import (
	"math"
	"time"
)

const (
	// A window ends after minWindowDuration with minWindowSampleCount transfers, and otherwise after maxWindowDuration.
	minWindowDuration    = time.Second
	maxWindowDuration    = 4 * time.Second
	minWindowSampleCount = 1000
	// settlingDuration separates the start or the end of repair's load from the next window.
	settlingDuration = 500 * time.Millisecond
	// ambientSpan is the time constant of the mean slow fraction while repair is idle.
	ambientSpan = 10 * time.Second
	// Beyond maxAmbientSlowFraction the gateways' p99 has changed, so they adopt a new baseline instead. Subtracting
	// larger fractions would conceal the latency of repair.
	maxAmbientSlowFraction = 0.02

	// A measurement is due when the excess of slow transfers sums to measurementWindowCount windows of targetSlowFraction,
	// so it costs a few percent of a repair. firstMeasurementWindowCount applies until a window has shown no such excess.
	measurementWindowCount      = 40
	firstMeasurementWindowCount = 3
	// The excess must also last minExcessWindowCount consecutive windows, because the rate follows a shorter one by itself.
	minExcessWindowCount = 2
	// A measurement's first window ends early when the excess under test would have caused decisiveSlowCount slow transfers.
	decisiveSlowCount = 10
	// maxMeasurementDuration covers the adoption of a new baseline.
	maxMeasurementDuration = 20 * time.Second
)

// latencyFractions are the parts of the customers' transfers that are delayed and slow.
type latencyFractions struct{ delayed, slow float64 }

// latencyCounts sums the gateways' samples. weight is the denominator of the fractions, and at least sampleCount.
type latencyCounts struct{ sampleCount, weight, delayedCount, slowCount float64 }

func (counts *latencyCounts) addCounts(other latencyCounts) {
	counts.sampleCount += other.sampleCount
	counts.weight += other.weight
	counts.delayedCount += other.delayedCount
	counts.slowCount += other.slowCount
}

func (counts *latencyCounts) getFractions() latencyFractions {
	return latencyFractions{delayed: counts.delayedCount / counts.weight, slow: counts.slowCount / counts.weight}
}

func (counts *latencyCounts) getMaxAmbientSlowFraction() float64 {
	return maxAmbientSlowFraction * counts.sampleCount / counts.weight
}

// getNoise returns twice the standard deviation of a fraction of these samples whose expected value is fraction.
func (counts *latencyCounts) getNoise(fraction float64) float64 {
	return 2 * math.Sqrt(fraction/counts.weight)
}

// ambientLatency estimates the fractions that customers have without the load of repair. Only the excess over them
// can be repair's. If an excess lasts, a measurement lowers repair to its minimum, which shows whether repair causes it.
type ambientLatency struct {
	fractions latencyFractions

	// window has the samples since windowStart. Those before it are dropped. isLoadLow holds for all or none of them.
	window      latencyCounts
	windowStart time.Time
	isLoadLow   bool

	// excessSum is in windows of targetSlowFraction.
	excessSum float64
	// The last excessWindowCount windows had an excess of slow transfers. lastExcess is that of the last one.
	excessWindowCount int
	lastExcess        float64
	// measurementStart is zero except during a measurement. isConfirming is set from its second window on.
	measurementStart time.Time
	isConfirming     bool
}

func (ambient *ambientLatency) isMeasuring() bool { return !ambient.measurementStart.IsZero() }

// isDraining reports whether the customers' latency may still include the queues of repair.
func (ambient *ambientLatency) isDraining() bool {
	return ambient.isMeasuring() && !ambient.isConfirming
}

// recordIdleRepair is called while no rate applies.
func (ambient *ambientLatency) recordIdleRepair() {
	ambient.endMeasurement()
	ambient.excessSum = measurementWindowCount - firstMeasurementWindowCount
}

// startMeasurementIfDue is called while the lowest rate would make the load low.
func (ambient *ambientLatency) startMeasurementIfDue(now time.Time) {
	if ambient.excessSum >= measurementWindowCount && ambient.excessWindowCount >= minExcessWindowCount {
		ambient.measurementStart = now
	}
}

func (ambient *ambientLatency) endMeasurement() {
	ambient.excessSum = 0
	ambient.measurementStart = time.Time{}
	ambient.isConfirming = false
}

// addInterval takes the samples of the interval that ends at now. It reports whether a measurement has shown that
// much of the excess is not repair's.
func (ambient *ambientLatency) addInterval(counts latencyCounts, isLoadLow bool, now time.Time) (hasOtherCause bool) {
	if isLoadLow != ambient.isLoadLow {
		ambient.isLoadLow = isLoadLow
		ambient.startWindow(now.Add(settlingDuration))
	}
	if ambient.isMeasuring() && now.Sub(ambient.measurementStart) >= maxMeasurementDuration {
		ambient.endMeasurement()
	}
	duration := now.Sub(ambient.windowStart)
	if duration <= 0 {
		return false
	}
	ambient.window.addCounts(counts)
	if (duration >= minWindowDuration && ambient.hasEnoughSamples()) || duration >= maxWindowDuration {
		hasOtherCause = ambient.isConfirming && ambient.window.getFractions().slow-ambient.fractions.slow >= targetSlowFraction/2
		ambient.endWindow(duration)
		ambient.startWindow(now)
	}
	return hasOtherCause
}

func (ambient *ambientLatency) hasEnoughSamples() bool {
	sampleCount := ambient.window.sampleCount
	return sampleCount >= minWindowSampleCount || (ambient.isDraining() && sampleCount*ambient.lastExcess >= decisiveSlowCount)
}

func (ambient *ambientLatency) startWindow(start time.Time) {
	ambient.window = latencyCounts{}
	ambient.windowStart = start
}

func (ambient *ambientLatency) endWindow(duration time.Duration) {
	window, fractions := &ambient.window, &ambient.fractions
	measured := window.getFractions()
	excess := measured.slow - fractions.slow
	ambient.lastExcess = excess
	ambient.excessWindowCount++
	if excess < targetSlowFraction/2 {
		ambient.excessWindowCount = 0
	}
	switch {
	case ambient.isLoadLow && ambient.isMeasuring():
		ambient.endMeasurementWindow(excess)
	case ambient.isLoadLow:
		weight := min(duration.Seconds()/ambientSpan.Seconds(), 1)
		// The cause of a repair can add delay just before it. An overestimate only lets the rate rise faster.
		fractions.delayed = measured.delayed
		fractions.slow += weight * excess
		ambient.excessSum += excess / targetSlowFraction
	case excess+window.getNoise(targetSlowFraction) < targetSlowFraction:
		ambient.excessSum = 0
	default:
		ambient.excessSum += max(excess, 0) / targetSlowFraction
	}
	// Repair lowers no latency, so a window under any load is an upper bound.
	fractions.delayed = min(fractions.delayed, measured.delayed+window.getNoise(fractions.delayed))
	fractions.slow = min(fractions.slow, measured.slow+window.getNoise(fractions.slow), window.getMaxAmbientSlowFraction())
}

// endMeasurementWindow adopts no excess of the first window, because the queues of repair may still have been draining.
// The measurement continues while the gateways need a new baseline.
func (ambient *ambientLatency) endMeasurementWindow(excess float64) {
	window := &ambient.window
	if ambient.isDraining() && excess >= targetSlowFraction/4 {
		ambient.isConfirming = true
		return
	}
	if measured := window.getFractions(); measured.slow <= window.getMaxAmbientSlowFraction() {
		ambient.fractions = measured
		ambient.endMeasurement()
	}
}
