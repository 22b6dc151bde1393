package servicescore

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestTimeoutsAtACongestedWitnessDoNotOffsetThoseAtAnother(t *testing.T) {
	const nodeCount = 20
	policy := NewPolicy(settings.Values{})
	members := newTestFleet(nodeCount, 0)
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	busy := Witness{RoleWorker, "busy"}
	accusers := []Witness{busy, busy, {RoleWorker, "idle"}}
	var now clustertime.Time
	var changes Changes
	for index := range 200 {
		now = now.Add(policy.Interval)
		accuser := accusers[index%len(accusers)]
		tracker.RecordReport(accuser, now)
		tracker.RecordCongestion(policy, busy, now)
		for alias := ids.NodeAlias(2); alias <= nodeCount; alias++ {
			tracker.RecordReads(policy, accuser, members.Nodes.GetNode(alias), NewSingleRead(1, true), now)
		}
		tracker.RecordReads(policy, accuser, members.Nodes.GetNode(1), NewSingleRead(rangeBytes, false), now)
		changes = tracker.CloseInterval(policy, members, now)
	}
	if len(changes.Unserving) != 1 {
		t.Fatalf("changes are %+v, expected one node that is unserving and unpaid", changes)
	}
}
