package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/base/latency"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/fitness"
)

const (
	// maxControlLag is twice the longest interval at which an idle control group confirms that a
	// replica is current.
	maxControlLag = 2500 * time.Millisecond
	// The tolerances are passed to latency.IsOutlier. They exceed the scheduling delays of a busy
	// machine, and are below the mean cost of a retransmission timeout in every fifth probe.
	linkDelayTolerance    = 30 * time.Millisecond
	syncLatencyTolerance  = 50 * time.Millisecond
	applyLatencyTolerance = 200 * time.Millisecond
	// demotedToleranceDivisor narrows the tolerances of a demoted node, whose load is lower.
	demotedToleranceDivisor = 3
	// failoverLoadTicks is how long the scans of a lost member's groups and the reconnection of its
	// nodes may overload a survivor. A demotion would then repeat that work on fewer members.
	failoverLoadTicks = 200
)

// findFaultSignals compares the node with its peers, so a fault that all of them share is no signal.
func (n *Node) findFaultSignals() fitness.FaultSignals {
	if n.isLockedOut {
		// The lock makes every comparison invalid.
		return fitness.FaultSignals{fitness.CauseLockedOut: `its peers refuse it until "nimbara admin access unlock"`}
	}
	allowance := n.getCPUAllowance()
	signals := fitness.FaultSignals{
		fitness.CauseControlLag:  n.describeControlLag(),
		fitness.CauseSlowNetwork: n.describeSlowNetwork(allowance),
		fitness.CauseSlowDisk:    cmp.Or(n.describeSlowDisk(allowance), n.describeSlowApply(allowance)),
		fitness.CauseClockSkew:   n.describeClockSkew(),
	}
	isSlow := cmp.Or(n.describeSlowNetwork(0), n.describeSlowDisk(0), n.describeSlowApply(0)) != ""
	if isSlow && signals[fitness.CauseSlowNetwork] == "" && signals[fitness.CauseSlowDisk] == "" {
		signals[fitness.CauseSlowCPU] = n.describeCPUShortage()
	}
	if links := n.findOwnBadCallerLinks(); len(links.callerNames) > 0 {
		cause := fitness.CauseBrokenLink
		if n.mayYieldToCallers(links.kind) {
			cause = fitness.CauseCallerLink
		}
		signals[cause] = "it is unreachable or slow from " + strings.Join(links.callerNames, ", ")
	}
	// Either end may be the cause of a single broken link. Several have this node in common.
	if members := n.listBrokenLinks(); len(members) > 0 {
		cause := fitness.CauseBrokenLink
		if len(members) > 1 {
			cause = fitness.CausePartitioned
		}
		signals[cause] = fmt.Sprintf("it has no connection to %s, which others reach", strings.Join(members, ", "))
	}
	maps.DeleteFunc(signals, func(_ fitness.Cause, detail string) bool { return detail == "" })
	return signals
}

func (n *Node) followsControl() bool { return n.followsControlWithin(maxControlLag) }

func (n *Node) followsControlWithin(maxLag time.Duration) bool {
	control := n.groups[ids.ControlGroup]
	return control.isCurrent && n.environment.GetElapsed()-control.currentAsOf <= maxLag
}

func (n *Node) describeControlLag() string {
	// While commits take seconds, the members confirm that they are current at different times.
	if n.followsControlWithin(maxControlLag + 4*n.groups[ids.ControlGroup].getQuorumSyncLatency()) {
		return ""
	}
	for member, report := range n.listFitnessReports() {
		if report.FollowsControl {
			return fmt.Sprintf("it does not keep up with the leader of the control group, while %s does", member)
		}
	}
	return ""
}

// findTypicalLatency returns the median of peerLatencies, and whether localLatency is far above it.
func (n *Node) findTypicalLatency(localLatency time.Duration, peerLatencies []time.Duration, tolerance time.Duration,
) (typical time.Duration, isLocalOutlier bool) {
	if len(peerLatencies) == 0 {
		return 0, false
	}
	if fitness.IsDemoted(n.evaluator.GetState()) {
		tolerance /= demotedToleranceDivisor
	}
	typical = latency.FindUpperMedian(peerLatencies)
	return typical, latency.IsOutlier(localLatency, typical, tolerance)
}

// hasRecentlyLostMember reports whether every reachable member has lost the same one, whose last
// gossip is less than failoverLoadTicks old.
func (n *Node) hasRecentlyLostMember() bool {
	lostMembers := slices.DeleteFunc(n.ListDisconnectedMembers(), func(member string) bool {
		known := n.peers[member]
		return known == nil || n.tickCount-known.lastGossipTick >= failoverLoadTicks || n.IsReachable(member)
	})
	for _, report := range n.listFitnessReports() {
		lostMembers = slices.DeleteFunc(lostMembers, func(member string) bool {
			return !slices.Contains(report.DisconnectedMembers, member)
		})
	}
	return len(lostMembers) > 0
}

// listLinkDelays returns the typical excess delay of the node's links, and that of each peer's other links.
func (n *Node) listLinkDelays() (localDelay time.Duration, peerDelays []time.Duration) {
	for _, report := range n.listFitnessReports() {
		if report.OtherLinksDelayNanos != nil {
			peerDelays = append(peerDelays, time.Duration(*report.OtherLinksDelayNanos))
		}
	}
	localDelay, _ = n.getLinkDelays((*latency.Link).GetExcessDelay).findTypicalDelay("")
	return localDelay, peerDelays
}

func (n *Node) describeSlowNetwork(cpuAllowance time.Duration) string {
	if n.hasRecentlyLostMember() {
		return ""
	}
	localDelay, peerDelays := n.listLinkDelays()
	typical, isOutlier := n.findTypicalLatency(localDelay-cpuAllowance, peerDelays, linkDelayTolerance)
	if !isOutlier {
		return ""
	}
	return fmt.Sprintf("packet loss or delay adds %d ms to its round trips, and %d ms to those of its peers",
		localDelay.Milliseconds(), typical.Milliseconds())
}

func (n *Node) describeSlowDisk(cpuAllowance time.Duration) string {
	var peerLatencies []time.Duration
	for _, report := range n.listFitnessReports() {
		peerLatencies = append(peerLatencies, time.Duration(report.SyncLatencyNanos))
	}
	localLatency := n.syncLatency.GetLatency()
	typical, isOutlier := n.findTypicalLatency(localLatency-cpuAllowance, peerLatencies, syncLatencyTolerance)
	if !isOutlier {
		return ""
	}
	return fmt.Sprintf("its disk syncs the log in %d ms, and those of its peers in %d ms",
		localLatency.Milliseconds(), typical.Milliseconds())
}

// describeSlowApply reveals a disk that syncs quickly but is slow to read the rows.
func (n *Node) describeSlowApply(cpuAllowance time.Duration) string {
	var peerLatencies []time.Duration
	for _, report := range n.listFitnessReports() {
		peerLatencies = append(peerLatencies, time.Duration(report.ApplyLatencyNanos))
	}
	localLatency := n.applyLatency.GetLatency()
	typical, isOutlier := n.findTypicalLatency(localLatency-cpuAllowance, peerLatencies, applyLatencyTolerance)
	if !isOutlier || n.hasRecentlyLostMember() {
		return ""
	}
	return fmt.Sprintf("it applies an entry in %d ms, and its peers in %d ms",
		localLatency.Milliseconds(), typical.Milliseconds())
}

func (n *Node) describeClockSkew() string {
	skew := n.getLocalClock().GetSkew(n.majorityClock)
	if skew.Abs() <= fitness.MaxClockSkew {
		return ""
	}
	direction := "ahead of"
	if skew < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("its clock is %s %s that of the majority", skew.Abs().Round(time.Second), direction)
}

// listBrokenLinks returns the members that are disconnected from this node but not from one of its peers.
func (n *Node) listBrokenLinks() []string {
	return slices.DeleteFunc(n.ListDisconnectedMembers(), func(member string) bool {
		for reporter, report := range n.listFitnessReports() {
			isMember := FindMember(n.membership, member) != nil // A seed may be unknown to the reporter.
			if isMember && n.isConnected(reporter) && !slices.Contains(report.DisconnectedMembers, member) {
				return false
			}
		}
		return true
	})
}
