package detection

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// failAuditsUpTo gives each node up to lastAlias an unanswered challenge of one share at both roles.
func (model *serviceFleet) failAuditsUpTo(lastAlias ids.NodeAlias) {
	endOutage := model.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool { return alias <= lastAlias })
	defer endOutage()
	for alias := range lastAlias {
		for _, reporter := range model.reporters {
			model.readPiece(alias+1, reporter.Reporter, shareBytes)
		}
	}
}

// The limits are those of nodes in different subnets: 14 failing intervals, and half an hour for nodes that trickle together.
func TestNodesOfOneSubnetDoNotDelayTheirVerdicts(t *testing.T) {
	t.Parallel()
	const lastCheater, minDuration = 12, 130 * time.Second
	for name, test := range map[string]struct {
		answer      delivery
		maxDuration time.Duration
	}{
		"stall":   {delivery{}, 3 * time.Minute},
		"refuse":  {delivery{isRefused: true}, 3 * time.Minute},
		"trickle": {delivery{bytesPerSecond: trickleBytesPerSecond}, 30 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newFleetWithSharedSubnet(1, lastCheater)
			nodes.runFor(time.Minute, 0)
			nodes.failAuditsUpTo(lastCheater)
			deliverHonestly := nodes.deliver
			nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
				if alias <= lastCheater && byteCount != shareBytes {
					return test.answer
				}
				return deliverHonestly(alias, reporter, byteCount)
			}
			nodes.runFor(minDuration, 0)
			nodes.requireUnserving(t, isNoNode)
			nodes.runFor(test.maxDuration-minDuration, 0)
			nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= lastCheater })
		})
	}
}

// The outage causes concurrent rounds, and the line carries only one challenge at service.minimum_rate.
func TestConcurrentRoundsEndWithTheOutageOfASlowLine(t *testing.T) {
	t.Parallel()
	const lastAlias = 10
	for trial := range uint64(20) {
		nodes := newFleetWithSharedSubnet(trial, lastAlias)
		nodes.runFor(time.Minute, 0)
		nodes.failAuditsUpTo(lastAlias)
		endOutage := nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool { return alias <= lastAlias })
		nodes.runFor(80*time.Second, 0)
		endOutage()
		line := sharedLine{lastAlias, 110_000, map[lineTransferKey]*lineTransfer{}}
		for range time.Hour / nodes.getStep() {
			line.runStep(nodes)
		}
		if nodes.unservingCount > 0 {
			t.Errorf("trial %d: %v", trial, errUnserving)
		}
	}
}

// The spare challenges of the other nodes keep the line busy, so the follow-up challenges of a single node would miss their deadlines.
func TestSpareChallengesOfASubnetDoNotMakeItsOnlyFailedNodeUnserving(t *testing.T) {
	t.Parallel()
	const lastAlias = 16
	for trial := range uint64(20) {
		nodes := newFleetWithSharedSubnet(trial, lastAlias)
		line := sharedLine{lastAlias, 80_000, map[lineTransferKey]*lineTransfer{}}
		for range 16 {
			nodes.failAuditsUpTo(1)
			for range 15 * time.Minute / nodes.getStep() {
				line.runStep(nodes)
			}
		}
		if nodes.unservingCount > 0 {
			t.Errorf("trial %d: %v", trial, errUnserving)
		}
	}
}

// Each challenge that a stalling node fails alone starts a concurrent round.
func TestStallingNodesDoNotMakeTheirNeighboursOnASlowLineUnserving(t *testing.T) {
	t.Parallel()
	const lastHonest, lastStalling = 8, 12
	for trial := range uint64(20) {
		nodes := newFleetWithSharedSubnet(trial, lastStalling)
		line := sharedLine{lastHonest, 110_000, map[lineTransferKey]*lineTransfer{}}
		nodes.runFor(time.Minute, 0)
		nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool {
			return alias > lastHonest && alias <= lastStalling
		})
		nodes.failAuditsUpTo(lastStalling)
		for range 30 * time.Minute / nodes.getStep() {
			line.runStep(nodes)
		}
		if nodes.unservingCount != lastStalling-lastHonest {
			t.Errorf("trial %d has %d verdicts, expected %d", trial, nodes.unservingCount, lastStalling-lastHonest)
		}
	}
}

// A result waits for the next report, so that the challenges of the neighbours would seem to fill a slow line.
func TestFastNeighboursDoNotDelayTheVerdictsOfTheirSubnet(t *testing.T) {
	t.Parallel()
	const lastCheater, lastNeighbour, pieceBytes = 7, 16, 400_000
	nodes := newFleetWithSharedSubnet(1, lastNeighbour)
	nodes.policy.ChallengeInterval = 30 * time.Second
	nodes.policy.ChallengeBytesPerSecond = 0
	nodes.deliver = func(ids.NodeAlias, servicescore.Reporter, uint64) delivery {
		return delivery{bytesPerSecond: 10e6}
	}
	nodes.runFor(time.Minute, 0)
	nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, byteCount uint64) bool {
		return alias <= lastCheater && byteCount != shareBytes
	})
	for range 4 * time.Minute / nodes.getStep() {
		nodes.runStep()
		for _, reporter := range nodes.reporters {
			for index := range reporter.challenges {
				if result := &reporter.challenges[index].result; result.VerifiedBytes > rangeBytes {
					result.RequestedBytes = pieceBytes
					result.VerifiedBytes = pieceBytes
				}
			}
		}
	}
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= lastCheater })
}
