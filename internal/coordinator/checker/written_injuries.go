package checker

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

// writtenInjury is a segment that an upload or a lost piece has left below the threshold since a scan began. Its figures
// are under the fleet view of its last write, because the scan's may lack its nodes.
type writtenInjury struct {
	figures segmentFigures
	// isNew holds if the first such write was an upload, so that the scan has not counted the segment as healthy.
	isNew bool
}

// writtenInjuries keeps their sums current, so that the work of a report does not depend on their number.
type writtenInjuries struct {
	segments map[ids.SegmentID]writtenInjury
	sum      Injuries
	// damagedCount is the number of segments without isNew.
	damagedCount uint64
}

func (written *writtenInjuries) addInjury(id ids.SegmentID, injury writtenInjury) {
	written.segments[id] = injury
	written.sum.addSegment(injury.figures, 1)
	if !injury.isNew {
		written.damagedCount++
	}
}

func (written *writtenInjuries) removeInjury(id ids.SegmentID) (injury writtenInjury, found bool) {
	injury, found = written.segments[id]
	if found {
		delete(written.segments, id)
		written.sum.addSegment(injury.figures, -1)
		if !injury.isNew {
			written.damagedCount--
		}
	}
	return injury, found
}

// recordInjury takes a write of a segment that is below the threshold. It follows writeSegment. Beyond the capacity, which is
// that of the repair queue, the next scan counts the segment.
func (tracker *injuryTracker) recordInjury(id ids.SegmentID, injury writtenInjury) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	_, isWritten := tracker.written.segments[id]
	_, isScanned := tracker.segments[id]
	if !isWritten && !isScanned && len(tracker.written.segments)+len(tracker.segments) < tracker.capacity {
		tracker.written.addInjury(id, injury)
	}
}

// updateWrittenInjury is called with the mutex held.
func (tracker *injuryTracker) updateWrittenInjury(segment record.View) {
	injury, isWritten := tracker.written.removeInjury(segment.GetID())
	if !isWritten {
		return
	}
	assessor := tracker.getAssessor()
	assessment := assessor.AssessRecord(segment)
	injury.figures = newSegmentFigures(&assessor.Policy, segment, &assessment)
	if injury.figures.isInjured {
		tracker.written.addInjury(segment.GetID(), injury)
	}
}

// addWrittenInjuries is called with the mutex held. The scan's health of a damaged segment is not kept, so it
// leaves the lowest healthy column of the histogram, from which the fewest lost pieces injure a segment.
func (tracker *injuryTracker) addWrittenInjuries(injuries Injuries) Injuries {
	remainingCount := tracker.written.damagedCount
	for health := tracker.assessor.Threshold; health <= ids.TotalPieces; health++ {
		movedCount := min(remainingCount, injuries.HealthHistogram[health])
		injuries.HealthHistogram[health] -= movedCount
		injuries.SegmentCount -= movedCount
		remainingCount -= movedCount
	}
	sum := &tracker.written.sum
	injuries.SegmentCount += sum.SegmentCount
	injuries.BelowThresholdCount += sum.BelowThresholdCount
	injuries.InjuredBytes += sum.InjuredBytes
	for health, count := range sum.HealthHistogram {
		injuries.HealthHistogram[health] += count
	}
	for reason, count := range sum.WaitReasonCounts {
		injuries.WaitReasonCounts[reason] += count
	}
	return injuries
}

// trackInjury passes a write that may need repair to the trackers of trackWrite.
func (term *term) trackInjury(segment record.View, holders *record.Holders, policy *ranking.Policy, assessment *ranking.Assessment) {
	if assessment.Counts.Health >= policy.Threshold {
		return
	}
	injury := writtenInjury{figures: newSegmentFigures(policy, segment, assessment), isNew: len(holders.GetLostAliases()) == 0}
	scanTracker, summary := term.getTrackers()
	if scanTracker != nil {
		scanTracker.recordInjury(segment.GetID(), injury)
	}
	if summary != nil {
		summary.tracker.recordInjury(segment.GetID(), injury)
	}
}
