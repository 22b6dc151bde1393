package rebuild

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// A worker takes over a segment only at takeoverSpeedup times the duration of its own jobs. If the nodes'
	// links or the bandwidth limit make all workers slow, none does.
	takeoverSpeedup = 4
	// Idle workers take over the repairs of any worker that finishes last. Those that are cheap or not urgent count against
	// its fitness only from minCheapFailureAge.
	minCheapFailureAge = 30 * time.Second
	// maxTakeoverBatches of baseBatchBytes exceed what a worker with the default memory budget holds.
	maxTakeoverBatches = 64
	// A batch has one shard, so a round continues up to maxSmallTakeoverBatches while it has under minTakeoverRoundBytes.
	maxSmallTakeoverBatches = 8
	minTakeoverRoundBytes   = 16 << 20
	// stallTimeout is the time without traffic from which a worker has its segments taken over sooner.
	stallTimeout = 5 * time.Second
)

// stallDetector follows the traffic of all leases of a worker. One goroutine uses it.
type stallDetector struct {
	byteCount  uint64
	progressAt time.Time
}

// addSample reports whether the worker has had leases for stallTimeout, in which no transfer has ended or been throttled.
func (detector *stallDetector) addSample(leases []*lease, isThrottled bool, now time.Time) bool {
	var byteCount uint64
	for _, lease := range leases {
		byteCount += lease.bytesRead.Load() + lease.bytesWritten.Load()
	}
	if len(leases) == 0 || isThrottled || byteCount != detector.byteCount {
		*detector = stallDetector{byteCount: byteCount, progressAt: now}
	}
	return now.Sub(detector.progressAt) >= stallTimeout
}

// runTakeoverLoop takes over the segments on which other workers are much slower than this one, until ctx is
// canceled. An idle worker knows nothing of its own speed, so a round has one batch, and twice as many only after a
// round that was fast.
func (worker *Worker) runTakeoverLoop(ctx context.Context) {
	batchLimit := 1
	for poll.SleepFor(ctx, admissionPollInterval) == nil {
		batches := worker.takeOverBatches(ctx, batchLimit)
		batchLimit = 1
		if len(batches) > 0 && waitForBatches(batches, ranking.MinTakeoverAge) {
			batchLimit = min(2*len(batches), maxTakeoverBatches)
		}
	}
}

// takeOverBatches starts up to batchLimit batches, or more small ones.
func (worker *Worker) takeOverBatches(ctx context.Context, batchLimit int) (batches []*batch) {
	var roundBytes int64
	for len(batches) < batchLimit || (len(batches) < maxSmallTakeoverBatches && roundBytes < minTakeoverRoundBytes) {
		request := worker.newPlanRequest(urgentLoopIndex)
		if request == nil {
			break
		}
		request.TakeoverAgeMs = uint64(worker.getTakeoverAge(time.Now()).Milliseconds())
		batch, err := worker.leaseBatch(ctx, request)
		if batch != nil {
			for _, job := range batch.jobs {
				roundBytes += job.getMemorySize()
			}
			batch.startJobs()
			batch.memoryWaiters.Wait()
			batches = append(batches, batch)
		}
		if err != nil {
			worker.Logger.Debug("cannot take over repair work", "error", err)
			_ = poll.SleepFor(ctx, errorDelay) // The caller checks ctx.
		}
		if batch == nil {
			break
		}
	}
	return batches
}

// getTakeoverAge returns the lease age from which this worker takes over a segment.
func (worker *Worker) getTakeoverAge(now time.Time) time.Duration {
	getMeanDuration := func(class workClass) time.Duration {
		return worker.backlogs[class].durations.getMean(now) + worker.delivery.durations[class].getMean(now)
	}
	ownLeaseAge := max(
		ranking.PriorityUrgent.ScaleLeaseAge(getMeanDuration(classUrgent)),
		ranking.PriorityNormal.ScaleLeaseAge(getMeanDuration(classNormal)),
	)
	return max(ranking.MinTakeoverAge, takeoverSpeedup*ownLeaseAge)
}

// waitForBatches reports whether all of batches, which have one lease each, store a piece and end within timeout.
func waitForBatches(batches []*batch, timeout time.Duration) bool {
	expired := time.After(timeout)
	for _, batch := range batches {
		select {
		case <-batch.ctx.Done():
			if !batch.leases[0].hasStoredPiece.Load() {
				return false
			}
		case <-expired:
			return false
		}
	}
	return true
}

// revokeSegments handles the segments that the shard has taken from lease. revokedIDs has their concatenated IDs.
func (worker *Worker) revokeSegments(lease *lease, revokedIDs []byte) {
	lease.markRevoked(revokedIDs)
	if lease.maxRank < ranking.RankRestoringMove && !lease.isReleased.Load() && worker.isLeaseOverdue(lease) {
		worker.Fitness.RecordJobs(0, len(revokedIDs)/idSize)
	}
}

// isLeaseOverdue reports whether a revocation counts against the worker. Only a takeover or a release revokes a repair of
// that age. Other work is also revoked by a change of health.
func (worker *Worker) isLeaseOverdue(lease *lease) bool {
	age := time.Since(lease.batch.startedAt)
	if age >= minCheapFailureAge {
		return true
	}
	view, _ := worker.Fleet.GetView()
	isUrgent := int(lease.maxRank) < settings.RepairUrgentThreshold.Get(view.Settings)
	return isUrgent && !lease.isCheap() && age >= 2*ranking.LeaseDuration
}

// isCheap reports whether the segments of lease are injured, and on average within ranking.MaxCheapRepairBytes.
func (lease *lease) isCheap() bool {
	return lease.plannedBytes > 0 && lease.plannedBytes <= ranking.MaxCheapRepairBytes*int64(len(lease.isCommitted))
}

func (lease *lease) markRevoked(revokedIDs []byte) {
	isRevoked := map[ids.SegmentID]bool{}
	for ; len(revokedIDs) >= idSize; revokedIDs = revokedIDs[idSize:] {
		isRevoked[ids.SegmentID(revokedIDs)] = true
	}
	for index := range lease.isRevoked {
		if isRevoked[ids.SegmentID(lease.segmentIDs[index*idSize:])] {
			lease.isRevoked[index].Store(true)
		}
	}
}
