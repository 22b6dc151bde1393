package rebuild

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

func (delivery *delivery) addJobResult(job *job, policy *targetPolicy) {
	task := job.task
	if job.isFirst {
		delivery.addTask(job)
	}
	task.hasJob = false
	task.purpose = job.purpose
	task.assessedView = 0
	task.isUrgent = task.isUrgent || job.class == classUrgent || classifyWork(&job.plan.Assessment) == classUrgent
	task.isRepair = job.plan.Action == ranking.ActionRepair || job.plan.Action == ranking.ActionSalvage
	task.uncopiedSlots = job.uncopiedSlots
	task.fallbackSlots = job.plan.FallbackSlots
	task.failure = cmp.Or(job.failure, task.failure)
	task.unansweredNode = cmp.Or(job.unansweredNode, task.unansweredNode)
	for _, loss := range job.losses {
		if job.isFirst || task.getExpectedSlot(loss.slot.Number) == loss.slot {
			task.markLost(loss.slot.Number)
		}
		task.losses = append(task.losses, loss)
		task.failedTargets = append(task.failedTargets, loss.slot.Alias)
		delivery.scheduleCommit(task, partialCommitDelay)
	}
	delivery.markChanged(task)
	if len(job.outputs) == 0 {
		return
	}

	task.rebuiltAt = delivery.now
	task.progressAt = delivery.now
	task.pieces = append(task.pieces, job.outputs...)
	delivery.accountPieces(task, len(job.outputs))
	responsiveNodes := policy.responsive.GetView().Nodes
	for _, piece := range job.outputs {
		delivery.updateMemoryUse(piece)
		// Nodes may have failed during the reads, and the pieces of an earlier job may have changed their targets.
		if job.isFirst && !piece.needsTarget() && responsiveNodes.GetFacts(piece.target.Alias).IsSelectable() {
			piece.target = responsiveNodes.GetNode(piece.target.Alias)
		} else {
			piece.target = nil
		}
	}
	delivery.spool.residentTasks[task] = struct{}{}
	if job.isFirst && task.isLarge() {
		task.lease.rebuiltLargeCount.Add(1)
		task.balanceTargets(task.pieces, &delivery.balancer, policy)
	}
	if job.assessor == nil || job.assessor.GetView().Nodes != delivery.view.Nodes {
		delivery.assessTask(task)
	}
}

func (delivery *delivery) addTask(firstJob *job) {
	task := firstJob.task
	delivery.lastSequence++
	task.sequence = delivery.lastSequence
	task.slotState = firstJob.slotState
	task.class = firstJob.class
	task.health = firstJob.plan.Counts.Health
	delivery.tasks[task] = struct{}{}
	delivery.overheadBytes += taskOverhead
	delivery.durations[task.class].addItems(1, delivery.now)
}

// endPiece removes a stored or dropped piece from its task, and cancels its writes.
func (delivery *delivery) endPiece(piece *piece) {
	task := piece.task
	piece.hasEnded = true
	lastIndex := len(task.pieces) - 1
	task.pieces[slices.Index(task.pieces, piece)] = task.pieces[lastIndex]
	task.pieces[lastIndex] = nil
	task.pieces = task.pieces[:lastIndex]
	delivery.queue.removePiece(piece)
	for _, write := range piece.writes {
		write.cancel()
	}
	delivery.accountPieces(task, -1)
	delivery.updateMemoryUse(piece)
	if len(task.pieces) == 0 {
		delivery.markChanged(task)
	}
}

// dropPieces ends the pieces of task for which isDropped holds, and returns their number.
func (delivery *delivery) dropPieces(task *segmentTask, isDropped func(*piece) bool) (droppedCount int) {
	for _, piece := range slices.Backward(task.pieces) {
		if isDropped(piece) {
			delivery.endPiece(piece)
			droppedCount++
		}
	}
	return droppedCount
}

func (delivery *delivery) markChanged(task *segmentTask) {
	if !task.isChanged {
		task.isChanged = true
		delivery.changedTasks = append(delivery.changedTasks, task)
	}
}

func (delivery *delivery) advanceTasks() {
	for _, task := range delivery.changedTasks {
		delivery.advanceTask(task)
		task.isChanged = false
	}
	delivery.changedTasks = slices.Delete(delivery.changedTasks, 0, len(delivery.changedTasks))
	worker := delivery.worker
	for _, batchJobs := range delivery.newJobs {
		for _, jobs := range partitionJobs(batchJobs, worker.memory.limits.group) {
			group := newJobGroup(worker, jobs)
			worker.goroutines.Go(func() { group.runJobs(func() {}, func() {}) })
		}
	}
	clear(delivery.newJobs)
}

// advanceTask queues the pieces that need a write, and finishes a task that has nothing left to do.
func (delivery *delivery) advanceTask(task *segmentTask) {
	delivery.enqueuePieces(task)
	if task.hasJob || len(task.pieces) > 0 {
		return
	}
	if fallback := task.newFallbackJob(); fallback != nil && !task.isRevoked() && !task.isAbandoned() {
		delivery.addJob(fallback)
		return
	}
	task.isFinished = true
	delete(delivery.tasks, task)
	delete(delivery.spool.residentTasks, task)
	delivery.overheadBytes -= taskOverhead
	delivery.durations[task.class].addItems(-1, delivery.now)
	if task.health >= minRepairedHealth && task.isLarge() {
		releaseSources(delivery.worker.memory.takeCachedSources(task.segment.ID))
	}
	result := task.failure
	if task.storedCount > 0 {
		result = resultStored
		writtenSegmentsTotal.Inc()
	}
	delivery.worker.statistics.addResult(result)
	delivery.recordFitness(task)
	delivery.commitFinishedTask(task)
}

// addJob starts a further job of a task at the end of the iteration.
func (delivery *delivery) addJob(job *job) {
	job.task.hasJob = true
	delivery.newJobs[job.lease.batch] = append(delivery.newJobs[job.lease.batch], job)
}

// recordFitness counts a task that has stored a piece, or has no write left, at most once.
func (delivery *delivery) recordFitness(task *segmentTask) {
	switch {
	case task.isFitnessRecorded:
	case task.storedCount > 0:
		task.isFitnessRecorded = true
		delivery.worker.Fitness.RecordJobs(1, 0)
	// A copy depends on one node, so its failure says nothing about the worker.
	case task.failure == resultUnanswered && task.isRepair:
		task.isFitnessRecorded = true
		delivery.worker.Fitness.RecordUnansweredJob(task.unansweredNode)
	}
}
