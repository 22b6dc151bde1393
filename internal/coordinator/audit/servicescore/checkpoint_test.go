package servicescore

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestCheckpointKeepsScoresAndRelapsePenalties(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	nodes := (&fleet.Table{}).WithChanges(1, []fleet.Node{{Alias: 1, Facts: fleet.Unserving}})
	expected := roleScore{
		allReads: cusum{value: 11.5}, realReads: cusum{value: 3.25},
		isUnserving: true, penaltyIntervalCount: 600, relapseCount: 6,
		servedStreak: 4, refusedStreak: 2, isolatedFailureCount: 5, hasExcusedRead: true,
		firstAccuser: "first", hasSecondAccuser: true, routineChallengeAt: 7,
	}
	random := rand.New(rand.NewPCG(1, 2))
	oldLeader := NewTracker(random, 0)
	oldLeader.getNode(nodes.GetNode(1)).scores[RoleGateway] = expected
	stored := oldLeader.DiffCheckpoint(policy, nil)

	newLeader := NewTracker(random, 0)
	newLeader.LoadCheckpoint(stored, nodes, 1)
	if actual := newLeader.getNode(nodes.GetNode(1)).scores[RoleGateway]; actual != expected {
		t.Errorf("score is %+v, expected %+v", actual, expected)
	}
	if changed := newLeader.DiffCheckpoint(policy, stored); proto.Size(changed) > 0 {
		t.Errorf("DiffCheckpoint returned %v, expected no change", changed)
	}
}
