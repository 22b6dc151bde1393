package detection

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// stallDetectionLimit is the time within which a node that fails a real read must lose its health.
const stallDetectionLimit = 15 * time.Minute

var errStalledNodeHealthy = errors.New("a node that stalls reads is healthy")

// The nodes' behavior equals that of a broken route of the role, for which no node may lose health or pay.
func TestMajorityThatStallsOneRoleKeepsHealthAndPay(t *testing.T) {
	t.Parallel()
	const stalledCount = 70
	for _, role := range []servicescore.Role{servicescore.RoleWorker, servicescore.RoleGateway} {
		t.Run(role.String(), func(t *testing.T) {
			nodes := newTestServiceFleet()
			nodes.stallReads(func(alias ids.NodeAlias, reporter servicescore.Reporter, _ uint64) bool {
				return alias <= stalledCount && reporter.Role == role && reporter.Name != coordinatorName
			})
			nodes.runFor(stallDetectionLimit, 20)
			for node := range nodes.members.Nodes.AllNodes() {
				if !node.Facts.IsHealthy() || !node.Facts.IsPaid() {
					t.Errorf("node %d has the facts %b, expected a healthy and paid node", node.Alias, node.Facts)
				}
			}
		})
	}
}

// detectUnreadStall returns nil if a node that nobody reads loses its health within stallDetectionLimit
// of stalling the reads of over maxServedBytes.
func detectUnreadStall(nodes *serviceFleet, maxServedBytes uint64) error {
	const stalledAlias = 1
	const routineDetectionLimit = 12 * time.Hour
	nodes.runFor(time.Minute, 0)
	// Served reads just before the fault postpone the challenges.
	for _, reporter := range nodes.reporters {
		nodes.readPiece(stalledAlias, reporter.Reporter, rangeBytes)
	}
	nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, byteCount uint64) bool {
		return alias == stalledAlias && byteCount > maxServedBytes
	})
	startTime := nodes.now
	for nodes.members.Nodes.GetFacts(stalledAlias).IsHealthy() {
		if nodes.now.Sub(startTime) > routineDetectionLimit {
			return fmt.Errorf("no routine challenge detected the node within %s", routineDetectionLimit)
		}
		nodes.runStep()
	}
	if elapsed := nodes.now.Sub(startTime); elapsed > stallDetectionLimit {
		return fmt.Errorf("%w for %s, expected at most %s", errStalledNodeHealthy, elapsed, stallDetectionLimit)
	}
	return nil
}

func TestUnreadNodeThatStallsLargeReadsLosesHealthInMinutes(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{serviceTestNodeCount, 4000} {
		nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, nodeCount)
		testcheck.RequireNoError(t, detectUnreadStall(nodes, shareBytes))
	}
}

func TestUnreadNodeThatStallsOnlyWholePiecesLosesHealthInMinutes(t *testing.T) {
	t.Parallel()
	testcheck.RequireNoError(t, detectUnreadStall(newTestServiceFleet(), rangeBytes))
}

// The range challenges alone use up the budget, as those of 5,000 nodes do by default.
func TestOneOfManyUnreadNodesThatStallsOnlyWholePiecesLosesHealthInMinutes(t *testing.T) {
	t.Parallel()
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "known-4", ExpectedError: errStalledNodeHealthy}, func() error {
		nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, 500)
		nodes.policy.ChallengeBytesPerSecond /= 10
		return detectUnreadStall(nodes, rangeBytes)
	})
}

// The node's owner keeps it loaded. It delays every other read beyond its deadline, but within the timeout
// of an extended challenge.
func TestLoadedNodeThatDelaysEveryRangeByAMinuteLosesHealth(t *testing.T) {
	t.Parallel()
	const cheater, bytesPerStep = 1, 1 << 20
	nodes := newTestServiceFleet()
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		answer := deliverHonestly(alias, reporter, byteCount)
		if alias == cheater && byteCount > shareBytes {
			answer.delay = nodes.policy.GetExtendedTimeout() - time.Second
		}
		return answer
	}
	for range stallDetectionLimit / nodes.getStep() {
		node := nodes.members.Nodes.GetNode(cheater)
		nodes.tracker.RecordLoad(nodes.policy, servicescore.RoleGateway, node, bytesPerStep, nodes.now)
		nodes.runFor(nodes.getStep(), 20)
	}
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "service-2", ExpectedError: errStalledNodeHealthy}, func() error {
		if nodes.members.Nodes.GetFacts(cheater).IsHealthy() {
			return fmt.Errorf("%w after %s", errStalledNodeHealthy, stallDetectionLimit)
		}
		return nil
	})
}

// A sample of reputation.SampleSize cannot separate the two losses. A higher limit helps one node and harms the other.
func TestSampleSeparatesLossesNearItsLimit(t *testing.T) {
	t.Parallel()
	const trialCount = 100
	model, _ := newTestModel()
	limit := reputation.NewPolicy(settings.Values{}).MaxUnprovenCount
	bug := testcheck.KnownBug{Name: "known-35", ExpectedError: errors.New("some verdicts are wrong")}
	for lossPercent, isDisqualified := range map[float64]bool{0.39: false, 1: true} {
		testcheck.ExpectFailure(t, bug, func() error {
			random := rand.New(rand.NewPCG(1, 2))
			for trial := range trialCount {
				if model.runVerdictTrial(verdictCase{360_000, lossPercent, true}, limit, random) != isDisqualified {
					return fmt.Errorf("trial %d with a loss of %g%%: %w", trial, lossPercent, bug.ExpectedError)
				}
			}
			return nil
		})
	}
}
