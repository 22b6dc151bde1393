package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// newFleetAfterOutage returns nodes that all have pending challenges or prove the sample of an exit. A tenth is contained.
func newFleetAfterOutage(random *rand.Rand) []Node {
	nodes := make([]Node, settings.AuditBandwidthNodeCount)
	for index := range nodes {
		node := Node{Alias: ids.NodeAlias(index + 1), Reputation: &reputation.Record{}, PieceCount: 1000}
		switch draw := random.Float64(); {
		case draw < 0.14:
			node.Facts = fleet.Exiting
			node.PieceCount = 0
			node.Reputation.Sample = reputation.Sample{
				Stage: reputation.SampleDisclosed, Unproven: make([]reputation.UnprovenChallenge, reputation.SampleBatchSize),
			}
		case draw < 0.25:
			node.Facts = fleet.Contained
			node.Reputation.Pending = make([]reputation.PendingChallenge, 13)
		default:
			node.Reputation.Pending = make([]reputation.PendingChallenge, 6)
		}
		nodes[index] = node
	}
	return nodes
}

// Every challenge passes, and piece challenges use their part of the budget.
func TestContainedNodesAreRetriedFirstAfterAnOutage(t *testing.T) {
	const duration = 3 * time.Minute
	random := rand.New(rand.NewPCG(1, 2))
	policy := reputation.NewPolicy(settings.Values{})
	planner := NewPlanner(random, 0)
	nodes := newFleetAfterOutage(random)
	verdictChallengeCount := 0
	for elapsed := time.Second; elapsed <= duration; elapsed += time.Second {
		planner.ChargeBytes(0.3 * float64(policy.BytesPerSecond))
		round := planner.PlanRound(policy, nodes, clustertime.Time(0).Add(elapsed))
		for _, draw := range round.Draws {
			nodes[draw.Alias-1].IssuedCount = 0
		}
		for _, repeat := range round.Repeats {
			node := &nodes[repeat.Alias-1]
			node.Facts &^= fleet.Contained
			node.Reputation.Pending = nil
			if node.Facts.HasAny(fleet.Exiting) {
				node.Reputation.Sample.DisclosedCount++
				verdictChallengeCount++
			}
		}
	}
	containedCount := 0
	for index := range nodes {
		if nodes[index].Facts.HasAny(fleet.Contained) {
			containedCount++
		}
	}
	t.Logf("%d nodes are contained after %s, and verdicts had %d challenges", containedCount, duration, verdictChallengeCount)
	if containedCount > 0 || verdictChallengeCount < 50_000 {
		t.Error("expected no contained node, and at least 50,000 challenges of verdicts")
	}
}
