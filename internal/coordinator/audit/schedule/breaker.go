package schedule

import (
	"iter"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

const (
	// minimumBreakerNodes is the number of observations below which the circuit breaker draws
	// no conclusion. Any stored segment has more holders.
	minimumBreakerNodes = 20
	// recentResultCount is the length of the window that reacts within a round to a
	// sudden fault. With 15% of nodes down it opens with a probability below 1e-19.
	recentResultCount = 128
)

// BreakerState says whether timeouts and failures can be blamed on nodes.
type BreakerState struct {
	// ChallengedCount and FailingCount count nodes by their latest result, however old.
	ChallengedCount, FailingCount int
	// Open is set while over half of the challenged nodes fail or are unreachable.
	Open bool
	// RecentCount counts the nodes whose result is recent.
	RecentCount int
}

// AllowsDeadlines reports whether pending challenge clocks advance and nodes are disqualified.
func (state BreakerState) AllowsDeadlines() bool {
	return !state.Open && state.RecentCount >= minimumBreakerNodes
}

func (state *BreakerState) countNode(isFailing bool) {
	state.ChallengedCount++
	if isFailing {
		state.FailingCount++
	}
}

type observation struct {
	time    clustertime.Time
	failing bool
}

// latestObservation is the zero value for a node without a recent result.
type latestObservation struct {
	observation
	exists bool
}

// CircuitBreaker detects faults that are too widespread to be those of single nodes. The
// zero value is ready for use. It is not safe for concurrent use.
type CircuitBreaker struct {
	// StartTime is that of the leader's term.
	StartTime clustertime.Time

	// latest is indexed by alias.
	latest []latestObservation
	// recent is a ring of the results of nodes that were not under suspicion.
	// Suspects are challenged more often, and would dominate it.
	recent      [recentResultCount]observation
	recentCount int
}

// RecordOutcome records an attempt. wasSuspect is whether the node had a pending challenge or a
// score above zero before it, or its timeout was expected.
func (breaker *CircuitBreaker) RecordOutcome(
	alias ids.NodeAlias, outcome reputation.Outcome, wasSuspect bool, now clustertime.Time,
) {
	if outcome == reputation.OutcomeVoid {
		return
	}
	for len(breaker.latest) <= int(alias) {
		breaker.latest = append(breaker.latest, latestObservation{})
	}
	result := observation{time: now, failing: outcome != reputation.OutcomePassed}
	breaker.latest[alias] = latestObservation{observation: result, exists: true}
	if !wasSuspect {
		breaker.recent[breaker.recentCount%recentResultCount] = result
		breaker.recentCount++
	}
}

// GetState evaluates the results that are recent at now, and the replicated state of those of nodes that have none.
// After a failover or a pause, or with a short budget, the recent results alone are a biased sample: a failing node
// takes up to reputation.MaxOpenChallenges times the budget of a passing one, and is retried at once.
func (breaker *CircuitBreaker) GetState(
	policy *reputation.Policy, nodes iter.Seq[*fleet.Node], getNode func(*fleet.Node) Node, now clustertime.Time,
) (state BreakerState) {
	// With enough budget, every node that holds a piece has at least one attempt in this window.
	window := 2 * (max(policy.CoverageInterval, policy.GetRetryInterval(false)) + policy.Timeout)
	for alias, result := range breaker.latest {
		switch {
		case !result.exists:
		case now.Sub(result.time) > window:
			breaker.latest[alias] = latestObservation{}
		default:
			state.countNode(result.failing)
		}
	}
	state.RecentCount = state.ChallengedCount
	// Stored passes may predate a fault, so they outweigh the recent results only until a new leader has its own.
	hasOwnResults := now.Sub(breaker.StartTime) > 2*(policy.CoverageInterval+policy.Timeout)
	state.Open = hasOwnResults && isMajority(state.FailingCount, state.RecentCount)
	for member := range nodes {
		hasResult := int(member.Alias) < len(breaker.latest) && breaker.latest[member.Alias].exists
		if hasResult || member.Facts.IsFinal() {
			continue
		}
		node := getNode(member)
		if isFailing, isKnown := node.getStoredResult(); isKnown {
			state.countNode(isFailing)
		}
	}
	state.Open = state.Open || isMajority(state.FailingCount, state.ChallengedCount) ||
		breaker.isRecentMajorityFailing(policy.CoverageInterval, now)
	return state
}

// getStoredResult returns the node's latest result, as far as its reputation shows it. A failure under an open circuit
// breaker stays pending, so the node counts as failing until it is retried.
func (node *Node) getStoredResult() (isFailing, isKnown bool) {
	record := node.Reputation
	for index := range record.Pending {
		if pending := &record.Pending[index]; pending.MarkedLost || pending.PassedAtLastAttempt == record.Passed {
			return true, true
		}
	}
	return false, node.Facts.IsHealthy() && node.PieceCount > 0 && record.Passed > 0 && record.Score == 0
}

func (breaker *CircuitBreaker) isRecentMajorityFailing(window time.Duration, now clustertime.Time) bool {
	var totalCount, failingCount int
	for _, result := range breaker.recent[:min(breaker.recentCount, recentResultCount)] {
		if now.Sub(result.time) <= window {
			totalCount++
			if result.failing {
				failingCount++
			}
		}
	}
	return isMajority(failingCount, totalCount)
}

func isMajority(failingCount, totalCount int) bool {
	return totalCount >= minimumBreakerNodes && 2*failingCount > totalCount
}
