package rebuild

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
	"github.com/nimbara/nimbara/internal/worker/checkpoint"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// partialCommitDelay bounds the time for which a slow target delays the other pieces of its segment.
	partialCommitDelay = time.Second
	// maxPacedCommitDelay is far below the time without a commit after which another worker takes a segment over.
	maxPacedCommitDelay = 5 * time.Second
)

// receiptList is replacements with one commit deadline, encoded by workwire.
type receiptList struct {
	commitDeadline clustertime.Time
	replacements   []byte
}

// commitKey has the fields that the results of one request share.
type commitKey struct {
	commitDeadline clustertime.Time
	isRepair       bool
}

// commitOutcome covers all requests of one commit.
type commitOutcome struct{ hasFailed, hasMarkedResentSlots bool }

func (delivery *delivery) recordReceipt(write *pieceWrite) {
	task := write.piece.task
	receipts := &task.receipts
	if receipts.replacements == nil || receipts.commitDeadline != write.CommitDeadline {
		if receipts.replacements != nil {
			task.olderReceipts = append(task.olderReceipts, *receipts)
		}
		receipts.commitDeadline = write.CommitDeadline
		receipts.replacements = make([]byte, 0, len(task.pieces)*workwire.ReplacementSize)
	}
	replaced := task.getExpectedSlot(write.Number)
	receipts.replacements = workwire.AppendReplacement(receipts.replacements, workwire.Replacement{
		Slot: replaced, Target: write.Node.Alias, KeyVersion: write.Node.KeyVersion, MAC: write.ReceiptMAC,
	})
	task.slots[write.Number] = record.Slot{Alias: write.Node.Alias, Generation: replaced.Generation + 1}
	task.storedCount++
	task.health = min(task.health+1, ids.TotalPieces)
	task.assessedView = 0
	task.progressAt = delivery.now
	if task.storedCount == 1 {
		task.lease.hasStoredPiece.Store(true)
		delivery.recordFitness(task)
	}
	if task.commitDueAt.IsZero() {
		delivery.scheduleCommit(task, partialCommitDelay+delivery.getPacedDelay(task))
	}
	if task.isUrgent && task.health == task.lease.urgentThreshold {
		delivery.scheduleCommit(task, flushInterval) // This receipt ends the urgency.
	}
}

// getPacedDelay returns the time for which the background rate delays the writes that could share a commit with task.
func (delivery *delivery) getPacedDelay(task *segmentTask) time.Duration {
	if task.isUrgent || task.isLarge() {
		return 0
	}
	// The reads of the next batch take up to as much of the rate.
	pendingCost := 2 * time.Duration(delivery.pendingBytes[task.class].Load()) * smallSegmentByteCost
	return min(delivery.worker.load.getQueueDelay(stageFinishing, pendingCost), maxPacedCommitDelay)
}

// scheduleCommit has the changes of task committed within delay, or after the commit of its lease that is in progress.
func (delivery *delivery) scheduleCommit(task *segmentTask, delay time.Duration) {
	dueAt := delivery.now.Add(delay)
	if task.commitDueAt.IsZero() {
		task.lease.uncommittedTasks = append(task.lease.uncommittedTasks, task)
		delivery.uncommittedLeases[task.lease] = struct{}{}
		task.commitDueAt = dueAt
	} else if dueAt.Before(task.commitDueAt) {
		task.commitDueAt = dueAt
	}
}

func (delivery *delivery) commitFinishedTask(task *segmentTask) {
	delete(task.lease.unfinishedTasks, task.segment.ID)
	if len(task.lease.unfinishedTasks) > 0 && !task.isLarge() {
		delivery.scheduleCommit(task, flushInterval+min(delivery.getPacedDelay(task), partialCommitDelay))
		return
	}
	delivery.scheduleCommit(task, 0)
	delivery.commitIfDue(task.lease)
}

// expediteFinishedTasks follows a change of the fleet, which may have made their segments urgent in the shards' records.
func (delivery *delivery) expediteFinishedTasks() {
	for lease := range delivery.uncommittedLeases {
		for _, task := range lease.uncommittedTasks {
			if task.isFinished {
				delivery.scheduleCommit(task, flushInterval)
			}
		}
	}
}

func (delivery *delivery) commitDueLeases() {
	for lease := range delivery.uncommittedLeases {
		delivery.commitIfDue(lease)
	}
}

// commitIfDue never waits, so that a shard without a leader delays no other.
func (delivery *delivery) commitIfDue(lease *lease) {
	isDue := func(task *segmentTask) bool { return !delivery.now.Before(task.commitDueAt) }
	if lease.isCommitting || !slices.ContainsFunc(lease.uncommittedTasks, isDue) {
		return
	}
	var committedTasks, postponedTasks []*segmentTask
	for _, task := range lease.uncommittedTasks {
		if task.isFinished || task.commitDueAt.Sub(delivery.now) <= flushInterval {
			task.commitDueAt = time.Time{}
			committedTasks = append(committedTasks, task)
		} else {
			postponedTasks = append(postponedTasks, task)
		}
	}
	lease.uncommittedTasks = postponedTasks
	lease.isCommitting = true
	requests := delivery.buildCommitRequests(lease, committedTasks)
	obsoleteFiles := lease.takeObsoleteCheckpoints(committedTasks)
	delivery.worker.goroutines.Go(func() {
		outcome := delivery.worker.sendCommits(delivery.ctx, lease, requests)
		delivery.postEvent(func() { delivery.handleEndedCommit(lease, outcome, obsoleteFiles) })
	})
}

func (delivery *delivery) handleEndedCommit(lease *lease, outcome commitOutcome, obsoleteFiles []checkpoint.File) {
	lease.isCommitting = false
	if !outcome.hasFailed {
		delivery.checkpoints.obsoleteFiles = append(delivery.checkpoints.obsoleteFiles, obsoleteFiles...)
	}
	delivery.releaseResentPieces(lease, outcome)
	if len(lease.uncommittedTasks) > 0 {
		delivery.commitIfDue(lease)
		return
	}
	delete(delivery.uncommittedLeases, lease)
	if len(lease.unfinishedTasks) > 0 {
		return
	}
	delivery.worker.leases.removeMember(lease)
	lease.batch.openLeaseCount--
	if lease.batch.openLeaseCount == 0 {
		lease.batch.cancel()
	}
}

// takeOldestReceipts returns the zero value if every receipt has been taken.
func (task *segmentTask) takeOldestReceipts() receiptList {
	if len(task.olderReceipts) > 0 {
		oldest := task.olderReceipts[0]
		task.olderReceipts = slices.Delete(task.olderReceipts, 0, 1)
		return oldest
	}
	latest := task.receipts
	task.receipts = receiptList{}
	return latest
}

// buildCommitRequests takes the losses and the oldest receiptList of each of tasks, and schedules the remaining ones.
func (delivery *delivery) buildCommitRequests(
	lease *lease, tasks []*segmentTask,
) map[commitKey]*repairpb.CommitResultsRequest {
	// The targets may come from a view that the delivery has yet to apply.
	view, _ := delivery.worker.Fleet.GetView()
	requests := map[commitKey]*repairpb.CommitResultsRequest{}
	for _, task := range tasks {
		key := commitKey{commitDeadline: lease.commitDeadline, isRepair: task.isRepair && !task.hasCommittedPiece}
		id := task.segment.ID // The request must not reference the task.
		result := &repairpb.SegmentResult{SegmentId: id[:]}
		for _, loss := range task.losses {
			result.LostSlots = workwire.AppendSlot(result.LostSlots, loss.slot)
			result.LostFirstStripes = append(result.LostFirstStripes, loss.firstStripe)
		}
		task.losses = nil
		if receipts := task.takeOldestReceipts(); receipts.replacements != nil {
			key.commitDeadline = receipts.commitDeadline
			result.Replacements = receipts.replacements
			task.hasCommittedPiece = true
		}
		hasFurtherReceipts := task.receipts.replacements != nil
		if hasFurtherReceipts {
			delivery.scheduleCommit(task, 0)
		}
		result.IsPartial = !task.isFinished || hasFurtherReceipts
		result.ResentSlots = task.takeResentSlots()
		result.IsInconsistent = !result.IsPartial && task.failure == resultInconsistent
		lease.isCommitted[task.indexInLease].Store(!result.IsPartial)
		if requests[key] == nil {
			requests[key] = &repairpb.CommitResultsRequest{
				Shard:          uint32(lease.shard),
				Lease:          lease.getTraffic(),
				IsRepair:       key.isRepair,
				CommitDeadline: int64(key.commitDeadline),
				FleetEpoch:     uint64(view.Nodes.GetEpoch()),
			}
		}
		requests[key].Results = append(requests[key].Results, result)
	}
	return requests
}

// sendCommits retries until the receipts have expired. It then abandons the batch, whose segments are leased again.
func (worker *Worker) sendCommits(
	ctx context.Context, lease *lease, requests map[commitKey]*repairpb.CommitResultsRequest,
) (outcome commitOutcome) {
	ctx, cancel := context.WithTimeout(ctx, lease.commitWindow)
	defer cancel()
	for _, request := range requests {
		for ctx.Err() == nil {
			response, err := worker.Coordinator.CommitResults(ctx, request)
			lease.markRevoked(response.GetDeletedSegmentIds())
			if err == nil {
				committedSegmentsTotal.Add(float64(countFinalResults(request)))
				outcome.hasMarkedResentSlots = outcome.hasMarkedResentSlots || response.GetHasMarkedResentSlots()
			}
			if err == nil || ctx.Err() != nil {
				break
			}
			worker.Logger.Warn("cannot commit repair results",
				"shard", request.Shard, "segment_count", len(request.Results), "error", err)
			if errors.Is(err, rpcerror.ErrInvalidArgument) {
				cancel()
			}
			_ = poll.SleepFor(ctx, partialCommitDelay) // The loop checks ctx.
		}
	}
	outcome.hasFailed = ctx.Err() != nil
	if outcome.hasFailed {
		lease.batch.cancel()
	}
	return outcome
}

func countFinalResults(request *repairpb.CommitResultsRequest) (resultCount int) {
	for _, result := range request.Results {
		if !result.IsPartial {
			resultCount++
		}
	}
	return resultCount
}
