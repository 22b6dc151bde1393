package schedule

import (
	"maps"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// minBatchDivisor bounds the reduction of a batch. In a wide fleet, its calls cost almost as much as those of a full one.
	minBatchDivisor = 8
	// reducedBatchInterval spaces the reduced batches of one worker, for the same reason.
	reducedBatchInterval = time.Second
	// A worker may have been slow only for the nodes of its last jobs, so it counts with at least the mean rate over
	// minRateDivisor when it asks for work.
	minRateDivisor = 4
	// maxReservedDuration bounds the time for which work waits for workers that do not ask for their part of it.
	maxReservedDuration = 2 * time.Second
	// A report that arrives within reportDelay of a plan may omit that batch.
	reportDelay = 500 * time.Millisecond
	// The work is growing if it exceeds growthFactor times its size of one to two growthInterval ago.
	growthFactor   = 1.1
	growthInterval = time.Second

	// A worker with less than idleDuration of work has unused capacity.
	idleDuration = time.Second
	// A repair is in its tail while idleFraction of the workers are idle, and the unfinished work has not fallen for
	// maxStallDuration or is at most maxTailFraction of the plans of about plannedSpan. That bounds the duplicate work.
	idleFraction     = 0.5
	maxStallDuration = 3 * time.Second
	maxTailFraction  = 0.08
	plannedSpan      = time.Minute
	// handoverDuration is about the time in which another worker repairs a released segment. A release must gain at least
	// minReleaseGain beyond it.
	handoverDuration = 2 * time.Second
	minReleaseGain   = time.Second
)

// workerBacklog is the last repairpb.Backlog of a worker, with the batches and releases since then.
type workerBacklog struct {
	unfinishedBytes float64
	// bytesPerSecond is 0 if it is unknown.
	bytesPerSecond                    float64
	reportedAt, plannedAt             time.Time
	nextReducedBatchAt, nextReleaseAt time.Time
}

// backlogBalancer divides the repairs of injured segments among the workers in proportion to their rates, so that all
// finish together. journal/repair-tail.md has the measurements. It has no clock and is not safe for concurrent use.
type backlogBalancer struct {
	workers map[ranking.WorkerID]*workerBacklog
	// progressAt is when a batch was last planned, or no work was waiting.
	progressAt time.Time
	// totalBytes has the last two samples of the waiting and unfinished work, the older one first.
	totalBytes [2]float64
	sampledAt  time.Time
	// changedAt is when the unfinished work of any worker last changed.
	changedAt time.Time
	// unknownWorkerAt is when a worker without a report last asked for work. One of feature version 3 never reports.
	unknownWorkerAt time.Time
	// plannedBytes has decayed until plannedAt.
	plannedBytes float64
	plannedAt    time.Time
}

func newBacklogBalancer() *backlogBalancer {
	return &backlogBalancer{workers: map[ranking.WorkerID]*workerBacklog{}}
}

// backlogSums describes all workers.
type backlogSums struct {
	// totalBytes is the waiting and the unfinished work.
	totalBytes float64
	// meanRate stands in for the unknown rates, also in totalRate. It is 1 if no rate is known.
	meanRate, totalRate float64
	idleCount           int
}

func (sums backlogSums) getRate(worker *workerBacklog) float64 {
	if worker.bytesPerSecond == 0 {
		return sums.meanRate
	}
	return worker.bytesPerSecond
}

func (sums backlogSums) isIdle(worker *workerBacklog) bool {
	return worker.unfinishedBytes < sums.getRate(worker)*idleDuration.Seconds()
}

// sumWorkers also removes the workers that have stopped reporting. Its totalBytes omits the waiting work.
func (balancer *backlogBalancer) sumWorkers(now time.Time) backlogSums {
	maps.DeleteFunc(balancer.workers, func(_ ranking.WorkerID, worker *workerBacklog) bool {
		return now.Sub(worker.reportedAt) > ReportLifetime
	})
	sums := backlogSums{meanRate: 1}
	var knownRate, knownCount float64
	for _, worker := range balancer.workers {
		sums.totalBytes += worker.unfinishedBytes
		if worker.bytesPerSecond > 0 {
			knownRate += worker.bytesPerSecond
			knownCount++
		}
	}
	if knownCount > 0 {
		sums.meanRate = knownRate / knownCount
	}
	sums.totalRate = sums.meanRate * float64(len(balancer.workers))
	for _, worker := range balancer.workers {
		if sums.isIdle(worker) {
			sums.idleCount++
		}
	}
	return sums
}

// sumBacklogs is sumWorkers with the waiting work, and samples the total.
func (balancer *backlogBalancer) sumBacklogs(waitingBytes int64, now time.Time) backlogSums {
	sums := balancer.sumWorkers(now)
	sums.totalBytes += float64(waitingBytes)
	if waitingBytes == 0 {
		balancer.progressAt = now
	}
	if now.Sub(balancer.sampledAt) >= growthInterval {
		balancer.totalBytes = [2]float64{balancer.totalBytes[1], sums.totalBytes}
		balancer.sampledAt = now
	}
	return sums
}

// addReport takes a nil backlog for a worker that accepts no work. It returns the bytes that the worker must release:
// those that it would finish well after the others, if it is saturated and another worker is idle.
func (balancer *backlogBalancer) addReport(
	id ranking.WorkerID, backlog *repairpb.Backlog, waitingBytes int64, now time.Time,
) (excessBytes int64) {
	if backlog == nil {
		delete(balancer.workers, id)
		return 0
	}
	worker := balancer.workers[id]
	if worker == nil {
		worker = &workerBacklog{}
		balancer.workers[id] = worker
	}
	unfinishedBytes := float64(clampCount(backlog.UnfinishedBytes))
	if now.Sub(worker.plannedAt) < reportDelay {
		unfinishedBytes = max(unfinishedBytes, worker.unfinishedBytes)
	}
	if unfinishedBytes != worker.unfinishedBytes {
		balancer.changedAt = now
	}
	worker.unfinishedBytes = unfinishedBytes
	worker.bytesPerSecond = float64(clampCount(backlog.BytesPerSecond))
	worker.reportedAt = now
	sums := balancer.sumBacklogs(waitingBytes, now)
	if !backlog.IsSaturated || worker.bytesPerSecond == 0 || waitingBytes > 0 || now.Before(worker.nextReleaseAt) ||
		sums.idleCount == 0 {
		return 0
	}
	keptSeconds := sums.totalBytes/sums.totalRate + handoverDuration.Seconds()
	excess := worker.unfinishedBytes - worker.bytesPerSecond*keptSeconds
	if excess < worker.bytesPerSecond*minReleaseGain.Seconds() {
		return 0
	}
	worker.unfinishedBytes -= excess
	worker.nextReleaseAt = now.Add(handoverDuration)
	return int64(excess)
}

func (balancer *backlogBalancer) getPlannedBytes(now time.Time) float64 {
	return balancer.plannedBytes * math.Exp(-now.Sub(balancer.plannedAt).Seconds()/plannedSpan.Seconds())
}

func (balancer *backlogBalancer) recordRequest(id ranking.WorkerID, now time.Time) {
	if balancer.workers[id] == nil {
		balancer.unknownWorkerAt = now
	}
}

// isInTail does not consider the waiting work.
func (balancer *backlogBalancer) isInTail(now time.Time) bool {
	sums := balancer.sumWorkers(now)
	if sums.idleCount == 0 || float64(sums.idleCount) < idleFraction*float64(len(balancer.workers)) ||
		now.Sub(balancer.unknownWorkerAt) < ReportLifetime {
		return false
	}
	return sums.totalBytes <= maxTailFraction*balancer.getPlannedBytes(now) || now.Sub(balancer.changedAt) >= maxStallDuration
}

// mayTakeOver is false for a busy worker in the tail, or if it has under half of the mean rate. Its trial would
// postpone that of a faster one.
func (balancer *backlogBalancer) mayTakeOver(id ranking.WorkerID, now time.Time) bool {
	sums := balancer.sumWorkers(now)
	worker := balancer.workers[id]
	if worker == nil || sums.isIdle(worker) {
		return true
	}
	return sums.getRate(worker) >= sums.meanRate/2 && !balancer.isInTail(now)
}

// getByteLimit returns the size of the next batch of worker id, which is 0 if it has its part of the work. isBalanced is
// false if the size is unchanged because the worker or the extent of the work is unknown.
func (balancer *backlogBalancer) getByteLimit(
	id ranking.WorkerID, requestedBytes, waitingBytes int64, now time.Time,
) (byteLimit int64, isBalanced bool) {
	sums := balancer.sumBacklogs(waitingBytes, now)
	worker := balancer.workers[id]
	if worker == nil || len(balancer.workers) == 1 || waitingBytes == 0 {
		return requestedBytes, false
	}
	rate := max(sums.getRate(worker), sums.meanRate/minRateDivisor)
	missingBytes := sums.totalBytes*rate/sums.totalRate - worker.unfinishedBytes
	switch {
	case missingBytes <= 0 && now.Sub(balancer.progressAt) < maxReservedDuration:
		return 0, true
	case sums.totalBytes > growthFactor*balancer.totalBytes[0]:
		return requestedBytes, false
	case missingBytes >= float64(min(requestedBytes, waitingBytes)):
		return requestedBytes, true
	case now.Before(worker.nextReducedBatchAt):
		return 0, true
	}
	return max(int64(missingBytes), requestedBytes/minBatchDivisor, 1), true
}

// recordBatch takes the bytes of a plan for injured segments. isReduced is set if getByteLimit has reduced it.
func (balancer *backlogBalancer) recordBatch(id ranking.WorkerID, byteCount int64, isReduced bool, now time.Time) {
	balancer.progressAt = now
	balancer.changedAt = now
	balancer.plannedBytes = balancer.getPlannedBytes(now) + float64(byteCount)
	balancer.plannedAt = now
	worker := balancer.workers[id]
	if worker == nil {
		return
	}
	worker.unfinishedBytes += float64(byteCount)
	worker.plannedAt = now
	if isReduced {
		worker.nextReducedBatchAt = now.Add(reducedBatchInterval)
	}
}
