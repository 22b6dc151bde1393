package dashboard

import (
	"math"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

const (
	historyWindow = 15 * time.Minute
	// rateWindow averages over several repair batches, whose bytes are counted in steps.
	rateWindow = 15 * time.Second
	// The time to safe uses the rate of the last estimateWindow, once repair has run for
	// minEstimateWindow.
	estimateWindow    = time.Minute
	minEstimateWindow = 10 * time.Second
)

// sample is the state of repair at one poll.
type sample struct {
	time time.Time
	// isKnown is false if the poll returned no segment health. The remaining fields are then 0.
	isKnown            bool
	belowThreshold     uint64
	hasUnreportedNodes bool
	// repairBytes is the total read and written since the cluster was created.
	repairBytes uint64
	conditions  repairConditions
}

// repairConditions are equal for the samples over which the repair rate is comparable.
type repairConditions struct {
	// isRunning holds while workers may repair an injured segment.
	isRunning      bool
	bandwidthLimit int64
}

// history is immutable, ordered by time, and spans at most historyWindow.
type history []sample

// withOverview returns samples with one more for overview.
func (samples history) withOverview(overview admin.Overview, now time.Time) history {
	added := sample{time: now}
	if overview.Segments != nil {
		added.isKnown = true
		added.belowThreshold = overview.Segments.BelowThreshold
		added.hasUnreportedNodes = overview.UnreportedNodes > 0
		added.repairBytes = overview.Repair.BytesRead + overview.Repair.BytesWritten
		added.conditions.isRunning = slices.ContainsFunc(overview.Repair.Waiting, isBeingRepaired)
		added.conditions.bandwidthLimit = overview.Repair.BandwidthLimit
	}
	recent := slices.DeleteFunc(slices.Clone(samples), func(old sample) bool {
		return now.Sub(old.time) > historyWindow
	})
	return append(recent, added)
}

func isBeingRepaired(waiting admin.WaitingSegments) bool {
	return waiting.Reason == admin.WaitQueued || waiting.Reason == admin.WaitBandwidthLimit
}

// getBacklog returns NaN if sample index is unknown, or has a backlog of 0 that is unconfirmed.
func (samples history) getBacklog(index int) float64 {
	if polled := samples[index]; !polled.isKnown || polled.hasUnreportedNodes && polled.belowThreshold == 0 {
		return math.NaN()
	}
	return float64(samples[index].belowThreshold)
}

// getRepairRate returns the bytes per second in the rateWindow that ends at sample index, or NaN
// unless that sample and the one before it are known.
func (samples history) getRepairRate(index int) float64 {
	return samples[:index+1].getSuffix(rateWindow, func(candidate sample) bool { return candidate.isKnown }).getRate()
}

// getSuffix returns the last samples that all match, up to the first that completes window.
func (samples history) getSuffix(window time.Duration, matches func(sample) bool) history {
	firstIndex := len(samples)
	for firstIndex > 0 && matches(samples[firstIndex-1]) && samples[firstIndex:].getSpan() < window {
		firstIndex--
	}
	return samples[firstIndex:]
}

func (samples history) getSpan() time.Duration {
	if len(samples) == 0 {
		return 0
	}
	return samples[len(samples)-1].time.Sub(samples[0].time)
}

// getRate returns NaN for fewer than two samples.
func (samples history) getRate() float64 {
	if len(samples) < 2 {
		return math.NaN()
	}
	// A new shard leader may report a slightly lower total.
	lastBytes := samples[len(samples)-1].repairBytes
	return float64(lastBytes-min(lastBytes, samples[0].repairBytes)) / samples.getSpan().Seconds()
}

// sumRepairBytes returns the traffic of the last duration, as far as samples cover it.
func (samples history) sumRepairBytes(duration time.Duration) float64 {
	recent := samples.getSuffix(duration, func(candidate sample) bool { return candidate.isKnown })
	if len(recent) < 2 {
		return 0
	}
	return recent.getRate() * min(duration, recent.getSpan()).Seconds()
}

// predictRepairRate returns the expected bytes per second, or 0, and the basis of that figure.
// It excludes the time before the present backlog, pause or bandwidth limit.
func (samples history) predictRepairRate() (bytesPerSecond float64, basis string) {
	conditions := samples[len(samples)-1].conditions
	steady := samples.getSuffix(estimateWindow, func(candidate sample) bool {
		return candidate.conditions == conditions
	})
	// Workers report their first bytes some time after the work is queued.
	for len(steady) > 1 && steady[1].repairBytes == steady[0].repairBytes && steady.getRate() > 0 {
		steady = steady[1:]
	}
	limit := float64(conditions.bandwidthLimit)
	if steady.getSpan() < minEstimateWindow || (limit > 0 && steady.getRate() > limit) {
		return limit, "at the cap"
	}
	return steady.getRate(), "at the current rate"
}

// describeTimeToSafe estimates when no segment will be below the repair threshold. The last of
// samples is that of status.
func describeTimeToSafe(status admin.Status, samples history) (value, detail string) {
	if status.Segments.BelowThreshold == 0 {
		return "Safe", "no segment is injured"
	}
	if len(status.Repair.Waiting) == 0 {
		return unknownValue, "the coordinators are too old to report it"
	}
	// The segments that repair can act on come first.
	waiting := status.Repair.Waiting[0]
	if !isBeingRepaired(waiting) {
		return summarizeWaitReason(waiting.Reason), formatCount(
			waiting.SegmentCount,
		) + " segments " + waiting.Description
	}
	// Large shards are scanned rarely, and repair continues meanwhile.
	scanAge := time.Duration(status.Repair.InjuredAgeSeconds * float64(time.Second))
	remainingBytes := max(float64(status.Repair.InjuredBytes)-samples.sumRepairBytes(scanAge), 0)
	detail = formatBytes(remainingBytes)
	bytesPerSecond, basis := samples.predictRepairRate()
	if bytesPerSecond == 0 {
		return unknownValue, detail + " remain, and no rate was measured"
	}
	detail += " " + basis
	if otherCount := status.Segments.BelowThreshold - waiting.SegmentCount; otherCount > 0 {
		detail += ", except for " + formatCount(otherCount) + " segments that wait"
	}
	return admin.FormatSeconds(max(1, remainingBytes/bytesPerSecond)), detail
}

func summarizeWaitReason(reason admin.WaitReason) string {
	switch reason {
	case admin.WaitPaused:
		return "Paused"
	case admin.WaitGrace, admin.WaitNodesReturning:
		return "Waiting"
	default:
		return "Blocked"
	}
}
