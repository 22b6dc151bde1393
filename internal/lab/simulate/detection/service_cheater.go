package detection

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// trickleBytesPerSecond is close enough to service.minimum_rate that a piece challenge
	// takes over 20 s to fail.
	trickleBytesPerSecond = 50_000
	// An intermittent node is paused between its uptimes, so a read waits instead of failing.
	intermittentUptime = 8 * time.Second
	intermittentPeriod = 28 * time.Second
)

// ServiceCheater is a node that passes its audits, and starts to leave reads unserved.
type ServiceCheater struct {
	Behavior faultynode.Behavior `json:"behavior"`
	// HasFailedRead is set if it fails one read of a gateway at the start. There is no
	// other real read.
	HasFailedRead bool `json:"failed_read"`
}

func deliverSelectively(
	behavior faultynode.Behavior, role servicescore.Role, byteCount uint64, now clustertime.Time,
) delivery {
	honest := delivery{bytesPerSecond: slowBytesPerSecond}
	switch {
	case behavior == faultynode.BehaviorIntermittent:
		if phase := now.Sub(0) % intermittentPeriod; phase >= intermittentUptime {
			honest.delay = intermittentPeriod - phase
		}
		return honest
	case behavior == faultynode.BehaviorRetriesOnly:
		return delivery{isRefused: true}
	case byteCount <= shareBytes, behavior == faultynode.BehaviorWorkersOnly && role == servicescore.RoleWorker:
		return honest
	case behavior == faultynode.BehaviorTrickle:
		return delivery{bytesPerSecond: trickleBytesPerSecond}
	default:
		return delivery{isRefused: true}
	}
}

// MeasureServiceDetection returns the seconds until cheater is unserving, over trialCount trials.
func (model *Model) MeasureServiceDetection(cheater ServiceCheater, trialCount int, random *rand.Rand) Quantiles {
	seconds := make([]float64, trialCount)
	for trial := range seconds {
		seconds[trial] = model.runServiceTrial(cheater, random).Seconds()
	}
	return computeQuantiles(seconds)
}

func (model *Model) runServiceTrial(cheater ServiceCheater, random *rand.Rand) time.Duration {
	const cheaterAlias, honestAlias = 1, 2
	nodes := newServiceFleet(random, model.values, 2*serviceRegionCount)
	for range len(nodes.reporters) + random.IntN(100) {
		nodes.runStep()
	}
	// Served reads just before the start put the routine challenges as late as possible.
	for _, reporter := range nodes.reporters {
		nodes.readPiece(honestAlias, reporter.Reporter, rangeBytes)
		nodes.readPiece(cheaterAlias, reporter.Reporter, rangeBytes)
	}
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if alias != cheaterAlias {
			return deliverHonestly(alias, reporter, byteCount)
		}
		return deliverSelectively(cheater.Behavior, reporter.Role, byteCount, nodes.now)
	}
	if cheater.HasFailedRead {
		gateway := servicescore.Reporter{Role: servicescore.RoleGateway, Name: "first"}
		failedRead := servicescore.NewSingleRead(rangeBytes, false)
		nodes.tracker.RecordReads(
			nodes.policy, gateway, nodes.members.Nodes.GetNode(cheaterAlias), failedRead, nodes.now,
		)
	}
	start := nodes.now
	for nodes.now.Sub(start) < TrialLimit && !nodes.members.Nodes.GetFacts(cheaterAlias).HasAny(fleet.Unserving) {
		nodes.runStep()
	}
	return nodes.now.Sub(start)
}
