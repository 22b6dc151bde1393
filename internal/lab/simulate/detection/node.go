// Package detection runs the production audit planner and reputation rules on a
// virtual clock, against modelled nodes.
package detection

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Response is what a node does when it is asked for a piece that it lacks.
type Response string

const (
	// RespondNotFound admits the loss.
	RespondNotFound Response = "not_found"
	// RespondStall never answers that request, and answers all others.
	RespondStall Response = "stall"
	// RespondOffline stops all answers and heartbeats for evasionDuration.
	RespondOffline Response = "offline"
)

const (
	// roundInterval is the period at which a worker asks for a round.
	roundInterval   = time.Second
	evasionDuration = 10 * time.Minute
)

// modelNode is the behavior of one node.
type modelNode struct {
	response Response
	// drawPiece reports whether the piece of a new challenge is missing.
	drawPiece func(schedule.Weighting) bool
	// The node answers nothing in [silentFrom, silentUntil).
	silentFrom, silentUntil clustertime.Time
	// isVacated is whether an exit has moved every piece.
	isVacated bool
}

// A challenge records in its stripe index whether the node lacks the piece.
const missingStripeIndex = 1

func (node *modelNode) answerChallenge(challenge *reputation.Challenge, now clustertime.Time) reputation.Outcome {
	switch {
	case now >= node.silentFrom && now < node.silentUntil:
		return reputation.OutcomeUnanswered
	case challenge.StripeIndex != missingStripeIndex:
		return reputation.OutcomePassed
	case node.response == RespondNotFound:
		return reputation.OutcomeNotFound
	case node.response == RespondOffline:
		// The other requests of this round are still answered.
		node.silentFrom = now + 1
		node.silentUntil = now.Add(evasionDuration)
	}
	return reputation.OutcomeUnanswered
}

// auditor takes the roles of the coordinator and the worker. Attempts take no time
// and are always attributable.
type auditor struct {
	random         *rand.Rand
	policy         *reputation.Policy
	offlineTimeout time.Duration
	planner        *schedule.Planner
	// nodes and models are indexed by alias.
	nodes  []schedule.Node
	models []*modelNode
	// attemptCount counts first attempts and retries.
	attemptCount    int64
	lastChallengeID reputation.ChallengeID
}

func newAuditor(random *rand.Rand, values settings.Values) *auditor {
	return &auditor{
		random: random, policy: reputation.NewPolicy(values), planner: schedule.NewPlanner(random, 0),
		offlineTimeout: settings.NodeOfflineTimeout.Get(values),
	}
}

func (audits *auditor) addNode(model *modelNode, pieceCount int64) {
	audits.nodes = append(
		audits.nodes,
		schedule.Node{
			Alias:      ids.NodeAlias(len(audits.nodes)),
			Reputation: &reputation.Record{},
			PieceCount: pieceCount,
		},
	)
	audits.models = append(audits.models, model)
}

// runRound executes the draws and repeats due at now, and returns the stripe audits.
func (audits *auditor) runRound(now clustertime.Time) []schedule.Weighting {
	for alias, model := range audits.models {
		audits.nodes[alias].Facts = 0
		if now < model.silentUntil && now.Sub(model.silentFrom) >= audits.offlineTimeout {
			audits.nodes[alias].Facts = fleet.Offline
		}
	}
	round := audits.planner.PlanRound(audits.policy, audits.nodes, now)
	for _, draw := range round.Draws {
		audits.nodes[draw.Alias].IssuedCount--
		audits.challengeNode(draw.Alias, draw.Weighting, now)
	}
	for index := range round.Repeats {
		repeat := &round.Repeats[index]
		record := audits.nodes[repeat.Alias].Reputation
		attempt := audits.makeAttempt(repeat.Alias, &repeat.Challenge, now)
		attempt.Outcome = record.ClassifyRetry(audits.policy, repeat.Challenge.ID, attempt)
		record.RecordRepeat(audits.policy, repeat.Challenge.ID, attempt)
	}
	for alias := range audits.nodes {
		audits.advanceSample(ids.NodeAlias(alias), now)
	}
	return round.Stripes
}

func (audits *auditor) drawChallenge(alias ids.NodeAlias, weighting schedule.Weighting) reputation.Challenge {
	audits.lastChallengeID++
	challenge := reputation.Challenge{ID: audits.lastChallengeID}
	binary.BigEndian.PutUint64(challenge.Piece.Segment[:], uint64(challenge.ID))
	if audits.models[alias].drawPiece(weighting) {
		challenge.StripeIndex = missingStripeIndex
	}
	return challenge
}

func (audits *auditor) challengeNode(alias ids.NodeAlias, weighting schedule.Weighting, now clustertime.Time) {
	challenge := audits.drawChallenge(alias, weighting)
	audits.nodes[alias].Reputation.RecordFirstAttempt(
		audits.policy, challenge, audits.makeAttempt(alias, &challenge, now),
	)
}

func (audits *auditor) makeAttempt(
	alias ids.NodeAlias, challenge *reputation.Challenge, now clustertime.Time,
) reputation.Attempt {
	audits.attemptCount++
	node := &audits.nodes[alias]
	return reputation.Attempt{
		Outcome: audits.models[alias].answerChallenge(challenge, now), Time: now,
		NodeOnline: node.IsOnline(), Attributable: true, PieceCount: node.PieceCount,
	}
}

// getNextRoundTime omits rounds in which the only node of the auditor is unlikely to
// have work. That can only delay a challenge.
func (audits *auditor) getNextRoundTime(now clustertime.Time) clustertime.Time {
	node := &audits.nodes[0]
	switch {
	case !node.IsOnline():
		return min(now.Add(audits.policy.CoverageInterval), audits.models[0].silentUntil)
	case node.IsEscalated(false):
		return now.Add(roundInterval)
	default:
		return now.Add(max(roundInterval, node.GetChallengeInterval(audits.policy, false)/30))
	}
}
