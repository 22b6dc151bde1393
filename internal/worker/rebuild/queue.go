package rebuild

import (
	"time"

	"github.com/google/btree"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
)

// queueKey orders the pending pieces. From its most significant bits, it has a health and a segmentTask.sequence.
// A piece whose key changes goes behind the others of its health and target.
type queueKey uint64

const queueKeyHealthShift = 56

// getQueueKey orders the segments that are not injured only by age, so that new ones do not delay their last pieces
// without bound. A small segment that is not urgent keeps its position after a receipt, so it is committed once.
// Reads from the spool count as health, or the lowest segment would fill the queue of a slow disk with all of its pieces.
func (task *segmentTask) getQueueKey(threshold int) queueKey {
	health := task.health + int(task.loadingCount)
	if task.isBatched() {
		health = max(health-task.storedCount, task.lease.urgentThreshold)
	}
	return queueKey(min(health, threshold))<<queueKeyHealthShift | queueKey(task.sequence)
}

func (key queueKey) getHealth() int { return int(key >> queueKeyHealthShift) }

func (task *segmentTask) isBatched() bool { return !task.isUrgent && !task.isLarge() }

// shareLowestHealth sets segmentTask.sharedHealth for jobs that have ended together.
func shareLowestHealth(jobs []*job, threshold int) {
	lowestHealth := threshold
	for _, job := range jobs {
		if job.task.isBatched() && len(job.outputs) > 0 {
			lowestHealth = min(lowestHealth, job.task.getQueueKey(threshold).getHealth())
		}
	}
	for _, job := range jobs {
		job.task.sharedHealth = lowestHealth
	}
}

// getReadyKey orders the target whose first piece this is. The targets of one targetSubset start their calls together,
// so its segments end together. Ordered by the health of their first pieces, all subsets would end with the last calls.
func (piece *piece) getReadyKey() queueKey {
	key := piece.queueKey
	if !piece.task.isBatched() {
		return key
	}
	return key - queueKey(max(key.getHealth()-piece.task.sharedHealth, 0))<<queueKeyHealthShift
}

// targetSpeed separates the targets that hold the memory of a write for long from the others.
type targetSpeed uint8

const (
	// speedFast is also that of a target without a write so far.
	speedFast targetSpeed = iota
	// speedSlow holds from when a call has taken slowWriteAge until one takes less.
	speedSlow
	targetSpeedCount
)

// targetQueue is the pending pieces and the calls of one node.
type targetQueue struct {
	alias  ids.NodeAlias
	pieces pieceLists
	// calls are in the order of their start.
	calls []*writeCall
	// queuedBytes is the size of pieces, and activeBytes that of calls.
	queuedBytes, activeBytes int64
	speed                    targetSpeed
	// isFailing holds from a failed or straggling write until the next receipt.
	isFailing bool
	// isChanged is set while the queue is in pieceQueue.changedTargets, and isReady while it is in
	// pieceQueue.readyTargets under readyKey.
	isChanged, isReady bool
	readyKey           queueKey
}

// isBusy reports whether a further piece would wait for the target.
func (target *targetQueue) isBusy() bool {
	return len(target.calls) > 0 && (!target.pieces.isEmpty() || target.speed == speedSlow || target.isFailing)
}

// pieceQueue is the pieces that wait for a write, in the order of their queueKey. It is indexed by target, so that
// finding the first piece whose link has room visits none of those that wait for a full link.
type pieceQueue struct {
	targets map[ids.NodeAlias]*targetQueue
	// readyTargets has, by speed and first piece, the targets whose link may have room, except changedTargets.
	readyTargets   [targetSpeedCount]*btree.BTreeG[*targetQueue]
	changedTargets []*targetQueue
	// activeTargets have calls. activeBytes is the sum of their activeBytes, by speed.
	activeTargets map[*targetQueue]struct{}
	activeBytes   [targetSpeedCount]int64
	// blockedSince is zero unless some target has waited for memoryLimits.send ever since.
	blockedSince time.Time
	lastCallAt   time.Time
	// startedCost is that of the calls since the last tick that are not urgent. They may not have reached the loadLimiter.
	startedCost time.Duration
	// queuedCost is that of the queued pieces, without their calls.
	queuedCost time.Duration
	// pacedAt is when a piece last waited for the background rate.
	pacedAt time.Time
}

func newPieceQueue() pieceQueue {
	const treeDegree = 16
	queue := pieceQueue{targets: map[ids.NodeAlias]*targetQueue{}, activeTargets: map[*targetQueue]struct{}{}}
	for speed := range targetSpeedCount {
		queue.readyTargets[speed] = btree.NewG(treeDegree, func(left, right *targetQueue) bool {
			return left.readyKey < right.readyKey || (left.readyKey == right.readyKey && left.alias < right.alias)
		})
	}
	return queue
}

// addPiece queues a piece for its target, or updates its key.
func (queue *pieceQueue) addPiece(piece *piece, key queueKey, now time.Time) {
	if piece.queue != nil {
		piece.queue.pieces.setKey(piece, key)
		queue.markChanged(piece.queue)
		return
	}
	target := queue.targets[piece.target.Alias]
	if target == nil {
		target = &targetQueue{alias: piece.target.Alias}
		queue.targets[target.alias] = target
	}
	piece.queue = target
	piece.queuedAt = now
	target.pieces.appendPiece(piece, key)
	target.queuedBytes += piece.task.pieceMemory
	queue.queuedCost += piece.task.getPieceCost()
	queue.markChanged(target)
}

func (task *segmentTask) getPieceCost() time.Duration {
	return nodeload.GetCallCost(nodeload.Write, 1, task.pieceMemory) - nodeload.GetCallCost(nodeload.Write, 0, 0)
}

// removePiece ignores a piece that is not queued.
func (queue *pieceQueue) removePiece(piece *piece) {
	target := piece.queue
	if target == nil {
		return
	}
	target.pieces.removePiece(piece)
	target.queuedBytes -= piece.task.pieceMemory
	queue.queuedCost -= piece.task.getPieceCost()
	piece.queue = nil
	queue.markChanged(target)
}

// getFirstPiece returns nil if no piece waits for target. A receipt raises the keys of its segment's pieces only here.
func (target *targetQueue) getFirstPiece(threshold int) *piece {
	for !target.pieces.isEmpty() {
		first := target.pieces.getHead()
		key := first.task.getQueueKey(threshold)
		if key == first.queueKey {
			return first
		}
		target.pieces.setKey(first, key)
	}
	return nil
}

// markChanged states that the first piece, the speed or the room of target may have changed.
func (queue *pieceQueue) markChanged(target *targetQueue) {
	queue.markFull(target)
	if !target.isChanged {
		target.isChanged = true
		queue.changedTargets = append(queue.changedTargets, target)
	}
}

// markFull hides target from findReadyTarget until its next change.
func (queue *pieceQueue) markFull(target *targetQueue) {
	if target.isReady {
		queue.readyTargets[target.speed].Delete(target)
		target.isReady = false
	}
}

// findReadyTarget returns the target of the given speed with the first piece, or nil.
func (queue *pieceQueue) findReadyTarget(speed targetSpeed, threshold int) *targetQueue {
	for {
		for _, target := range queue.changedTargets {
			target.isChanged = false
			if first := target.getFirstPiece(threshold); first != nil {
				target.isReady = true
				target.readyKey = first.getReadyKey()
				queue.readyTargets[target.speed].ReplaceOrInsert(target)
			}
		}
		queue.changedTargets = queue.changedTargets[:0]
		target, found := queue.readyTargets[speed].Min()
		if !found || target.getFirstPiece(threshold).getReadyKey() == target.readyKey {
			return target
		}
		queue.markChanged(target)
	}
}

func (queue *pieceQueue) setSpeed(target *targetQueue, speed targetSpeed) {
	if target.speed != speed {
		queue.markChanged(target)
		queue.activeBytes[target.speed] -= target.activeBytes
		queue.activeBytes[speed] += target.activeBytes
		target.speed = speed
	}
}

// addActiveBytes takes a negative byteCount for a write that has ended. A call is listed while it has bytes.
func (queue *pieceQueue) addActiveBytes(call *writeCall, byteCount int64) {
	target := call.target
	if call.activeBytes == 0 {
		target.calls = append(target.calls, call)
		queue.activeTargets[target] = struct{}{}
	}
	call.activeBytes += byteCount
	target.activeBytes += byteCount
	queue.activeBytes[target.speed] += byteCount
	if call.activeBytes > 0 {
		return
	}
	target.calls = removeElement(target.calls, call)
	if len(target.calls) == 0 {
		delete(queue.activeTargets, target)
	}
	queue.markChanged(target)
}
