package pacing

import "time"

const (
	// MinBytesPerSecond is sent whatever the delay, so no other traffic or false acknowledgment stops repair. Three nodes
	// that share a line of 0.8 Mbit/s do not fill it with that, and the service score accepts far less.
	MinBytesPerSecond = 24 << 10
	maxBytesPerSecond = 1e10

	// jitterFactor times the mean compression of consecutive frames covers most delays of a busy receiver.
	jitterFactor    = 4
	jitterDivisor   = 16
	maxJitterSample = 50 * time.Millisecond

	// minCongestionDuration is the time for which a queue must last to lower the rate. It is the shortest over which
	// the delivered rate is measured.
	minCongestionDuration = 30 * time.Millisecond
	// The pacer's pauses hold a queue of less than minCongestionDelay above the target at no cost in throughput, so it
	// lowers the rate only after maxStandingDuration.
	minCongestionDelay  = 10 * time.Millisecond
	maxStandingDuration = time.Second
	// drainFactor leaves the new rate below the delivered one, so that the queue empties and shows the base delay.
	drainFactor = 0.96

	// Until the first congestion, a round trip multiplies the rate by a factor between these bounds.
	minStartupGain = 1.25
	maxStartupGain = 6
	// Afterwards, the first adds initialGrowth, and each further one growthFactor times as much, up to 100%.
	initialGrowth = 0.01
	growthFactor  = 1.3
)

// minDecreaseFactors bounds consecutive decreases of the rate.
var minDecreaseFactors = [...]float64{0.85, 0.5, 0.25}

// sample is an acknowledged mark.
type sample struct {
	mark
	// queueDelay includes the link time of the frame itself, unless the base delay does too.
	queueDelay time.Duration
	// These fields compare the bytes, the departure and the delay with those of the flow's previous sample.
	gapSize                    int64
	gapDuration, delayDecrease time.Duration
}

func (measured *sample) getLinkTime() time.Duration {
	return getTransferTime(int64(measured.size), measured.bytesPerSecond)
}

func (measured *sample) getDepartureTime() time.Time { return measured.sentAt.Add(measured.queueDelay) }

// rateController estimates the rate of a link from the samples of all its flows. It changes the rate at most once
// for each round trip. Any sample without a queue ends a congestion, so a slow peer does not slow the others.
type rateController struct {
	tolerance      *tolerance
	bytesPerSecond float64
	changedAt      time.Time
	// growth is the next relative increase, or 0 before the first congestion.
	growth float64
	// decreaseCount counts the consecutive decreases.
	decreaseCount int
	jitter        time.Duration

	// excessDelay is that of the last sample. While it is positive, the link has been busy since congestionStart.
	excessDelay     time.Duration
	congestionStart sample
	// previous is the last sample of any flow.
	previous sample
}

func (controller *rateController) isStarting() bool { return controller.growth == 0 }

func (controller *rateController) getJitterMargin() time.Duration {
	return jitterFactor * controller.jitter
}

// addSample returns the part of the queue that the last two samples both show to be too long, or at most 0.
func (controller *rateController) addSample(measured sample, now time.Time) (excess time.Duration, isDecreased bool) {
	// Frames that arrive closer together than the link can send them have waited behind it, as in a busy receiver.
	gapLinkTime := getTransferTime(measured.gapSize, controller.bytesPerSecond)
	compression := min(gapLinkTime-measured.gapDuration, measured.delayDecrease, maxJitterSample)
	controller.jitter += (max(compression, 0) - controller.jitter) / jitterDivisor

	previousExcess := controller.excessDelay
	if controller.wasIdleBefore(measured) {
		previousExcess = 0
	}
	controller.previous = measured
	allowedDelay := measured.getLinkTime() + controller.tolerance.targetDelay + controller.getJitterMargin()
	controller.excessDelay = measured.queueDelay - allowedDelay
	switch {
	case controller.excessDelay <= 0:
		controller.decreaseCount = 0
		if measured.isLimited {
			controller.increaseRate(measured, now)
		}
	case compression > gapLinkTime/2:
		controller.excessDelay = 0
	case previousExcess <= 0:
		controller.congestionStart = measured
	case measured.sentAt.After(controller.changedAt) || controller.decreaseCount == 0:
		isDecreased = controller.decreaseRate(measured, min(previousExcess, controller.excessDelay), now)
	}
	return min(previousExcess, controller.excessDelay), isDecreased
}

// wasIdleBefore reports whether the link had the time to send all earlier bytes before measured was sent. The rate
// between two such samples is that of the flows' demand, and says nothing about the link.
func (controller *rateController) wasIdleBefore(measured sample) bool {
	previous := &controller.previous
	linkTime := getTransferTime(max(measured.totalSize-int64(measured.size)-previous.totalSize, 0), controller.bytesPerSecond)
	return measured.sentAt.Sub(previous.getDepartureTime()) > linkTime+minCongestionDuration
}

// increaseRate takes a sample without a queue.
func (controller *rateController) increaseRate(measured sample, now time.Time) {
	if !controller.isStarting() {
		if measured.sentAt.After(controller.changedAt) {
			controller.setRate(controller.bytesPerSecond*(1+controller.growth), now)
			controller.growth = min(controller.growth*growthFactor, 1)
		}
		return
	}
	// A frame that crosses the idle link in a fraction of its expected time shows how much faster that is.
	crossingTime := max(measured.queueDelay-controller.getJitterMargin(), time.Microsecond)
	gain := min(max(measured.getLinkTime().Seconds()/crossingTime.Seconds(), minStartupGain), maxStartupGain)
	if rate := gain * measured.bytesPerSecond; rate > controller.bytesPerSecond {
		controller.setRate(rate, now)
	}
}

// addRoundTrip raises the initial rate to that at which a frame has crossed the link, if it took the whole round trip.
func (controller *rateController) addRoundTrip(acknowledged mark, now time.Time) {
	roundTrip := max(now.Sub(acknowledged.sentAt), time.Microsecond)
	rate := min(float64(acknowledged.size)/roundTrip.Seconds(), maxStartupGain*acknowledged.bytesPerSecond)
	if controller.isStarting() && rate > controller.bytesPerSecond {
		controller.setRate(rate, now)
	}
}

// decreaseRate reports whether the congestion has lasted long enough for that.
func (controller *rateController) decreaseRate(measured sample, excessDelay time.Duration, now time.Time) bool {
	start := &controller.congestionStart
	duration := measured.getDepartureTime().Sub(start.getDepartureTime())
	minDuration := maxStandingDuration
	if excessDelay >= minCongestionDelay {
		minDuration = minCongestionDuration + controller.getJitterMargin()
	}
	if duration < minDuration {
		return false
	}
	deliveredRate := float64(measured.totalSize-start.totalSize) / duration.Seconds()
	// The samples of a short congestion are noisy, and the pacer's pause already bounds the queue. So only repeated
	// decreases can be large.
	lowestRate := controller.bytesPerSecond * minDecreaseFactors[min(controller.decreaseCount, len(minDecreaseFactors)-1)]
	if controller.isStarting() {
		lowestRate = min(controller.bytesPerSecond, start.bytesPerSecond) / maxStartupGain
	}
	controller.decreaseCount++
	controller.setRate(max(min(deliveredRate, controller.bytesPerSecond)*drainFactor, lowestRate), now)
	controller.growth = initialGrowth
	*start = measured
	return true
}

func (controller *rateController) setRate(bytesPerSecond float64, now time.Time) {
	controller.bytesPerSecond = min(max(bytesPerSecond, MinBytesPerSecond), maxBytesPerSecond)
	controller.changedAt = now
}
