package durability

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// segmentsPerBatch is small enough for moves to get their share within one step.
const segmentsPerBatch = 64

// repairSegments executes the last scan's queue in the order of the production planner, and
// returns the number of transfers. The last segment may exceed transferLimit.
func (segments *segmentSample) repairSegments(transferLimit int, bounds schedule.RankBounds) (transferCount int) {
	for transferCount < transferLimit {
		limit := ranking.Load{SegmentCount: segmentsPerBatch, ByteCount: int64(transferLimit - transferCount)}
		assignments := segments.planner.PlanBatch(limit, bounds, time.Time{})
		if len(assignments) == 0 {
			break
		}
		for _, index := range segments.leaseSegments(assignments[0]) {
			transferCount += segments.executeJob(index)
		}
	}
	return transferCount
}

// leaseSegments removes the segments of assignment from the queues.
func (segments *segmentSample) leaseSegments(assignment schedule.Assignment) (indexes []int) {
	for rank, queue := range segments.queues {
		if ranking.Rank(rank).IsSelectedBy(assignment.MaxRank) {
			count := min(len(queue), int(assignment.Load.SegmentCount)-len(indexes))
			indexes = append(indexes, queue[:count]...)
			segments.queues[rank] = queue[count:]
		}
	}
	return indexes
}

// executeJob does what a worker does with one segment, and returns the number of transfers.
func (segments *segmentSample) executeJob(index int) (transferCount int) {
	slots := &segments.slots[index]
	plan := segments.assessor.PlanSlots(slots, 0)
	targets := plan.SelectTargets(slots, segments.getSelector(), segments.random)
	targetCount := 0
	for _, target := range targets {
		if target != nil {
			targetCount++
		}
	}
	if targetCount < plan.MinTargetCount {
		return 0
	}
	for targetIndex, target := range targets {
		if target == nil {
			continue
		}
		slot := &slots[plan.Slots[targetIndex]]
		previous := &segments.fleet.nodes[slot.Alias]
		if previous.hasData(segments.now) && !previous.row.Facts.HasAny(fleet.Exiting) {
			segments.garbageCount++
		}
		segments.setHolder(slot, target.Alias)
	}
	repaired := segments.assessor.AssessSlots(slots, 0)
	if isInjured(&segments.assessments[index]) && !isInjured(&repaired) {
		segments.injuredCount--
	}
	return plan.CountTransfers() - (len(plan.Slots) - targetCount)
}
