package dashboard

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

const (
	historyWindow = 15 * time.Minute
	// rateWindow averages over several repair batches, whose bytes are counted in steps.
	rateWindow = 15 * time.Second
)

// sample is the state of repair at one poll.
type sample struct {
	time           time.Time
	belowThreshold uint64
	// repairBytes is the total read and written since the cluster was created.
	repairBytes uint64
}

// history is immutable, ordered by time, and spans at most historyWindow.
type history []sample

// withStatus returns samples with one more for status, unless status lacks segment health.
func (samples history) withStatus(status admin.Status, now time.Time) history {
	next := slices.DeleteFunc(slices.Clone(samples), func(old sample) bool { return now.Sub(old.time) > historyWindow })
	if status.Segments == nil {
		return next
	}
	return append(next, sample{time: now, belowThreshold: status.Segments.BelowThreshold, repairBytes: status.Repair.BytesRead + status.Repair.BytesWritten})
}

// getRepairRate returns the bytes per second in the rateWindow that ends at sample index.
func (samples history) getRepairRate(index int) float64 {
	if index < 1 {
		return 0
	}
	first, last := index-1, samples[index]
	for first > 0 && last.time.Sub(samples[first].time) < rateWindow {
		first--
	}
	// A new shard leader may report a slightly lower total.
	byteCount := last.repairBytes - min(last.repairBytes, samples[first].repairBytes)
	return float64(byteCount) / last.time.Sub(samples[first].time).Seconds()
}

// describeTimeToSafe estimates when no segment will be below the repair threshold.
func describeTimeToSafe(segments *admin.SegmentStatus, repair *admin.RepairStatus, bytesPerSecond float64, isPaused bool) (value, detail string) {
	switch {
	case segments.BelowThreshold == 0:
		return "Safe", "no segment needs repair"
	case isPaused:
		return "Paused", "repair.paused is true"
	case repair.Queued == 0 && repair.Deferred > 0:
		return "Blocked", formatCount(repair.Deferred) + " segments are deferred"
	case repair.Queued == 0:
		return "Waiting", "for the offline grace or the next scan"
	case repair.QueuedBytes == 0:
		return "Finishing", "workers hold every queued segment"
	case bytesPerSecond == 0:
		return "Unknown", "no repair traffic was measured"
	}
	// The queue is bounded, so it may hold only a part of the segments that need repair.
	repairableCount := segments.BelowThreshold - min(segments.BelowThreshold, repair.Deferred)
	remainingBytes := float64(repair.QueuedBytes) * max(1, float64(repairableCount)/float64(repair.Queued))
	detail = formatBytes(remainingBytes) + " at the current rate"
	if repair.Deferred > 0 {
		detail += ", without deferred segments"
	}
	return admin.FormatSeconds(max(1, remainingBytes/bytesPerSecond)), detail
}
