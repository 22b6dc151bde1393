package schedule

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// MaxRoundChallenges bounds one round, and so one log entry and one message.
	MaxRoundChallenges = 4096
	// burstPeriod is the longest time over which unused budget accumulates.
	burstPeriod = 2 * time.Second
	// controlDrawCount is the number of nodes without pending challenges that a round with retries
	// includes, to show that the worker can reach the network.
	controlDrawCount = 3
	// unansweredRepeatCost is the part of ChallengeBytes that a request without an answer takes.
	unansweredRepeatCost = 0.1
	// maxChargedFraction of the budget that accrues goes to ChargeBytes. It exceeds the mean traffic of piece
	// challenges and cross-checks, and leaves the 60% that the coverage floor needs by default.
	maxChargedFraction = 0.4
)

// Draw asks for a random piece of a node.
type Draw struct {
	Alias     ids.NodeAlias
	Weighting Weighting
}

// Repeat is another attempt at a pending challenge, a withdrawable failure or a challenge of a verdict.
type Repeat struct {
	Alias     ids.NodeAlias
	Challenge reputation.Challenge
}

// Round is the work that is due at one time.
type Round struct {
	Draws   []Draw
	Repeats []Repeat
	// Stripes has one element per stripe audit.
	Stripes []Weighting
}

// nodeTimer is the scheduling state of one node.
type nodeTimer struct {
	lastChallengeAt clustertime.Time
	// jitter is 0 until the node is first seen with a piece.
	jitter       float64
	lastRepeatAt clustertime.Time
	wasOnline    bool
	// lastBatchAt is the time of the last challenges of a verdict, and disclosedCount was then that of the sample.
	lastBatchAt    clustertime.Time
	disclosedCount int
	// probeCount is the number of remaining challenges triggered by a report.
	probeCount  int
	nextProbeAt clustertime.Time
}

// Planner turns the state of the fleet into rounds. Its state is soft: a new leader
// starts with a new Planner. It is not safe for concurrent use.
type Planner struct {
	random *rand.Rand
	// timers is indexed by alias.
	timers    []nodeTimer
	plannedAt clustertime.Time
	// challengeCredit is the unspent traffic budget in challenges. A retry round or
	// a stripe audit can make it negative.
	challengeCredit float64
	stripeCredit    float64
	// budgetFactor multiplies the bandwidth limit.
	budgetFactor float64
	// deferredCharge is the traffic of ChargeBytes, in challenges, that is yet to be taken from the budget.
	deferredCharge float64
}

// NewPlanner returns a planner whose budget starts to accumulate at now.
func NewPlanner(random *rand.Rand, now clustertime.Time) *Planner {
	return &Planner{random: random, plannedAt: now, budgetFactor: 1}
}

// SetFleetSize makes the budget that of nodeCount nodes.
func (planner *Planner) SetFleetSize(nodeCount int) {
	planner.budgetFactor = max(1, float64(nodeCount)/settings.AuditBandwidthNodeCount)
}

func (planner *Planner) getTimer(alias ids.NodeAlias) *nodeTimer {
	if missingCount := int(alias) + 1 - len(planner.timers); missingCount > 0 {
		planner.timers = append(planner.timers, make([]nodeTimer, missingCount)...)
	}
	return &planner.timers[alias]
}

// PlanRound returns the work due at now. When the budget is short, retries and verdicts get up to half of
// it, those of contained nodes first. The coverage floor follows, then the other retries, escalation, the other verdicts
// and stripe audits. It increments IssuedCount in nodes for each draw.
func (planner *Planner) PlanRound(policy *reputation.Policy, nodes []Node, now clustertime.Time) Round {
	planner.accrueBudget(policy, now)
	for index := range planner.timers {
		timer := &planner.timers[index]
		timer.nextProbeAt = min(timer.nextProbeAt, getNextProbeTime(policy, now)) // The interval may have been lowered.
	}
	var round Round
	if len(nodes) == 0 {
		return round
	}
	// A random first index keeps a short budget from always omitting the same nodes.
	firstIndex := planner.random.IntN(len(nodes))
	visitNodes := func(visit func(node *Node, timer *nodeTimer)) {
		for offset := 0; offset < len(nodes) && planner.challengeCredit > 0; offset++ {
			node := &nodes[(firstIndex+offset)%len(nodes)]
			visit(node, planner.getTimer(node.Alias))
		}
	}
	reservedCredit := planner.challengeCredit / 2
	// A contained node gets no uploads until its retry. The limit keeps nodes that never answer from delaying the verdicts.
	creditAfterContained := planner.challengeCredit * 3 / 4
	visitNodes(func(node *Node, timer *nodeTimer) {
		if planner.challengeCredit > creditAfterContained && node.IsOnline() && node.Facts.HasAny(fleet.Contained) {
			planner.repeatIfDue(&round, policy, node, timer, now)
		}
	})
	visitNodes(func(node *Node, timer *nodeTimer) {
		if planner.challengeCredit > reservedCredit {
			planner.repeatIfDue(&round, policy, node, timer, now)
			planner.addVerdictBatchIfDue(&round, policy, node, timer, now)
		}
	})
	visitNodes(func(node *Node, timer *nodeTimer) {
		if timer.jitter == 0 && node.PieceCount > 0 {
			timer.lastChallengeAt = now
			timer.jitter = 1 - planner.random.Float64()
		}
		planner.drawIfDue(&round, node, policy.CoverageInterval, now)
	})
	visitNodes(func(node *Node, timer *nodeTimer) { planner.repeatIfDue(&round, policy, node, timer, now) })
	retryCount := len(round.Repeats)
	if retryCount > 0 {
		planner.addControlDraws(&round, nodes, now)
	}
	visitNodes(func(node *Node, timer *nodeTimer) {
		planner.drawIfDue(&round, node, node.GetChallengeInterval(policy, timer.probeCount > 0), now)
	})
	visitNodes(func(node *Node, timer *nodeTimer) { planner.addVerdictBatchIfDue(&round, policy, node, timer, now) })
	if retryCount == 0 && len(round.Repeats) > 0 {
		planner.addControlDraws(&round, nodes, now)
	}
	for ; planner.stripeCredit >= 1 && planner.challengeCredit > 0; planner.stripeCredit-- {
		planner.challengeCredit -= ids.TotalPieces
		round.Stripes = append(round.Stripes, DrawWeighting(planner.random))
	}
	return round
}

// RequestRetries makes the pending challenges of alias due at once, as its return does.
func (planner *Planner) RequestRetries(alias ids.NodeAlias) {
	planner.getTimer(alias).wasOnline = false
}

// SettleRepeat returns to the budget what a repeat that ended with outcome has not used.
func (planner *Planner) SettleRepeat(outcome reputation.Outcome) {
	if outcome == reputation.OutcomeUnanswered {
		planner.challengeCredit += 1 - unansweredRepeatCost
	}
}

// ChargeBytes takes the traffic of piece challenges from the budget. It does so gradually, because one
// piece can be minutes of a low budget, in which no node would be audited.
func (planner *Planner) ChargeBytes(byteCount float64) {
	planner.deferredCharge += byteCount / ChallengeBytes
}

func (planner *Planner) accrueBudget(policy *reputation.Policy, now clustertime.Time) {
	elapsed := max(0, now.Sub(planner.plannedAt))
	planner.plannedAt = now
	if policy.BytesPerSecond == 0 {
		planner.challengeCredit = MaxRoundChallenges
		planner.deferredCharge = 0
	} else {
		rate := planner.budgetFactor * float64(policy.BytesPerSecond) / ChallengeBytes
		accrued := rate * elapsed.Seconds()
		charge := min(planner.deferredCharge, maxChargedFraction*accrued)
		planner.deferredCharge -= charge
		planner.challengeCredit = min(planner.challengeCredit+accrued-charge, rate*burstPeriod.Seconds(),
			MaxRoundChallenges)
	}
	stripeRate := float64(policy.StripesPerMinute)
	planner.stripeCredit = min(planner.stripeCredit+stripeRate*elapsed.Minutes(),
		math.Ceil(stripeRate*burstPeriod.Minutes()))
}

func (planner *Planner) drawIfDue(round *Round, node *Node, interval time.Duration, now clustertime.Time) {
	timer := planner.getTimer(node.Alias)
	if node.PieceCount > 0 && float64(now.Sub(timer.lastChallengeAt)) >= timer.jitter*float64(interval) &&
		node.AcceptsChallenge() {
		planner.addDraw(round, node, now)
	}
}

func (planner *Planner) addDraw(round *Round, node *Node, now clustertime.Time) {
	round.Draws = append(round.Draws, Draw{Alias: node.Alias, Weighting: DrawWeighting(planner.random)})
	node.IssuedCount++
	planner.challengeCredit--
	planner.RecordChallenge(node.Alias, now)
}

func (planner *Planner) repeatIfDue(
	round *Round, policy *reputation.Policy, node *Node, timer *nodeTimer, now clustertime.Time,
) {
	if node.IsRepeating {
		return
	}
	online := node.IsOnline()
	returned := online && !timer.wasOnline
	timer.wasOnline = online
	if node.Facts.IsFinal() || !returned && now.Sub(timer.lastRepeatAt) < policy.GetRetryInterval(online) {
		return
	}
	previousCount := len(round.Repeats)
	for _, pending := range node.ListRetries() {
		round.Repeats = append(round.Repeats, Repeat{Alias: node.Alias, Challenge: pending.Challenge})
	}
	if online {
		for _, challenge := range node.Reputation.ListWithdrawableFailures(policy, now) {
			round.Repeats = append(round.Repeats, Repeat{Alias: node.Alias, Challenge: challenge})
		}
	}
	if addedCount := len(round.Repeats) - previousCount; addedCount > 0 {
		timer.lastRepeatAt = now
		planner.challengeCredit -= float64(addedCount)
	}
}

// addVerdictBatchIfDue sends a newly disclosed batch at once, and the unproven challenges once per retry interval.
func (planner *Planner) addVerdictBatchIfDue(
	round *Round, policy *reputation.Policy, node *Node, timer *nodeTimer, now clustertime.Time,
) {
	disclosedCount := node.Reputation.Sample.DisclosedCount
	isDue := disclosedCount != timer.disclosedCount || now.Sub(timer.lastBatchAt) >= policy.RetryInterval
	if !isDue || node.IsRepeating || !node.IsOnline() {
		return
	}
	timer.disclosedCount = disclosedCount
	for _, challenge := range node.Reputation.ListVerdictChallenges() {
		round.Repeats = append(round.Repeats, Repeat{Alias: node.Alias, Challenge: challenge})
		timer.lastBatchAt = now
		planner.challengeCredit--
	}
}

func (planner *Planner) addControlDraws(round *Round, nodes []Node, now clustertime.Time) {
	firstIndex := planner.random.IntN(len(nodes))
	for offset, addedCount := 0, 0; offset < len(nodes) && addedCount < controlDrawCount; offset++ {
		node := &nodes[(firstIndex+offset)%len(nodes)]
		isExpectedToPass := node.IsOnline() && len(node.Reputation.Pending) == 0 && !node.Reputation.IsSuspended()
		if node.PieceCount > 0 && isExpectedToPass && node.AcceptsChallenge() {
			planner.addDraw(round, node, now)
			addedCount++
		}
	}
}

// RecordChallenge counts a random challenge toward the node's coverage. PlanRound
// does so for its draws; the caller does for the holders of a stripe audit.
func (planner *Planner) RecordChallenge(alias ids.NodeAlias, now clustertime.Time) {
	timer := planner.getTimer(alias)
	timer.lastChallengeAt = now
	timer.jitter = DrawJitter(planner.random)
	timer.probeCount = max(0, timer.probeCount-1)
}

// CancelDraw reports that a draw found no piece. The node is due again after an
// eighth of its interval.
func (planner *Planner) CancelDraw(alias ids.NodeAlias) { planner.getTimer(alias).jitter = 0.125 }

// StartProbe schedules ProbeChallengeCount random challenges for a node that a
// client or repair has reported. Reports are untrusted, so a node is probed at most
// once in ten coverage intervals.
func (planner *Planner) StartProbe(policy *reputation.Policy, alias ids.NodeAlias, now clustertime.Time) {
	if timer := planner.getTimer(alias); now >= timer.nextProbeAt {
		timer.probeCount = ProbeChallengeCount
		timer.nextProbeAt = getNextProbeTime(policy, now)
	}
}

func getNextProbeTime(policy *reputation.Policy, now clustertime.Time) clustertime.Time {
	return now.Add(10 * policy.CoverageInterval)
}

// WasReported reports whether StartProbe has started a probe of the node in the ten
// coverage intervals before now.
func (planner *Planner) WasReported(alias ids.NodeAlias, now clustertime.Time) bool {
	return now < planner.getTimer(alias).nextProbeAt
}
