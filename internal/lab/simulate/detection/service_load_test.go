package detection

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// setBehaviors makes the nodes of behaviors misbehave, as long as they are in the map.
func (model *serviceFleet) setBehaviors(behaviors map[ids.NodeAlias]faultynode.Behavior) {
	deliverHonestly := model.deliver
	model.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if behavior, found := behaviors[alias]; found {
			return deliverSelectively(behavior, reporter.Role, byteCount, model.now)
		}
		return deliverHonestly(alias, reporter, byteCount)
	}
}

// Customers read single shares from the node at far more than service.minimum_rate.
func TestServingSmallReadsDoesNotConcealRefusedPieces(t *testing.T) {
	t.Parallel()
	const cheater, honest, readsPerStep = 1, 2, 5000
	nodes := newTestServiceFleet()
	nodes.setBehaviors(map[ids.NodeAlias]faultynode.Behavior{cheater: faultynode.BehaviorAuditOnly})
	gateway := servicescore.Reporter{Role: servicescore.RoleGateway, Name: "first"}
	nodes.readPiece(honest, gateway, rangeBytes)
	nodes.readPiece(cheater, gateway, rangeBytes)
	nodes.runFor(2*nodes.policy.Interval, 0)
	reads := servicescore.Reads{ServedCount: readsPerStep, ServedBytes: readsPerStep * shareBytes}
	for range 15 * time.Minute / nodes.getStep() {
		nodes.runStep()
		node := nodes.members.Nodes.GetNode(cheater)
		nodes.tracker.RecordLoad(nodes.policy, gateway.Role, node, reads.ServedBytes, nodes.now)
		nodes.tracker.RecordReads(nodes.policy, gateway, node, reads, nodes.now)
	}
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias == cheater })
}

// The follow-up challenges of the slow nodes alone would exceed the budget of piece challenges.
func TestUnservingNodesDoNotStarveOtherChallenges(t *testing.T) {
	t.Parallel()
	const nodeCount, slowCount, recovering, lateCheater = 700, 150, 699, 700
	nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, nodeCount)
	behaviors := map[ids.NodeAlias]faultynode.Behavior{recovering: faultynode.BehaviorAuditOnly}
	for alias := range ids.NodeAlias(slowCount) {
		behaviors[alias+1] = faultynode.BehaviorTrickle
		nodes.setFact(alias+1, fleet.Unserving, true)
	}
	nodes.setFact(recovering, fleet.Unserving, true)
	nodes.setBehaviors(behaviors)
	nodes.runFor(10*time.Minute, 0)

	delete(behaviors, recovering)
	nodes.runFor(30*time.Minute, 0)
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= slowCount })

	behaviors[lateCheater] = faultynode.BehaviorAuditOnly
	nodes.runFor(11*time.Hour, 0)
	nodes.requireUnserving(
		t, func(node *fleet.Node) bool { return node.Alias <= slowCount || node.Alias == lateCheater },
	)
}

// runWithOverload fills the link of alias for duration.
func (model *serviceFleet) runWithOverload(alias ids.NodeAlias, duration time.Duration) {
	for range duration / model.getStep() {
		model.runFor(model.getStep(), 1)
		reporter := model.reporters[model.random.IntN(len(model.reporters))]
		model.reportOverload(alias, reporter.Reporter, slowestBytesPerSecond)
	}
}

func TestTwoOutagesDoNotMakeALoadedNodeUnserving(t *testing.T) {
	t.Parallel()
	const honest = 2
	offlineTimeout := settings.NodeOfflineTimeout.Get(settings.Values{})
	for _, outageDuration := range []time.Duration{70 * time.Second, 5 * time.Minute} {
		for offset := time.Duration(0); offset < 5*time.Minute; offset += 23 * time.Second {
			nodes := newTestServiceFleet()
			nodes.runWithOverload(honest, time.Minute+offset)
			for range 2 {
				endOutage := nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool {
					return alias == honest
				})
				nodes.runFor(offlineTimeout, 20)
				nodes.setFact(honest, fleet.Offline, true)
				nodes.runFor(outageDuration-offlineTimeout, 1)
				nodes.setFact(honest, fleet.Offline, false)
				endOutage()
				nodes.runWithOverload(honest, time.Minute)
			}
			if nodes.unservingCount > 0 {
				t.Fatalf("outages of %s at offset %s caused %d verdicts, expected 0",
					outageDuration, offset, nodes.unservingCount)
			}
		}
	}
}

func TestOutagesDoNotExemptExtendedChallenges(t *testing.T) {
	t.Parallel()
	const cheater = 1
	nodes := newTestServiceFleet()
	nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, byteCount uint64) bool {
		return alias == cheater && byteCount > shareBytes
	})
	for startTime := nodes.now; nodes.now.Sub(startTime) < stallDetectionLimit; {
		nodes.runWithOverload(cheater, 30*time.Second)
		nodes.setFact(cheater, fleet.Offline, true)
		nodes.runWithOverload(cheater, nodes.policy.Interval)
		nodes.setFact(cheater, fleet.Offline, false)
	}
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias == cheater })
}
