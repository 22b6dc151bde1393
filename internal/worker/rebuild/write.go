package rebuild

import (
	"cmp"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// maxWritesPerPiece bounds the targets that one piece is sent to in one attempt. They tend to be in one region,
	// whose last free nodes may all be faulty.
	maxWritesPerPiece = 8
	// maxCallPieces and maxCallBytes fit one call of package transfer.
	maxCallPieces = 512
	maxCallBytes  = 832 << 10
	// minConcurrentCalls of small pieces fit memoryLimits.send.
	minConcurrentCalls = 64
	// An urgent piece does not wait for up to maxOvertakenCalls of healthier segments, because the link may not have
	// sent them yet.
	maxOvertakenCalls = 2
	// Calls that are not urgent start while the background rate admits them within maxPacedWriteDelay. The other pieces
	// stay in the queue, where they hold no memory that urgent writes need, and form larger calls.
	maxPacedWriteDelay = 200 * time.Millisecond
)

// pieceWrite is one attempt to store a piece.
type pieceWrite struct {
	transfer.Write
	piece *piece
	call  *writeCall
	// isStraggler is set once the session has reported the write in transfer.Events.Stragglers.
	isStraggler bool
}

// cancel has no effect while the call's data is read from the spool.
func (write *pieceWrite) cancel() {
	if write.call.session != nil {
		write.call.session.CancelWrite(&write.Write)
	}
}

// writeCall is the writes to one target that start together.
type writeCall struct {
	target *targetQueue
	writes []*pieceWrite
	// activeBytes is the size of the writes that have not ended.
	activeBytes int64
	// health and isUrgent are those of the first piece, and epoch is that of the fleet, all at startedAt.
	health    int
	isUrgent  bool
	epoch     fleet.Epoch
	startedAt time.Time
	// session is nil while the data is read from the spool.
	session *writeSession
}

// startWrites starts calls, in the order of the queue, while a link and the memory of writes have room.
func (delivery *delivery) startWrites() {
	queue := &delivery.queue
	fits := func(target *targetQueue, usedBytes, limit int64) bool {
		return usedBytes == 0 || usedBytes+delivery.estimateCallSize(target) <= limit
	}
	for {
		fastTarget := delivery.findAdmittedTarget(speedFast)
		slowTarget := delivery.findAdmittedTarget(speedSlow)
		target := fastTarget
		if slowTarget != nil && (fastTarget == nil || slowTarget.readyKey < fastTarget.readyKey) &&
			(fits(slowTarget, queue.activeBytes[speedSlow], delivery.getSlowSendLimit()) || !delivery.hasLinkRoom(slowTarget)) {
			target = slowTarget
		}
		switch {
		case target != nil && !delivery.hasLinkRoom(target):
			queue.markFull(target)
		case target != nil && fits(target, delivery.memoryBytes[memorySending], delivery.getSendLimit(target)):
			delivery.startCall(target)
			queue.lastCallAt = delivery.now
		case fastTarget == nil && slowTarget == nil:
			queue.blockedSince = time.Time{}
			return
		default:
			queue.blockedSince = cmp.Or(queue.blockedSince, delivery.now)
			return
		}
	}
}

// findAdmittedTarget is pieceQueue.findReadyTarget, unless the first piece must wait for the background rate.
func (delivery *delivery) findAdmittedTarget(speed targetSpeed) *targetQueue {
	target := delivery.queue.findReadyTarget(speed, delivery.threshold)
	if target == nil || target.pieces.getHead().task.isUrgent ||
		delivery.worker.load.getQueueDelay(stageFinishing, delivery.queue.startedCost) < maxPacedWriteDelay {
		return target
	}
	delivery.queue.pacedAt = delivery.now
	return nil
}

// getQueueWait returns the time for which a queued piece has waited for its target, and not for the background rate.
func (delivery *delivery) getQueueWait(piece *piece) time.Duration {
	if piece.task.isUrgent {
		return delivery.now.Sub(piece.queuedAt)
	}
	return min(delivery.now.Sub(piece.queuedAt), delivery.now.Sub(delivery.queue.pacedAt))
}

func (delivery *delivery) getCallByteLimit() int64 {
	return min(maxCallBytes, delivery.worker.memory.limits.send/minConcurrentCalls)
}

// estimateCallSize returns an upper bound for the next call of a target that has pieces.
func (delivery *delivery) estimateCallSize(target *targetQueue) int64 {
	task := target.pieces.getHead().task
	if task.isLarge() {
		return task.pieceMemory
	}
	return max(task.pieceMemory, min(target.queuedBytes, delivery.getCallByteLimit()))
}

// hasLinkRoom reports whether the first piece of target may start a call. Only urgent calls count against an urgent one.
func (delivery *delivery) hasLinkRoom(target *targetQueue) bool {
	first := target.pieces.getHead()
	var callCount int
	var laterCallBytes int64
	mayOvertake := first.task.isUrgent && delivery.queue.blockedSince.IsZero() &&
		delivery.queue.activeBytes[speedSlow] < delivery.getSlowSendLimit()/2
	for _, call := range target.calls {
		if first.task.isUrgent && !call.isUrgent {
			continue
		}
		// The oldest call may be about to end, so the later ones must fill the window.
		if callCount > 0 {
			laterCallBytes += call.activeBytes
		}
		callCount++
		mayOvertake = mayOvertake && first.task.health < min(call.writes[0].piece.task.health, delivery.threshold)
	}
	if callCount == 0 || (mayOvertake && callCount <= maxOvertakenCalls) {
		return true
	}
	window := int64(delivery.worker.Transfers.GetWriteWindow(first.target))
	// Without a measured rate the target may be slow, and its further call would then be canceled for the memory of others.
	isMemoryShort := window == 0 && delivery.memoryBytes[memorySending] > delivery.worker.memory.limits.send/2
	return target.speed == speedFast && laterCallBytes <= window && !isMemoryShort
}

// predictWrite is transfer.Scheduler.PredictWrite behind the pieces that are queued for node.
func (delivery *delivery) predictWrite(node *fleet.Node, size int) transfer.Prediction {
	target := delivery.queue.targets[node.Alias]
	if target == nil || target.queuedBytes == 0 {
		return delivery.worker.Transfers.PredictWrite(node, size)
	}
	return transfer.Prediction{QueueDelay: delivery.worker.Transfers.PredictWrite(node, int(target.queuedBytes)).Duration}
}

// startCall binds the first pieces of target to it.
func (delivery *delivery) startCall(target *targetQueue) {
	pieces := make([]*piece, 0, maxCallPieces)
	upcoming := make([]*piece, 0, prefetchChunkSize)
	piece := target.getFirstPiece(delivery.threshold)
	call := &writeCall{
		target:    target,
		health:    piece.queueKey.getHealth(),
		isUrgent:  piece.task.isUrgent,
		epoch:     delivery.view.Nodes.GetEpoch(),
		startedAt: delivery.now,
	}
	byteLimit := delivery.estimateCallSize(target)
	for piece != nil && piece.task.isUrgent == call.isUrgent && len(pieces) < maxCallPieces &&
		call.activeBytes+piece.task.pieceMemory <= byteLimit {
		if len(pieces)%prefetchChunkSize == 0 {
			prefetchPieces(target.pieces.appendFirstPieces(upcoming))
		}
		delivery.queue.removePiece(piece)
		delivery.queue.addActiveBytes(call, piece.task.pieceMemory)
		pieces = append(pieces, piece)
		piece = target.getFirstPiece(delivery.threshold)
	}
	if !call.isUrgent {
		delivery.queue.startedCost += nodeload.GetCallCost(nodeload.Write, len(pieces), call.activeBytes)
	}
	storage := make([]pieceWrite, len(pieces))
	call.writes = make([]*pieceWrite, len(pieces))
	var spooledWrites []*pieceWrite
	for index, piece := range pieces {
		write := &storage[index]
		write.Node = piece.target
		write.piece = piece
		write.call = call
		call.writes[index] = write
		if piece.writes == nil {
			piece.writes = piece.inlineWrites[:0]
		}
		piece.writes = append(piece.writes, write)
		if cap(piece.writes) > len(piece.inlineWrites) {
			clear(piece.inlineWrites[:])
		}
		piece.writeCount++
		delivery.updateMemoryUse(piece)
		if piece.blocks == nil {
			spooledWrites = append(spooledWrites, write)
		}
	}
	if task := call.writes[0].piece.task; task.isUrgent && task.health < delivery.threshold {
		// Links of equal rate would otherwise all serve the same segment, while others of its health gain nothing.
		delivery.lastSequence++
		task.sequence = delivery.lastSequence
	}
	if len(spooledWrites) > 0 {
		delivery.loadAndSendCall(call, spooledWrites)
	} else {
		delivery.sendCall(call)
	}
}

// cancel returns the pieces of call to the queue.
func (call *writeCall) cancel() {
	for _, write := range call.writes {
		write.cancel()
	}
}
