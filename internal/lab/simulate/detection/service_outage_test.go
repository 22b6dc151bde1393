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

// runUntilUnserving returns the time after which exactly expectedCount nodes are unserving.
func (model *serviceFleet) runUntilUnserving(t *testing.T, expectedCount int, limit time.Duration) time.Duration {
	t.Helper()
	for startTime := model.now; ; model.runFor(model.policy.Interval, 0) {
		unservingCount := 0
		for node := range model.members.Nodes.AllNodes() {
			if !node.Facts.IsPaid() {
				t.Fatalf("node %d has the facts %b, expected it to be paid", node.Alias, node.Facts)
			}
			if node.Facts.HasAny(fleet.Unserving) {
				unservingCount++
			}
		}
		elapsed := model.now.Sub(startTime)
		if unservingCount == expectedCount {
			return elapsed
		}
		if elapsed > limit {
			t.Fatalf("%d nodes are unserving after %s, expected %d", unservingCount, elapsed, expectedCount)
		}
	}
}

func TestHealthFollowsAnOutageOfMostNodesOfAFullFleet(t *testing.T) {
	t.Parallel()
	const nodeCount, stalledCount = 20_000, 14_000
	nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, nodeCount)
	nodes.runFor(time.Minute, 0)
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if alias <= stalledCount {
			return delivery{}
		}
		return deliverHonestly(alias, reporter, byteCount)
	}
	detectionTime := nodes.runUntilUnserving(t, stalledCount, 30*time.Minute)
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= stalledCount })
	nodes.deliver = deliverHonestly
	recoveryTime := nodes.runUntilUnserving(t, 0, 15*time.Minute)
	t.Logf("the last node was unserving after %s, and healthy %s after the outage", detectionTime, recoveryTime)
}

// runWithCongestion loses reads at random, as a saturated link does that all readers and the coordinators share.
func (model *serviceFleet) runWithCongestion(random *rand.Rand, duration time.Duration, lostFraction float64) {
	deliverHonestly := model.deliver
	model.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if random.Float64() < lostFraction {
			return delivery{}
		}
		return deliverHonestly(alias, reporter, byteCount)
	}
	model.runFor(duration, 20)
	model.deliver = deliverHonestly
}

func TestCongestionOfTheClustersOwnLinkMakesNoNodeUnserving(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for _, lostFraction := range []float64{0.25, 0.5, 0.75} {
		nodes := newTestServiceFleet()
		nodes.runWithCongestion(random, 2*time.Hour, lostFraction)
		if nodes.unservingCount > 0 {
			t.Errorf("with %v of the reads lost, %d nodes became unserving, expected 0",
				lostFraction, nodes.unservingCount)
		}
	}
}

// Unserving nodes cause repair, which would prolong the congestion.
func TestNodesRecoverFromAnOutageOfTheClustersOwnLinkWhileItIsCongested(t *testing.T) {
	t.Parallel()
	const nodeCount = 2000
	for _, lostFraction := range []float64{0.25, 0.5} {
		random := rand.New(rand.NewPCG(3, 4))
		nodes := newServiceFleet(random, settings.Values{}, nodeCount)
		nodes.runFor(time.Minute, 0)
		nodes.runWithCongestion(random, 20*time.Minute, 1)
		nodes.requireUnserving(t, func(*fleet.Node) bool { return true })
		nodes.runWithCongestion(random, 15*time.Minute, lostFraction)
		nodes.requireUnserving(t, func(*fleet.Node) bool { return false })
	}
}

func TestMajorityThatAnswersOnlySharesLosesHealth(t *testing.T) {
	t.Parallel()
	nodes := newTestServiceFleet()
	isCheater := func(node *fleet.Node) bool { return node.Alias%5 != 0 }
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if isCheater(nodes.members.Nodes.GetNode(alias)) && byteCount > shareBytes {
			return delivery{}
		}
		return deliverHonestly(alias, reporter, byteCount)
	}
	nodes.runFor(15*time.Minute, 20)
	nodes.requireUnserving(t, isCheater)
}
