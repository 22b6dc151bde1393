package detection

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// runWithCongestedWitnesses has each of congested report a full downlink in every interval.
func (model *serviceFleet) runWithCongestedWitnesses(duration time.Duration, congested []*modelWitness) {
	for range duration / model.policy.Interval {
		for _, witness := range congested {
			model.tracker.RecordCongestion(model.policy, witness.Witness, model.now)
		}
		model.runFor(model.policy.Interval, 5)
	}
}

// On a full downlink, about 3% of a witness's connections are stalled, each for a minute on average.
func TestStalledConnectionsOfCongestedWitnessesMakeNoNodeUnserving(t *testing.T) {
	t.Parallel()
	const stallProbability, resumeProbability = 0.005, 0.16
	type connection struct {
		alias   ids.NodeAlias
		witness servicescore.Witness
	}
	random := rand.New(rand.NewPCG(3, 4))
	nodes := newTestServiceFleet()
	isStalled := map[connection]bool{}
	endCongestion := nodes.stallReads(func(alias ids.NodeAlias, witness servicescore.Witness, byteCount uint64) bool {
		// A third of the whole pieces miss the minimum rate.
		return isStalled[connection{alias, witness}] || byteCount > rangeBytes && random.IntN(3) == 0
	})
	for range 2 * time.Hour / nodes.policy.Interval {
		for node := range nodes.members.Nodes.AllNodes() {
			for _, witness := range nodes.witnesses {
				key := connection{node.Alias, witness.Witness}
				draw := random.Float64()
				isStalled[key] = draw < stallProbability || isStalled[key] && draw < 1-resumeProbability
			}
		}
		nodes.runWithCongestedWitnesses(nodes.policy.Interval, nodes.witnesses)
	}
	endCongestion()
	nodes.runFor(time.Hour, 0)
	if nodes.unservingCount > 0 {
		t.Errorf("honest nodes got %d verdicts, expected 0", nodes.unservingCount)
	}
}

func TestNodeThatStallsHalfOfTheReadsOfCongestedWitnessesIsFound(t *testing.T) {
	t.Parallel()
	const cheater = 1
	random := rand.New(rand.NewPCG(3, 4))
	nodes := newTestServiceFleet()
	nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Witness, byteCount uint64) bool {
		return alias == cheater && byteCount > shareBytes && random.IntN(2) == 0
	})
	nodes.runWithCongestedWitnesses(20*time.Minute, nodes.witnesses)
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
		"stalls congested witnesses":  {delivery{}, 4},
		"stalls an idle gateway too":  {delivery{}, 3},
		"refuses congested witnesses": {delivery{isRefused: true}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newTestServiceFleet()
			deliverHonestly := nodes.deliver
			nodes.deliver = func(alias ids.NodeAlias, witness servicescore.Witness, byteCount uint64) delivery {
				if alias == cheater && byteCount > shareBytes {
					return test.answer
				}
				return deliverHonestly(alias, witness, byteCount)
			}
			nodes.runWithCongestedWitnesses(stallDetectionLimit, nodes.witnesses[:test.congestedCount])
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
	nodes.witnesses = nodes.witnesses[:2]
	gateway := nodes.witnesses[1]
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, witness servicescore.Witness, byteCount uint64) delivery {
		if witness != gateway.Witness {
			return deliverHonestly(alias, witness, byteCount)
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
	nodes.deliver = func(alias ids.NodeAlias, witness servicescore.Witness, byteCount uint64) delivery {
		answer := deliverHonestly(alias, witness, byteCount)
		if alias == cheater && witness.Role == servicescore.RoleGateway {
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
