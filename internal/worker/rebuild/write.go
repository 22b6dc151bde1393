package rebuild

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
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
	// From minParallelWrites, another goroutine submits a call. The delivery's own limits the rate of small segments.
	minParallelWrites = 16
	// minConcurrentCalls of small pieces fit memoryLimits.send.
	minConcurrentCalls = 64
	// An urgent piece does not wait for up to maxOvertakenCalls of healthier segments, because the link may not have
	// sent them yet.
	maxOvertakenCalls = 2
	// slowWriteAge is the duration of a call from which its target has speedSlow.
	slowWriteAge = 2 * time.Second
	// maxSendWait bounds the time for which slow targets keep memory from other targets and from jobs.
	maxSendWait = 500 * time.Millisecond
	// Calls that are not urgent start while the background rate admits them within maxPacedWriteDelay. The other pieces
	// stay in the queue, where they hold no memory that urgent writes need, and form larger calls.
	maxPacedWriteDelay = 200 * time.Millisecond
	// sessionSpan is the period whose writes share a session, which compares them to find the stragglers.
	sessionSpan = time.Second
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

type writeSession struct {
	*pacedSession
	urgentHealth int
	createdAt    time.Time
	// activeCount counts the writes that have not ended.
	activeCount int
	stop        context.CancelFunc
}

type writeSessions struct {
	open map[*writeSession]struct{}
	// latest is indexed by urgentHealth.
	latest [nonUrgentHealth + 1]*writeSession
}

// getSlowSendLimit returns the part of memoryLimits.send in which slow targets start calls.
func (delivery *delivery) getSlowSendLimit() int64 { return delivery.worker.memory.limits.send / 4 * 3 }

// getSendLimit returns the size of all writes up to which the first piece of target may start one. A large piece that is in
// memory may exceed memoryLimits.send, because memoryLimits.shared counts it already.
func (delivery *delivery) getSendLimit(target *targetQueue) int64 {
	limits := &delivery.worker.memory.limits
	if first := target.pieces.getHead(); first.task.isLarge() && first.memoryUse == memoryWaiting {
		return limits.send + limits.borrowable
	}
	return limits.send
}

// getBorrowedBytes returns the part of memoryLimits.shared that writes use.
func (delivery *delivery) getBorrowedBytes() int64 {
	return max(0, delivery.memoryBytes[memorySending]-delivery.worker.memory.limits.send)
}

// isBlockingJob reports whether a job has waited maxSendWait for memory while writes use a part of it.
func (delivery *delivery) isBlockingJob() bool {
	status := delivery.worker.memory.getStatus()
	return delivery.getBorrowedBytes() > 0 && status.waiterSize > 0 && delivery.now.Sub(status.blockedSince) >= maxSendWait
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

// sendCall passes a call to a session. It cancels the writes whose pieces have ended or are not in memory.
func (delivery *delivery) sendCall(call *writeCall) {
	writes := make([]*pieceWrite, 0, len(call.writes))
	for _, write := range call.writes {
		if write.piece.hasEnded || write.piece.blocks == nil {
			write.Outcome = transfer.OutcomeCanceled
			delivery.endWrite(write)
		} else {
			writes = append(writes, write)
		}
	}
	if len(writes) == 0 {
		return
	}
	session := delivery.getSession(call)
	session.activeCount += len(writes)
	call.session = session
	if len(writes) < minParallelWrites {
		session.addPieceWrites(writes)
		return
	}
	// A cancellation that precedes this goroutine has no effect, which costs at most a duplicate write.
	delivery.worker.goroutines.Go(func() { session.addPieceWrites(writes) })
}

// addPieceWrites reads only the fields of a piece that are constant while it has a write.
func (session *writeSession) addPieceWrites(writes []*pieceWrite) {
	now := time.Now()
	transfers := make([]*transfer.Write, len(writes))
	for index, write := range writes {
		piece := write.piece
		write.Segment = &piece.task.segment
		write.Number = piece.number
		write.CommitDeadline = piece.task.lease.getCommitDeadline(now)
		write.Path = piece.path[:]
		write.Data = piece.blocks[0].Bytes
		write.Blocks = listBlockBytes(piece.blocks[1:])
		write.Traffic = &piece.task.lease.bytesWritten
		write.Tag = write
		transfers[index] = &write.Write
	}
	session.AddWrites(transfers...)
}

func (delivery *delivery) getSession(call *writeCall) *writeSession {
	urgentHealth := nonUrgentHealth
	if call.isUrgent {
		urgentHealth = call.health
	}
	session := delivery.sessions.latest[urgentHealth]
	if session != nil && delivery.now.Sub(session.createdAt) < sessionSpan && session.isUrgent.Load() == call.isUrgent {
		return session
	}
	ctx, stop := context.WithCancel(delivery.ctx)
	session = &writeSession{
		pacedSession: delivery.worker.newSession(nodeload.Write, urgentHealth, func() {}),
		urgentHealth: urgentHealth, createdAt: delivery.now, stop: stop,
	}
	delivery.sessions.latest[urgentHealth] = session
	delivery.sessions.open[session] = struct{}{}
	delivery.worker.goroutines.Go(func() {
		defer session.Close()
		for {
			events, err := session.Wait(ctx)
			if err != nil {
				return
			}
			delivery.postEvent(func() { delivery.handleWrites(session, events) })
		}
	})
	return session
}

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

// reviewWrites closes the sessions that have ended, and finds the slow targets. While writes or jobs wait for the
// memory of writes, it reduces those to one call each. It reduces them to getSlowSendLimit in all if a job waits, or if a
// fast target waits and no call starts any longer. It cancels no call before slowWriteAge, which bounds the repetitions.
func (delivery *delivery) reviewWrites() {
	for session := range delivery.sessions.open {
		if session.activeCount == 0 && delivery.now.Sub(session.createdAt) >= sessionSpan {
			session.stop()
			delete(delivery.sessions.open, session)
		}
	}
	queue := &delivery.queue
	queue.startedCost = 0
	isBlockingJob := delivery.isBlockingJob()
	isBlocked := isBlockingJob || (!queue.blockedSince.IsZero() && delivery.now.Sub(queue.blockedSince) >= maxSendWait)
	excessBytes := queue.activeBytes[speedSlow] - delivery.getSlowSendLimit()
	var oldestCalls []*writeCall
	for target := range queue.activeTargets {
		if delivery.now.Sub(target.calls[0].startedAt) < slowWriteAge {
			continue
		}
		queue.setSpeed(target, speedSlow)
		if isBlocked {
			oldestCalls = append(oldestCalls, target.calls[0])
			for _, call := range target.calls[1:] {
				if delivery.now.Sub(call.startedAt) >= slowWriteAge {
					excessBytes -= call.activeBytes
					call.cancel()
				}
			}
		}
	}
	if !isBlockingJob && (delivery.now.Sub(queue.lastCallAt) < maxSendWait || delivery.findAdmittedTarget(speedFast) == nil) {
		return
	}
	// The latest calls lose the least progress.
	slices.SortFunc(oldestCalls, func(left, right *writeCall) int { return right.startedAt.Compare(left.startedAt) })
	for _, call := range oldestCalls {
		if excessBytes > 0 {
			excessBytes -= call.activeBytes
			call.cancel()
		}
	}
}

// cancel returns the pieces of call to the queue.
func (call *writeCall) cancel() {
	for _, write := range call.writes {
		write.cancel()
	}
}

// updateSessionHealths orders the calls that still wait within this process by the current health of their segments.
func (delivery *delivery) updateSessionHealths() {
	lowestHealths := map[*writeSession]int{}
	for target := range delivery.queue.activeTargets {
		for _, call := range target.calls {
			if call.session == nil {
				continue
			}
			health := ids.TotalPieces
			isUrgent := false
			for _, write := range call.writes {
				health = min(health, write.piece.task.health, delivery.threshold)
				isUrgent = isUrgent || write.piece.task.isUrgent
			}
			if lowestHealth, found := lowestHealths[call.session]; isUrgent && (!found || health < lowestHealth) {
				lowestHealths[call.session] = health
			}
		}
	}
	for session, health := range lowestHealths {
		if health < session.urgentHealth || delivery.now.Sub(session.createdAt) >= sessionSpan {
			session.setUrgentHealth(health)
		}
	}
}
