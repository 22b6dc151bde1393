package servicescore

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestCheckpointKeepsScoresAndRecurrencePenalties(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	nodes := (&fleet.Table{}).WithChanges(1, []fleet.Node{{Alias: 1, Facts: fleet.Unserving}})
	expected := roleScore{
		allReads: cusum{value: 11.5}, realReads: cusum{value: 3.25}, firstChallenges: cusum{value: 4.5},
		isUnserving: true, expectsNoBytes: true, penaltyIntervalCount: 600, recurrenceCount: 6,
		servedStreak: 4, refusedStreak: 2, isolatedFailureCount: 5, hasExemptRead: true,
		lastFailingReporter: "first", hasSecondFailingReporter: true, routineChallengeAt: 7,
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

func TestCheckpointOfVersion4HasNoLaterField(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	policy.FeatureVersion = feature.Version4
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	state := tracker.getNode(&fleet.Node{Alias: 1})
	state.overload = overloadScore{value: overloadLimit, isOverloaded: true}
	state.scores[RoleWorker] = roleScore{allReads: cusum{value: 1}, firstChallenges: cusum{value: 1}}
	stored := tracker.DiffCheckpoint(policy, nil)
	if err := feature.CheckCommand(stored, feature.Version4); err != nil {
		t.Error(err)
	}
	if changed := tracker.DiffCheckpoint(policy, stored); proto.Size(changed) > 0 {
		t.Errorf("DiffCheckpoint returned %v, expected no change", changed)
	}
}

// The checkpoint lags behind the verdicts if over maxCheckpointNodes scores change together.
func TestNewLeaderKeepsVerdictsThatTheCheckpointLacks(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	for _, facts := range []fleet.Facts{0, fleet.Unserving, fleet.Unserving | fleet.PayProtected} {
		members := newTestFleet(1, facts)
		outdatedScore := &auditpb.ScoreCheckpoint{IsUnserving: facts == 0}
		stored := &auditpb.ServiceCheckpoint{
			Nodes: []*auditpb.NodeCheckpoint{{Alias: 1, Scores: []*auditpb.ScoreCheckpoint{outdatedScore}}},
		}
		tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
		tracker.LoadCheckpoint(stored, members.Nodes, 1)
		tracker.RecordReport(Reporter{RoleWorker, "only"}, 1)
		if changes := tracker.CloseInterval(policy, members, 2); !reflect.DeepEqual(changes, Changes{}) {
			t.Errorf("changes are %+v for a node with the facts %b, expected none", changes, facts)
		}
	}
}

func TestCheckpointKeepsAChallengeThatWasMadeDueEarly(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	score := &tracker.getNode(&fleet.Node{Alias: 1}).scores[RoleWorker]
	score.routineChallengeAt = 2
	stored := tracker.DiffCheckpoint(policy, nil)
	score.routineChallengeAt = 1
	if changed := tracker.DiffCheckpoint(policy, stored); len(changed.Nodes) != 1 {
		t.Errorf("DiffCheckpoint returned %v, expected the node", changed)
	}
}
