// Package fitness decides how much repair work a worker may take. A worker that reaches no
// node, or does much worse than its peers, suspends itself and returns gradually.
package fitness

import (
	"fmt"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// minPeerRatio is the part of the best peer's score below which a worker is at fault.
	minPeerRatio = 0.5
	// A suspension ends after a recovery delay without a problem. The delay doubles if the
	// problem returns within maxRecoveryDelay.
	minRecoveryDelay = 10 * time.Second
	maxRecoveryDelay = 5 * time.Minute
	// After a suspension, the work share starts at initialWorkShare and doubles in each doublingInterval.
	initialWorkShare = 1.0 / 8
	doublingInterval = 5 * time.Second
)

// scores are the two fractions of repairpb.WorkerScores.
type scores struct{ reachable, success float64 }

// observation is the input of one decision.
type observation struct {
	own scores
	// hasJobSamples is false if too few jobs have ended to give own.success a meaning.
	hasJobSamples bool
	// bestPeer is zero if no other worker takes work.
	bestPeer scores
}

// describeProblem returns an empty string if the worker is fit for work.
func (observation observation) describeProblem() string {
	own, peer := observation.own, observation.bestPeer
	switch {
	case own.reachable == 0:
		return "it reaches no storage node"
	case own.reachable < minPeerRatio*peer.reachable:
		return fmt.Sprintf("it reaches %.0f%% of the storage nodes, and another worker %.0f%%",
			100*own.reachable, 100*peer.reachable)
	case observation.hasJobSamples && own.success < minPeerRatio*peer.success:
		return fmt.Sprintf("%.0f%% of its repairs succeed, and %.0f%% of another worker's",
			100*own.success, 100*peer.success)
	default:
		return ""
	}
}

// circuitBreaker turns observations into a work share. It has no clock. The zero value is closed.
type circuitBreaker struct {
	// problem is the last cause of the current suspension, and empty outside of one.
	problem       string
	lastProblemAt time.Time
	recoveryDelay time.Duration
	// resumedAt is the start of the gradual return, or zero if there is none.
	resumedAt time.Time
}

// applyObservation returns the work share, from 0 to 1.
func (breaker *circuitBreaker) applyObservation(observation observation, now time.Time) float64 {
	if problem := observation.describeProblem(); problem != "" {
		breaker.recordProblem(problem, now)
		return 0
	}
	if observation.bestPeer.reachable == 0 {
		// No other worker would do the work, so a delay would only cost durability.
		*breaker = circuitBreaker{}
	}
	if breaker.problem != "" {
		if now.Sub(breaker.lastProblemAt) < breaker.recoveryDelay {
			return 0
		}
		breaker.problem = ""
		breaker.resumedAt = now
	}
	if breaker.resumedAt.IsZero() {
		return 1
	}
	return min(1, initialWorkShare*math.Exp2(float64(now.Sub(breaker.resumedAt)/doublingInterval)))
}

func (breaker *circuitBreaker) recordProblem(problem string, now time.Time) {
	if breaker.problem == "" {
		if now.Sub(breaker.resumedAt) < maxRecoveryDelay {
			breaker.recoveryDelay = poll.DoubleDelay(breaker.recoveryDelay, 0, maxRecoveryDelay)
		} else {
			breaker.recoveryDelay = minRecoveryDelay
		}
	}
	breaker.problem = problem
	breaker.lastProblemAt = now
}
