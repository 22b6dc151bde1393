package client

import (
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/base/spillfile"
)

const (
	// A segment is slow if it would take longer than maxFillTime to fill. A slow segment keeps its memory only
	// while no other upload waits for it.
	maxFillTime = 2 * time.Second
	// minRateSampleSize is the number of bytes from which a segment can count as fast.
	minRateSampleSize = 1 << 20
	// maxBlockingTime bounds the time for which a segment that receives no data and cannot be spilled keeps other
	// uploads waiting. Their bodies may have the same producer, which would never continue. It is below the time
	// for which a gateway's request waits for memory.
	maxBlockingTime = 15 * time.Second
)

// stagedSegment is plaintext that has not been encoded yet. It is either in memory or in a spill file, so that
// its size never depends on the memory that other uploads leave. It is not safe for concurrent use.
type stagedSegment struct {
	shared *sharedState
	// gate is that of the upload while the segment receives data, and nil afterwards.
	gate *stagingGate
	// offset is the position of the first byte in the content.
	offset   int64
	size     int
	capacity int
	// minSpillSize is the size up to which a segment in a spill file takes data without waiting for memory.
	minSpillSize int
	// measuredFrom is the start of the segment, plus the time that it has waited for memory.
	measuredFrom time.Time

	// Either buffer and reservation are set, or spill is.
	buffer      *bufferpool.Buffer
	reservation *membudget.Reservation
	spill       *spillfile.File
	// spillError is the last failure of a spill file. It keeps the segment in memory for up to maxBlockingTime.
	spillError error
	// blockingSince is zero unless others have waited for the memory since then, and no data has arrived.
	blockingSince time.Time
}

// newStagedSegment starts in a spill file if no memory is free, unless the segment is small.
func (shared *sharedState) newStagedSegment(
	ctx context.Context, gate *stagingGate, offset int64, capacity int,
) (*stagedSegment, error) {
	staged := &stagedSegment{
		shared: shared, gate: gate, offset: offset, capacity: capacity,
		minSpillSize: minRateSampleSize, measuredFrom: time.Now(),
	}
	if gate.isClosed() {
		if err := staged.waitForGate(ctx); err != nil {
			return nil, err
		}
	}
	if reservation := shared.plaintextMemory.TryReserve(ctx, bufferpool.GetCapacity(capacity)); reservation != nil {
		staged.attachMemory(reservation, capacity)
		return staged, nil
	}
	if capacity > readBufferSize {
		staged.spill = staged.createSpill(ctx, nil)
	}
	if staged.spill != nil {
		return staged, nil
	}
	return staged, staged.moveToMemory(ctx, capacity)
}

func (staged *stagedSegment) attachMemory(reservation *membudget.Reservation, capacity int) {
	staged.reservation = reservation
	staged.buffer = bufferpool.Get(capacity)
	staged.buffer.Bytes = staged.buffer.Bytes[:staged.size]
}

// createSpill returns a file with content, or nil if the disk or the account's share does not allow that.
func (staged *stagedSegment) createSpill(ctx context.Context, content []byte) *spillfile.File {
	spill, err := spillfile.Create()
	if err == nil {
		err = spill.Append(ctx, content)
	}
	if err != nil {
		spill.Close()
		staged.recordSpillFailure(err)
		return nil
	}
	return spill
}

func (staged *stagedSegment) recordSpillFailure(err error) {
	staged.spillError = err
	staged.shared.options.Logger.Warn("cannot write a temporary file, so a slow upload occupies memory", "error", err)
}

// appendData takes at most the remaining capacity.
func (staged *stagedSegment) appendData(ctx context.Context, data []byte) error {
	staged.blockingSince = time.Time{}
	if staged.spill != nil && staged.size >= staged.minSpillSize && !staged.isSlow() {
		if err := staged.requestMemory(ctx, staged.capacity); err != nil {
			return err
		}
	}
	if staged.spill != nil {
		err := staged.spill.Append(ctx, data)
		if err == nil {
			staged.size += len(data)
			return nil
		}
		staged.recordSpillFailure(err)
	}
	if err := staged.moveToMemory(ctx, staged.capacity); err != nil {
		return err
	}
	staged.buffer.Bytes = append(staged.buffer.Bytes, data...)
	staged.size += len(data)
	return nil
}

func (staged *stagedSegment) isSlow() bool {
	attainableSize := float64(staged.size) * maxFillTime.Seconds() / time.Since(staged.measuredFrom).Seconds()
	return attainableSize < float64(staged.capacity)
}

// moveToMemory waits for a buffer of capacity bytes, unless the segment has one.
func (staged *stagedSegment) moveToMemory(ctx context.Context, capacity int) error {
	for staged.buffer == nil {
		if err := staged.requestMemory(ctx, capacity); err != nil {
			return err
		}
	}
	return nil
}

// waitForGate lets half of the segment go to its spill file afterwards. The body would otherwise be blocked for two
// passes through the queue for memory, that of the suspended segment and its own, and its sender could time out.
func (staged *stagedSegment) waitForGate(ctx context.Context) error {
	waitStart := time.Now()
	err := staged.gate.waitUntilOpen(ctx)
	staged.measuredFrom = staged.measuredFrom.Add(time.Since(waitStart))
	staged.minSpillSize = max(minRateSampleSize, staged.capacity/2)
	return err
}

// requestMemory moves the segment to a buffer of capacity bytes. If the gate is closed before or after the wait for
// that memory, it waits for the gate instead, and returns without a buffer.
func (staged *stagedSegment) requestMemory(ctx context.Context, capacity int) error {
	if staged.gate.isClosed() {
		return staged.waitForGate(ctx)
	}
	waitStart := time.Now()
	reservation, err := staged.shared.plaintextMemory.Reserve(ctx, bufferpool.GetCapacity(capacity))
	if err != nil {
		return err
	}
	staged.measuredFrom = staged.measuredFrom.Add(time.Since(waitStart))
	if staged.gate.isClosed() {
		reservation.Release()
		return staged.waitForGate(ctx)
	}
	staged.attachMemory(reservation, capacity)
	if staged.spill == nil {
		return nil
	}
	err = staged.spill.ReadContent(staged.buffer.Bytes)
	staged.spill.Close()
	staged.spill = nil
	return err
}

// spillIfSlow releases the memory of a slow segment while others wait for it. After an error, the caller must
// release the segment and fail its upload.
func (staged *stagedSegment) spillIfSlow(ctx context.Context) error {
	if staged.buffer == nil || !staged.isSlow() || !staged.reservation.IsContended() {
		staged.blockingSince = time.Time{}
		return nil
	}
	if staged.blockingSince.IsZero() {
		staged.blockingSince = time.Now()
	}
	isOverdue := time.Since(staged.blockingSince) >= maxBlockingTime
	if staged.spillError != nil && !isOverdue {
		return nil
	}
	if !staged.moveToSpillFile(ctx) && isOverdue {
		return fmt.Errorf("%w: the body was idle for %s while other uploads waited for its memory, "+
			"and no temporary file can be written: %w", ErrResourceExhausted, maxBlockingTime, staged.spillError)
	}
	return nil
}

// moveToSpillFile reports whether it has released the segment's memory.
func (staged *stagedSegment) moveToSpillFile(ctx context.Context) bool {
	spill := staged.createSpill(ctx, staged.buffer.Bytes)
	if spill == nil {
		return false
	}
	staged.release()
	staged.spill = spill
	staged.spillError = nil
	return true
}

// release is idempotent.
func (staged *stagedSegment) release() {
	staged.spill.Close()
	staged.spill = nil
	if staged.buffer != nil {
		staged.buffer.Release()
		staged.buffer = nil
		staged.reservation.Release()
	}
}
