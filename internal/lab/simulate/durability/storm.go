package durability

import (
	"time"

	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// notReached is the value of a time that the run does not reach.
	notReached = -1
	// secondLossFraction of the initial nodes are destroyed in Storm.SecondLossSegments.
	secondLossFraction = 0.15
)

var secondLossDelays = map[string]time.Duration{"0h": 0, "1h": time.Hour, "6h": 6 * time.Hour, "24h": population.Day}

// StormPoint is the health of the sample at one time after the regional loss.
type StormPoint struct {
	Seconds   float64
	Histogram Histogram
}

// Storm covers the time from the regional loss until the queue is empty.
type Storm struct {
	LostNodes       int     `json:"lost_nodes"`
	InjuredSegments float64 `json:"injured_segments"`
	SecondsToFloor  float64 `json:"seconds_to_floor"`
	// SecondsToNotUrgent ends when no segment is below repair.urgent_threshold.
	SecondsToNotUrgent float64 `json:"seconds_to_not_urgent"`
	// SecondsToSafe ends when no segment is below repair.threshold, if the nodes that have been
	// offline for less than repair.offline_grace count.
	SecondsToSafe float64 `json:"seconds_to_safe"`
	// SecondsToSafeWithoutGrace counts only the nodes that are online.
	SecondsToSafeWithoutGrace float64 `json:"seconds_to_safe_without_grace"`
	// SecondsToSettled ends when background repair has also finished.
	SecondsToSettled float64 `json:"seconds_to_settled"`
	BytesMoved       float64 `json:"bytes_moved"`
	// GarbageBytes is the size of the pieces that were replaced although they existed.
	GarbageBytes float64 `json:"garbage_bytes"`
	// QueuedAfterReturn is the number of segments that need work when the regions have returned.
	QueuedAfterReturn float64 `json:"queued_after_return"`
	// SecondLossSegments is the expected loss if 15% of the initial nodes, chosen at random, were
	// also destroyed at once, by time after the first loss.
	SecondLossSegments map[string]float64 `json:"second_loss_segments"`
	Timeline           []StormPoint       `json:"-"`
}

func newStorm() Storm {
	return Storm{
		SecondsToFloor:            notReached,
		SecondsToNotUrgent:        notReached,
		SecondsToSafe:             notReached,
		SecondsToSafeWithoutGrace: notReached,
		SecondsToSettled:          notReached,
		SecondLossSegments:        map[string]float64{},
	}
}

func recordFirstTime(seconds *float64, elapsed time.Duration, isReached bool) {
	if *seconds == notReached && isReached {
		*seconds = elapsed.Seconds()
	}
}

// observeScan records the scan of segments at elapsed after the loss.
func (storm *Storm) observeScan(segments *segmentSample, elapsed time.Duration) {
	histogram := &segments.histogram
	policy := &segments.assessor.Policy
	options := segments.options
	weight := options.getWeight()
	if elapsed == 0 {
		storm.InjuredSegments = weight * float64(histogram.CountBelow(policy.Threshold))
	}
	if elapsed > 0 && elapsed == options.OutageDuration {
		storm.QueuedAfterReturn = weight * float64(segments.countQueued())
	}
	storm.Timeline = append(storm.Timeline, StormPoint{Seconds: elapsed.Seconds(), Histogram: *histogram})
	for label, delay := range secondLossDelays {
		if _, found := storm.SecondLossSegments[label]; !found && elapsed >= delay {
			remainingFraction := 1 - float64(storm.LostNodes)/float64(options.NodeCount)
			storm.SecondLossSegments[label] = weight * histogram.getExpectedLoss(secondLossFraction/remainingFraction)
		}
	}
	minHealth := histogram.GetQuantile(0)
	recordFirstTime(&storm.SecondsToFloor, elapsed, minHealth >= ids.MinimumCommitPieces)
	recordFirstTime(&storm.SecondsToNotUrgent, elapsed, minHealth >= policy.UrgentThreshold)
	recordFirstTime(&storm.SecondsToSafeWithoutGrace, elapsed, minHealth >= policy.Threshold)
}

// observeRepair records the repairs of the step that starts at elapsed after the loss. A step
// proves nothing while the lost nodes still count because of a grace period.
func (storm *Storm) observeRepair(segments *segmentSample, elapsed, step time.Duration) {
	outageDuration := segments.options.OutageDuration
	hasReturned := outageDuration > 0 && elapsed >= outageDuration
	isSafe := segments.injuredCount == 0 && (hasReturned || elapsed >= segments.fleet.offlineGrace)
	isIdle := segments.countQueued() == 0 && (hasReturned || elapsed >= segments.fleet.backgroundGrace)
	recordFirstTime(&storm.SecondsToSafe, elapsed+step, isSafe)
	recordFirstTime(&storm.SecondsToSettled, elapsed+step, isSafe && isIdle)
}

func (segments *segmentSample) countQueued() (segmentCount int) {
	for _, queue := range segments.queues {
		segmentCount += len(queue)
	}
	return segmentCount
}
