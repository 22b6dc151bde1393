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
	// After a failure, the draws keep its weighting until weightingRepeatCount in a row are served.
	weightingRepeatCount = 2
)

// verificationSum is a cumulative sum over the gateways' piece challenges while no worker reaches the node.
type verificationSum struct {
	score int
	// hasFailed holds from verificationScoreLimit until score is 0.
	hasFailed bool
}

// verification has one sum for each weighting, so that pieces of another size do not cancel the failures.
type verification [schedule.WeightingCount]verificationSum

// hasScore makes each challenge of a gateway extended, so one outage fails at most two.
func (sums verification) hasScore() bool { return sums != verification{} }

func (sums verification) hasFailed() bool {
	return sums[schedule.ByCount].hasFailed || sums[schedule.ByBytes].hasFailed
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
	case state.verification.hasScore():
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
		!state.verification.hasFailed() && state.isVerifiedWithin(2*excusedIntervalCount*policy.Interval, now)
}

// getLastDrawnSum returns the sum for the weighting of the gateways' last challenge.
func (state *nodeState) getLastDrawnSum() *verificationSum {
	if state.scores[RoleGateway].isDrawnByCount {
		return &state.verification[schedule.ByCount]
	}
	return &state.verification[schedule.ByBytes]
}

// isNextDrawByCount selects the weighting of a gateway's challenge of one range. Draws by bytes alone would let a
// node that no worker reaches drop its small pieces, so they alternate. A node can prevent that only while it
// is unpaid, or by failing at a rate that ends its pay.
func (state *nodeState) isNextDrawByCount(node *fleet.Node) bool {
	wasDrawnByCount := state.scores[RoleGateway].isDrawnByCount
	switch {
	case !state.verification.hasScore() && !state.isUnreachedByWorkers(node):
		return false
	case state.remainingRepeatCount > 0, state.getLastDrawnSum().hasFailed:
		return wasDrawnByCount
	default:
		return !wasDrawnByCount
	}
}

// recordVerification records a gateway's piece challenge that neither load nor congestion explains.
func (state *nodeState) recordVerification(node *fleet.Node, isServed bool, now clustertime.Time) {
	if isServed {
		state.verifiedAt = now
		state.remainingRepeatCount = max(state.remainingRepeatCount-1, 0)
		state.getLastDrawnSum().addWeight(-1)
	} else if state.verification.hasScore() || state.isUnreachedByWorkers(node) {
		state.remainingRepeatCount = weightingRepeatCount
		state.getLastDrawnSum().addWeight(verificationFailureWeight)
	}
}

func (sum *verificationSum) addWeight(weight int) {
	sum.score = min(max(sum.score+weight, 0), verificationScoreLimit)
	sum.hasFailed = sum.score == verificationScoreLimit || sum.hasFailed && sum.score > 0
}
