package client

import (
	"context"

	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// pieceReservation is the memory and the uplink of the pieces of one segment.
type pieceReservation struct {
	memory *membudget.Reservation
	uplink *transfer.UploadAdmission
}

func (shared *sharedState) reservePieces(ctx context.Context, size int) (pieceReservation, error) {
	memory, err := shared.pieceMemory.Reserve(ctx, size)
	if err != nil {
		return pieceReservation{}, err
	}
	uplink, err := shared.scheduler.AdmitUpload(ctx, size)
	if err != nil {
		memory.Release()
		return pieceReservation{}, err
	}
	return pieceReservation{memory: memory, uplink: uplink}, nil
}

func (reservation pieceReservation) shrink(size int) {
	reservation.memory.Shrink(size)
	reservation.uplink.Shrink(size)
}

func (reservation pieceReservation) release() { reservation.shrink(0) }

// segmentMemory is the memory that a complete segment needs before it is encoded.
type segmentMemory struct {
	staged *stagedSegment
	// gate counts the segment while isSuspended is set.
	gate        *stagingGate
	isSuspended bool
	// pieces is nil while it is not reserved.
	pieces *pieceReservation
	// hasFailedSpill keeps the repeated reports of an outage from writing to a full disk again.
	hasFailedSpill bool
}

// reserveMemory waits for the part of the memory that the segment does not hold.
func (memory *segmentMemory) reserveMemory(ctx context.Context) error {
	staged := memory.staged
	if err := staged.moveToMemory(ctx, staged.size); err != nil {
		return err
	}
	memory.endSuspension()
	if memory.pieces != nil {
		return nil
	}
	layout, err := segment.NewLayout(staged.size)
	if err != nil {
		return err
	}
	pieces, err := staged.shared.reservePieces(ctx, layout.GetEncodedSize())
	if err == nil {
		memory.pieces = &pieces
	}
	return err
}

// yieldMemory runs pause without the memory for which other uploads wait.
func (memory *segmentMemory) yieldMemory(ctx context.Context, pause func() error) error {
	staged := memory.staged
	isSpilled := false
	if staged.buffer != nil && staged.reservation.IsContended() {
		memory.beginSuspension()
		isSpilled = staged.moveToSpillFile(ctx)
	}
	// Memory for pieces is never held during a wait for that of the plaintext.
	if isSpilled || memory.pieces != nil && memory.pieces.memory.IsContended() {
		memory.releasePieces()
	}
	if err := pause(); err != nil {
		return err
	}
	return memory.reserveMemory(ctx)
}

// beginSuspension precedes the release of any memory, so that the same upload cannot take it. It is idempotent.
func (memory *segmentMemory) beginSuspension() {
	if !memory.isSuspended {
		memory.isSuspended = true
		memory.gate.addSuspendedSegment()
	}
}

// endSuspension is idempotent.
func (memory *segmentMemory) endSuspension() {
	if memory.isSuspended {
		memory.isSuspended = false
		memory.gate.removeSuspendedSegment()
	}
}

func (memory *segmentMemory) releasePieces() {
	if memory.pieces != nil {
		memory.pieces.release()
		memory.pieces = nil
	}
}

// releaseForOutage releases what other uploads need while this one waits for an unavailable shard.
func (memory *segmentMemory) releaseForOutage(ctx context.Context) {
	memory.beginSuspension()
	memory.releasePieces()
	if staged := memory.staged; !memory.hasFailedSpill && staged.buffer != nil && staged.reservation.IsContended() {
		memory.hasFailedSpill = !staged.moveToSpillFile(ctx)
	}
}
