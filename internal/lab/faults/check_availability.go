package faults

import (
	"time"

	"github.com/nimbara/nimbara/internal/lab/faults/history"
)

// minSuccessRate is the availability floor. Every other check holds trivially for a
// cluster that refuses all calls. journal/promise-review.md has the measured rates.
const minSuccessRate = 0.5

// callClass separates reads from writes, so that one cannot hide the refusal of the other.
type callClass string

const (
	classRead  callClass = "read"
	classWrite callClass = "write"
)

// callOutcome is one call of an ordinary client.
type callOutcome struct {
	class        callClass
	calledAt     time.Duration
	isSuccessful bool
}

func (r *run) recordOutcome(kind history.Kind, calledAt time.Duration, err error) {
	outcome := callOutcome{class: classWrite, calledAt: calledAt, isSuccessful: err == nil}
	if kind == history.KindRead {
		outcome.class = classRead
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outcomes = append(r.outcomes, outcome)
}

// checkSuccessRates applies minSuccessRate to the calls that started at or after faultsStartedAt.
func checkSuccessRates(collected *report, outcomes []callOutcome, faultsStartedAt time.Duration) {
	for _, class := range []callClass{classRead, classWrite} {
		callCount, successCount := 0, 0
		for _, outcome := range outcomes {
			if outcome.class == class && outcome.calledAt >= faultsStartedAt {
				callCount++
				if outcome.isSuccessful {
					successCount++
				}
			}
		}
		collected.SuccessRates[class] = float64(successCount) / float64(max(callCount, 1))
		collected.expect(
			CheckAvailability,
			collected.SuccessRates[class] >= minSuccessRate,
			"%d of %d %s calls succeeded during the faults, expected a fraction of at least %v",
			successCount,
			callCount,
			class,
			minSuccessRate,
		)
	}
}
