package storm

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// observation sums the reports of all shards at one time.
type observation struct {
	time time.Time
	// fleetEpoch is the oldest epoch among the shards' scans.
	fleetEpoch fleet.Epoch
	// minHealth is ids.TotalPieces without a segment.
	minHealth                       int
	belowThreshold                  uint64
	unrecoverable                   uint64
	queued, repaired, transferBytes uint64
}

func newObservation(reports []*repairpb.ShardReport) observation {
	sum := observation{time: time.Now(), minHealth: ids.TotalPieces, fleetEpoch: fleet.Epoch(reports[0].GetFleetEpoch())}
	for _, report := range reports {
		sum.fleetEpoch = min(sum.fleetEpoch, fleet.Epoch(report.GetFleetEpoch()))
		for health, count := range report.GetHealthHistogram() {
			if count > 0 {
				sum.minHealth = min(sum.minHealth, health)
			}
		}
		sum.belowThreshold += report.GetBelowThreshold()
		sum.unrecoverable += report.GetUnrecoverable()
		sum.queued += report.GetRepair().GetQueued()
		sum.repaired += report.GetRepair().GetSegmentsRepaired()
		sum.transferBytes += report.GetRepair().GetBytesRead() + report.GetRepair().GetBytesWritten()
	}
	return sum
}

// timeline is a non-empty list of observations in time order.
type timeline []observation

func (line timeline) getLast() observation { return line[len(line)-1] }

// getPeakBytesPerSecond returns the highest rate over the shortest intervals between
// observations that last at least window, or the mean rate of a shorter timeline.
// It omits the first observation if it can, which has the time of the detection but the counters from before the loss.
func (line timeline) getPeakBytesPerSecond(window time.Duration) float64 {
	if len(line) > 2 {
		line = line[1:]
	}
	getRate := func(from, to observation) float64 {
		return float64(to.transferBytes-from.transferBytes) / to.time.Sub(from.time).Seconds()
	}
	peak, end := getRate(line[0], line.getLast()), 0
	for _, from := range line {
		for end < len(line) && line[end].time.Sub(from.time) < window {
			end++
		}
		if end < len(line) {
			peak = max(peak, getRate(from, line[end]))
		}
	}
	return peak
}

// getSecondsToHealth returns the time from start to the observation that follows the
// last one with a segment below health, or 0 if there is none.
func (line timeline) getSecondsToHealth(start time.Time, health int) float64 {
	for index := len(line) - 2; index >= 0; index-- {
		if line[index].minHealth < health {
			return line[index+1].time.Sub(start).Seconds()
		}
	}
	return 0
}

// countRepairedBy returns the repairs from the first observation to the last one before end.
func (line timeline) countRepairedBy(end time.Time) (repairedCount uint64) {
	for _, current := range line {
		if current.time.Before(end) {
			repairedCount = current.repaired - line[0].repaired
		}
	}
	return repairedCount
}
