package servicescore

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestTimeoutsAtACongestedReporterDoNotOffsetThoseAtAnother(t *testing.T) {
	const nodeCount = 20
	policy := NewPolicy(settings.Values{})
	members := newTestFleet(nodeCount, 0)
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	busy := Reporter{RoleWorker, "busy"}
	failingReporters := []Reporter{busy, busy, {RoleWorker, "idle"}}
	var now clustertime.Time
	var changes Changes
	for index := range 200 {
		now = now.Add(policy.Interval)
		failingReporter := failingReporters[index%len(failingReporters)]
		tracker.RecordReport(failingReporter, now)
		tracker.RecordCongestion(policy, busy, now)
		for alias := ids.NodeAlias(2); alias <= nodeCount; alias++ {
			tracker.RecordReads(policy, failingReporter, members.Nodes.GetNode(alias), NewSingleRead(1, true), now)
		}
		tracker.RecordReads(policy, failingReporter, members.Nodes.GetNode(1), NewSingleRead(rangeBytes, false), now)
		changes = tracker.CloseInterval(policy, members, now)
	}
	if node := members.Nodes.GetNode(1); len(changes.Unserving) != 1 || tracker.getNode(node).hasCommonCause(node) {
		t.Fatalf("changes are %+v, expected one node that is unserving without a common cause", changes)
	}
}

// The reporter reports its congestion only once, because it has too few reads for another estimate.
func TestNewLeaderKeepsTheShortRecoveryOfANodeThatTimesOutUnderCongestion(t *testing.T) {
	const nodeCount = 20
	policy := NewPolicy(settings.Values{})
	reporter := Reporter{RoleWorker, "only"}
	for name, failoverIndex := range map[string]int{"before the first timeout": 0, "after the congestion": 11} {
		members := newTestFleet(nodeCount, 0)
		random := rand.New(rand.NewPCG(1, 2))
		tracker := NewTracker(random, 0)
		now := clustertime.Time(1)
		tracker.RecordReport(reporter, now)
		tracker.RecordCongestion(policy, reporter, now)
		var changes Changes
		for index := 0; index < 30 && len(changes.Unserving) == 0; index++ {
			if index == failoverIndex {
				stored := tracker.DiffCheckpoint(policy, nil)
				tracker = NewTracker(random, now)
				tracker.LoadCheckpoint(stored, members.Nodes, now)
			}
			now = now.Add(policy.Interval)
			tracker.RecordReport(reporter, now)
			for alias := ids.NodeAlias(nodeCount); alias >= 1; alias-- {
				tracker.RecordReads(policy, reporter, members.Nodes.GetNode(alias), NewSingleRead(1, alias != 1), now)
			}
			changes = tracker.CloseInterval(policy, members, now)
		}
		if node := members.Nodes.GetNode(1); !tracker.getNode(node).hasCommonCause(node) {
			t.Errorf("with a failover %s, changes are %+v, expected one node with a common cause", name, changes)
		}
	}
}
