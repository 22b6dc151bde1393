package rebuild

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

const (
	// A worker takes over a segment only at takeoverSpeedup times the duration of its own jobs. If the nodes'
	// links or the bandwidth limit make all workers slow, none does.
	takeoverSpeedup = 4
	// maxTakeoverBatches of baseBatchBytes exceed what a worker with the default memory budget holds.
	maxTakeoverBatches = 64
)

// runTakeoverLoop takes over the segments on which other workers are much slower than this one, until ctx is
// canceled. An idle worker knows nothing of its own speed, so a round has one batch, and twice as many only after a
// round that was fast.
func (worker *Worker) runTakeoverLoop(ctx context.Context, tasks *sync.WaitGroup) {
	batchLimit := 1
	for poll.SleepFor(ctx, admissionPollInterval) == nil {
		batches := worker.takeOverBatches(ctx, batchLimit, tasks)
		batchLimit = 1
		if len(batches) > 0 && waitForBatches(batches, ranking.MinTakeoverAge) {
			batchLimit = min(2*len(batches), maxTakeoverBatches)
		}
	}
}

// takeOverBatches starts up to batchLimit batches on tasks.
func (worker *Worker) takeOverBatches(ctx context.Context, batchLimit int, tasks *sync.WaitGroup) (batches []*batch) {
	for len(batches) < batchLimit {
		request := worker.newPlanRequest(urgentLoopIndex)
		if request == nil {
			break
		}
		request.TakeoverAgeMs = uint64(worker.getTakeoverAge(time.Now()).Milliseconds())
		batch, err := worker.leaseBatch(ctx, request)
		if batch != nil {
			batch.startJobs(tasks)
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
	ownLeaseAge := max(
		ranking.PriorityUrgent.ScaleLeaseAge(worker.backlogs[classUrgent].getMeanJobDuration(now)),
		ranking.PriorityNormal.ScaleLeaseAge(worker.backlogs[classNormal].getMeanJobDuration(now)),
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

// revokeSegments marks the segments that lease has lost. revokedIDs has their concatenated IDs.
func (worker *Worker) revokeSegments(lease *lease, revokedIDs []byte) {
	isRevoked := map[ids.SegmentID]bool{}
	for ; len(revokedIDs) >= idSize; revokedIDs = revokedIDs[idSize:] {
		isRevoked[ids.SegmentID(revokedIDs)] = true
	}
	for index := range lease.isRevoked {
		if isRevoked[ids.SegmentID(lease.segmentIDs[index*idSize:])] {
			lease.isRevoked[index].Store(true)
		}
	}
	// Only a takeover revokes a repair of that age. Other work is also revoked by a change of health.
	if lease.maxRank < ranking.RankRestoringMove && time.Since(lease.batch.startedAt) >= 2*ranking.LeaseDuration {
		worker.Fitness.RecordJobs(0, len(isRevoked))
	}
}

// abandonRevokedJobs ends the jobs that have lost their lease while they read. One that has all its outputs
// continues, since it may still finish first, and the shard accepts only one replacement of a slot.
func (group *jobGroup) abandonRevokedJobs() {
	var abandoned []*job
	for _, job := range group.jobs {
		if job.phase < phaseWriting && job.isRevoked() {
			job.failReadingOutputs(resultAbandoned)
			abandoned = append(abandoned, job)
		}
	}
	group.advanceJobs(abandoned)
}

func (job *job) isRevoked() bool { return job.lease.isRevoked[job.indexInLease].Load() }
