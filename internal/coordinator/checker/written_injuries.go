package checker

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

// maxWrittenInjuries bounds the work of a report. Further segments are counted by the next scan.
const maxWrittenInjuries = 4096

// writtenInjury is a segment that an upload or a lost piece has left below the threshold since a scan began. Its figures
// are under the fleet view of its last write, because the scan's may lack its nodes.
type writtenInjury struct {
	figures segmentFigures
	// isNew holds if the first such write was an upload, so that the scan has not counted the segment as healthy.
	isNew bool
}

// recordInjury takes a write of a segment that is below the threshold. It follows writeSegment.
func (tracker *injuryTracker) recordInjury(id ids.SegmentID, injury writtenInjury) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	_, isWritten := tracker.written[id]
	_, isScanned := tracker.segments[id]
	if !isWritten && !isScanned && len(tracker.written) < maxWrittenInjuries {
		tracker.written[id] = injury
	}
}

// updateWrittenInjury is called with the mutex held.
func (tracker *injuryTracker) updateWrittenInjury(segment record.View) {
	injury, isWritten := tracker.written[segment.GetID()]
	if !isWritten {
		return
	}
	assessor := tracker.getAssessor()
	assessment := assessor.AssessRecord(segment)
	injury.figures = newSegmentFigures(&assessor.Policy, segment, &assessment)
	if injury.figures.isInjured {
		tracker.written[segment.GetID()] = injury
	} else {
		delete(tracker.written, segment.GetID())
	}
}

// addWrittenInjuries is called with the mutex held. The scan's health of a damaged segment is not kept, so it
// leaves the lowest healthy column of the histogram, from which the fewest lost pieces injure a segment.
func (tracker *injuryTracker) addWrittenInjuries(injuries Injuries) Injuries {
	lowestHealthy := tracker.assessor.Threshold
	for id, injury := range tracker.written {
		if _, isScanned := tracker.segments[id]; isScanned {
			continue
		}
		for lowestHealthy <= ids.TotalPieces && injuries.HealthHistogram[lowestHealthy] == 0 {
			lowestHealthy++
		}
		if !injury.isNew && lowestHealthy <= ids.TotalPieces {
			injuries.addSegment(segmentFigures{exists: true, health: uint8(lowestHealthy)}, -1)
		}
		injuries.addSegment(injury.figures, 1)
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
