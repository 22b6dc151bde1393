package servicescore

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxLoadCredit is the longest time for which past bytes show that a node is loaded. Bytes
// are reported when a read ends, and 30 readers of 128 KiB take this long at 1 Mbit/s.
const maxLoadCredit = 32 * time.Second

// Background responses yield to all other traffic on a node's line, which other nodes may share. So they need only
// 1/backgroundRateDivisor of the minimum rate. By default that is a sixth of pacing.MinBytesPerSecond.
const backgroundRateDivisor = 16

// Fleet is the nodes as the control leader knows them.
type Fleet struct {
	Nodes         *fleet.Table
	GetPieceCount func(ids.NodeAlias) int64
	// IsBreakerOpen is set while most audited nodes fail. Too few results, as at a new leader, do not set it.
	IsBreakerOpen bool
	// IsPaused is audit.paused. After a restore, the metadata may list pieces that were rightly deleted.
	IsPaused bool
	// HasLostPieces has the nodes whose failed audits await a verdict. They are unserving at any score.
	HasLostPieces map[ids.NodeAlias]bool
}

type nodeState struct {
	isKnown bool
	scores  [roleCount]roleScore
	// loadedUntil is the time until which the bytes of the node's real reads would have
	// occupied a link of the minimum rate.
	loadedUntil clustertime.Time
	// backgroundLoadedUntil is the same for background responses and their minimum rate.
	backgroundLoadedUntil clustertime.Time
	// urgentLoadedUntil is the same for the bytes that urgent repair has requested, at that rate.
	urgentLoadedUntil clustertime.Time
	// No piece challenge starts before lineIdleUntil.
	lineIdleUntil clustertime.Time
	// spareChallengeAt is 0 until the node is first seen with a piece. Both roles share it.
	spareChallengeAt clustertime.Time
	overload         overloadScore
	// offlineAt is the end of the last interval at which the node was offline.
	offlineAt clustertime.Time
	// gatewayServedAt is the time of the last bytes that a gateway received.
	gatewayServedAt clustertime.Time
}

// Tracker holds the service scores and the state of the reporters. A new leader
// continues from a checkpoint. It is not safe for concurrent use.
type Tracker struct {
	random *rand.Rand
	// nodes is indexed by alias.
	nodes     []nodeState
	reporters []*reporterState
	// lastReporterIndex is where findReporter starts, because a report names its reporter once for each node.
	lastReporterIndex int
	crossChecks       crossChecks
	// challengeCredit is the unspent budget of piece challenges in bytes, as of creditedAt.
	challengeCredit float64
	creditedAt      clustertime.Time
	// refundedBytes were charged for challenges that ended early, and PlanChallenges has yet to deduct them.
	refundedBytes float64
	// meanPieceBytes is a moving average of the sizes of the challenged pieces.
	meanPieceBytes float64
	// urgentLoadedUntil is the latest of any node.
	urgentLoadedUntil clustertime.Time
	// contenderCount is the number of nodes with isContender at the end of the last interval.
	contenderCount int
	// subnets has those that are contended or have a recent challenge.
	subnets map[fleet.SubnetID]*subnetState
}

// NewTracker returns a tracker that knows no reporter.
func NewTracker(random *rand.Rand, now clustertime.Time) *Tracker {
	return &Tracker{
		random: random, creditedAt: now, meanPieceBytes: ids.MaxSegmentSize / ids.RequiredPieces,
		subnets: map[fleet.SubnetID]*subnetState{},
	}
}

// getNode returns a pointer that is valid until the next call.
func (tracker *Tracker) getNode(node *fleet.Node) *nodeState {
	if missingCount := int(node.Alias) + 1 - len(tracker.nodes); missingCount > 0 {
		tracker.nodes = append(tracker.nodes, make([]nodeState, missingCount)...)
	}
	state := &tracker.nodes[node.Alias]
	if !state.isKnown && node.Facts.HasAny(fleet.Unserving) {
		for role := range state.scores {
			state.scores[role] = roleScore{allReads: cusum{value: ScoreLimit}, isUnserving: true, expectsNoBytes: true}
		}
	}
	state.isKnown = true
	return state
}

func (tracker *Tracker) findReporter(reporter Reporter) *reporterState {
	if index := tracker.lastReporterIndex; index < len(tracker.reporters) && tracker.reporters[index].Reporter == reporter {
		return tracker.reporters[index]
	}
	for index, state := range tracker.reporters {
		if state.Reporter == reporter {
			tracker.lastReporterIndex = index
			return state
		}
	}
	return nil
}

// RecordReport records that reporter runs and executes piece challenges. The other methods
// ignore the reads of a reporter without a recent report.
func (tracker *Tracker) RecordReport(reporter Reporter, now clustertime.Time) {
	state := tracker.findReporter(reporter)
	if state == nil {
		state = &reporterState{
			Reporter:     reporter,
			failedAt:     map[ids.NodeAlias]clustertime.Time{},
			unansweredAt: map[ids.NodeAlias]clustertime.Time{},
			routes:       map[fleet.RegionID]*route{},
		}
		tracker.reporters = append(tracker.reporters, state)
	}
	state.reportedAt = now
}

// RecordLoad records the verified bytes of real reads that a reporter of role has reported.
func (tracker *Tracker) RecordLoad(
	policy *Policy, role Role, node *fleet.Node, byteCount uint64, now clustertime.Time,
) {
	if byteCount == 0 {
		return
	}
	state := tracker.getNode(node)
	state.loadedUntil = addLoadCredit(policy, state.loadedUntil, policy.GetTransferTime(byteCount), now)
	if role == RoleGateway {
		state.gatewayServedAt = now
	}
}

// RecordBackgroundLoad records the bytes of background responses that a worker has received.
func (tracker *Tracker) RecordBackgroundLoad(policy *Policy, node *fleet.Node, byteCount uint64, now clustertime.Time) {
	if byteCount == 0 {
		return
	}
	state := tracker.getNode(node)
	credit := backgroundRateDivisor * policy.GetTransferTime(byteCount)
	state.backgroundLoadedUntil = addLoadCredit(policy, state.backgroundLoadedUntil, credit, now)
}

// RecordUrgentLoad records the bytes that a worker has requested for urgent repair.
func (tracker *Tracker) RecordUrgentLoad(policy *Policy, node *fleet.Node, byteCount uint64, now clustertime.Time) {
	if byteCount == 0 {
		return
	}
	state := tracker.getNode(node)
	credit := backgroundRateDivisor * policy.GetTransferTime(byteCount)
	state.urgentLoadedUntil = addLoadCredit(policy, state.urgentLoadedUntil, credit, now)
	tracker.urgentLoadedUntil = max(tracker.urgentLoadedUntil, state.urgentLoadedUntil)
}

// HasUrgentLoad reports whether the reads of urgent repair may fill the link of node.
func (tracker *Tracker) HasUrgentLoad(node *fleet.Node, now clustertime.Time) bool {
	return now < tracker.getNode(node).urgentLoadedUntil
}

// HasAnyUrgentLoad reports whether HasUrgentLoad holds for any node.
func (tracker *Tracker) HasAnyUrgentLoad(now clustertime.Time) bool {
	return now < tracker.urgentLoadedUntil
}

// addLoadCredit returns the new value of loadedUntil.
func addLoadCredit(policy *Policy, loadedUntil clustertime.Time, credit time.Duration, now clustertime.Time) clustertime.Time {
	start := max(loadedUntil, now.Add(-policy.GetReportInterval()))
	return min(start.Add(credit), now.Add(maxLoadCredit))
}

// IsSending reports whether real reads or a piece challenge may have queued bytes on the link of node.
func (tracker *Tracker) IsSending(node *fleet.Node, now clustertime.Time) bool {
	state := tracker.getNode(node)
	return state.isRealReadExempt(RoleWorker, now) || state.hasChallengeTraffic(now)
}

// IsLoaded reports whether node delivers at least the minimum rate to all readers together.
func (tracker *Tracker) IsLoaded(node *fleet.Node, now clustertime.Time) bool {
	return now < tracker.getNode(node).loadedUntil
}

// isExempt reports whether the node's load explains a timeout or "busy" at a read of role.
// No load explains that the gateways receive nothing.
func (state *nodeState) isExempt(role Role, now clustertime.Time) bool {
	servesGateways := state.gatewayServedAt != 0 && now.Sub(state.gatewayServedAt) <= maxLoadCredit
	return now < max(state.loadedUntil, state.urgentLoadedUntil) && (role != RoleGateway || servesGateways)
}

// isRealReadExempt extends isExempt to the background reads of repair.
func (state *nodeState) isRealReadExempt(role Role, now clustertime.Time) bool {
	return state.isExempt(role, now) || (role == RoleWorker && now < state.backgroundLoadedUntil)
}

// removeExemptReads returns reads without the unserved ones that the node's load explains. Load explains only
// the reads that wait behind it, so background load explains no read with foreground priority.
func (state *nodeState) removeExemptReads(role Role, reads Reads, now clustertime.Time) Reads {
	switch {
	case state.isExempt(role, now):
		reads.UnservedCount = reads.RefusedCount
		reads.UnservedBytes = reads.RefusedBytes
	case state.isRealReadExempt(role, now):
		reads.UnservedCount -= min(reads.BackgroundCount, reads.UnservedCount)
		reads.UnservedBytes -= min(reads.BackgroundBytes, reads.UnservedBytes)
	}
	return reads
}

// RecordReads records real reads of reporter at node, after RecordLoad for their bytes.
func (tracker *Tracker) RecordReads(
	policy *Policy, reporter Reporter, node *fleet.Node, reads Reads, now clustertime.Time,
) {
	isLarge := reads.ServedCount > 0 && reads.ServedBytes/reads.ServedCount >= largeReadBytes
	score := tracker.addReads(policy, reporter, node, reads, sourceRealRead, now)
	if score != nil && isLarge && score.unservedChallengeBytes == 0 {
		tracker.recordLargeRead(policy, score, now)
		score.routineChallengeAt = tracker.drawChallengeTime(policy.ChallengeInterval, now)
		score.earliestChallengeAt = max(score.earliestChallengeAt, now.Add(policy.Interval))
		tracker.postponeSpareChallenge(policy, node, now)
	}
}

// RecordShare records the first attempt of reporter at a challenge of one share.
func (tracker *Tracker) RecordShare(
	policy *Policy, reporter Reporter, node *fleet.Node, read Reads, now clustertime.Time,
) {
	tracker.addReads(policy, reporter, node, read, sourceChallenge, now)
}

type readSource int

const (
	sourceRealRead readSource = iota
	sourceChallenge
	// sourceExtendedChallenge lasts so long that neither load nor the moment of an outage exempts it.
	sourceExtendedChallenge
)

// addReads returns the score to which it has added reads, or nil if they do not count.
func (tracker *Tracker) addReads(
	policy *Policy, reporter Reporter, node *fleet.Node, reads Reads, source readSource, now clustertime.Time,
) *roleScore {
	tracked := tracker.findReporter(reporter)
	state := tracker.getNode(node)
	isExemptible := source != sourceExtendedChallenge
	countedReads := reads
	if isExemptible {
		countedReads = state.removeExemptReads(reporter.Role, reads, now)
	}
	isValid := tracked != nil && tracked.areReportsValid(policy, node.Region, now)
	if source == sourceRealRead && isValid && now >= tracked.congestedUntil && state.isExempt(reporter.Role, now) {
		state.overload.addReads(reads)
	}
	isOutweighed := !reads.isFailing() && reads.hasLargerUnservedReads()
	if isOutweighed || reads.isFailing() && reads.UnservedCount > countedReads.UnservedCount {
		state.scores[reporter.Role].hasExemptRead = true
	}
	reads = countedReads
	reads.BackgroundCount = 0
	reads.BackgroundBytes = 0
	if tracked == nil || reads == (Reads{}) || isExemptible && node.Facts.HasAny(fleet.Offline) {
		return nil
	}
	tracked.recordReads(policy, node, reads, now)
	if !tracked.areReportsValid(policy, node.Region, now) {
		if reads.ServedCount == 0 || !tracker.canEndVerdict(policy, tracked, node, now) {
			return nil
		}
		reads = Reads{ServedCount: reads.ServedCount, ServedBytes: reads.ServedBytes}
	}
	score := &state.scores[reporter.Role]
	score.allReads.reads.addReads(reads)
	if source == sourceRealRead {
		score.realReads.reads.addReads(reads)
	}
	score.baseline = max(score.baseline, tracked.baseline)
	score.failureCause = max(score.failureCause, tracked.findFailureCause(reads, now))
	if reads.isFailing() {
		score.addFailingReporter(reporter.Name)
		// A refusal proves the route.
		score.isConfirmed = score.isConfirmed || reads.RefusedCount > 0
	}
	return score
}

func (tracker *Tracker) recordLargeRead(policy *Policy, score *roleScore, now clustertime.Time) {
	score.hasLargeRead = true
	score.refusedStreak = 0
	score.rangeChallengeAt = tracker.drawChallengeTime(rangeIntervalCount*policy.Interval, now)
}

// drawChallengeTime has a jitter, which keeps a node from predicting its next challenge.
func (tracker *Tracker) drawChallengeTime(maxDelay time.Duration, now clustertime.Time) clustertime.Time {
	jitter := 0.8 + 0.2*tracker.random.Float64()
	return now.Add(time.Duration(jitter * float64(maxDelay)))
}

// GetScore returns the higher of the node's scores with workers and with gateways.
func (tracker *Tracker) GetScore(node *fleet.Node) float64 {
	scores := &tracker.getNode(node).scores
	return max(scores[RoleWorker].getValue(), scores[RoleGateway].getValue())
}
