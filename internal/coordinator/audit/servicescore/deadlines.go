package servicescore

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// limitDeadlines applies lowered settings to the times that were derived from higher ones. Each limit is the
// latest time that policy can assign at now, so a time that was derived from policy does not change.
func (tracker *Tracker) limitDeadlines(policy *Policy, now clustertime.Time) {
	maxChallengeDuration := policy.GetExtendedTimeout() + policy.Interval +
		policy.GetTransferTime(ids.MaxSegmentSize/ids.RequiredPieces)
	for index := range tracker.nodes {
		state := &tracker.nodes[index]
		state.spareChallengeAt = tracker.redrawIfLate(state.spareChallengeAt, rangeIntervalCount*policy.Interval, now)
		for role := range tracker.nodes[index].scores {
			score := &tracker.nodes[index].scores[role]
			score.routineChallengeAt = tracker.redrawIfLate(score.routineChallengeAt, policy.ChallengeInterval, now)
			score.rangeChallengeAt = tracker.redrawIfLate(score.rangeChallengeAt, rangeIntervalCount*policy.Interval, now)
			score.earliestChallengeAt = min(score.earliestChallengeAt, now.Add(policy.Interval))
			score.backoffUntil = min(score.backoffUntil, now.Add(getMaxBackoff(policy, ScoreLimit)))
			score.exemptUntil = min(score.exemptUntil, now.Add(exemptIntervalCount*policy.Interval))
			score.challengedUntil = min(score.challengedUntil, now.Add(maxChallengeDuration))
		}
	}
	for _, reporter := range tracker.reporters {
		reporter.nextRouteCheckAt = min(reporter.nextRouteCheckAt, now.Add(policy.Interval))
		reporter.congestedUntil = min(reporter.congestedUntil, now.Add(failureIntervals*policy.Interval))
	}
}

// redrawIfLate returns dueAt if it is within maxDelay. Otherwise it returns a uniformly random time
// within maxDelay, so that the challenges of all nodes do not become due together.
func (tracker *Tracker) redrawIfLate(dueAt clustertime.Time, maxDelay time.Duration, now clustertime.Time) clustertime.Time {
	if dueAt <= now.Add(maxDelay) {
		return dueAt
	}
	return now.Add(time.Duration(tracker.random.Float64() * float64(maxDelay)))
}
