package rebuild

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func (delivery *delivery) handleWrites(session *writeSession, events transfer.Events) {
	for _, straggler := range events.Stragglers {
		write := straggler.Tag.(*pieceWrite)
		write.isStraggler = true
		write.call.target.isFailing = true
		write.piece.task.nextSearchAt = time.Time{}
		delivery.review.isRequested = true
	}
	for endedWrites := range slices.Chunk(events.Writes, prefetchChunkSize) {
		writes := make([]*pieceWrite, 0, prefetchChunkSize)
		for _, ended := range endedWrites {
			writes = append(writes, ended.Tag.(*pieceWrite))
		}
		prefetchWrites(writes)
		for _, write := range writes {
			delivery.endWrite(write)
		}
	}
	session.activeCount -= len(events.Writes)
}

func (delivery *delivery) endWrite(write *pieceWrite) {
	piece := write.piece
	task := piece.task
	target := write.call.target
	piece.writes = removeElement(piece.writes, write)
	delivery.queue.addActiveBytes(write.call, -task.pieceMemory)
	if write.Outcome != transfer.OutcomeCanceled {
		target.isFailing = write.Outcome != transfer.OutcomeOK
	}
	if write.Outcome == transfer.OutcomeOK && delivery.now.Sub(write.call.startedAt) < slowWriteAge {
		delivery.queue.setSpeed(target, speedFast)
	}
	switch {
	case piece.hasEnded:
		delivery.updateMemoryUse(piece)
	case write.Outcome == transfer.OutcomeOK:
		delivery.recordReceipt(write)
		delivery.endPiece(piece)
	default:
		delivery.retryPiece(write)
	}
}

// retryPiece takes a write that has ended without a receipt. If it was canceled, the piece keeps its target.
func (delivery *delivery) retryPiece(write *pieceWrite) {
	piece := write.piece
	task := piece.task
	isCanceled := write.Outcome == transfer.OutcomeCanceled
	if isCanceled {
		piece.writeCount--
	} else {
		task.failedTargets = append(task.failedTargets, write.Node.Alias)
	}
	if isUnanswered(write.Outcome, write.Err) {
		task.failure = resultUnanswered
		task.unansweredNode = write.Node.Alias
	}
	switch {
	case piece.target != write.Node:
	case len(piece.writes) > 0:
		piece.target = piece.writes[len(piece.writes)-1].Node
	case !isCanceled:
		piece.target = nil
	}
	delivery.updateMemoryUse(piece)
	delivery.spool.residentTasks[task] = struct{}{}
	delivery.markChanged(task)
}
