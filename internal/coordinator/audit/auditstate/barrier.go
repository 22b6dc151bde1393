package auditstate

import (
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	barrierPollInterval = 50 * time.Millisecond
	// maxRoundDuration covers the default audit.timeout, a wait in the worker and the report.
	maxRoundDuration = 20 * time.Second
)

// A round closes with its slowest challenge, so rounds overlap and a node can always have an issued
// challenge. Whatever must follow earlier challenges therefore waits only for the rounds up to a barrier.

// GetBarrier returns the last round that is open, or 0.
func (state *State) GetBarrier() RoundID { return slices.Max(append(state.ListRounds(), 0)) }

// HasChallengeBefore reports whether alias has a challenge in an open round up to barrier.
func (state *State) HasChallengeBefore(alias ids.NodeAlias, barrier RoundID) bool {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	return slices.ContainsFunc(state.issuingRounds[alias], func(id RoundID) bool { return id <= barrier })
}

// WaitForOpenRounds waits until the rounds that are open now have closed, or are overdue. Its result
// reports whether a node still has a challenge in one of them.
func (state *State) WaitForOpenRounds(ctx context.Context) (hasChallenge func(ids.NodeAlias) bool) {
	barrier := state.GetBarrier()
	for state.awaitsRound(barrier) {
		if poll.SleepFor(ctx, barrierPollInterval) != nil {
			break
		}
	}
	return func(alias ids.NodeAlias) bool { return state.HasChallengeBefore(alias, barrier) }
}

func (state *State) awaitsRound(barrier RoundID) bool {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	for id, round := range state.rounds {
		if id <= barrier && time.Since(round.addedAt) < maxRoundDuration {
			return true
		}
	}
	return false
}
