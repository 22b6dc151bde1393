package rebuild

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/proto/repairpb"
)

// batch is the jobs of one plan.
type batch struct {
	worker    *Worker
	ctx       context.Context
	cancel    context.CancelFunc
	startedAt time.Time
	// leases has an entry for each assignment of the plan.
	leases []lease
	// jobs is nil after startJobs.
	jobs []*job
	// openLeaseCount counts the leases with uncommitted tasks. After startJobs, only the delivery uses it.
	openLeaseCount int
	// divisibleBytes is the planned size of the batch, or 0 if it has one segment.
	divisibleBytes int64
	// hasTransfers is set once a job has found targets.
	hasTransfers atomic.Bool
	// memoryWaiters counts the groups of startJobs that wait for memory, or have yet to request their ranges.
	memoryWaiters sync.WaitGroup
}

func newBatch(ctx context.Context, worker *Worker, assignments []*repairpb.LeaseSegmentsRequest) *batch {
	batch := &batch{worker: worker, startedAt: time.Now(), leases: make([]lease, len(assignments))}
	batch.ctx, batch.cancel = context.WithCancel(ctx)
	if len(assignments) > 1 || assignments[0].MaxSegments > 1 {
		for _, assignment := range assignments {
			batch.divisibleBytes += int64(assignment.MaxBytes)
		}
	}
	return batch
}

// startJobs returns when every job has requested its memory.
func (batch *batch) startJobs() {
	worker := batch.worker
	if len(batch.jobs) == 0 {
		batch.cancel()
	}
	var requesting sync.WaitGroup
	for _, jobs := range partitionJobs(batch.jobs, worker.memory.limits.group) {
		requesting.Add(1)
		batch.memoryWaiters.Add(1)
		group := newJobGroup(worker, jobs)
		worker.goroutines.Go(func() { group.runJobs(sync.OnceFunc(requesting.Done), sync.OnceFunc(batch.memoryWaiters.Done)) })
	}
	batch.jobs = nil
	requesting.Wait()
}

// partitionJobs returns the jobs of each group. Small jobs of one class share a group, and so
// their calls, up to maxGroupBytes of memory. A large job is alone in its group.
func partitionJobs(jobs []*job, maxGroupBytes int64) (groups [][]*job) {
	var openGroups [workClassCount]struct {
		index      int
		memorySize int64
	}
	for _, added := range jobs {
		if added.isLarge() {
			groups = append(groups, []*job{added})
			continue
		}
		open := &openGroups[added.class]
		memorySize := max(added.getMemorySize(), 1)
		if open.memorySize == 0 || open.memorySize+memorySize > maxGroupBytes {
			open.index = len(groups)
			open.memorySize = 0
			groups = append(groups, nil)
		}
		groups[open.index] = append(groups[open.index], added)
		open.memorySize += memorySize
	}
	return groups
}
