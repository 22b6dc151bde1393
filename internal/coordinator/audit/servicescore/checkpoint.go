package servicescore

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// maxCheckpointNodes bounds a log entry to about 200 KB. Other changes follow in later intervals.
const maxCheckpointNodes = 2000

// DiffCheckpoint returns the parts of the tracker's state that differ from stored.
func (tracker *Tracker) DiffCheckpoint(policy *Policy, stored *auditpb.ServiceCheckpoint) *auditpb.ServiceCheckpoint {
	storedNodes := make(map[int]*auditpb.NodeCheckpoint, len(stored.GetNodes()))
	for _, node := range stored.GetNodes() {
		storedNodes[int(node.GetAlias())] = node
	}
	changed := &auditpb.ServiceCheckpoint{}
	for _, alias := range tracker.random.Perm(len(tracker.nodes)) {
		state := &tracker.nodes[alias]
		if !state.isKnown || len(changed.Nodes) == maxCheckpointNodes || state.isStored(policy, storedNodes[alias]) {
			continue
		}
		node := &auditpb.NodeCheckpoint{Alias: uint32(alias)}
		for role := range state.scores {
			node.Scores = append(node.Scores, encodeScore(&state.scores[role]))
		}
		changed.Nodes = append(changed.Nodes, node)
	}
	witnesses := &auditpb.WitnessCheckpoints{}
	for _, witness := range tracker.witnesses {
		witnesses.Entries = append(witnesses.Entries, encodeWitness(witness))
	}
	if !proto.Equal(witnesses, &auditpb.WitnessCheckpoints{Entries: stored.GetWitnesses().GetEntries()}) {
		changed.Witnesses = witnesses
	}
	return changed
}

// isStored tolerates a stored routine challenge that is early by half of Policy.ChallengeInterval,
// since every large read postpones it.
func (state *nodeState) isStored(policy *Policy, stored *auditpb.NodeCheckpoint) bool {
	for role, storedScore := range decodeScores(stored) {
		score := decodeScore(encodeScore(&state.scores[role]))
		postponement := score.routineChallengeAt.Sub(storedScore.routineChallengeAt)
		if storedScore.routineChallengeAt != 0 && postponement >= 0 && postponement < policy.ChallengeInterval/2 {
			score.routineChallengeAt = storedScore.routineChallengeAt
		}
		if score != storedScore {
			return false
		}
	}
	return true
}

// LoadCheckpoint makes a new tracker continue from stored.
func (tracker *Tracker) LoadCheckpoint(stored *auditpb.ServiceCheckpoint, nodes *fleet.Table, now clustertime.Time) {
	for _, witness := range stored.GetWitnesses().GetEntries() {
		if witness.GetRole() < uint32(roleCount) {
			tracker.loadWitness(witness, now)
		}
	}
	for _, storedNode := range stored.GetNodes() {
		node := nodes.GetNode(ids.NodeAlias(storedNode.GetAlias()))
		if node == nil {
			continue
		}
		loaded := nodeState{isKnown: true, scores: decodeScores(storedNode)}
		isUnserving := loaded.hasScore(func(score *roleScore) bool { return score.isUnserving })
		// A verdict precedes its checkpoint if over maxCheckpointNodes scores have changed.
		if node.Facts.HasAny(fleet.Unserving) != isUnserving {
			continue
		}
		*tracker.getNode(node) = loaded
		for _, witness := range tracker.witnesses {
			// Without a route the score does not change, and would renew the fault at every failover.
			if witness.hasRouteTo(node.Region) {
				witness.inheritFailure(node.Alias, &loaded.scores[witness.Role], now)
			}
		}
	}
}

// inheritFailure keeps the follow-up challenges of a failing node out of the witness's samples.
func (witness *witnessState) inheritFailure(alias ids.NodeAlias, score *roleScore, now clustertime.Time) {
	isAccuser := score.hasSecondAccuser || score.lastAccuser == witness.Name
	if !score.isFailing() || !isAccuser {
		return
	}
	witness.failedAt[alias] = now
	if score.refusedStreak == 0 {
		witness.unansweredAt[alias] = now
	}
}

func encodeScore(score *roleScore) *auditpb.ScoreCheckpoint {
	encoded := &auditpb.ScoreCheckpoint{
		AllReads:             score.allReads.value,
		RealReads:            score.realReads.value,
		IsUnserving:          score.isUnserving,
		PenaltyIntervalCount: uint32(score.penaltyIntervalCount),
		RelapseCount:         uint32(score.relapseCount),
		RefusedStreak:        uint32(score.refusedStreak),
		IsolatedFailureCount: uint32(score.isolatedFailureCount),
		FirstAccuser:         score.lastAccuser,
		HasSecondAccuser:     score.hasSecondAccuser,
		IncludesCongestion:   score.includesCongestion,
		HasExcusedRead:       score.hasExcusedRead,
		RoutineChallengeAt:   int64(score.routineChallengeAt),
	}
	// The streak of any other node has no effect, and would change in every interval.
	if score.isUnserving || score.getValue() > 0 {
		encoded.ServedStreak = uint32(min(score.servedStreak, recoveryCount))
	}
	return encoded
}

func decodeScore(stored *auditpb.ScoreCheckpoint) roleScore {
	return roleScore{
		allReads:             cusum{value: stored.GetAllReads()},
		realReads:            cusum{value: stored.GetRealReads()},
		isUnserving:          stored.GetIsUnserving(),
		expectsNoBytes:       stored.GetIsUnserving(),
		penaltyIntervalCount: int(stored.GetPenaltyIntervalCount()),
		relapseCount:         int(stored.GetRelapseCount()),
		servedStreak:         int(stored.GetServedStreak()),
		refusedStreak:        int(stored.GetRefusedStreak()),
		isolatedFailureCount: int(stored.GetIsolatedFailureCount()),
		lastAccuser:          stored.GetFirstAccuser(),
		hasSecondAccuser:     stored.GetHasSecondAccuser(),
		includesCongestion:   stored.GetIncludesCongestion(),
		hasExcusedRead:       stored.GetHasExcusedRead(),
		routineChallengeAt:   clustertime.Time(stored.GetRoutineChallengeAt()),
	}
}

func decodeScores(stored *auditpb.NodeCheckpoint) (scores [roleCount]roleScore) {
	for role := range min(len(scores), len(stored.GetScores())) {
		scores[role] = decodeScore(stored.GetScores()[role])
	}
	return scores
}

func encodeWitness(witness *witnessState) *auditpb.WitnessCheckpoint {
	encoded := &auditpb.WitnessCheckpoint{
		Role:            uint32(witness.Role),
		Name:            witness.Name,
		BaselinePercent: uint32(math.Round(100 * witness.baseline)),
		RouteSamples:    map[uint32]uint32{},
		IsIsolated:      witness.failsOnMostNodes,
		CongestedUntil:  int64(witness.congestedUntil),
	}
	for region, route := range witness.routes {
		if route.samples != 0 {
			encoded.RouteSamples[uint32(region)] = uint32(route.samples)
		}
	}
	for _, region := range witness.listFaultyRegions() {
		encoded.FaultyRegions = append(encoded.FaultyRegions, uint32(region))
	}
	return encoded
}

func (tracker *Tracker) loadWitness(stored *auditpb.WitnessCheckpoint, now clustertime.Time) {
	identity := Witness{Role: Role(stored.GetRole()), Name: stored.GetName()}
	tracker.RecordReport(identity, now)
	witness := tracker.findWitness(identity)
	witness.baseline = float64(stored.GetBaselinePercent()) / 100
	witness.failsOnMostNodes = stored.GetIsIsolated()
	witness.congestedUntil = clustertime.Time(stored.GetCongestedUntil())
	for region, samples := range stored.GetRouteSamples() {
		witness.getRoute(fleet.RegionID(region)).samples = uint8(samples)
	}
	for _, region := range stored.GetFaultyRegions() {
		witness.getRoute(fleet.RegionID(region)).isFaulty = true
	}
}
