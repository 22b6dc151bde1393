package rebuild

import (
	"slices"
	"time"
)

const (
	// slowWriteAge is the duration of a call from which its target has speedSlow.
	slowWriteAge = 2 * time.Second
	// maxSendWait bounds the time for which slow targets keep memory from other targets and from jobs.
	maxSendWait = 500 * time.Millisecond
)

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
