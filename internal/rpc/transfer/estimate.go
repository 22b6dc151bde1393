package transfer

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// initialBytesPerSecond and initialRoundTrip describe a home link. They apply until the first sample.
	initialBytesPerSecond = 2.5e6
	initialRoundTrip      = 50 * time.Millisecond

	// rateSampleDecay is the weight that earlier samples keep after a further MiB or second of transfer.
	rateSampleDecay = 0.7
	// maxRateHistory bounds the weight of earlier samples, so that the estimate soon recovers from slow ones.
	maxRateHistory = time.Second
	// After these periods without a sample, half of a node's disadvantage is forgotten, so that every
	// node is eventually read from again.
	rateHalfLife    = 5 * time.Minute
	latencyHalfLife = 10 * time.Second

	// minLatencyLifetime outlasts the load of a repair, and lets a longer route be accepted eventually.
	minLatencyLifetime = 10 * time.Minute

	// A link contributes to the typical speed once per typicalSampleInterval. Otherwise the fastest
	// nodes, which get the most calls, would define it.
	typicalSampleInterval = time.Second
	typicalSampleWeight   = 1.0 / 16

	// roundTripLifetime is the age at which a higher sample replaces the minimum, because the route may
	// have changed. It rises to at most maxRemeasuredRoundTrip: more is the queue of a loaded node, which
	// must not enlarge the window.
	roundTripLifetime      = 10 * time.Second
	maxRemeasuredRoundTrip = 300 * time.Millisecond
)

func getTransferTime(byteCount int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

// geometricMean is a moving average of positive values. A concurrent update may lose a sample.
type geometricMean struct{ bits atomic.Uint64 }

func (mean *geometricMean) getValue(initial float64) float64 {
	if bits := mean.bits.Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return initial
}

func (mean *geometricMean) addSample(sample float64) {
	value := mean.getValue(sample)
	mean.bits.Store(math.Float64bits(value * math.Pow(sample/value, typicalSampleWeight)))
}

// typicalSpeed is the mean over the links of one direction. It stands in for a link without samples.
type typicalSpeed struct {
	bytesPerSecond     geometricMean
	latencyNanoseconds geometricMean
}

func (typical *typicalSpeed) getRate() float64 {
	return typical.bytesPerSecond.getValue(initialBytesPerSecond)
}

func (typical *typicalSpeed) getLatency() time.Duration {
	return time.Duration(typical.latencyNanoseconds.getValue(float64(initialRoundTrip)))
}

// rateEstimate is the rate at which a link serves the bulk calls of this process.
type rateEstimate struct {
	// byteSum and secondSum decay exponentially. They are 0 before the first sample.
	byteSum   float64
	secondSum float64
	// peakRate is the highest value of byteSum over secondSum, or of one whole call.
	peakRate      float64
	sampleCount   int
	sampledAt     time.Time
	contributedAt time.Time
}

func (estimate *rateEstimate) hasSample() bool { return estimate.secondSum > 0 }

func (estimate *rateEstimate) addSample(byteCount int, duration time.Duration, now time.Time) {
	weight := math.Pow(rateSampleDecay, max(float64(byteCount)/(1<<20), duration.Seconds()))
	weight *= getRemainingWeight(now.Sub(estimate.sampledAt), rateHalfLife)
	weight = min(weight, maxRateHistory.Seconds()/estimate.secondSum)
	estimate.byteSum = weight*estimate.byteSum + float64(byteCount)
	estimate.secondSum = weight*estimate.secondSum + max(duration, 10*time.Microsecond).Seconds()
	estimate.peakRate = max(estimate.peakRate, estimate.byteSum/estimate.secondSum)
	estimate.sampleCount++
	estimate.sampledAt = now
}

// contributeToTypical follows only served calls. With the canceled ones of many trickling nodes, the links without a
// sample would look as slow as those, and never be tried.
func (estimate *rateEstimate) contributeToTypical(typical *typicalSpeed, now time.Time) {
	if now.Sub(estimate.contributedAt) >= typicalSampleInterval {
		estimate.contributedAt = now
		typical.bytesPerSecond.addSample(estimate.byteSum / estimate.secondSum)
	}
}

// raisePeak takes a served call. It shows the rate of the link even if the other calls wait for a busy disk.
func (estimate *rateEstimate) raisePeak(byteCount int, duration time.Duration) {
	estimate.peakRate = max(estimate.peakRate, float64(byteCount)/max(duration, time.Microsecond).Seconds())
}

func (estimate *rateEstimate) getRate(typical *typicalSpeed, now time.Time) float64 {
	if !estimate.hasSample() {
		return typical.getRate()
	}
	measured := estimate.byteSum / estimate.secondSum
	optimistic := max(measured, min(2*typical.getRate(), measured*(1+now.Sub(estimate.sampledAt).Seconds())))
	return optimistic - (optimistic-measured)*getRemainingWeight(now.Sub(estimate.sampledAt), rateHalfLife)
}

// latencyEstimate is the time in which a link answers a small call, with the delays of its disk and its load.
type latencyEstimate struct {
	mean          time.Duration
	sampledAt     time.Time
	contributedAt time.Time
	// minimum is the lowest latency of a served call, which was at minimumAt.
	minimum   time.Duration
	minimumAt time.Time
}

// measureQueueDelay returns the part of a served call's latency that neither distance nor an idle disk explains.
func (estimate *latencyEstimate) measureQueueDelay(latency time.Duration, now time.Time) time.Duration {
	if latency <= estimate.minimum || now.Sub(estimate.minimumAt) >= minLatencyLifetime {
		estimate.minimum = latency
		estimate.minimumAt = now
	}
	return latency - estimate.minimum
}

func (estimate *latencyEstimate) addSample(latency time.Duration, typical *typicalSpeed, now time.Time) {
	weight := 0.75 * getRemainingWeight(now.Sub(estimate.sampledAt), latencyHalfLife)
	estimate.mean = latency + time.Duration(weight*float64(estimate.mean-latency))
	estimate.sampledAt = now
	if now.Sub(estimate.contributedAt) >= typicalSampleInterval {
		estimate.contributedAt = now
		typical.latencyNanoseconds.addSample(float64(max(estimate.mean, time.Microsecond)))
	}
}

func (estimate *latencyEstimate) getLatency(roundTrip time.Duration, now time.Time) time.Duration {
	excess := max(0, estimate.mean-roundTrip)
	return roundTrip + time.Duration(float64(excess)*getRemainingWeight(now.Sub(estimate.sampledAt), latencyHalfLife))
}

// getRemainingWeight falls from 1 to 0 as age grows, and is 0.5 at halfLife.
func getRemainingWeight(age, halfLife time.Duration) float64 {
	return float64(halfLife) / (float64(max(age, 0)) + float64(halfLife))
}

// roundTripEstimate is the round trip of a node's path without queues.
type roundTripEstimate struct {
	// minimum is 0 before the first sample.
	minimum   time.Duration
	sampledAt time.Time
	// handshakeDuration identifies the last connection that was seen.
	handshakeDuration time.Duration
}

// observeHandshake restarts the estimate if duration is that of a new connection.
func (estimate *roundTripEstimate) observeHandshake(duration time.Duration, now time.Time) {
	if duration != 0 && duration != estimate.handshakeDuration {
		*estimate = roundTripEstimate{minimum: duration, sampledAt: now, handshakeDuration: duration}
	}
}

// addSample takes the time to the first byte of a response. wasIdle is set if no other call preceded it.
func (estimate *roundTripEstimate) addSample(sample time.Duration, wasIdle bool, now time.Time) {
	switch {
	case sample <= 0:
		return
	case estimate.minimum == 0 || sample <= estimate.minimum:
		estimate.minimum = sample
	case wasIdle && now.Sub(estimate.sampledAt) >= roundTripLifetime && sample > 2*estimate.minimum:
		estimate.minimum = max(estimate.minimum, min(sample, maxRemeasuredRoundTrip))
	default:
		return
	}
	estimate.sampledAt = now
}

// backoff is a period that doubles with each consecutive event. Events within one period count once.
type backoff struct {
	period time.Duration
	endsAt time.Time
}

func (backoff *backoff) isActive(now time.Time) bool { return now.Before(backoff.endsAt) }

// extendPeriod randomizes the end, so that processes that saw the same event do not return together.
func (backoff *backoff) extendPeriod(minPeriod, maxPeriod time.Duration, now time.Time) {
	if !backoff.isActive(now) {
		backoff.period = poll.DoubleDelay(backoff.period, minPeriod, maxPeriod)
		backoff.endsAt = now.Add(backoff.period*3/4 + rand.N(backoff.period/2))
	}
}
