package rebuild

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// tickInterval is the precision of the delivery's delays.
	tickInterval = 50 * time.Millisecond
	// maxQueuedEvents lets the delivery handle the results of many calls before it starts further writes.
	maxQueuedEvents = 256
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
	unusedBlocks []*bufferpool.Buffer

	queue    pieceQueue
	sessions writeSessions
	balancer targetBalancer
	// smallTargets lets the small pieces that change their target share calls.
	smallTargets targetSubset
	review       reviewState
	spool        spoolState
	checkpoints  checkpointState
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
			delivery.writeCheckpoints()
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
		shareLowestHealth(jobs, delivery.threshold)
		delivery.publishUsage()
		close(accepted)
	})
	select {
	case <-accepted:
	case <-delivery.stopped:
	}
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
