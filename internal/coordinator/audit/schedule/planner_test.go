package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func newNodes(count int, record *reputation.Record) []Node {
	nodes := make([]Node, count)
	for index := range nodes {
		nodes[index] = Node{Alias: ids.NodeAlias(index + 1), Reputation: record, PieceCount: 1}
	}
	return nodes
}

// planFor plans a round each second, and returns the draws per alias and the total
// number of challenges.
func planFor(policy *reputation.Policy, nodes []Node, duration time.Duration) (drawCounts []int, totalCount int) {
	planner := NewPlanner(rand.New(rand.NewPCG(1, 2)), 0)
	planner.SetFleetSize(len(nodes))
	drawCounts = make([]int, len(nodes)+1)
	for elapsed := time.Second; elapsed <= duration; elapsed += time.Second {
		round := planner.PlanRound(policy, nodes, clustertime.Time(elapsed))
		for _, draw := range round.Draws {
			drawCounts[draw.Alias]++
			nodes[draw.Alias-1].IssuedCount = 0
		}
		totalCount += len(round.Draws) + len(round.Repeats) + len(round.Stripes)*ids.TotalPieces
	}
	return drawCounts, totalCount
}

func TestEveryNodeWithAPieceGetsTheCoverageFloor(t *testing.T) {
	nodes := newNodes(20, &reputation.Record{})
	nodes[0].PieceCount = 0
	drawCounts, _ := planFor(reputation.NewPolicy(settings.Values{}), nodes, 24*time.Hour)
	for _, node := range nodes {
		if count := drawCounts[node.Alias]; (node.PieceCount > 0) != (count >= 4500) || count > 5400 {
			t.Errorf("node %d with %d pieces received %d challenges in a day", node.Alias, node.PieceCount, count)
		}
	}
}

func TestBudgetCoversAFleetOfAnySize(t *testing.T) {
	const nodeCount, duration = 60_000, 2 * time.Minute
	policy := reputation.NewPolicy(settings.Values{})
	_, totalCount := planFor(policy, newNodes(nodeCount, &reputation.Record{}), duration)
	if minCount := nodeCount * int(duration/policy.CoverageInterval); totalCount < minCount {
		t.Errorf("%d nodes received %d challenges in %v, expected at least %d", nodeCount, totalCount, duration, minCount)
	}
}

func TestEscalationStaysWithinTheBudgetAndKeepsTheFloor(t *testing.T) {
	const duration = 3 * time.Minute
	policy := reputation.NewPolicy(settings.Values{})
	nodes := newNodes(20_000, &reputation.Record{Score: 1})
	nodes[0].Reputation = &reputation.Record{}
	drawCounts, totalCount := planFor(policy, nodes, duration)
	if rate := float64(totalCount) * ChallengeBytes / duration.Seconds(); rate > 10.01e6 || rate < 9.9e6 {
		t.Errorf("audit traffic is %.0f bytes a second, expected the limit of %d", rate, policy.BytesPerSecond)
	}
	if drawCounts[1] < 2 {
		t.Errorf("the node in good reputation received %d challenges, expected at least 2", drawCounts[1])
	}
}

func TestFailureRaisesTheRateToOneASecond(t *testing.T) {
	nodes := newNodes(1, &reputation.Record{Score: reputation.FailureWeight})
	if drawCounts, _ := planFor(reputation.NewPolicy(settings.Values{}), nodes, 100*time.Second); drawCounts[1] < 99 {
		t.Fatalf("%d challenges in 100 s, expected at least 99", drawCounts[1])
	}
}

func TestCircuitBreakerNeedsAMajorityAndReleasesItself(t *testing.T) {
	policy := reputation.NewPolicy(settings.Values{})
	var breaker CircuitBreaker
	noNodes := func(func(*fleet.Node) bool) {}
	if breaker.GetState(policy, noNodes, nil, 0).AllowsDeadlines() {
		t.Fatal("deadlines are allowed without any observation")
	}
	for _, failingPercent := range []int{15, 40, 60, 90, 0} {
		for alias := range ids.NodeAlias(1000) {
			outcome := reputation.OutcomePassed
			if int(alias)*37%100 < failingPercent {
				outcome = reputation.OutcomeUnanswered
			}
			breaker.RecordOutcome(alias, outcome, false, 0)
		}
		if state := breaker.GetState(policy, noNodes, nil, 0); state.Open != (failingPercent > 50) ||
			state.AllowsDeadlines() == state.Open {
			t.Errorf("state is %+v with %d%% of the nodes failing", state, failingPercent)
		}
	}
}

// The failing nodes are suspects, so the window of the other nodes' results does not show them.
func TestPassesFromBeforeAPauseDoNotOutweighRecentFailures(t *testing.T) {
	policy := reputation.NewPolicy(settings.Values{})
	var members []*fleet.Node
	for alias := range ids.NodeAlias(90) {
		members = append(members, &fleet.Node{Alias: alias})
	}
	getNode := func(*fleet.Node) Node { return Node{Reputation: &reputation.Record{Passed: 1}, PieceCount: 1} }
	// At the start of a term, the pending challenges are retried before the other nodes are challenged.
	for age, expectedOpen := range map[time.Duration]bool{0: false, 100 * policy.CoverageInterval: true} {
		var breaker CircuitBreaker
		now := breaker.StartTime.Add(age)
		for alias := range ids.NodeAlias(minimumBreakerNodes) {
			breaker.RecordOutcome(alias, reputation.OutcomeUnanswered, true, now)
		}
		if state := breaker.GetState(policy, slices.Values(members), getNode, now); state.Open != expectedOpen {
			t.Errorf("the state is %+v after %s, expected Open = %t", state, age, expectedOpen)
		}
	}
}

func BenchmarkPlanRound(b *testing.B) {
	policy, nodes := reputation.NewPolicy(settings.Values{}), newNodes(20_000, &reputation.Record{})
	planner := NewPlanner(rand.New(rand.NewPCG(1, 2)), 0)
	for now := clustertime.Time(0); b.Loop(); now = now.Add(time.Second) {
		for _, draw := range planner.PlanRound(policy, nodes, now).Draws {
			nodes[draw.Alias-1].IssuedCount = 0
		}
	}
}

func TestRepeatsOfWithdrawableFailuresDoNotLowerTheCoverage(t *testing.T) {
	policy := reputation.NewPolicy(settings.Values{})
	planner := NewPlanner(rand.New(rand.NewPCG(1, 2)), 0)
	record := &reputation.Record{Failures: []reputation.Failure{{Cause: reputation.OutcomeWithheld}}}
	drawCount := 0
	for elapsed := time.Second; elapsed <= time.Hour; elapsed += time.Second {
		nodes := []Node{{Alias: 1, Reputation: record, PieceCount: 1000}}
		drawCount += len(planner.PlanRound(policy, nodes, clustertime.Time(elapsed)).Draws)
	}
	if expected := int(time.Hour / policy.CoverageInterval); drawCount < expected {
		t.Fatalf("the node got %d challenges in an hour, expected at least %d", drawCount, expected)
	}
}

func TestRevertedCoverageIntervalPostponesNoProbe(t *testing.T) {
	policy := reputation.NewPolicy(settings.Values{})
	raised := *policy
	raised.CoverageInterval = 24 * time.Hour
	planner := NewPlanner(rand.New(rand.NewPCG(1, 2)), 0)
	planner.StartProbe(&raised, 1, 0)
	planner.PlanRound(policy, newNodes(1, &reputation.Record{}), 0)
	if planner.WasReported(1, clustertime.Time(10*policy.CoverageInterval)) {
		t.Error("WasReported is true after ten current coverage intervals, expected false")
	}
}
