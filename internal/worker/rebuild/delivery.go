package rebuild

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// tickInterval is the precision of the delivery's delays.
	tickInterval = 50 * time.Millisecond
	// maxQueuedEvents lets the delivery handle the results of many calls before it starts further writes.
	maxQueuedEvents = 256
)

// memoryUse says which limit counts the data of a pending piece.
type memoryUse uint8

const (
	// memoryUnused is for a piece that has ended or is only in the spool.
	memoryUnused memoryUse = iota
	// memoryWaiting is part of memoryLimits.shared.
	memoryWaiting
	// memorySending is part of memoryLimits.send, and beyond that of memoryLimits.borrowable.
	memorySending
	memoryUseCount
)

// delivery stores the pending pieces of all tasks, and commits their results. The goroutine of run owns its state, and
// never waits for a node, a coordinator or the disk. Other goroutines use only postEvent, acceptJobs, hasRoomFor and
// the fields that are safe for concurrent use.
type delivery struct {
	worker *Worker
	events chan func()
	// stopped is closed when run returns.
	stopped chan struct{}
	// pendingBytes has the size of the pending pieces and their overhead, by segmentTask.class.
	pendingBytes [workClassCount]atomic.Int64
	durations    [workClassCount]durationMeter
	// pacedCost is pieceQueue.queuedCost while pieces wait for the background rate, and otherwise 0.
	pacedCost atomic.Int64

	ctx context.Context
	// now is the start of the current iteration of run.
	now time.Time
	// viewNumber counts the changes of view, from 1. threshold is its repair.threshold.
	view       fleet.View
	viewNumber uint64
	threshold  int

	tasks        map[*segmentTask]struct{}
	lastSequence uint64
	// changedTasks wait for advanceTask, and newJobs for their start.
	changedTasks []*segmentTask
	newJobs      map[*batch][]*job
	// uncommittedLeases have uncommittedTasks or a commit in progress.
	uncommittedLeases map[*lease]struct{}

	// memoryBytes has the data of the pending pieces, and overheadBytes the structures of those and of tasks.
	memoryBytes   [memoryUseCount]int64
	overheadBytes int64
	// unusedBlocks wait for releaseUnusedBlocks.
	unusedBlocks [][]*bufferpool.Buffer

	queue    pieceQueue
	sessions writeSessions
	balancer targetBalancer
	// smallTargets lets the small pieces that change their target share calls.
	smallTargets targetSubset
	review       reviewState
	spool        spoolState
}

func newDelivery(worker *Worker) *delivery {
	delivery := &delivery{
		worker:            worker,
		events:            make(chan func(), maxQueuedEvents),
		stopped:           make(chan struct{}),
		tasks:             map[*segmentTask]struct{}{},
		newJobs:           map[*batch][]*job{},
		uncommittedLeases: map[*lease]struct{}{},
		queue:             newPieceQueue(),
		sessions:          writeSessions{open: map[*writeSession]struct{}{}},
		smallTargets:      targetSubset{seed: rand.Uint64(), size: minSubsetSize},
		spool:             spoolState{readers: semaphore.NewWeighted(maxSpoolReaders), residentTasks: map[*segmentTask]struct{}{}},
	}
	delivery.balancer = targetBalancer{predictWrite: delivery.predictWrite, random: placement.SharedRandom}
	return delivery
}

// run returns when ctx is canceled.
func (delivery *delivery) run(ctx context.Context) {
	defer close(delivery.stopped)
	delivery.ctx = ctx
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	viewChanged := delivery.updateView()
	for {
		select {
		case handleEvent := <-delivery.events:
			delivery.now = time.Now()
			handleEvent()
			for range len(delivery.events) {
				handleEvent = <-delivery.events
				handleEvent()
			}
		case <-viewChanged:
			delivery.now = time.Now()
			viewChanged = delivery.updateView()
		case <-ticker.C:
			delivery.now = time.Now()
			delivery.reviewTasks()
			delivery.reviewWrites()
			delivery.freeMemory()
			delivery.commitDueLeases()
		case <-ctx.Done():
			return
		}
		delivery.advanceTasks()
		delivery.releaseUnusedBlocks()
		delivery.startWrites()
		delivery.publishUsage()
	}
}

// postEvent has the delivery's goroutine call handleEvent, unless it has stopped.
func (delivery *delivery) postEvent(handleEvent func()) {
	select {
	case delivery.events <- handleEvent:
	case <-delivery.stopped:
	}
}

// acceptJobs takes ended jobs, and returns when the memory budget counts their outputs as pending.
func (delivery *delivery) acceptJobs(jobs []*job) {
	accepted := make(chan struct{})
	policy := delivery.worker.getTargetPolicy()
	delivery.postEvent(func() {
		for _, job := range jobs {
			delivery.addJobResult(job, policy)
		}
		delivery.publishUsage()
		close(accepted)
	})
	select {
	case <-accepted:
	case <-delivery.stopped:
	}
}

// hasRoomFor reports whether the pending pieces of class permit another lease. Only repairs of injured segments use the
// spool to read ahead, and those that are not urgent leave half of it.
func (delivery *delivery) hasRoomFor(class workClass) bool {
	byteLimit := delivery.worker.MemoryBudget / 4
	if class == classNormal {
		byteLimit += delivery.worker.Spool.GetCapacity() / 2
	}
	return class == classUrgent || delivery.pendingBytes[class].Load() < byteLimit
}

func (delivery *delivery) updateView() (viewChanged <-chan struct{}) {
	delivery.view, viewChanged = delivery.worker.Fleet.GetView()
	delivery.viewNumber++
	delivery.threshold = settings.RepairThreshold.Get(delivery.view.Settings)
	delivery.review.isRequested = true
	delivery.expediteFinishedTasks()
	for session := range delivery.sessions.open {
		session.CancelCallsToOfflineNodes(delivery.view.Nodes)
	}
	return viewChanged
}

func (delivery *delivery) publishUsage() {
	worker := delivery.worker
	worker.memory.setPendingBytes(delivery.memoryBytes[memoryWaiting] + delivery.getBorrowedBytes() + delivery.overheadBytes)
	var pacedCost time.Duration
	if delivery.now.Sub(delivery.queue.pacedAt) < maxPacedWriteDelay {
		pacedCost = delivery.queue.queuedCost
	}
	delivery.pacedCost.Store(int64(pacedCost))
	worker.statistics.sendingBytes.Store(delivery.memoryBytes[memorySending])
	worker.statistics.deliveringCount.Store(int64(len(delivery.tasks)))
}

func (delivery *delivery) addJobResult(job *job, policy *targetPolicy) {
	task := job.task
	isFirstJob := task.sequence == 0
	if isFirstJob {
		delivery.addTask(job)
	}
	task.hasJob = false
	task.purpose = job.purpose
	task.assessedView = 0
	task.isUrgent = task.isUrgent || classifyWork(&job.plan.Assessment) == classUrgent
	task.isRepair = job.plan.Action == ranking.ActionRepair || job.plan.Action == ranking.ActionSalvage
	task.uncopiedSlots = job.uncopiedSlots
	task.fallbackSlots = job.plan.FallbackSlots
	task.failure = cmp.Or(job.failure, task.failure)
	for _, loss := range job.losses {
		if isFirstJob || task.getExpectedSlot(loss.slot.Number) == loss.slot {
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
		if isFirstJob && !piece.needsTarget() && responsiveNodes.GetFacts(piece.target.Alias).IsSelectable() {
			piece.target = responsiveNodes.GetNode(piece.target.Alias)
		} else {
			piece.target = nil
		}
	}
	delivery.spool.residentTasks[task] = struct{}{}
	if isFirstJob && task.isLarge() {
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

// accountPieces takes a negative pieceCount for pieces that have ended.
func (delivery *delivery) accountPieces(task *segmentTask, pieceCount int) {
	delivery.overheadBytes += int64(pieceCount) * pendingPieceOverhead
	delivery.pendingBytes[task.class].Add(int64(pieceCount) * (task.pieceMemory + pendingPieceOverhead))
}

// updateMemoryUse frees the data that piece no longer needs, and counts the rest. It follows each change of the
// piece's writes, of its spool entry and of hasEnded.
func (delivery *delivery) updateMemoryUse(piece *piece) {
	isReferenced := len(piece.writes) > 0 || piece.isSpooling
	if !isReferenced && (piece.hasEnded || piece.spoolEntry != nil) {
		delivery.unusedBlocks = append(delivery.unusedBlocks, piece.blocks)
		piece.blocks = nil
	}
	if !isReferenced && piece.hasEnded && piece.spoolEntry != nil {
		delivery.worker.Spool.RemoveEntry(piece.spoolEntry)
		piece.spoolEntry = nil
	}
	size := piece.task.pieceMemory
	delivery.memoryBytes[piece.memoryUse] -= size
	switch {
	case len(piece.writes) > 0:
		piece.memoryUse = memorySending
	case piece.blocks != nil:
		piece.memoryUse = memoryWaiting
	default:
		piece.memoryUse = memoryUnused
	}
	delivery.memoryBytes[piece.memoryUse] += size
}

// releaseUnusedBlocks leaves the cache misses of recycling to another goroutine.
func (delivery *delivery) releaseUnusedBlocks() {
	unusedBlocks := delivery.unusedBlocks
	if len(unusedBlocks) == 0 {
		return
	}
	delivery.unusedBlocks = nil
	delivery.worker.goroutines.Go(func() {
		for _, blocks := range unusedBlocks {
			for _, block := range blocks {
				block.Release()
			}
		}
	})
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
		delivery.worker.Fitness.RecordJobs(0, 1)
	}
}
