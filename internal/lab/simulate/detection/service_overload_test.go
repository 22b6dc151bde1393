package detection

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// replaceLeader continues with a new tracker, from the checkpoint of the current one.
func (model *serviceFleet) replaceLeader() {
	checkpoint := model.tracker.DiffCheckpoint(model.policy, &auditpb.ServiceCheckpoint{})
	model.tracker = servicescore.NewTracker(model.random, model.now)
	model.tracker.LoadCheckpoint(checkpoint, model.members.Nodes, model.now)
}

// runWithLoadedStalls keeps the nodes up to lastAlias loaded, and has them serve their challenges and no real read.
// It returns the fraction of the time for which the first is healthy.
func (model *serviceFleet) runWithLoadedStalls(t *testing.T, lastAlias ids.NodeAlias, duration time.Duration) float64 {
	const loadBytes = 1 << 20
	stepCount := int(duration / model.getStep())
	healthyCount := 0
	for range stepCount {
		model.runStep()
		for alias := ids.NodeAlias(1); alias <= lastAlias; alias++ {
			node := model.members.Nodes.GetNode(alias)
			model.tracker.RecordLoad(model.policy, firstGateway.Role, node, loadBytes, model.now)
			model.tracker.RecordReads(model.policy, firstGateway, node, servicescore.NewSingleRead(rangeBytes, false), model.now)
		}
		facts := model.members.Nodes.GetFacts(1)
		if !facts.IsPaid() {
			t.Fatalf("facts are %b at %s, expected a paid node", facts, model.now.Sub(0))
		}
		if facts.IsHealthy() {
			healthyCount++
		}
	}
	return float64(healthyCount) / float64(stepCount)
}

func TestLoadExemptsUnservedReadsOnlyForHalfADay(t *testing.T) {
	t.Parallel()
	nodes := newTestServiceFleet()
	for hour := range 14 {
		healthyFraction := nodes.runWithLoadedStalls(t, 1, time.Hour)
		if hour < 11 && healthyFraction < 1 || hour == 13 && healthyFraction > 0 {
			t.Fatalf("the node is healthy for %.2f of hour %d, expected a verdict after 12 hours", healthyFraction, hour)
		}
		nodes.replaceLeader()
	}
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias == 1 })
	nodes.runUntilUnserving(t, 0, 65*time.Minute)
	if healthyFraction := nodes.runWithLoadedStalls(t, 1, time.Hour); healthyFraction > 0.2 {
		t.Errorf("the node is healthy for %.2f of the hour after its recovery, expected at most 0.2", healthyFraction)
	}
}

func TestLastingOverloadOfManyNodesCausesNoVerdict(t *testing.T) {
	t.Parallel()
	nodes := newTestServiceFleet()
	nodes.runWithLoadedStalls(t, serviceTestNodeCount/6, 14*time.Hour)
	if nodes.unservingCount > 0 {
		t.Errorf("nodes got %d verdicts, expected 0", nodes.unservingCount)
	}
}
