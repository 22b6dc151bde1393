package rebuild

import (
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

// resendState orders the write of a piece to the holder of its lost slot.
//
// Invariant: that write starts only after the shard has given the slot a new generation. The holder can keep the piece
// without a receipt, and the worker can crash, so a later commit could not stop it from proving the failed generation.
type resendState uint8

const (
	resendUnmarked resendState = iota
	// resendMarking lasts until the end of the commit that lists the slot. The piece is not queued meanwhile.
	resendMarking
	resendMarked
)

// needsResendMark requires a target.
func (piece *piece) needsResendMark() bool {
	return piece.target.Alias == piece.task.slots[piece.number].Alias && piece.resendState != resendMarked
}

func (delivery *delivery) requestResendMark(piece *piece) {
	if piece.resendState == resendUnmarked {
		piece.resendState = resendMarking
		piece.task.resentPieces = append(piece.task.resentPieces, piece)
		delivery.scheduleCommit(piece.task, 0)
	}
}

// takeResentSlots returns repairpb.SegmentResult.ResentSlots.
func (task *segmentTask) takeResentSlots() (encoded []byte) {
	for _, piece := range task.resentPieces {
		if !piece.hasEnded {
			encoded = workwire.AppendSlot(encoded, task.getExpectedSlot(piece.number))
			task.lease.resentPieces = append(task.lease.resentPieces, piece)
		}
	}
	task.resentPieces = nil
	return encoded
}

// releaseResentPieces ends resendMarking for the pieces of the commit of lease that has ended.
func (delivery *delivery) releaseResentPieces(lease *lease, outcome commitOutcome) {
	for _, piece := range lease.resentPieces {
		slot := &piece.task.slots[piece.number]
		if outcome.hasMarkedResentSlots && slot.Lost && slot.Generation < record.MaxResentGeneration {
			slot.Generation++ // A replacement must name it.
		}
		switch {
		case piece.hasEnded:
		case outcome.hasFailed:
			delivery.endPiece(piece)
		default:
			piece.resendState = resendMarked
			piece.target = nil // The holder may have been suspended meanwhile.
			delivery.markChanged(piece.task)
		}
	}
	lease.resentPieces = nil
}
