package consensus

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxRecoveryTicks bounds the time for which a member must stay connected to end its outage.
	maxRecoveryTicks = int64(time.Minute / TickInterval)
	// minHungDiskTicks is the age from which one disk operation is an outage of its member. A write waits for at most
	// two syncs, and groups keep their leaders up to syncs of maxQuorumLeadTicks.
	minHungDiskTicks = 2 * maxQuorumLeadTicks
)

// connectionHistory is a node's own measurement of one member.
type connectionHistory struct {
	// connectedTicks is the age of the present connection without a hung disk, or zero.
	connectedTicks int64
	// downTicks is the time for which connectedTicks has been zero.
	downTicks int64
	// outageTicks sums the disconnections since the last connection that lasted getRecoveryTicks,
	// so a member that fails soon after each restart also times out.
	outageTicks int64
}

// failureDetector decides what the node reports of the members. A majority of such reports changes Member.IsFailed.
type failureDetector struct {
	// timeoutTicks is zero if no member times out.
	timeoutTicks int64
	histories    map[string]connectionHistory
}

// getReplacementTicks returns the timeout in effect. It is a setting in the control state, which a replaced member lacks.
func (n *Node) getReplacementTicks() int64 {
	control := n.groups[ids.ControlGroup]
	if report := n.getGossip(control.findLeader()).GetFailures(); report != nil && control.replicaID == 0 {
		return report.TimeoutTicks
	}
	return n.failures.timeoutTicks
}

func getRecoveryTicks(timeoutTicks int64) int64 { return max(min(timeoutTicks, maxRecoveryTicks), 1) }

// SetReplacementTimeout sets the outage after which other members take over a member's replicas. Zero disables that.
func (n *Node) SetReplacementTimeout(timeout time.Duration) {
	n.failures.timeoutTicks = int64(timeout / TickInterval)
}

// getDiskStallTicks returns the age of the oldest unfinished log write or application of entries on member.
func (n *Node) getDiskStallTicks(member string) (stallTicks int64) {
	if member != n.name {
		return n.getGossip(member).GetDiskStallTicks()
	}
	for _, g := range n.groups {
		stallTicks = max(stallTicks, g.getWriteAgeTicks(), int64(g.getApplyAge()/TickInterval))
	}
	return stallTicks
}

// isOperating reports whether member is connected and its disk is not hung, as of the last Tick.
func (n *Node) isOperating(member string) bool {
	return n.failures.histories[member].connectedTicks > 0
}

func (n *Node) tickFailureDetector() {
	recoveryTicks := getRecoveryTicks(n.getReplacementTicks())
	histories := make(map[string]connectionHistory, len(n.failures.histories))
	for _, member := range n.membership.GetMembers() {
		history := n.failures.histories[member.Name]
		history.downTicks++
		switch stallTicks := n.getDiskStallTicks(member.Name); {
		case member.Name != n.name && !n.isConnected(member.Name):
			history.connectedTicks = 0
			history.outageTicks++
		case stallTicks >= minHungDiskTicks:
			// Stalls do not add up, because disks that are slow everywhere are no reason to copy replicas.
			history.connectedTicks = 0
			history.outageTicks = max(history.outageTicks, stallTicks)
		default:
			history.connectedTicks++
			history.downTicks = 0
		}
		if history.connectedTicks >= recoveryTicks {
			history.outageTicks = 0
		}
		histories[member.Name] = history
	}
	n.failures.histories = histories
}

// buildFailureReport lists the members whose IsFailed differs from the node's own measurement.
func (n *Node) buildFailureReport() *pb.FailureReport {
	timeoutTicks := n.getReplacementTicks()
	report := &pb.FailureReport{TimeoutTicks: timeoutTicks}
	for _, member := range n.membership.GetMembers() {
		history := n.failures.histories[member.Name]
		hasTimedOut := timeoutTicks > 0 && history.outageTicks >= timeoutTicks && history.connectedTicks == 0
		if member.IsFailed && history.connectedTicks >= getRecoveryTicks(timeoutTicks) {
			report.RecoveredMembers = append(report.RecoveredMembers, member.Name)
		} else if !member.IsFailed && hasTimedOut {
			report.TimedOutMembers = append(report.TimedOutMembers, member.Name)
		}
	}
	return report
}

// updateFailedMembers applies the changes that a majority of the staying members reports. So neither one
// broken link nor the smaller side of a partition fails a member, even if that side leads the control group.
// A member that has failed counts only while it is reachable.
func (n *Node) updateFailedMembers(membership *pb.Membership) {
	reporters := slices.DeleteFunc(listStayingMembers(membership), func(name string) bool {
		return FindMember(membership, name).IsFailed && !n.IsReachable(name)
	})
	timeoutCounts := map[string]int{}
	recoveryCounts := map[string]int{}
	for _, reporter := range reporters {
		report := n.getGossip(reporter).GetFailures()
		if reporter == n.name {
			report = n.buildFailureReport()
		}
		for _, name := range report.GetTimedOutMembers() {
			timeoutCounts[name]++
		}
		for _, name := range report.GetRecoveredMembers() {
			recoveryCounts[name]++
		}
	}
	for _, member := range membership.Members {
		if 2*timeoutCounts[member.Name] > len(reporters) {
			member.IsFailed = true
		} else if 2*recoveryCounts[member.Name] > len(reporters) {
			member.IsFailed = false
		}
	}
}

func listFailedMembers(membership *pb.Membership) (names []string) {
	for _, member := range membership.Members {
		if member.IsFailed {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}
