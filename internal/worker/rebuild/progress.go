package rebuild

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// rateSpan is the time constant of the rate, in time with unfinished work. It spans the reads and the writes of a batch.
	rateSpan = 6 * time.Second
	// minMeasuredDuration covers the setup of the first batch, which transfers nothing.
	minMeasuredDuration = 2 * time.Second
	// saturationSpan is the time constant of the fraction of samples with saturated processors.
	saturationSpan        = 2 * time.Second
	minSaturationFraction = 0.3
	// minSaturatingSegments in progress have a piece queued on every link of the largest fleet.
	minSaturatingSegments = 2048
	// A saturated worker gains nothing from more than maxSaturatedBacklog of work beyond the setup of the next batch.
	// Further reads would cost memory, and postpone the commits of all workers to the end of a storm.
	maxSaturatedBacklog = time.Second
	// The planned size of a lease is an estimate, so its transfers account for at most maxTransferredFraction of it.
	maxTransferredFraction = 7.0 / 8
)

// progressMeter measures the backlog and the rate of the repairs of injured segments, in the bytes of the scheduler's
// plans. One goroutine uses it.
type progressMeter struct {
	// unfinishedBytes has the leases of the last sample.
	unfinishedBytes map[*lease]int64
	sampledAt       time.Time
	// finishedBytes and busySeconds decay with the time constant rateSpan.
	finishedBytes, busySeconds float64
	saturatedFraction          float64
	// bytesPerSecond is also set while it is too uncertain for a report.
	bytesPerSecond float64
}

// getUnfinishedBytes estimates the work that remains. A segment that waits for targets needs none meanwhile.
func (lease *lease) getUnfinishedBytes() int64 {
	openCount := 0
	for index := range lease.isCommitted {
		if !lease.isCommitted[index].Load() && !lease.isRevoked[index].Load() {
			openCount++
		}
	}
	openCount = max(openCount-int(lease.targetlessCount.Load()), 0)
	plannedBytes := float64(lease.plannedBytes)
	transferredBytes := min(float64(lease.bytesRead.Load()+lease.bytesWritten.Load()), maxTransferredFraction*plannedBytes)
	return int64(min(plannedBytes-transferredBytes, plannedBytes*float64(openCount)/float64(len(lease.isCommitted))))
}

// addSample takes all leases of the worker.
func (meter *progressMeter) addSample(leases []*lease, areProcessorsSaturated bool, now time.Time) *repairpb.Backlog {
	backlog := &repairpb.Backlog{}
	previous := meter.unfinishedBytes
	meter.unfinishedBytes = map[*lease]int64{}
	var segmentCount float64
	for _, lease := range leases {
		if lease.plannedBytes > 0 && lease.batch.ctx.Err() == nil {
			meter.unfinishedBytes[lease] = lease.getUnfinishedBytes()
			backlog.UnfinishedBytes += uint64(meter.unfinishedBytes[lease])
			segmentCount += meter.getUnfinishedFraction(lease) * float64(len(lease.isCommitted))
		}
	}
	elapsed := now.Sub(meter.sampledAt)
	meter.sampledAt = now
	if len(previous) > 0 {
		decayFactor := getDecayFactor(elapsed, rateSpan)
		meter.busySeconds = meter.busySeconds*decayFactor + elapsed.Seconds()
		meter.finishedBytes *= decayFactor
	}
	for lease, previousBytes := range previous {
		if !lease.isReleased.Load() {
			meter.finishedBytes += float64(previousBytes - meter.unfinishedBytes[lease])
		}
	}
	meter.bytesPerSecond = max(meter.finishedBytes/max(meter.busySeconds, nodeload.ReportInterval.Seconds()), 1)
	hasFinished := backlog.UnfinishedBytes == 0 && meter.finishedBytes > 0
	if hasFinished || meter.busySeconds >= minMeasuredDuration.Seconds() {
		backlog.BytesPerSecond = uint64(meter.bytesPerSecond)
	}
	decayFactor := getDecayFactor(elapsed, saturationSpan)
	meter.saturatedFraction *= decayFactor
	if areProcessorsSaturated {
		meter.saturatedFraction += 1 - decayFactor
	}
	backlog.IsSaturated = segmentCount >= minSaturatingSegments ||
		(backlog.BytesPerSecond > 0 && meter.saturatedFraction >= minSaturationFraction)
	return backlog
}

func (meter *progressMeter) getUnfinishedFraction(lease *lease) float64 {
	return float64(meter.unfinishedBytes[lease]) / float64(lease.plannedBytes)
}

// getMaxSaturatedBytes returns the backlog from which a saturated worker leases nothing. It includes the writes that
// follow the reads so far, up to those of one batch, so that the next reads overlap with its coding and its writes.
func (meter *progressMeter) getMaxSaturatedBytes(batchBytes int64, setupDuration time.Duration) float64 {
	// A repair writes about as many bytes as it reads.
	var unwrittenBytes int64
	for lease, unfinishedBytes := range meter.unfinishedBytes {
		unwrittenBytes += min(max(int64(lease.bytesRead.Load())-int64(lease.bytesWritten.Load()), 0), unfinishedBytes)
	}
	overlapBytes := float64(min(unwrittenBytes, batchBytes/2))
	return max(meter.bytesPerSecond*maxSaturatedBacklog.Seconds(), overlapBytes) + meter.bytesPerSecond*setupDuration.Seconds()
}

// getDeliveringBytes returns the part of the last sample that belongs to large segments that have been rebuilt. Those wait
// for the links of their targets, which can take longer than maxSaturatedBacklog however idle the processors are.
func (meter *progressMeter) getDeliveringBytes() (byteCount float64) {
	for lease, unfinishedBytes := range meter.unfinishedBytes {
		byteCount += float64(unfinishedBytes) * float64(lease.rebuiltLargeCount.Load()) / float64(len(lease.isCommitted))
	}
	return byteCount
}

// measureBacklog updates Worker.isOverloaded. It returns nil while the worker accepts no work.
func (worker *Worker) measureBacklog(meter *progressMeter) *repairpb.Backlog {
	backlog := meter.addSample(worker.leases.listMembers(), worker.AreProcessorsSaturated(), time.Now())
	backlog.UnfinishedBytes += uint64(worker.leasingBytes.Load())
	maxBytes := meter.getMaxSaturatedBytes(worker.getBatchByteLimit(), time.Duration(worker.setupDuration.Load()))
	worker.isOverloaded.Store(backlog.IsSaturated && float64(backlog.UnfinishedBytes)-meter.getDeliveringBytes() > maxBytes)
	if worker.isSuspended() {
		return nil
	}
	return backlog
}

// selectExcessLeases returns the least advanced leases of the last sample, with about excessBytes of unfinished work.
func (meter *progressMeter) selectExcessLeases(excessBytes int64) (selected []*lease) {
	if excessBytes == 0 {
		return nil
	}
	var candidates []*lease
	for lease, unfinishedBytes := range meter.unfinishedBytes {
		if unfinishedBytes > 0 && !lease.isReleased.Load() {
			candidates = append(candidates, lease)
		}
	}
	// Whole batches go first, because only that ends their calls.
	slices.SortFunc(candidates, func(left, right *lease) int {
		return cmp.Or(
			right.batch.startedAt.Compare(left.batch.startedAt),
			cmp.Compare(meter.getUnfinishedFraction(right), meter.getUnfinishedFraction(left)),
		)
	})
	for _, lease := range candidates {
		if 2*excessBytes < meter.unfinishedBytes[lease] {
			break
		}
		excessBytes -= meter.unfinishedBytes[lease]
		selected = append(selected, lease)
	}
	return selected
}

// releaseLeases offers the segments of leases to other workers. The shards revoke those that they accept.
func (worker *Worker) releaseLeases(ctx context.Context, leases []*lease) {
	if len(leases) == 0 {
		return
	}
	worker.Logger.Info("releasing repair work to faster workers", "lease_count", len(leases))
	leasesByShard := map[ids.ShardID][]*lease{}
	for _, lease := range leases {
		lease.isReleased.Store(true)
		leasesByShard[lease.shard] = append(leasesByShard[lease.shard], lease)
	}
	for shard, leases := range leasesByShard {
		worker.startRenewals(ctx, shard, leases)
	}
}
