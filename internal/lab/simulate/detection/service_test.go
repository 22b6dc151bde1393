package detection

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const serviceTestNodeCount = 84

func newTestServiceFleet() *serviceFleet { return newSeededServiceFleet(1) }

func newSeededServiceFleet(seed uint64) *serviceFleet {
	nodes := newServiceFleet(rand.New(rand.NewPCG(seed, 2)), settings.Values{}, serviceTestNodeCount)
	nodes.runFor(time.Minute, 0)
	return nodes
}

// runFor has each reporter read readsPerStep ranges from random nodes in every step.
func (model *serviceFleet) runFor(duration time.Duration, readsPerStep int) {
	for range duration / model.getStep() {
		model.runStep()
		for index := range readsPerStep * len(model.reporters) {
			model.readPiece(model.drawAlias(), model.reporters[index%len(model.reporters)].Reporter, rangeBytes)
		}
	}
}

func (model *serviceFleet) requireUnserving(t *testing.T, isExpected func(*fleet.Node) bool) {
	t.Helper()
	for node := range model.members.Nodes.AllNodes() {
		if actual := node.Facts.HasAny(fleet.Unserving); actual != isExpected(node) {
			t.Fatalf("unserving is %t for node %d, expected %t", actual, node.Alias, !actual)
		}
	}
}

func TestSelectiveNodesAreFoundWithinTheTargets(t *testing.T) {
	t.Parallel()
	for _, behavior := range faultynode.SelectiveBehaviors {
		for hasFailedRead, limit := range map[bool]time.Duration{true: 15 * time.Minute, false: 12 * time.Hour} {
			cheater := ServiceCheater{Behavior: behavior, HasFailedRead: hasFailedRead}
			seconds := (&Model{}).MeasureServiceDetection(cheater, 5, rand.New(rand.NewPCG(1, 2)))
			if seconds.P99 > limit.Seconds() {
				t.Errorf("%+v was unserving after %+v seconds, expected at most %s", cheater, seconds, limit)
			}
		}
	}
}

func TestManySelectiveNodesAreFoundAndRecover(t *testing.T) {
	t.Parallel()
	checkManySelectiveNodes(t, 1, 13*time.Minute)
}

// The last intermittent node takes 10 to 14 minutes, so the limit for any seed is the target of 15.
func TestManySelectiveNodesAreFoundAndRecoverWithOtherSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(2); seed <= 4; seed++ {
		checkManySelectiveNodes(t, seed, 15*time.Minute)
	}
}

func checkManySelectiveNodes(t *testing.T, seed uint64, detectionLimit time.Duration) {
	for _, behavior := range faultynode.SelectiveBehaviors {
		for name, test := range map[string]struct {
			isCheater    func(*fleet.Node) bool
			offlineCount ids.NodeAlias
		}{
			"half of the online nodes": {func(node *fleet.Node) bool { return node.Alias <= 29 }, 26},
			"three of seven regions":   {func(node *fleet.Node) bool { return node.Region < 3 }, 0},
		} {
			t.Run(fmt.Sprintf("%s in %s with seed %d", behavior, name, seed), func(t *testing.T) {
				nodes := newSeededServiceFleet(seed)
				for offset := range test.offlineCount {
					nodes.setFact(serviceTestNodeCount-offset, fleet.Offline, true)
				}
				deliverHonestly := nodes.deliver
				nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
					if test.isCheater(nodes.members.Nodes.GetNode(alias)) {
						return deliverSelectively(behavior, reporter.Role, byteCount, nodes.now)
					}
					return deliverHonestly(alias, reporter, byteCount)
				}
				// A single range at the trickle's rate arrives in time, so only a routine challenge finds it.
				if behavior == faultynode.BehaviorTrickle {
					nodes.runFor(12*time.Hour, 0)
				} else {
					nodes.runFor(detectionLimit, 1)
				}
				nodes.requireUnserving(t, test.isCheater)
				nodes.deliver = deliverHonestly
				nodes.runFor(30*time.Minute, 0)
				nodes.requireUnserving(t, func(*fleet.Node) bool { return false })
			})
		}
	}
}

func TestFaultOfAReporterMakesNoNodeUnserving(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for name, test := range map[string]struct {
		fails              func(node *fleet.Node, reporterName string) bool
		expectedFaultCount int
	}{
		"one reaches no node": {func(_ *fleet.Node, name string) bool { return name == "first" }, 1},
		"one lacks two regions": {func(node *fleet.Node, name string) bool {
			return name == "first" && node.Region < 2
		}, 1},
		"one lacks a single node": {func(node *fleet.Node, name string) bool {
			return name == "first" && node.Alias == 1
		}, 0},
		"all reach a tenth":  {func(node *fleet.Node, _ string) bool { return node.Alias%10 != 0 }, 2},
		"all lose a quarter": {func(*fleet.Node, string) bool { return random.IntN(4) == 0 }, 2},
	} {
		for _, role := range []servicescore.Role{servicescore.RoleWorker, servicescore.RoleGateway} {
			t.Run(role.String()+"s of which "+name, func(t *testing.T) {
				for _, readsPerStep := range []int{0, 1, 20} {
					nodes := newTestServiceFleet()
					deliverHonestly := nodes.deliver
					nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
						isAffected := reporter.Role == role && reporter.Name != coordinatorName
						if isAffected && test.fails(nodes.members.Nodes.GetNode(alias), reporter.Name) {
							return delivery{}
						}
						return deliverHonestly(alias, reporter, byteCount)
					}
					nodes.runFor(2*time.Hour, readsPerStep)
					faults := nodes.tracker.ListReporterFaults(nodes.policy)
					if nodes.unservingCount > 0 || readsPerStep == 20 && len(faults) != test.expectedFaultCount {
						t.Errorf(
							"with %d reads per step, %d nodes became unserving and the faults are %v, expected 0 and %d",
							readsPerStep, nodes.unservingCount, faults, test.expectedFaultCount,
						)
					}
					nodes.deliver = deliverHonestly
					nodes.runFor(5*time.Minute, readsPerStep)
					if faults := nodes.tracker.ListReporterFaults(nodes.policy); len(faults) > 0 {
						t.Errorf("faults are %v after the route has returned, expected none", faults)
					}
				}
			})
		}
	}
}

func TestHonestSlowNodesNeverBecomeUnserving(t *testing.T) {
	t.Parallel()
	result := (&Model{}).SimulateHonestService(40, 4*population.Day, rand.New(rand.NewPCG(1, 2)))
	if result.UnservingCount > 0 || result.Overloads < 100 || result.Outages < 50 {
		t.Fatalf("result is %+v, expected overloads, outages and no unserving node", result)
	}
}

// The node tells challenges from real reads by their size, and is read once in 5 minutes.
func TestServingEveryChallengeDoesNotConcealUnservedReads(t *testing.T) {
	t.Parallel()
	const cheater, readCount = 1, 288
	nodes := newTestServiceFleet()
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if alias == cheater && byteCount == rangeBytes {
			return delivery{}
		}
		return deliverHonestly(alias, reporter, byteCount)
	}
	healthyCount := 0
	for index := range readCount {
		worker := servicescore.Reporter{Role: servicescore.RoleWorker, Name: []string{"first", "second"}[index%2]}
		nodes.readPiece(cheater, worker, rangeBytes)
		nodes.runFor(5*time.Minute, 0)
		if nodes.members.Nodes.GetFacts(cheater).IsHealthy() {
			healthyCount++
		}
	}
	t.Logf("the node was healthy after %d of %d reads", healthyCount, readCount)
	if healthyCount > readCount/3 {
		t.Fatalf("the node was healthy after %d of %d reads, expected at most a third", healthyCount, readCount)
	}
}
