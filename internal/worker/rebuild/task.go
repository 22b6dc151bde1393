package rebuild

import (
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

const (
	// taskOverhead and pendingPieceOverhead are the memory that remains while the data is in the spool.
	taskOverhead         = 1856
	pendingPieceOverhead = 576
	// minLargePieceLength is the length from which sharing a call with other pieces saves little.
	minLargePieceLength = 128 << 10
)

// leasedSegment is the immutable description of one segment of a lease.
type leasedSegment struct {
	lease *lease
	// indexInLease is the index of the segment in lease.isCommitted.
	indexInLease int
	flags        record.Flags
	layout       segment.Layout
	segment      transfer.Segment
	// pieceMemory is the result of computePieceMemory. It is last, beside the first fields of segmentTask.
	pieceMemory int64
}

func (leased *leasedSegment) isRevoked() bool {
	return leased.lease.isRevoked[leased.indexInLease].Load()
}

func (leased *leasedSegment) hasFinalCommit() bool {
	return leased.lease.isCommitted[leased.indexInLease].Load()
}

func (leased *leasedSegment) isAbandoned() bool { return leased.lease.batch.ctx.Err() != nil }

func (leased *leasedSegment) isLarge() bool { return leased.layout.PieceLength >= minLargePieceLength }

func (leased *leasedSegment) getRangeCount() int {
	return (leased.layout.GetStripeCount() + transfer.RangeStripeCount - 1) / transfer.RangeStripeCount
}

// computePieceMemory returns the capacity of the blocks of one piece.
func computePieceMemory(pieceLength int) int64 {
	const rangeLength = transfer.RangeStripeCount * segment.ShareSize
	precedingLength := (pieceLength - 1) / rangeLength * rangeLength
	return int64(precedingLength + bufferpool.GetCapacity(pieceLength-precedingLength))
}

// segmentTask is the work on one segment, from its lease to its final result. It has at most one job at a time. Only
// the delivery's goroutine uses the fields outside leasedSegment.
type segmentTask struct {
	leasedSegment
	// The fields up to commitDueAt are adjacent, because each write uses them.

	// health is from the last assessment, plus 1 for each receipt since then.
	health int
	// sharedHealth is the lowest health in a queueKey among the small segments whose last jobs ended with this one's.
	sharedHealth int
	// sequence orders the tasks of equal health. It is 0 until the end of the first job.
	sequence uint64
	// class is that of the first job.
	class workClass
	// isRepair is false for a move.
	isRepair bool
	// isUrgent is set if the segment has been urgent at any time, or has had a job of classUrgent.
	isUrgent bool
	// hasJob is set while a further job runs, and isFinished once the task has its final result.
	hasJob, isFinished bool
	// loadingCount counts the writes of a large segment whose data is being read from the spool.
	loadingCount uint16
	// isChanged is set while the task is in delivery.changedTasks.
	isChanged bool
	// pieces are neither stored nor dropped, and have no order.
	pieces      []*piece
	storedCount int
	// assessedView is the value of delivery.viewNumber at the last assessment. A receipt resets it to 0.
	assessedView uint64
	// progressAt is the later of rebuiltAt and the last receipt.
	progressAt time.Time
	// receipts has the latest that have not been committed, and olderReceipts those with earlier deadlines.
	receipts receiptList
	// commitDueAt is zero unless the task is in lease.uncommittedTasks.
	commitDueAt   time.Time
	olderReceipts []receiptList
	// losses have not been committed.
	losses []foundLoss
	// resentPieces are in resendMarking, and wait for the next commit.
	resentPieces []*piece
	// hasCommittedPiece is set once a commit has included a receipt.
	hasCommittedPiece bool

	// slotState includes the stored pieces and the losses that the jobs have found.
	slotState
	// reportedLosses are lost in the shard's record, and wait for the next assessment.
	reportedLosses []workwire.Slot
	// failedTargets have failed a write of this segment.
	failedTargets []ids.NodeAlias
	// uncopiedSlots and fallbackSlots are those of the last job.
	uncopiedSlots, fallbackSlots []ids.PieceNumber
	// failure is the result of the task if it stores no piece.
	failure jobResult
	// unansweredNode is a holder or target that did not answer, if failure is resultUnanswered.
	unansweredNode ids.NodeAlias
	// isTargetless is set while the task has pieces, and none of them has a target.
	isTargetless bool
	// isFitnessRecorded is set once Config.Fitness has counted the task.
	isFitnessRecorded bool
	// rebuiltAt is the end of the last job that added pieces.
	rebuiltAt time.Time

	// These two are from the last assessment.
	isUnrecoverable, isRepaired bool
	// These are the values of delivery.viewNumber at the last search for targets and check for missing pieces.
	searchedView, projectedView uint64
	// In an unchanged view, a failed search for targets is repeated at nextSearchAt. Each doubles searchDelay.
	nextSearchAt time.Time
	searchDelay  time.Duration
	// These are the same for retryFailedTargets.
	nextRetryAt time.Time
	retryDelay  time.Duration
}

// foundLoss is a piece that its holder lacks or has corrupted.
type foundLoss struct {
	slot workwire.Slot
	// firstStripe starts the range whose read failed.
	firstStripe uint32
}

// piece is the replacement of one slot. It belongs to its job, and then to the delivery.
type piece struct {
	task   *segmentTask
	number ids.PieceNumber
	// target is the node of the next or the latest write. It is nil while the piece has none, and can change until a
	// write starts.
	target *fleet.Node
	// blocks has the data of each range. It is nil while the data is only in the spool.
	blocks []*bufferpool.Buffer
	// inlineBlocks is the memory of blocks for a piece of one range.
	inlineBlocks [1]*bufferpool.Buffer
	// spoolEntry is nil unless the spool has the data.
	spoolEntry *spillfile.Entry

	// queue is that of target while the piece waits for a write, and otherwise nil.
	queue *targetQueue
	// queueIndex is the position in the pieceList of queueKey.
	queueIndex int
	queueKey   queueKey
	queuedAt   time.Time
	// writes are in progress, and writeCount also counts those that have failed.
	writes     []*pieceWrite
	writeCount uint8
	// inlineWrites is the initial memory of writes.
	inlineWrites [1]*pieceWrite
	// isSpooling is set while another goroutine writes blocks to the spool.
	isSpooling bool
	// isCheckpointed is set while the piece is in a checkpoint, or is being written to one.
	isCheckpointed bool
	// hasEnded is set once the piece is stored or dropped.
	hasEnded    bool
	resendState resendState
	// memoryUse is the element of delivery.memoryBytes that counts the piece.
	memoryUse memoryUse
	path      [merkle.PathSize]byte
}

// allocateBlock returns the memory of one range.
func (piece *piece) allocateBlock(stripes merkle.StripeRange) []byte {
	if piece.blocks == nil {
		piece.blocks = append(piece.inlineBlocks[:0], make([]*bufferpool.Buffer, piece.task.getRangeCount())...)
	}
	_, length := piece.task.layout.GetByteRange(stripes)
	block := bufferpool.Get(length)
	piece.blocks[stripes.First/transfer.RangeStripeCount] = block
	return block.Bytes
}

// releaseBlocks recycles the data, which no write may reference any longer.
func (piece *piece) releaseBlocks() {
	for _, block := range piece.blocks {
		block.Release()
	}
	clear(piece.blocks)
	piece.blocks = nil
}

func listBlockBytes(blocks []*bufferpool.Buffer) (data [][]byte) {
	for _, block := range blocks {
		data = append(data, block.Bytes)
	}
	return data
}
