package queue

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// trialRetry is one urgent segment that is retried ahead of its delay. Holders can return without a change of their
// facts, and only an attempt shows that. The others keep their delays, so a lasting failure wastes little.
type trialRetry struct {
	segment ids.SegmentID
	// urgentEnd is the argument of StartTrialRetry, or 0 while there is no trial.
	urgentEnd ranking.Rank
}

func (queue *Queue) isTrialRetry(segment ids.SegmentID) bool {
	return queue.trial.urgentEnd != 0 && queue.trial.segment == segment
}

// StartTrialRetry ends the delay of the longest deferred segment below urgentEnd, unless the last trial is in progress.
// That includes the demoted salvage attempts. Failing trials transfer at most bytesPerSecond, which must be positive.
func (queue *Queue) StartTrialRetry(urgentEnd ranking.Rank, bytesPerSecond float64, now time.Time) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if now.Before(queue.nextTrialAt) {
		return
	}
	if _, found := queue.indexes[queue.trial.segment]; found && queue.trial.urgentEnd != 0 {
		return
	}
	for index := queue.deferred.head; index != 0; index = queue.arena.entries[index].next {
		deferred := &queue.arena.entries[index]
		if deferred.assessedRank < urgentEnd && now.Sub(queue.origin)-time.Duration(deferred.deferredAt) >= minRetryDelay {
			queue.trial = trialRetry{segment: deferred.id, urgentEnd: urgentEnd}
			seconds := min(float64(deferred.byteCount)/bytesPerSecond, maxRetryDelay.Seconds())
			queue.nextTrialAt = now.Add(time.Duration(seconds * float64(time.Second)))
			queue.updateEntry(index, queue.getItem(index), stateWaiting)
			return
		}
	}
}

// completeTrialRetry ends the delay of every urgent segment, if segment is that of the trial. It has gained a piece.
func (queue *Queue) completeTrialRetry(segment ids.SegmentID) {
	trial := queue.trial
	if !queue.isTrialRetry(segment) {
		return
	}
	queue.trial = trialRetry{}
	queue.nextTrialAt = time.Time{}
	for index := queue.deferred.head; index != 0; {
		deferred := queue.arena.entries[index]
		if deferred.assessedRank < trial.urgentEnd {
			queue.updateEntry(index, queue.getItem(index), stateWaiting)
		}
		index = deferred.next
	}
}
