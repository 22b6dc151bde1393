package rebuild

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// reviewInterval spaces the reviews of a task while neither the fleet changes nor a write straggles.
	reviewInterval = time.Second
	// A review costs 1, and selectionCost for each selection of targets. maxReviewCost keeps a tick near 10 ms.
	selectionCost = 4
	maxReviewCost = 4096
	// maxReviewDuration ends a tick whose selections cost more, so that the writes continue.
	maxReviewDuration = 20 * time.Millisecond
	// A selection that fails has visited every node. After maxVisitedNodes in one pass, pieces that merely wait in a queue
	// keep their targets until the next.
	maxVisitedNodes = 200_000
	// minOverdueAge is the time after a job from which its task acts without the remaining pieces.
	minOverdueAge = 4 * time.Second
	// The last pieces of a repaired segment get overdueFactor times the delay of its latest receipt beyond that.
	overdueFactor = 4
	// minRepairedHealth is the lowest health at which a segment counts as repaired, however low the thresholds are.
	minRepairedHealth = 60
)

// reviewState is the progress of the periodic pass over all tasks.
type reviewState struct {
	// remainingTasks are in ascending order of health.
	remainingTasks []*segmentTask
	startedAt      time.Time
	// visitedNodeCount is the sum for maxVisitedNodes.
	visitedNodeCount int
	// isRequested starts the next pass before reviewInterval has elapsed.
	isRequested bool
}

// sortByHealth returns tasks in ascending order of health, in linear time.
func sortByHealth(tasks map[*segmentTask]struct{}) []*segmentTask {
	var tasksByHealth [ids.TotalPieces + 1][]*segmentTask
	for task := range tasks {
		tasksByHealth[task.health] = append(tasksByHealth[task.health], task)
	}
	return slices.Concat(tasksByHealth[:]...)
}

// reviewTasks continues the pass over all tasks, or starts the next.
func (delivery *delivery) reviewTasks() {
	review := &delivery.review
	if len(review.remainingTasks) == 0 {
		if !review.isRequested && delivery.now.Sub(review.startedAt) < reviewInterval {
			return
		}
		*review = reviewState{remainingTasks: sortByHealth(delivery.tasks), startedAt: delivery.now}
		delivery.checkpoints.dueTasks = nil
		delivery.smallTargets.seed = rand.Uint64() // It applies from the next targetPolicy.
		delivery.worker.memory.expireCachedSources(delivery.now)
	}
	for cost := 0; cost < maxReviewCost && len(review.remainingTasks) > 0; cost++ {
		task := review.remainingTasks[0]
		review.remainingTasks[0] = nil
		review.remainingTasks = review.remainingTasks[1:]
		if len(task.pieces) == 0 {
			continue
		}
		selectionCount := delivery.reviewTask(task)
		delivery.scheduleCheckpoint(task)
		cost += selectionCount * selectionCost
		if selectionCount > 0 && time.Since(delivery.now) >= maxReviewDuration {
			break
		}
	}
	if len(review.remainingTasks) == 0 {
		delivery.updateSessionHealths()
	}
}

// reviewTask applies the changes of the fleet and the passing of time to a task with pending pieces.
func (delivery *delivery) reviewTask(task *segmentTask) (selectionCount int) {
	delivery.assessTask(task)
	// The segment may become unrecoverable before another worker has read it. During a trial, one holds it.
	mayHaveLastPieces := task.isRepair && task.health < ids.MinimumCommitPieces && !task.lease.isTrial()
	if task.isAbandoned() && !mayHaveLastPieces {
		delivery.dropPieces(task, func(*piece) bool { return true })
		return 0
	}
	hasLastPieces := task.isUnrecoverable && task.isRepair
	if task.isRevoked() && !hasLastPieces {
		// The segment is deleted or has another task. The shard accepts only one replacement of a slot.
		delivery.dropPieces(task, func(piece *piece) bool { return len(piece.writes) == 0 || delivery.isDelayed(piece) })
		return 0
	}
	isSuspended := delivery.worker.isSuspended()
	if isSuspended && !mayHaveLastPieces {
		// The failed targets are tried again just after the suspension.
		task.retryDelay = minRetryDelay
		task.nextRetryAt = delivery.now.Add(minRetryDelay)
	}
	selectionCount = delivery.searchTargets(task)
	age := delivery.now.Sub(task.rebuiltAt)
	switch {
	case !task.isRepair || task.isAbandoned() || isSuspended || age < minOverdueAge:
	case !task.isRepaired:
		delivery.addMissingPieces(task)
	// If the worker's own link or the bandwidth limit is slow, the receipts are late too.
	case age >= minOverdueAge+overdueFactor*task.progressAt.Sub(task.rebuiltAt):
		delivery.dropPieces(task, delivery.isDelayed)
	}
	return selectionCount
}

// addReportedLosses has the next review treat the slots that audits or readers found lost like a change of the fleet.
func (delivery *delivery) addReportedLosses(lease *lease, losses *repairpb.SegmentLosses) {
	id, idError := ids.SegmentIDFromBytes(losses.SegmentId)
	lostSlots, slotError := workwire.ParseSlots(nil, losses.LostSlots)
	if err := errors.Join(idError, slotError); err != nil {
		delivery.worker.Logger.Warn("a lease renewal has invalid losses", "shard", lease.shard, "error", err)
		return
	}
	if task := lease.unfinishedTasks[id]; task != nil {
		task.reportedLosses = lostSlots
		task.assessedView = 0
		task.projectedView = 0
	}
}

func (delivery *delivery) getAssessor(task *segmentTask) *ranking.Assessor {
	return delivery.worker.policies.getAssessor(delivery.view).LimitRestoredHealth(task.lease.maxRestoredHealth)
}

// assessTask updates the health and the placement rules of task, and the position of its pieces in the queue.
func (delivery *delivery) assessTask(task *segmentTask) {
	if task.assessedView == delivery.viewNumber {
		return
	}
	task.assessedView = delivery.viewNumber
	for _, lost := range task.reportedLosses {
		if task.getExpectedSlot(lost.Number) == lost {
			task.slots[lost.Number].Lost = true
		}
	}
	task.reportedLosses = nil
	assessor := delivery.getAssessor(task)
	assessment := assessor.AssessSlots(&task.slots, task.flags)
	hasLostHealth := assessment.Counts.Health < task.health
	task.health = assessment.Counts.Health
	task.isUrgent = task.isUrgent || (task.isRepair && assessment.Priority == ranking.PriorityUrgent)
	committedHealth := task.health - len(task.receipts.replacements)/workwire.ReplacementSize
	if hasLostHealth && committedHealth < assessor.UrgentThreshold && !task.commitDueAt.IsZero() {
		delivery.scheduleCommit(task, 0) // The background rate may have postponed it.
	}
	if purpose := ranking.GetRepairPurpose(assessment.Priority); task.isRepair && purpose > task.purpose {
		task.purpose = purpose
		task.nextSearchAt = time.Time{}
	}
	task.isUnrecoverable = assessment.Counts.IsUnrecoverable()
	task.isRepaired = assessment.Action == ranking.ActionNone &&
		task.health >= max(minRepairedHealth, assessor.Threshold, assessor.BackgroundThreshold)
	if hasLostHealth {
		delivery.updateQueueKeys(task)
	}
}

// updateQueueKeys follows a decrease of the queueKey of task.
func (delivery *delivery) updateQueueKeys(task *segmentTask) {
	for _, piece := range task.pieces {
		if piece.queue != nil {
			delivery.queue.addPiece(piece, task.getQueueKey(delivery.threshold), delivery.now)
		}
	}
}

// addMissingPieces starts another job if the pending pieces do not suffice after a change of the fleet.
func (delivery *delivery) addMissingPieces(task *segmentTask) {
	if task.hasJob || task.projectedView == delivery.viewNumber {
		return
	}
	task.projectedView = delivery.viewNumber
	job := task.newAdditionalJob(delivery.getAssessor(task))
	if job != nil && !settings.RepairPaused.Get(delivery.view.Settings) {
		delivery.addJob(job)
	}
}
