package servicescore

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// A node that no worker reaches is asked for no new share, so the gateways' piece challenges decide its pay.
const (
	// verificationFailureWeight served challenges cancel an unserved one, which tolerates toleratedFraction.
	verificationFailureWeight = 9
	verificationScoreLimit    = refusalLimit * verificationFailureWeight
	// spareIntervalCount intervals separate those challenges while there is spare budget.
	spareIntervalCount = 6
)

// isUnreachedByWorkers reports whether the workers' challenges of both shares and pieces time out.
func (state *nodeState) isUnreachedByWorkers(node *fleet.Node) bool {
	score := &state.scores[RoleWorker]
	return node.Facts.HasAny(fleet.Contained) && score.unservedChallengeBytes > 0 && score.refusedStreak == 0
}

// requestVerification has the gateways challenge a node that no worker reaches, without a pause after a failure.
func (state *nodeState) requestVerification(policy *Policy, node *fleet.Node, now clustertime.Time) {
	score := &state.scores[RoleGateway]
	switch {
	case state.verificationScore > 0:
		score.hasExcusedRead = true
		score.excusedUntil = 0
	case state.needsVerification(node, excusedIntervalCount*policy.Interval, now):
		score.hasExcusedRead = true
	}
}

func (state *nodeState) needsVerification(node *fleet.Node, period time.Duration, now clustertime.Time) bool {
	return state.isUnreachedByWorkers(node) && !state.isVerifiedWithin(period, now)
}

func (state *nodeState) isVerifiedWithin(period time.Duration, now clustertime.Time) bool {
	return state.verifiedAt != 0 && now.Sub(state.verifiedAt) < period
}

// lacksOnlyWorkersRoute reports whether no worker reaches node, while the gateways verify its service.
func (state *nodeState) lacksOnlyWorkersRoute(policy *Policy, node *fleet.Node, now clustertime.Time) bool {
	score := &state.scores[RoleGateway]
	return state.isUnreachedByWorkers(node) && !score.isUnserving && score.unservedChallengeBytes == 0 &&
		!state.hasFailedVerification && state.isVerifiedWithin(2*excusedIntervalCount*policy.Interval, now)
}

// recordVerification records a gateway's piece challenge that load does not explain.
func (state *nodeState) recordVerification(node *fleet.Node, isServed bool, now clustertime.Time) {
	if isServed {
		state.verifiedAt = now
		state.setVerificationScore(state.verificationScore - 1)
	} else if state.isUnreachedByWorkers(node) {
		state.setVerificationScore(state.verificationScore + verificationFailureWeight)
	}
}

func (state *nodeState) setVerificationScore(score int) {
	state.verificationScore = min(max(score, 0), verificationScoreLimit)
	state.hasFailedVerification = score >= verificationScoreLimit || state.hasFailedVerification && score > 0
}
