package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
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
	// ChallengedCount and FailingCount count nodes by their latest result.
	ChallengedCount, FailingCount int
	// Open is set while over half of the challenged nodes fail or are unreachable.
	Open bool
}

// AllowsDeadlines reports whether pending challenge clocks advance and nodes are disqualified.
func (state BreakerState) AllowsDeadlines() bool {
	return !state.Open && state.ChallengedCount >= minimumBreakerNodes
}

type observation struct {
	time    clustertime.Time
	failing bool
}

// CircuitBreaker detects faults that are too widespread to be those of single nodes. The
// zero value is ready for use. It is not safe for concurrent use.
type CircuitBreaker struct {
	latest map[ids.NodeAlias]observation
	// recent is a ring of the results of nodes that were not under suspicion.
	// Suspects are challenged more often, and would dominate it.
	recent      [recentResultCount]observation
	recentCount int
	// inherited has the nodes of InheritPass that have had no attempt since inheritedAt.
	inherited   map[ids.NodeAlias]bool
	inheritedAt clustertime.Time
}

// InheritPass records, at a new leader, that the node passed its last challenge. Pending challenges
// are retried at once after a failover, while other nodes are challenged over a coverage
// interval, so the first results alone overstate the share of failing nodes.
func (breaker *CircuitBreaker) InheritPass(alias ids.NodeAlias, now clustertime.Time) {
	if breaker.inherited == nil {
		breaker.inherited = map[ids.NodeAlias]bool{}
	}
	breaker.inherited[alias] = true
	breaker.inheritedAt = now
}

// RecordOutcome records an attempt. wasSuspect is whether the node had a pending challenge or a
// score above zero before it, or its timeout was expected.
func (breaker *CircuitBreaker) RecordOutcome(
	alias ids.NodeAlias, outcome reputation.Outcome, wasSuspect bool, now clustertime.Time,
) {
	if outcome == reputation.OutcomeVoid {
		return
	}
	if breaker.latest == nil {
		breaker.latest = map[ids.NodeAlias]observation{}
	}
	result := observation{time: now, failing: outcome != reputation.OutcomePassed}
	breaker.latest[alias] = result
	delete(breaker.inherited, alias)
	if !wasSuspect {
		breaker.recent[breaker.recentCount%recentResultCount] = result
		breaker.recentCount++
	}
}

// GetState evaluates the results that are recent at now.
func (breaker *CircuitBreaker) GetState(policy *reputation.Policy, now clustertime.Time) (state BreakerState) {
	// Every node that holds a piece has at least one attempt in this window.
	window := 2 * (max(policy.CoverageInterval, policy.GetRetryInterval(false)) + policy.Timeout)
	for alias, result := range breaker.latest {
		if now.Sub(result.time) > window {
			delete(breaker.latest, alias)
			continue
		}
		state.ChallengedCount++
		if result.failing {
			state.FailingCount++
		}
	}
	if now.Sub(breaker.inheritedAt) > 2*(policy.CoverageInterval+policy.Timeout) {
		breaker.inherited = nil
	}
	state.Open = isMajority(state.FailingCount, state.ChallengedCount+len(breaker.inherited)) ||
		breaker.isRecentMajorityFailing(policy.CoverageInterval, now)
	return state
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
