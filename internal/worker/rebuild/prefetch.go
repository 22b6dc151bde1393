package rebuild

import "runtime"

// The delivery's goroutine limits the rate of small segments, and spends most of its time on cache misses: the pieces of
// a call belong to as many tasks, and other cores have written both. These functions read the fields that it is about to
// use, in loops whose iterations are independent, so that the processor overlaps the misses. They have no other effect.
// journal/repair-delivery.md has the gain.

// prefetchChunkSize pieces and their tasks fit the first-level cache.
const prefetchChunkSize = 32

// prefetchPieces precedes the start of their writes.
func prefetchPieces(pieces []*piece) {
	var sum int
	for _, piece := range pieces {
		sum += int(piece.number) + piece.queueIndex + int(piece.writeCount)
	}
	for _, piece := range pieces {
		sum += piece.task.health
	}
	runtime.KeepAlive(sum)
}

// prefetchWrites precedes endWrite.
func prefetchWrites(writes []*pieceWrite) {
	var sum int
	for _, write := range writes {
		sum += int(write.Outcome) + int(write.CommitDeadline) + int(write.piece.number) + write.piece.queueIndex +
			int(write.piece.writeCount)
	}
	for _, write := range writes {
		task := write.piece.task
		sum += task.health + task.storedCount + len(task.pieces) + int(task.slots[write.Number].Generation)
	}
	for _, write := range writes {
		task := write.piece.task
		if len(task.pieces) > 0 {
			runtime.KeepAlive(task.pieces[0])
			runtime.KeepAlive(task.pieces[len(task.pieces)/2])
			runtime.KeepAlive(task.pieces[len(task.pieces)-1])
		}
		if receipts := task.receipts.replacements; len(receipts) < cap(receipts) {
			sum += int(receipts[:len(receipts)+1][len(receipts)])
		}
	}
	runtime.KeepAlive(sum)
}
