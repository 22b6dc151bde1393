package servicescore

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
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
		node.OverloadPermille, node.IsOverloaded = state.overload.encode(policy)
		for role := range state.scores {
			node.Scores = append(node.Scores, encodeScore(policy, &state.scores[role]))
		}
		changed.Nodes = append(changed.Nodes, node)
	}
	reporters := &auditpb.WitnessCheckpoints{}
	for _, reporter := range tracker.reporters {
		reporters.Entries = append(reporters.Entries, encodeReporter(reporter))
	}
	if !proto.Equal(reporters, &auditpb.WitnessCheckpoints{Entries: stored.GetReporters().GetEntries()}) {
		changed.Reporters = reporters
	}
	return changed
}

// isStored tolerates a stored routine challenge that is early by half of Policy.ChallengeInterval,
// since every large read postpones it.
func (state *nodeState) isStored(policy *Policy, stored *auditpb.NodeCheckpoint) bool {
	if permille, isOverloaded := state.overload.encode(policy); permille != stored.GetOverloadPermille() ||
		isOverloaded != stored.GetIsOverloaded() {
		return false
	}
	for role, storedScore := range decodeScores(stored) {
		score := decodeScore(encodeScore(policy, &state.scores[role]))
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
	for _, reporter := range stored.GetReporters().GetEntries() {
		if reporter.GetRole() < uint32(roleCount) {
			tracker.loadReporter(reporter, now)
		}
	}
	for _, storedNode := range stored.GetNodes() {
		node := nodes.GetNode(ids.NodeAlias(storedNode.GetAlias()))
		if node == nil {
			continue
		}
		loaded := nodeState{isKnown: true, scores: decodeScores(storedNode)}
		loaded.overload = overloadScore{
			value: float64(storedNode.GetOverloadPermille()) * overloadLimit / 1000, isOverloaded: storedNode.GetIsOverloaded(),
		}
		isUnserving := loaded.overload.isOverloaded || loaded.hasScore(func(score *roleScore) bool { return score.isUnserving })
		// A verdict precedes its checkpoint if over maxCheckpointNodes scores have changed.
		if node.Facts.HasAny(fleet.Unserving) != isUnserving {
			continue
		}
		*tracker.getNode(node) = loaded
		for _, reporter := range tracker.reporters {
			// Without a route the score does not change, and would renew the fault at every failover.
			if reporter.hasRouteTo(node.Region) {
				reporter.inheritFailure(node.Alias, &loaded.scores[reporter.Role], now)
			}
		}
	}
}

// inheritFailure keeps the follow-up challenges of a failing node out of the reporter's samples.
func (reporter *reporterState) inheritFailure(alias ids.NodeAlias, score *roleScore, now clustertime.Time) {
	isFailingReporter := score.hasSecondFailingReporter || score.lastFailingReporter == reporter.Name
	if !score.isFailing() || !isFailingReporter {
		return
	}
	reporter.failedAt[alias] = now
	if score.refusedStreak == 0 {
		reporter.unansweredAt[alias] = now
	}
}

func (score *overloadScore) encode(policy *Policy) (permille uint32, isOverloaded bool) {
	if policy.FeatureVersion < feature.Version5 {
		return 0, false
	}
	return uint32(math.Round(1000 * score.value / overloadLimit)), score.isOverloaded
}

func encodeScore(policy *Policy, score *roleScore) *auditpb.ScoreCheckpoint {
	encoded := &auditpb.ScoreCheckpoint{
		AllReads:                 score.allReads.value,
		RealReads:                score.realReads.value,
		IsUnserving:              score.isUnserving,
		PenaltyIntervalCount:     uint32(score.penaltyIntervalCount),
		RecurrenceCount:          uint32(score.recurrenceCount),
		RefusedStreak:            uint32(score.refusedStreak),
		IsolatedFailureCount:     uint32(score.isolatedFailureCount),
		FirstFailingReporter:     score.lastFailingReporter,
		HasSecondFailingReporter: score.hasSecondFailingReporter,
		IncludesCongestion:       score.includesCongestion,
		HasExemptRead:            score.hasExemptRead,
		RoutineChallengeAt:       int64(score.routineChallengeAt),
	}
	if policy.FeatureVersion >= feature.Version5 {
		encoded.FirstChallenges = score.firstChallenges.value
	}
	// The streak of any other node has no effect, and would change in every interval.
	if score.isUnserving || score.getValue() > 0 {
		encoded.ServedStreak = uint32(min(score.servedStreak, recoveryCount))
	}
	return encoded
}

func decodeScore(stored *auditpb.ScoreCheckpoint) roleScore {
	return roleScore{
		allReads:                 cusum{value: stored.GetAllReads()},
		realReads:                cusum{value: stored.GetRealReads()},
		firstChallenges:          cusum{value: stored.GetFirstChallenges()},
		isUnserving:              stored.GetIsUnserving(),
		expectsNoBytes:           stored.GetIsUnserving(),
		penaltyIntervalCount:     int(stored.GetPenaltyIntervalCount()),
		recurrenceCount:          int(stored.GetRecurrenceCount()),
		servedStreak:             int(stored.GetServedStreak()),
		refusedStreak:            int(stored.GetRefusedStreak()),
		isolatedFailureCount:     int(stored.GetIsolatedFailureCount()),
		lastFailingReporter:      stored.GetFirstFailingReporter(),
		hasSecondFailingReporter: stored.GetHasSecondFailingReporter(),
		includesCongestion:       stored.GetIncludesCongestion(),
		hasExemptRead:            stored.GetHasExemptRead(),
		routineChallengeAt:       clustertime.Time(stored.GetRoutineChallengeAt()),
	}
}

func decodeScores(stored *auditpb.NodeCheckpoint) (scores [roleCount]roleScore) {
	for role := range min(len(scores), len(stored.GetScores())) {
		scores[role] = decodeScore(stored.GetScores()[role])
	}
	return scores
}

func encodeReporter(reporter *reporterState) *auditpb.WitnessCheckpoint {
	encoded := &auditpb.WitnessCheckpoint{
		Role:            uint32(reporter.Role),
		Name:            reporter.Name,
		BaselinePercent: uint32(math.Round(100 * reporter.baseline)),
		RouteSamples:    map[uint32]uint32{},
		IsIsolated:      reporter.failsOnMostNodes,
		CongestedUntil:  int64(reporter.congestedUntil),
	}
	for region, route := range reporter.routes {
		if route.samples != 0 {
			encoded.RouteSamples[uint32(region)] = uint32(route.samples)
		}
	}
	for _, region := range reporter.listFaultyRegions() {
		encoded.FaultyRegions = append(encoded.FaultyRegions, uint32(region))
	}
	return encoded
}

func (tracker *Tracker) loadReporter(stored *auditpb.WitnessCheckpoint, now clustertime.Time) {
	identity := Reporter{Role: Role(stored.GetRole()), Name: stored.GetName()}
	tracker.RecordReport(identity, now)
	reporter := tracker.findReporter(identity)
	reporter.baseline = float64(stored.GetBaselinePercent()) / 100
	reporter.failsOnMostNodes = stored.GetIsIsolated()
	reporter.congestedUntil = clustertime.Time(stored.GetCongestedUntil())
	for region, samples := range stored.GetRouteSamples() {
		reporter.getRoute(fleet.RegionID(region)).samples = uint8(samples)
	}
	for _, region := range stored.GetFaultyRegions() {
		reporter.getRoute(fleet.RegionID(region)).isFaulty = true
	}
}
