package rebuild

// memoryUse says which limit counts the data of a pending piece.
type memoryUse uint8

const (
	// memoryUnused is for a piece that has ended or is only in the spool.
	memoryUnused memoryUse = iota
	// memoryWaiting is part of memoryLimits.shared.
	memoryWaiting
	// memorySending is part of memoryLimits.send, and beyond that of memoryLimits.borrowable.
	memorySending
	memoryUseCount
)

// hasRoomFor reports whether the pending pieces of class permit another lease. Only repairs of injured segments use the
// spool to read ahead, and those that are not urgent leave half of it.
func (delivery *delivery) hasRoomFor(class workClass) bool {
	byteLimit := delivery.worker.MemoryBudget / 4
	if class == classNormal {
		byteLimit += delivery.worker.Spool.GetCapacity() / 2
	}
	return class == classUrgent || delivery.pendingBytes[class].Load() < byteLimit
}

// accountPieces takes a negative pieceCount for pieces that have ended.
func (delivery *delivery) accountPieces(task *segmentTask, pieceCount int) {
	delivery.overheadBytes += int64(pieceCount) * pendingPieceOverhead
	delivery.pendingBytes[task.class].Add(int64(pieceCount) * (task.pieceMemory + pendingPieceOverhead))
}

// updateMemoryUse frees the data that piece no longer needs, and counts the rest. It follows each change of the
// piece's writes, of its spool entry and of hasEnded.
func (delivery *delivery) updateMemoryUse(piece *piece) {
	isReferenced := len(piece.writes) > 0 || piece.isSpooling
	if !isReferenced && (piece.hasEnded || piece.spoolEntry != nil) {
		delivery.unusedBlocks = append(delivery.unusedBlocks, piece.blocks...)
		clear(piece.blocks)
		piece.blocks = nil
	}
	if !isReferenced && piece.hasEnded && piece.spoolEntry != nil {
		delivery.worker.Spool.RemoveEntry(piece.spoolEntry)
		piece.spoolEntry = nil
	}
	size := piece.task.pieceMemory
	delivery.memoryBytes[piece.memoryUse] -= size
	switch {
	case len(piece.writes) > 0:
		piece.memoryUse = memorySending
	case piece.blocks != nil:
		piece.memoryUse = memoryWaiting
	default:
		piece.memoryUse = memoryUnused
	}
	delivery.memoryBytes[piece.memoryUse] += size
}

// releaseUnusedBlocks leaves the cache misses of recycling to another goroutine.
func (delivery *delivery) releaseUnusedBlocks() {
	unusedBlocks := delivery.unusedBlocks
	if len(unusedBlocks) == 0 {
		return
	}
	delivery.unusedBlocks = nil
	delivery.worker.goroutines.Go(func() {
		for _, block := range unusedBlocks {
			block.Release()
		}
	})
}
