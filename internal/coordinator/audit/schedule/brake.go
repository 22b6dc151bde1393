package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

const (
	// minimumBrakeNodes is the number of observations below which the brake draws
	// no conclusion. Any stored segment has more holders.
	minimumBrakeNodes = 20
	// recentResultCount is the length of the window that reacts within a round to a
	// sudden fault. With 15% of nodes down it engages with a probability below 1e-19.
	recentResultCount = 128
)

// BrakeState says whether silence and failures can be blamed on nodes.
type BrakeState struct {
	// ChallengedCount and FailingCount count nodes by their latest result.
	ChallengedCount, FailingCount int
	// Engaged is set while over half of the challenged nodes fail or are unreachable.
	Engaged bool
}

// AllowsDeadlines reports whether debt clocks advance and nodes are disqualified.
func (state BrakeState) AllowsDeadlines() bool {
	return !state.Engaged && state.ChallengedCount >= minimumBrakeNodes
}

type observation struct {
	time    clustertime.Time
	failing bool
}

// Brake detects faults that are too widespread to be those of single nodes. The
// zero value is ready for use. It is not safe for concurrent use.
type Brake struct {
	latest map[ids.NodeAlias]observation
	// recent is a ring of the results of nodes that were not under suspicion.
	// Suspects are challenged more often, and would dominate it.
	recent      [recentResultCount]observation
	recentCount int
	// inherited has the nodes of InheritPass that have had no attempt since inheritedAt.
	inherited   map[ids.NodeAlias]bool
	inheritedAt clustertime.Time
}

// InheritPass records, at a new leader, that the node passed its last challenge. Debts
// are retried at once after a failover, while other nodes are challenged over a coverage
// interval, so the first results alone overstate the share of failing nodes.
func (brake *Brake) InheritPass(alias ids.NodeAlias, now clustertime.Time) {
	if brake.inherited == nil {
		brake.inherited = map[ids.NodeAlias]bool{}
	}
	brake.inherited[alias], brake.inheritedAt = true, now
}

// RecordOutcome records an attempt. wasSuspect is whether the node had a debt or a
// score above zero before it, or its silence was expected.
func (brake *Brake) RecordOutcome(alias ids.NodeAlias, outcome reputation.Outcome, wasSuspect bool, now clustertime.Time) {
	if outcome == reputation.OutcomeVoid {
		return
	}
	if brake.latest == nil {
		brake.latest = map[ids.NodeAlias]observation{}
	}
	result := observation{time: now, failing: outcome != reputation.OutcomePassed}
	brake.latest[alias] = result
	delete(brake.inherited, alias)
	if !wasSuspect {
		brake.recent[brake.recentCount%recentResultCount] = result
		brake.recentCount++
	}
}

// GetState evaluates the results that are recent at now.
func (brake *Brake) GetState(policy *reputation.Policy, now clustertime.Time) (state BrakeState) {
	// Every node that holds a piece has at least one attempt in this window.
	window := 2 * (max(policy.CoverageInterval, policy.GetRetryInterval(false)) + policy.Timeout)
	for alias, result := range brake.latest {
		if now.Sub(result.time) > window {
			delete(brake.latest, alias)
			continue
		}
		state.ChallengedCount++
		if result.failing {
			state.FailingCount++
		}
	}
	if now.Sub(brake.inheritedAt) > 2*(policy.CoverageInterval+policy.Timeout) {
		brake.inherited = nil
	}
	state.Engaged = isMajority(state.FailingCount, state.ChallengedCount+len(brake.inherited)) || brake.isRecentMajorityFailing(policy.CoverageInterval, now)
	return state
}

func (brake *Brake) isRecentMajorityFailing(window time.Duration, now clustertime.Time) bool {
	var totalCount, failingCount int
	for _, result := range brake.recent[:min(brake.recentCount, recentResultCount)] {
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
	return totalCount >= minimumBrakeNodes && 2*failingCount > totalCount
}
