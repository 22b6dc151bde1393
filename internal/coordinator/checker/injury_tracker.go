package checker

import (
	"bytes"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

// Injuries has the figures of a Summary that repair changes.
type Injuries struct {
	SegmentCount     uint64
	HealthHistogram  [ids.TotalPieces + 1]uint64
	WaitReasonCounts [ranking.WaitReasonCount]uint64
	// BelowThresholdCount is the sum of WaitReasonCounts.
	BelowThresholdCount uint64
	// InjuredBytes is that of ranking.Workload.
	InjuredBytes uint64
}

// GetInjuries returns the figures of the scanned snapshot.
func (summary *Summary) GetInjuries() Injuries {
	return Injuries{
		SegmentCount: summary.SegmentCount, HealthHistogram: summary.HealthHistogram,
		WaitReasonCounts: summary.Workload.WaitReasonCounts, BelowThresholdCount: summary.BelowThresholdCount,
		InjuredBytes: summary.Workload.InjuredBytes,
	}
}

// GetCurrentInjuries returns the figures of summary, with each segment that its scan found below the threshold, or that
// a write has injured since, counted by its current record. If isCurrent is false, they are those of the scanned snapshot.
//
// The figures are under the scan's fleet view, so they reach 0 only while no later change of the fleet can affect a rank.
func (checker *Checker) GetCurrentInjuries(summary *Summary) (injuries Injuries, isCurrent bool) {
	current, beforeLastRecovery, isComplete := summary.tracker.getInjuries()
	hasInjuries := summary.BelowThresholdCount+current.BelowThresholdCount > 0
	if !isComplete || !hasInjuries || checker.fleet.Get().hasLargeChangeSince(summary.fleetState) {
		return summary.GetInjuries(), false
	}
	if current.BelowThresholdCount > 0 {
		return current, true
	}
	state := checker.fleet.GetCurrent()
	if state.revision == summary.fleetState.revision {
		return current, true
	}
	if term := checker.terms[summary.Shard].Load(); term != nil {
		term.requestScan(state.revisedAt)
	}
	return beforeLastRecovery, true
}

// segmentFigures is the part of one segment in Injuries. The zero value is that of a deleted segment.
type segmentFigures struct {
	injuredBytes      uint32
	health            uint8
	waitReason        ranking.WaitReason
	exists, isInjured bool
}

func newSegmentFigures(policy *ranking.Policy, segment record.View, assessment *ranking.Assessment) segmentFigures {
	var workload ranking.Workload
	workload.AddSegment(policy, assessment, segment.GetFlags(), segment.GetPieceSize())
	figures := segmentFigures{
		exists: true, health: uint8(assessment.Counts.Health), injuredBytes: uint32(workload.InjuredBytes),
	}
	for reason, count := range workload.WaitReasonCounts {
		if count > 0 {
			figures.isInjured = true
			figures.waitReason = ranking.WaitReason(reason)
		}
	}
	return figures
}

// addSegment takes a sign of 1, or of -1 to subtract the segment.
func (injuries *Injuries) addSegment(figures segmentFigures, sign int) {
	increment := uint64(sign)
	if figures.exists {
		injuries.SegmentCount += increment
		injuries.HealthHistogram[figures.health] += increment
	}
	if figures.isInjured {
		injuries.BelowThresholdCount += increment
		injuries.WaitReasonCounts[figures.waitReason] += increment
		injuries.InjuredBytes += increment * uint64(figures.injuredBytes)
	}
}

// injuryTracker follows the records of the segments that one scan finds below the threshold. It must receive every
// write and deletion from before the scan opens its snapshot. It is safe for concurrent use.
type injuryTracker struct {
	capacity int
	// getAssessor returns that of the latest fleet view.
	getAssessor func() *ranking.Assessor

	mutex sync.Mutex
	// assessor is the scan's. Until it is known, earlyWrites has the written records.
	assessor    *ranking.Assessor
	earlyWrites map[ids.SegmentID]record.View
	// segments is nil once the scan has found more than capacity.
	segments map[ids.SegmentID]segmentFigures
	// changes has the segments that were written or deleted during the scan, and is nil after it.
	changes map[ids.SegmentID]segmentFigures
	// written is not part of injuries, and has no segment of segments.
	written writtenInjuries
	// beforeLastRecovery is the last value of injuries with a segment below the threshold.
	injuries, beforeLastRecovery Injuries
}

func newInjuryTracker(capacity int, getAssessor func() *ranking.Assessor) *injuryTracker {
	return &injuryTracker{
		capacity: capacity, getAssessor: getAssessor,
		earlyWrites: map[ids.SegmentID]record.View{}, written: writtenInjuries{segments: map[ids.SegmentID]writtenInjury{}},
		segments: map[ids.SegmentID]segmentFigures{}, changes: map[ids.SegmentID]segmentFigures{},
	}
}

// setAssessor precedes the first record of the snapshot.
func (tracker *injuryTracker) setAssessor(assessor *ranking.Assessor) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.assessor = assessor
	for id, segment := range tracker.earlyWrites {
		tracker.changes[id] = tracker.assessSegment(segment)
	}
	tracker.earlyWrites = nil
}

func (tracker *injuryTracker) assessSegment(segment record.View) segmentFigures {
	assessment := tracker.assessor.AssessRecord(segment)
	return newSegmentFigures(&tracker.assessor.Policy, segment, &assessment)
}

// addScannedSegment takes a record of the snapshot. It follows setAssessor.
func (tracker *injuryTracker) addScannedSegment(segment record.View, assessment *ranking.Assessment) {
	if assessment.Counts.Health >= tracker.assessor.Threshold {
		return
	}
	figures := newSegmentFigures(&tracker.assessor.Policy, segment, assessment)
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if len(tracker.segments) == tracker.capacity {
		tracker.segments = nil
	}
	if tracker.segments != nil {
		tracker.segments[segment.GetID()] = figures
		tracker.written.removeInjury(segment.GetID())
	}
}

// completeScan takes the figures of the snapshot.
func (tracker *injuryTracker) completeScan(scanned Injuries) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.injuries = scanned
	changes := tracker.changes
	tracker.changes = nil
	for id, figures := range changes {
		tracker.replaceFigures(id, figures)
	}
}

// writeSegment reports whether the write takes a tracked segment to the threshold.
func (tracker *injuryTracker) writeSegment(segment record.View) (hasRecovered bool) {
	id := segment.GetID()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.updateWrittenInjury(segment)
	if tracker.assessor == nil {
		// segment has passed the validation of NewView.
		tracker.earlyWrites[id], _ = record.NewView(id, bytes.Clone(segment.GetBytes()))
		return false
	}
	previous, isTracked := tracker.segments[id]
	if !isTracked && tracker.changes == nil {
		return false
	}
	figures := tracker.assessSegment(segment)
	tracker.replaceFigures(id, figures)
	return previous.isInjured && !figures.isInjured
}

func (tracker *injuryTracker) deleteSegment(id ids.SegmentID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	delete(tracker.earlyWrites, id)
	tracker.written.removeInjury(id)
	tracker.replaceFigures(id, segmentFigures{})
}

func (tracker *injuryTracker) replaceFigures(id ids.SegmentID, figures segmentFigures) {
	if tracker.changes != nil {
		tracker.changes[id] = figures
		return
	}
	previous, isTracked := tracker.segments[id]
	if !isTracked {
		return
	}
	if tracker.injuries.BelowThresholdCount == 1 {
		tracker.beforeLastRecovery = tracker.injuries
	}
	tracker.segments[id] = figures
	tracker.injuries.addSegment(previous, -1)
	tracker.injuries.addSegment(figures, 1)
}

// getInjuries follows completeScan. isComplete is false if the scan has exceeded the capacity.
func (tracker *injuryTracker) getInjuries() (current, beforeLastRecovery Injuries, isComplete bool) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.addWrittenInjuries(tracker.injuries), tracker.beforeLastRecovery, tracker.segments != nil
}

// trackWrite passes a write to the trackers of the scan in progress and of the last complete one.
func (term *term) trackWrite(segment record.View) {
	scanTracker, summary := term.getTrackers()
	if scanTracker != nil {
		scanTracker.writeSegment(segment)
	}
	if summary != nil && summary.tracker.writeSegment(segment) &&
		term.checker.fleet.Get().revision == summary.fleetState.revision {
		term.queue.RecordRecovery(segment.GetID())
	}
}

// trackDeletion is trackWrite for a deletion.
func (term *term) trackDeletion(id ids.SegmentID) {
	scanTracker, summary := term.getTrackers()
	if scanTracker != nil {
		scanTracker.deleteSegment(id)
	}
	if summary != nil {
		summary.tracker.deleteSegment(id)
	}
}

// getTrackers reads in the reverse order of scanAndPublish, so it never misses the tracker that is being published.
func (term *term) getTrackers() (scanTracker *injuryTracker, summary *Summary) {
	scanTracker = term.scanTracker.Load()
	return scanTracker, term.result.Load().summary
}
