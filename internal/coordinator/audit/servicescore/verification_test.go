package servicescore

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// An ordinary challenge fails at once on a refused connection, so three would fit into one restart.
func TestChallengesAfterAFailedVerificationAreExtended(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	members := newTestFleet(2, fleet.Contained)
	node := members.Nodes.GetNode(1)
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	tracker.getNode(node).scores[RoleWorker].unservedChallengeBytes = largeReadBytes
	gateway := Witness{RoleGateway, "only"}
	var now clustertime.Time
	for failureCount := range refusalLimit {
		now = now.Add(policy.Interval)
		tracker.RecordReport(gateway, now)
		tracker.RecordReads(policy, gateway, members.Nodes.GetNode(2), NewSingleRead(rangeBytes, true), now)
		challenge := tracker.startChallenge(policy, RoleGateway, node, false, now)
		if expected := failureCount > 0; challenge.IsExtended != expected {
			t.Fatalf("IsExtended is %t after %d failures, expected %t", challenge.IsExtended, failureCount, expected)
		}
		result := ChallengeResult{IsExtended: challenge.IsExtended, RequestedBytes: rangeBytes}
		tracker.RecordChallenge(policy, gateway, node, result, now)
	}
	if actual := tracker.getNode(node).verification; !actual.hasFailed() {
		t.Fatalf("verification is %+v, expected it to have failed", actual)
	}
}

func TestCheckpointKeepsTheVerification(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	nodes := newTestFleet(1, fleet.Contained).Nodes
	random := rand.New(rand.NewPCG(1, 2))
	oldLeader := NewTracker(random, 0)
	state := oldLeader.getNode(nodes.GetNode(1))
	expected := verification{{score: 20, hasFailed: true}, {score: 3}}
	state.verification = expected
	newLeader := NewTracker(random, 0)
	newLeader.LoadCheckpoint(oldLeader.DiffCheckpoint(policy, nil), nodes, 1)
	if actual := newLeader.getNode(nodes.GetNode(1)).verification; actual != expected {
		t.Fatalf("verification is %+v, expected %+v", actual, expected)
	}
}

// The node lacks the pieces of one weighting, and keeps the sum of the other above 0 by deliberate failures.
func TestFailuresOfOneWeightingDoNotStopTheDrawsOfTheOther(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	node := newTestFleet(1, fleet.Contained).Nodes.GetNode(1)
	for _, lacksSmallPieces := range []bool{false, true} {
		tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
		state := tracker.getNode(node)
		state.scores[RoleWorker].unservedChallengeBytes = largeReadBytes
		keptCount := 0
		for range 30 {
			challenge := tracker.startChallenge(policy, RoleGateway, node, true, 1)
			isServed := keptCount == 0 // It drops the pieces after its first deliberate failure.
			if challenge.IsDrawnByCount != lacksSmallPieces {
				isServed = keptCount%verificationFailureWeight != 0
				keptCount++
			}
			state.recordVerification(node, isServed, 1)
		}
		if tracker.LacksOnlyWorkersRoute(policy, node, 1) {
			t.Errorf("verification is %+v, expected it to have failed", state.verification)
		}
	}
}
