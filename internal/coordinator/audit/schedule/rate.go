// Package schedule decides which nodes are challenged when: the coverage floor,
// escalation, retries of pending challenges, the traffic budget and the circuit breaker.
//
// The package is pure: time and randomness are parameters. A Planner serves the
// coordinator; an event-driven simulator can call the per-node functions that the
// Planner is built from.
package schedule

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

const (
	// ChallengeBytes is the traffic charged for one challenge: a 4 KiB share, a
	// proof of 17 hashes, the order and framing.
	ChallengeBytes = 5 << 10
	// ProbeChallengeCount is the number of random challenges, at the escalated
	// rate, that a report about a node triggers. They find a loss of 10% with a
	// probability of 99.9%.
	ProbeChallengeCount = 64
	// escalationPendingLimit is the number of pending challenges at which escalation pauses, which
	// leaves room for the challenges that show whether the node answers others.
	escalationPendingLimit = reputation.MaxOpenChallenges / 2
)

// Weighting is the distribution from which a piece or a segment is drawn.
type Weighting uint8

const (
	// ByCount gives every piece the same probability.
	ByCount Weighting = iota
	// ByBytes gives every stored byte the same probability.
	ByBytes
	// WeightingCount is the number of weightings.
	WeightingCount
)

// DrawWeighting returns each weighting with equal probability.
func DrawWeighting(random *rand.Rand) Weighting { return Weighting(random.IntN(int(WeightingCount))) }

// Node is what scheduling knows about one node.
type Node struct {
	Alias      ids.NodeAlias
	Facts      fleet.Facts
	Reputation *reputation.Record
	// IssuedCount is the number of its challenges that await a first attempt.
	IssuedCount int
	// IsRepeating is set while its retries and rechecks are leased, or left to another worker.
	IsRepeating bool
	// PieceCount is the number of pieces that can be sampled.
	PieceCount int64
}

// IsOnline reports whether the node sends heartbeats.
func (node *Node) IsOnline() bool { return !node.Facts.HasAny(fleet.Offline) }

// AcceptsChallenge reports whether a new challenge may be issued to the node.
func (node *Node) AcceptsChallenge() bool {
	return !node.Facts.IsFinal() && node.Reputation.IsAudited(feature.Latest) &&
		node.IssuedCount+len(node.Reputation.Pending) < reputation.MaxOpenChallenges
}

// IsEscalated reports whether the node is challenged at the escalated rate: its
// score is above zero, it leaves one challenge unanswered while it passes others,
// or a report about it is being probed.
func (node *Node) IsEscalated(probing bool) bool {
	pending := node.Reputation.Pending
	if !node.IsOnline() || node.Reputation.IsSuspended() || len(pending) >= escalationPendingLimit {
		return false
	}
	for index := range pending {
		if pending[index].SelectiveAttempts > 0 {
			return true
		}
	}
	return node.Reputation.Score > 0 || probing && len(pending) == 0
}

// GetChallengeInterval returns the longest time between two random challenges.
func (node *Node) GetChallengeInterval(policy *reputation.Policy, probing bool) time.Duration {
	switch {
	case node.IsEscalated(probing):
		return min(policy.CoverageInterval, policy.EscalatedInterval)
	case node.IsOnline() && len(node.Reputation.Pending) > 0:
		return min(policy.CoverageInterval, policy.RetryInterval)
	default:
		return policy.CoverageInterval
	}
}

// DrawJitter returns the fraction of its interval after which a node's next
// challenge is due. It is at most 1, so the coverage floor holds every day.
func DrawJitter(random *rand.Rand) float64 { return 0.8 + 0.2*random.Float64() }

// ListRetries returns the pending challenges that one retry round attempts. An offline node is
// asked only for its oldest, which is the first to reach the absence limit.
func (node *Node) ListRetries() []reputation.PendingChallenge {
	if pending := node.Reputation.ListDisclosedChallenges(node.IssuedCount); node.IsOnline() || len(pending) == 0 {
		return pending
	}
	return node.Reputation.Pending[:1]
}
