package servicescore

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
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

// verification is a cumulative sum over the gateways' piece challenges while no worker reaches the node.
type verification struct {
	// While score is positive, each challenge is extended, so one outage fails at most two.
	score int
	// hasFailed holds from verificationScoreLimit until score is 0.
	hasFailed bool
	// drawsByCount is the weighting of the first failure. The follow-ups have it too, so that
	// pieces of another size do not cancel the failures.
	drawsByCount bool
}

// isUnreachedByWorkers reports whether the workers' challenges of both shares and pieces time out.
func (state *nodeState) isUnreachedByWorkers(node *fleet.Node) bool {
	score := &state.scores[RoleWorker]
	return node.Facts.HasAny(fleet.Contained) && score.unservedChallengeBytes > 0 && score.refusedStreak == 0
}

// requestVerification has the gateways challenge a node that no worker reaches, without a pause after a failure.
func (state *nodeState) requestVerification(policy *Policy, node *fleet.Node, now clustertime.Time) {
	score := &state.scores[RoleGateway]
	switch {
	case state.verification.score > 0:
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

// LacksOnlyWorkersRoute reports whether no worker reaches node, while the gateways verify its service.
func (tracker *Tracker) LacksOnlyWorkersRoute(policy *Policy, node *fleet.Node, now clustertime.Time) bool {
	state := tracker.getNode(node)
	score := &state.scores[RoleGateway]
	return state.isUnreachedByWorkers(node) && !score.isUnserving && score.unservedChallengeBytes == 0 &&
		!state.verification.hasFailed && state.isVerifiedWithin(2*excusedIntervalCount*policy.Interval, now)
}

// isNextDrawByCount selects the weighting of a gateway's challenge of one range. Draws by bytes
// alone would let a node that no worker reaches drop its small pieces.
func (tracker *Tracker) isNextDrawByCount(node *fleet.Node) bool {
	state := tracker.getNode(node)
	if state.verification.score > 0 {
		return state.verification.drawsByCount
	}
	return state.isUnreachedByWorkers(node) && schedule.DrawWeighting(tracker.random) == schedule.ByCount
}

// recordVerification records a gateway's piece challenge that neither load nor congestion explains.
func (state *nodeState) recordVerification(node *fleet.Node, isServed bool, now clustertime.Time) {
	switch {
	case isServed:
		state.verifiedAt = now
		state.verification.addWeight(-1)
	case state.verification.score > 0:
		state.verification.addWeight(verificationFailureWeight)
	case state.isUnreachedByWorkers(node):
		state.verification.drawsByCount = state.scores[RoleGateway].isDrawnByCount
		state.verification.addWeight(verificationFailureWeight)
	}
}

func (sum *verification) addWeight(weight int) {
	sum.score = min(sum.score+weight, verificationScoreLimit)
	sum.hasFailed = sum.hasFailed || sum.score == verificationScoreLimit
	if sum.score <= 0 {
		*sum = verification{}
	}
}
