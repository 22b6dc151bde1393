package detection

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

var firstGateway = servicescore.Reporter{Role: servicescore.RoleGateway, Name: "first"}

func isNoNode(*fleet.Node) bool { return false }

// stallReads makes the reads that isStalled selects time out, until the result is called.
func (model *serviceFleet) stallReads(
	isStalled func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) bool,
) (endFault func()) {
	previous := model.deliver
	model.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if isStalled(alias, reporter, byteCount) {
			return delivery{}
		}
		return previous(alias, reporter, byteCount)
	}
	return func() { model.deliver = previous }
}

func TestLoadDoesNotExemptANodeThatServesNoOtherPiece(t *testing.T) {
	t.Parallel()
	const cheater, bytesPerStep = 1, 1 << 20
	for name, readBytes := range map[string]uint64{"small object": shareBytes, "large object": rangeBytes} {
		t.Run(name, func(t *testing.T) {
			nodes := newTestServiceFleet()
			nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, byteCount uint64) bool {
				return alias == cheater && byteCount > shareBytes
			})
			load := servicescore.Reads{ServedCount: bytesPerStep / readBytes, ServedBytes: bytesPerStep}
			for startTime := nodes.now; nodes.now.Sub(startTime) < time.Hour; nodes.runFor(nodes.getStep(), 5) {
				node := nodes.members.Nodes.GetNode(cheater)
				nodes.tracker.RecordLoad(nodes.policy, firstGateway.Role, node, bytesPerStep, nodes.now)
				nodes.tracker.RecordReads(nodes.policy, firstGateway, node, load, nodes.now)
				elapsed := nodes.now.Sub(startTime)
				if elapsed > 6*time.Minute && !node.Facts.IsPayDeferred() {
					t.Fatalf("facts are %b after %s, expected an unserving node with deferred pay", node.Facts, elapsed)
				}
			}
		})
	}
}

func TestMajorityThatServesOnlyTheCoordinatorsLosesOnlyHealth(t *testing.T) {
	t.Parallel()
	const stalledCount = 70
	nodes := newTestServiceFleet()
	endFault := nodes.stallReads(func(alias ids.NodeAlias, reporter servicescore.Reporter, _ uint64) bool {
		return alias <= stalledCount && reporter.Name != coordinatorName
	})
	nodes.runUntilUnserving(t, stalledCount, 15*time.Minute)
	endFault()
	nodes.runUntilUnserving(t, 0, 5*time.Minute)
}

func TestRestartsDoNotConfirmOneWorkersBrokenRoute(t *testing.T) {
	t.Parallel()
	unrouted := servicescore.Reporter{Role: servicescore.RoleWorker, Name: "first"}
	nodes := newTestServiceFleet()
	nodes.stallReads(func(alias ids.NodeAlias, reporter servicescore.Reporter, _ uint64) bool {
		return alias == 1 && reporter == unrouted
	})
	stopNode := func(duration time.Duration) {
		startNode := nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool {
			return alias == 1
		})
		nodes.runFor(duration, 20)
		startNode()
	}
	for range 5 {
		nodes.runFor(20*time.Minute, 20)
		stopNode(30 * time.Second)
	}
	if nodes.unservingCount > 0 {
		t.Fatalf("the node became unserving %d times, expected 0", nodes.unservingCount)
	}
	stopNode(5 * time.Minute)
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias == 1 })
	nodes.runFor(5*time.Minute, 20)
	nodes.requireUnserving(t, isNoNode)
}

func TestRegionOfAFullFleetRecoversInMinutes(t *testing.T) {
	t.Parallel()
	const nodeCount, stalledCount = 20_000, 3000
	nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, nodeCount)
	nodes.runFor(time.Minute, 0)
	endFault := nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool {
		return alias <= stalledCount
	})
	nodes.runFor(12*time.Minute, 200)
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= stalledCount })
	endFault()
	nodes.runFor(5*time.Minute, 0)
	nodes.requireUnserving(t, isNoNode)
}
