package rebuild

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// batch is the jobs of one plan.
type batch struct {
	worker *Worker
	ctx    context.Context
	cancel context.CancelFunc
	jobs   []*job
	// divisibleBytes is the planned size of the batch, or 0 if it has one segment.
	divisibleBytes int64
	// isUrgent is set for the part of a batch that has its urgent jobs.
	isUrgent bool
	// targetSeed orders the targets. It is the same for every selection, so that the
	// replacements of failed targets share the calls to the others.
	targetSeed uint64
}

// run executes the batch. It calls notifyStarted, at least once, as soon as the batch
// no longer waits for memory.
//
// Urgent jobs run as a batch of their own. They are then not delayed by the others, and
// do not exempt them from yielding to customers.
func (current *batch) run(notifyStarted func()) {
	defer current.close()
	urgent, others := *current, *current
	urgent.jobs, urgent.isUrgent, others.jobs = nil, true, nil
	for _, next := range current.jobs {
		if next.isUrgent {
			urgent.jobs = append(urgent.jobs, next)
		} else {
			others.jobs = append(others.jobs, next)
		}
	}
	var urgentTask sync.WaitGroup
	defer urgentTask.Wait()
	urgentStarted := make(chan struct{})
	urgentTask.Go(func() { urgent.runPasses(sync.OnceFunc(func() { close(urgentStarted) })) })
	<-urgentStarted
	others.runPasses(notifyStarted)
}

// runPasses executes jobs of equal urgency, as many at a time as fit in memory.
func (current *batch) runPasses(notifyStarted func()) {
	defer notifyStarted()
	var writers sync.WaitGroup
	defer writers.Wait()
	// A failed copy needs many times the memory, so it is rebuilt in a second pass.
	for pending := current.placeJobs(current.jobs, &writers); len(pending) > 0; {
		jobCount, inputReservation, err := current.reserveMemory(pending)
		if err != nil {
			return
		}
		notifyStarted()
		failedCopies := current.runJobs(pending[:jobCount], inputReservation, &writers)
		pending = append(pending[jobCount:], current.placeJobs(failedCopies, &writers)...)
	}
}

// placeJobs selects targets and returns the jobs that have any. The others are committed
// on writers, and cost neither memory nor a read.
func (current *batch) placeJobs(jobs []*job, writers *sync.WaitGroup) (placed []*job) {
	current.selectTargets(jobs)
	var unplaced []*job
	for _, next := range jobs {
		if next.dropUnplacedOutputs(); len(next.outputs) > 0 {
			placed = append(placed, next)
		} else {
			unplaced = append(unplaced, next)
		}
	}
	writers.Go(func() { current.commitJobs(unplaced, nil) })
	return placed
}

// reserveMemory reserves the memory for a prefix of jobs, of at least one.
func (current *batch) reserveMemory(jobs []*job) (jobCount int, inputReservation int64, err error) {
	limit, total := current.worker.MemoryLimit, int64(0)
	for _, next := range jobs {
		inputSize, outputSize := next.getMemorySizes()
		if jobCount > 0 && total+inputSize+outputSize > limit/2 {
			break
		}
		// A job that exceeds the limit runs alone.
		inputSize = min(inputSize, limit)
		next.outputReservation = min(outputSize, limit-inputSize)
		jobCount++
		inputReservation += inputSize
		total += inputSize + next.outputReservation
	}
	return jobCount, inputReservation, current.worker.memory.Acquire(current.ctx, total)
}

// releaseOutputs recycles the outputs of jobs, which no call may reference any longer.
func (current *batch) releaseOutputs(jobs []*job) {
	var reservation int64
	for _, next := range jobs {
		reservation += next.outputReservation
		next.outputBuffer.Release()
		next.outputBuffer, next.outputReservation = nil, 0
	}
	current.worker.memory.Release(reservation)
}

func (current *batch) close() {
	current.cancel()
	current.worker.leases.removeBatch(current)
}

// runJobs reads and computes jobs, starts their writes and commits on writers, and
// returns the copies that must be rebuilt. Each stage releases its memory when it ends.
func (current *batch) runJobs(jobs []*job, inputReservation int64, writers *sync.WaitGroup) (failedCopies []*job) {
	failed := newReadStage(current).readJobs(jobs, func(ready []*job) {
		writers.Go(func() { current.writeJobs(ready) })
	})
	current.worker.memory.Release(inputReservation)
	current.releaseOutputs(failed)
	var unreadable []*job
	view, _ := current.worker.Fleet.GetView()
	for _, next := range failed {
		if next.isCopy && !next.awaitsChallenge(view) {
			next.switchToRebuild()
			failedCopies = append(failedCopies, next)
		} else {
			unreadable = append(unreadable, next)
		}
	}
	writers.Go(func() { current.commitJobs(unreadable, nil) })
	return failedCopies
}

func (current *batch) getPriority() piecerpc.Priority {
	if current.isUrgent {
		return piecerpc.Foreground
	}
	return piecerpc.Background
}

// runOnCores calls a function from newTask for each index below count. newTask is
// called once for each goroutine.
func (current *batch) runOnCores(count int, newTask func() func(index int)) {
	cores := current.worker.backgroundCores
	if current.isUrgent {
		cores = current.worker.urgentCores
	}
	// Waking a thread costs about as much as rebuilding a small segment.
	const minJobsPerGoroutine = 32
	var nextIndex atomic.Int64
	var tasks sync.WaitGroup
	goroutineCount := count
	if count > cap(cores) {
		goroutineCount = min(cap(cores), max(count/minJobsPerGoroutine, cap(cores)/4, 1))
	}
	for range goroutineCount {
		tasks.Go(func() {
			cores <- struct{}{}
			defer func() { <-cores }()
			task := newTask()
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				task(index)
			}
		})
	}
	tasks.Wait()
}

// commitJobs sends the uncommitted changes of the jobs to their shards. The finished
// jobs leave their leases; the unfinished ones stay.
func (current *batch) commitJobs(finished, unfinished []*job) {
	type requestKey struct {
		lease    *lease
		isRepair bool
	}
	view, _ := current.worker.Fleet.GetView()
	requests := map[requestKey]*repairpb.CommitResultsRequest{}
	addResult := func(source *job, isPartial bool) {
		key := requestKey{source.lease, source.plan.Action != ranking.ActionMove && !source.hasProgressed}
		if requests[key] == nil {
			requests[key] = &repairpb.CommitResultsRequest{
				Shard: uint32(key.lease.shard), Lease: key.lease.getTraffic(), IsRepair: key.isRepair,
				CommitDeadline: int64(key.lease.commitDeadline), FleetEpoch: uint64(view.Nodes.GetEpoch()),
			}
		}
		id := source.record.GetID()
		requests[key].Results = append(requests[key].Results, &repairpb.SegmentResult{
			SegmentId: id[:], LostSlots: source.lostSlots, Replacements: source.replacements,
			IsInconsistent: source.isInconsistent, IsPartial: isPartial,
		})
		source.hasProgressed = source.hasProgressed || len(source.replacements) > 0
		source.lostSlots, source.replacements = nil, nil
	}
	for _, source := range finished {
		addResult(source, false)
	}
	for _, source := range unfinished {
		if len(source.replacements) > 0 {
			addResult(source, true)
		}
	}
	var calls sync.WaitGroup
	for _, request := range requests {
		calls.Go(func() {
			// After a failure the lease expires and the segments are leased again.
			if _, err := current.worker.Coordinator.CommitResults(current.ctx, request); err != nil && current.ctx.Err() == nil {
				current.worker.Logger.Warn("cannot commit repair results", "shard", request.Shard, "segment_count", len(request.Results), "error", err)
			}
		})
	}
	calls.Wait()
}
