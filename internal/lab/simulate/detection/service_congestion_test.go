package detection

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// runWithCongestedReporters has each of congested report a full downlink in every interval.
func (model *serviceFleet) runWithCongestedReporters(duration time.Duration, congested []*modelReporter) {
	for range duration / model.policy.Interval {
		for _, reporter := range congested {
			model.tracker.RecordCongestion(model.policy, reporter.Reporter, model.now)
		}
		model.runFor(model.policy.Interval, 5)
	}
}

// On a full downlink, about 3% of a reporter's connections are stalled, each for a minute on average.
func TestStalledConnectionsOfCongestedReportersMakeNoNodeUnserving(t *testing.T) {
	t.Parallel()
	const stallProbability, resumeProbability = 0.005, 0.16
	type connection struct {
		alias    ids.NodeAlias
		reporter servicescore.Reporter
	}
	random := rand.New(rand.NewPCG(3, 4))
	nodes := newTestServiceFleet()
	isStalled := map[connection]bool{}
	endCongestion := nodes.stallReads(func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) bool {
		// A third of the whole pieces miss the minimum rate.
		return isStalled[connection{alias, reporter}] || byteCount > rangeBytes && random.IntN(3) == 0
	})
	for range 2 * time.Hour / nodes.policy.Interval {
		for node := range nodes.members.Nodes.AllNodes() {
			for _, reporter := range nodes.reporters {
				key := connection{node.Alias, reporter.Reporter}
				draw := random.Float64()
				isStalled[key] = draw < stallProbability || isStalled[key] && draw < 1-resumeProbability
			}
		}
		nodes.runWithCongestedReporters(nodes.policy.Interval, nodes.reporters)
	}
	endCongestion()
	nodes.runFor(time.Hour, 0)
	if nodes.unservingCount > 0 {
		t.Errorf("honest nodes got %d verdicts, expected 0", nodes.unservingCount)
	}
}

func TestNodeThatStallsHalfOfTheReadsOfCongestedReportersIsFound(t *testing.T) {
	t.Parallel()
	const cheater = 1
	random := rand.New(rand.NewPCG(3, 4))
	nodes := newTestServiceFleet()
	nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, byteCount uint64) bool {
		return alias == cheater && byteCount > shareBytes && random.IntN(2) == 0
	})
	nodes.runWithCongestedReporters(20*time.Minute, nodes.reporters)
	if nodes.unservingCount == 0 {
		t.Error("there is no verdict after 20 minutes, expected one")
	}
}

func TestCongestionKeepsNoFailingNodeHealthyOrPaid(t *testing.T) {
	t.Parallel()
	const cheater = 1
	for name, test := range map[string]struct {
		answer         delivery
		congestedCount int
	}{
		"stalls congested reporters":  {delivery{}, 4},
		"stalls an idle gateway too":  {delivery{}, 3},
		"refuses congested reporters": {delivery{isRefused: true}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newTestServiceFleet()
			deliverHonestly := nodes.deliver
			nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
				if alias == cheater && byteCount > shareBytes {
					return test.answer
				}
				return deliverHonestly(alias, reporter, byteCount)
			}
			nodes.runWithCongestedReporters(stallDetectionLimit, nodes.reporters[:test.congestedCount])
			if facts := nodes.members.Nodes.GetFacts(cheater); !facts.IsPayDeferred() {
				t.Fatalf("facts are %b, expected an unserving node with deferred pay", facts)
			}
			nodes.runFor(5*time.Minute, 5)
			if facts := nodes.members.Nodes.GetFacts(cheater); facts.IsPaid() {
				t.Fatalf("facts are %b after the congestion, expected an unpaid node", facts)
			}
		})
	}
}

// Without real reads the gateway reports no congestion, so its own challenges must not fill its downlink.
func TestChallengesDoNotFillTheDownlinkOfAnIdleGateway(t *testing.T) {
	t.Parallel()
	const downlinkBytesPerSecond = 250_000
	nodes := newTestServiceFleet()
	nodes.reporters = nodes.reporters[:2]
	gateway := nodes.reporters[1]
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if reporter != gateway.Reporter {
			return deliverHonestly(alias, reporter, byteCount)
		}
		return delivery{bytesPerSecond: downlinkBytesPerSecond / float64(1+len(gateway.challenges))}
	}
	nodes.runFor(time.Hour, 0)
	if nodes.unservingCount > 0 {
		t.Fatalf("honest nodes got %d verdicts, expected 0", nodes.unservingCount)
	}
}

func TestOneCongestedGatewayDoesNotDelayTheEndOfPay(t *testing.T) {
	t.Parallel()
	const cheater = 1
	const payLimit = 6 * time.Minute // This is twice the time without congestion.
	nodes := newTestServiceFleet()
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		answer := deliverHonestly(alias, reporter, byteCount)
		if alias == cheater && reporter.Role == servicescore.RoleGateway {
			answer.delay = time.Hour
		}
		return answer
	}
	nodes.readPiece(cheater, firstGateway, rangeBytes)
	for range payLimit / nodes.policy.Interval {
		nodes.tracker.RecordCongestion(nodes.policy, firstGateway, nodes.now)
		nodes.runFor(nodes.policy.Interval, 0)
	}
	if facts := nodes.members.Nodes.GetFacts(cheater); !facts.IsPayDeferred() {
		t.Fatalf("facts are %b after %s, expected deferred pay", facts, payLimit)
	}
}
