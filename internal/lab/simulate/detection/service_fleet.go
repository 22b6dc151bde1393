package detection

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	coordinatorName    = "coordinator"
	serviceRegionCount = 7
	shareBytes         = 4096
	rangeBytes         = 128 << 10
	// slowBytesPerSecond and slowestBytesPerSecond are links of 4 and 1 Mbit/s.
	slowBytesPerSecond    = 500_000
	slowestBytesPerSecond = 125_000
)

// delivery is how a node answers one read. The zero value is a failed connection.
type delivery struct {
	delay          time.Duration
	bytesPerSecond float64
	// isRefused is set for an error status.
	isRefused bool
}

// deliverFunc returns how the node alias answers a read of byteCount bytes by reporter.
type deliverFunc func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery

type modelReporter struct {
	servicescore.Reporter
	challenges []runningChallenge
}

type runningChallenge struct {
	alias  ids.NodeAlias
	result servicescore.ChallengeResult
	endsAt clustertime.Time
}

// serviceFleet runs the production service score against modelled nodes, with two workers
// and two gateways that report in turn.
type serviceFleet struct {
	random           *rand.Rand
	policy           *servicescore.Policy
	coverageInterval time.Duration
	tracker          *servicescore.Tracker
	members          servicescore.Fleet
	deliver          deliverFunc
	reporters        []*modelReporter

	now, intervalEndsAt clustertime.Time
	reportCount         int
	// dueShareCount is the number of share challenges that the workers have yet to send.
	dueShareCount float64
	// challengeBytes sums the delivered bytes of piece challenges.
	challengeBytes uint64
	unservingCount int
}

func newServiceFleet(random *rand.Rand, values settings.Values, nodeCount int) *serviceFleet {
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = fleet.Node{Alias: ids.NodeAlias(index + 1), Region: fleet.RegionID(index % serviceRegionCount)}
	}
	model := &serviceFleet{
		random:           random,
		policy:           servicescore.NewPolicy(values),
		coverageInterval: reputation.NewPolicy(values).CoverageInterval,
		tracker:          servicescore.NewTracker(random, 0),
		members: servicescore.Fleet{
			Nodes:         (&fleet.Table{}).WithChanges(1, nodes),
			GetPieceCount: func(ids.NodeAlias) int64 { return NewNodePieceCount },
		},
		deliver: func(ids.NodeAlias, servicescore.Reporter, uint64) delivery {
			return delivery{bytesPerSecond: slowBytesPerSecond}
		},
	}
	for _, name := range []string{"first", "second"} {
		for _, role := range []servicescore.Role{servicescore.RoleWorker, servicescore.RoleGateway} {
			model.reporters = append(
				model.reporters, &modelReporter{Reporter: servicescore.Reporter{Role: role, Name: name}},
			)
		}
	}
	return model
}

func (model *serviceFleet) getStep() time.Duration {
	return model.policy.GetReportInterval() / time.Duration(len(model.reporters))
}

func (model *serviceFleet) setFact(alias ids.NodeAlias, fact fleet.Facts, holds bool) {
	node := *model.members.Nodes.GetNode(alias)
	if node.Facts.HasAny(fact) != holds {
		node.Facts ^= fact
		model.members.Nodes = model.members.Nodes.WithChanges(1, []fleet.Node{node})
	}
}

// runStep advances the clock to the next report, and returns the traffic that the
// coordinator charges for its piece challenges.
func (model *serviceFleet) runStep() (expectedBytes float64) {
	model.now = model.now.Add(model.getStep())
	reporter := model.reporters[model.reportCount%len(model.reporters)]
	model.reportCount++
	model.tracker.RecordReport(reporter.Reporter, model.now)
	model.sendShareChallenges(reporter.Reporter)
	hasEnded := func(challenge runningChallenge) bool { return challenge.endsAt <= model.now }
	for _, challenge := range reporter.challenges {
		if hasEnded(challenge) {
			node := model.members.Nodes.GetNode(challenge.alias)
			model.tracker.RecordChallenge(model.policy, reporter.Reporter, node, challenge.result, model.now)
		}
	}
	reporter.challenges = slices.DeleteFunc(reporter.challenges, hasEnded)
	planned, expectedBytes := model.tracker.PlanChallenges(model.policy, reporter.Reporter, model.members, model.now)
	for _, challenge := range planned {
		reporter.challenges = append(reporter.challenges, model.startChallenge(reporter.Reporter, challenge))
	}
	if model.now >= model.intervalEndsAt {
		model.runCrossChecks()
		model.closeInterval()
	}
	return expectedBytes
}

// runCrossChecks plays one coordinator, which a node cannot tell from a worker.
func (model *serviceFleet) runCrossChecks() {
	coordinator := servicescore.Reporter{Role: servicescore.RoleWorker, Name: coordinatorName}
	for _, challenge := range model.tracker.PlanCrossChecks(model.now) {
		result := model.startChallenge(coordinator, challenge).result
		model.tracker.RecordCrossCheck(model.policy, model.members.Nodes.GetNode(challenge.Alias), result, model.now)
	}
}

func (model *serviceFleet) closeInterval() {
	model.intervalEndsAt = model.now.Add(model.policy.Interval)
	changes := model.tracker.CloseInterval(model.policy, model.members, model.now)
	model.unservingCount += len(changes.Unserving) + len(changes.PayProtected)
	for _, alias := range changes.Unserving {
		model.setFact(alias, fleet.Unserving, true)
		model.setFact(alias, fleet.PayProtected, false)
	}
	for _, alias := range changes.PayProtected {
		model.setFact(alias, fleet.Unserving, true)
		model.setFact(alias, fleet.PayProtected, true)
	}
	for _, alias := range changes.Serving {
		model.setFact(alias, fleet.Unserving, false)
		model.setFact(alias, fleet.PayProtected, false)
	}
}

func (model *serviceFleet) drawAlias() ids.NodeAlias {
	return ids.NodeAlias(1 + model.random.IntN(model.members.Nodes.GetAliasLimit()-1))
}

func (model *serviceFleet) sendShareChallenges(reporter servicescore.Reporter) {
	nodeCount := model.members.Nodes.GetAliasLimit() - 1
	model.dueShareCount += float64(nodeCount) * float64(model.getStep()) / float64(model.coverageInterval)
	for ; reporter.Role == servicescore.RoleWorker && model.dueShareCount >= 1; model.dueShareCount-- {
		model.readPiece(model.drawAlias(), reporter, shareBytes)
	}
}

// readPiece records a first attempt at once. One of shareBytes is a challenge.
func (model *serviceFleet) readPiece(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) {
	answer := model.deliver(alias, reporter, byteCount)
	verifiedBytes, _ := model.transferBytes(answer, byteCount, model.policy.ResponseTimeout)
	reads := servicescore.NewSingleRead(byteCount, verifiedBytes == byteCount)
	if answer.isRefused {
		reads = reads.MarkRefused()
	}
	recordRead := model.tracker.RecordReads
	if byteCount == shareBytes {
		recordRead = model.tracker.RecordShare
	}
	recordRead(model.policy, reporter, model.members.Nodes.GetNode(alias), reads, model.now)
}

func (model *serviceFleet) startChallenge(
	reporter servicescore.Reporter, challenge servicescore.Challenge,
) runningChallenge {
	byteCount := uint64(shareBytes)
	if !challenge.IsRouteCheck {
		classIndex := sample.DrawIndex(model.random, len(population.SizeClasses), func(index int) float64 {
			return population.SizeClasses[index].Fraction * float64(population.SizeClasses[index].SegmentBytes)
		})
		byteCount = uint64(population.SizeClasses[classIndex].SegmentBytes / ids.RequiredPieces)
	}
	responseTimeout := model.policy.ResponseTimeout
	if challenge.IsExtended || challenge.IsRange {
		byteCount = min(byteCount, rangeBytes)
	}
	if challenge.IsExtended {
		responseTimeout = model.policy.GetExtendedTimeout()
	}
	answer := model.deliver(challenge.Alias, reporter, byteCount)
	verifiedBytes, duration := model.transferBytes(answer, byteCount, responseTimeout)
	if challenge.IsExtended && verifiedBytes == 0 && !answer.isRefused {
		duration = responseTimeout + model.policy.GetTransferTime(byteCount)
	}
	model.challengeBytes += verifiedBytes
	result := servicescore.ChallengeResult{
		IsRouteCheck: challenge.IsRouteCheck, RequestedBytes: byteCount, VerifiedBytes: verifiedBytes,
		IsRefused: answer.isRefused, IsExtended: challenge.IsExtended, Duration: duration,
	}
	return runningChallenge{alias: challenge.Alias, result: result, endsAt: model.now.Add(duration)}
}

// transferBytes reads range by range with the deadlines of challenge.PieceReader.
func (model *serviceFleet) transferBytes(
	answer delivery, byteCount uint64, responseTimeout time.Duration,
) (verifiedBytes uint64, duration time.Duration) {
	for answer.bytesPerSecond > 0 && verifiedBytes < byteCount {
		end := min(verifiedBytes+rangeBytes, byteCount)
		duration = answer.delay + time.Duration(float64(end)/answer.bytesPerSecond*float64(time.Second))
		if timeout := responseTimeout + model.policy.GetTransferTime(end); duration > timeout {
			return verifiedBytes, timeout
		}
		verifiedBytes = end
	}
	return verifiedBytes, duration
}
