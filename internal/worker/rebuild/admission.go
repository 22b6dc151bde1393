package rebuild

import (
	"context"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	maxBatchSegments = 8192
	// baseBatchBytes is one large segment, or about 1,200 segments of 29 KiB.
	baseBatchBytes = 64 << 20
	// A batch of small segments reads from most nodes, with one call each. In a large fleet,
	// batchBytesPerNode gives such a call about 18 pieces of 1 KiB, which cost a node about as much as the call itself.
	batchBytesPerNode = 26 << 10
	// cappedBatchSpan is the size of a batch under a bandwidth limit, as time at
	// the limit. Work that is leased further ahead would weaken the order.
	cappedBatchSpan = 250 * time.Millisecond
	// Such a batch also covers the round trips of its plan, its lease and its first byte lease, up to maxCoveredRoundTrip
	// each. The sum stays below oversizeFactor times cappedBatchSpan.
	batchRoundTripCount = 3
	maxCoveredRoundTrip = time.Second
	// The background rate spaces the calls of a batch, and leaves its size. The next is leased pacedLeaseSpan before the
	// last of them starts. smallSegmentByteCost is about the nodeload of one byte of a batch of kilobyte pieces.
	pacedLeaseSpan       = 500 * time.Millisecond
	smallSegmentByteCost = 12 * time.Nanosecond
	// The first loop leases earlier by the time that the last batch took until its first read, up to maxSetupDuration.
	maxSetupDuration = 3 * time.Second

	// Several loops lease batches, because one takes two round trips and a linearizable read. The
	// loop urgentLoopIndex leases only urgent work, so it never waits behind other work. Under a
	// bandwidth limit, only the first cappedLeaseLoopCount run.
	leaseLoopCount       = 5
	urgentLoopIndex      = 0
	cappedLeaseLoopCount = 2
	// A further loop runs only if the batches of the previous ones sum to at most maxConcurrentPlanBytes. They can all
	// arrive at once, and in a wide fleet one of them has nearly maxBacklogJobs.
	maxConcurrentPlanBytes = (leaseLoopCount - 2) * baseBatchBytes

	// admissionPollInterval is short against cappedBatchSpan.
	admissionPollInterval = 10 * time.Millisecond
	// lowerHealthPollInterval spaces the requests of a worker without room while they find no segment below
	// getUrgentHealthLimit. Each hides one batch from other plans until the next reports of its shards.
	lowerHealthPollInterval = 500 * time.Millisecond
	// errorDelay follows a failed request for work.
	errorDelay = 500 * time.Millisecond
)

// runLeaseLoop leases batches and starts them, until ctx is canceled.
func (worker *Worker) runLeaseLoop(ctx context.Context, loopIndex int) {
	var emptyBatchAt time.Time
	for delay := time.Duration(0); poll.SleepFor(ctx, delay) == nil && ctx.Err() == nil; {
		isCapped := worker.getBandwidthLimit() != 0
		if (isCapped && loopIndex >= cappedLeaseLoopCount) || int64(loopIndex-1)*worker.getBatchByteLimit() > maxConcurrentPlanBytes {
			delay = cappedBatchSpan
			continue
		}
		delay = admissionPollInterval
		request := worker.newPlanRequest(loopIndex)
		if loopIndex == urgentLoopIndex && (request == nil || worker.memory.getStatus().waiterHealth != nonUrgentHealth) {
			request = worker.newLowerHealthRequest(emptyBatchAt)
		}
		if request == nil {
			continue
		}
		batch, err := worker.leaseBatch(ctx, request)
		if batch == nil || len(batch.jobs) == 0 {
			emptyBatchAt = time.Now()
		}
		if batch != nil {
			batch.startJobs()
			// Few batches wait for memory, so other workers can take the rest: one of each health from the urgent loop,
			// and one from each other loop.
			if loopIndex != urgentLoopIndex {
				batch.memoryWaiters.Wait()
				worker.setupDuration.Store(int64(min(time.Since(batch.startedAt), maxSetupDuration)))
			}
		}
		if err != nil && ctx.Err() == nil {
			worker.Logger.Warn("cannot lease repair work", "error", err)
			delay = errorDelay
		} else if !isCapped || (batch != nil && !batch.hasTransfers.Load()) {
			// A batch without a target uses none of the limit, and must not delay the segments behind it.
			delay = 0
		}
	}
}

// newPlanRequest asks for the classes of work that the worker has room for. It returns nil if
// the loop must wait.
func (worker *Worker) newPlanRequest(loopIndex int) *repairpb.PlanBatchRequest {
	isUrgentOnly := loopIndex == urgentLoopIndex
	// A further loop leases only if the previous ones fall behind. With equal limits, all would lease at the
	// end of one batch, and their batches would then read, code and write at the same times.
	share := worker.Fitness.GetWorkShare() / float64(max(loopIndex, 1))
	if !worker.hasRoomFor(classUrgent, share) || (!isUrgentOnly && !worker.hasRoomFor(classNormal, share)) {
		return nil
	}
	if !isUrgentOnly && (worker.isOverloaded.Load() || !worker.isWithinBackgroundRate(loopIndex)) {
		if worker.backlogs[classUrgent].isEmpty() {
			return nil
		}
		isUrgentOnly = true
	}
	return &repairpb.PlanBatchRequest{
		WorkerId:        uint64(worker.id),
		MaxSegments:     maxBatchSegments,
		MaxBytes:        uint64(worker.getBatchByteLimit()),
		IsUrgentOnly:    isUrgentOnly,
		SkipsMoves:      !worker.hasRoomFor(classMove, share),
		SkipsBackground: !worker.hasRoomFor(classBackground, share),
	}
}

// isWithinBackgroundRate reports whether the rate admits, within pacedLeaseSpan, the calls and the pieces that wait
// for it, and a batch of each loop before loopIndex.
func (worker *Worker) isWithinBackgroundRate(loopIndex int) bool {
	batchCost := time.Duration(worker.getBatchByteLimit()) * smallSegmentByteCost
	cost := time.Duration(loopIndex-1)*batchCost + time.Duration(worker.delivery.pacedCost.Load())
	span := pacedLeaseSpan
	if loopIndex == 1 {
		span += time.Duration(worker.setupDuration.Load())
	}
	return worker.load.getQueueDelay(stageStarting, cost) < span
}

// newLowerHealthRequest is the request of the urgent loop while the backlog or the memory is full. It returns nil if
// the loop must wait. emptyBatchAt is when a request last leased nothing.
func (worker *Worker) newLowerHealthRequest(emptyBatchAt time.Time) *repairpb.PlanBatchRequest {
	byteLimit := worker.getBatchByteLimit()
	isDue := time.Since(emptyBatchAt) >= lowerHealthPollInterval
	if !isDue || worker.isSuspended() || worker.pacer.GetBacklog(true) > byteLimit {
		return nil
	}
	return &repairpb.PlanBatchRequest{
		WorkerId: uint64(worker.id), MaxSegments: maxBatchSegments, MaxBytes: uint64(byteLimit), IsUrgentOnly: true,
	}
}

// getUrgentHealthLimit returns the health below which the urgent loop leases segments, so that healthier work never
// keeps it from doing so. They must precede every group that waits for memory. If the backlog is full, they must also
// be among the minBacklogJobs groups of the lowest health.
func (worker *Worker) getUrgentHealthLimit() int {
	healthLimit := worker.memory.getStatus().waiterHealth
	if share := worker.Fitness.GetWorkShare(); !worker.hasRoomFor(classUrgent, share) {
		groupCount := int(math.Ceil(minBacklogJobs * share))
		healthLimit = min(healthLimit, worker.memory.getHighestGrantedHealth(groupCount))
	}
	return healthLimit
}

func (worker *Worker) hasRoomFor(class workClass, share float64) bool {
	limits := backlogLimits{
		memoryBudget:   worker.MemoryBudget,
		bandwidthLimit: worker.getBandwidthLimit(),
		share:          share,
	}
	return worker.backlogs[class].hasRoom(class, limits, time.Now()) && worker.delivery.hasRoomFor(class) &&
		worker.pacer.GetBacklog(class == classUrgent) <= worker.getBatchByteLimit()
}

func (worker *Worker) getBatchByteLimit() int64 {
	view, _ := worker.Fleet.GetView()
	byteLimit := min(max(baseBatchBytes, batchBytesPerNode*int64(view.Nodes.GetAliasLimit())), worker.memory.limits.group)
	if limit := worker.getBandwidthLimit(); limit != 0 {
		span := cappedBatchSpan + batchRoundTripCount*min(worker.pacer.GetRoundTrip(), maxCoveredRoundTrip)
		return min(byteLimit, int64(float64(limit)*span.Seconds()))
	}
	return byteLimit
}
