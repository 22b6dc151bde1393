package consensus

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/base/latency"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// callerReportTicks is the lifetime of a caller's report, which covers several report intervals.
	callerReportTicks = 30
	// maxNamedCallers bounds FitnessReport.failing_callers.
	maxNamedCallers = 4
	// Bad links count if one in so many callers has them. A gateway that reaches no leader of a group reports itself not
	// ready, and the others can take the customers of so few. Any worker can take a shard's work.
	gatewaysPerBadLink = 8
	workersPerBadLink  = 2
)

// callerReport is the latest report of one gateway or worker.
type callerReport struct {
	kind               pb.CallerKind
	unreachableMembers []string
	expiryTick         int64
}

// badCallerLinks describes the callers of one kind that have a bad link to one member. The zero value is none.
type badCallerLinks struct {
	kind        pb.CallerKind
	callerCount uint32
	// callerNames has at most maxNamedCallers elements.
	callerNames []string
}

// RecordCallerReport replaces the list of members to which caller, a gateway or a worker, has a bad link.
func (n *Node) RecordCallerReport(caller string, kind pb.CallerKind, unreachableMembers []string) {
	n.callerReports[caller] = callerReport{kind, unreachableMembers, n.tickCount + callerReportTicks}
}

func (n *Node) expireCallerReports() {
	maps.DeleteFunc(n.callerReports, func(_ string, report callerReport) bool {
		return n.tickCount >= report.expiryTick
	})
}

// listBadCallerLinks returns the links that the node reports to each member: those of gateways, or else of workers.
func (n *Node) listBadCallerLinks() map[string]badCallerLinks {
	links := n.listBadLinksOfKind(pb.CallerKind_CALLER_KIND_WORKER)
	maps.Copy(links, n.listBadLinksOfKind(pb.CallerKind_CALLER_KIND_GATEWAY))
	return links
}

// listBadLinksOfKind has the members that more callers of kind fail to reach than the median member, so a caller that
// reaches only a minority makes none unfit.
func (n *Node) listBadLinksOfKind(kind pb.CallerKind) map[string]badCallerLinks {
	callerNames := map[string][]string{}
	reporterCount := 0
	for caller, report := range n.callerReports {
		if report.kind != kind {
			continue
		}
		reporterCount++
		for _, member := range report.unreachableMembers {
			callerNames[member] = append(callerNames[member], caller)
		}
	}
	callerCounts := []int{len(callerNames[n.name])}
	for member := range n.listFitnessReports() {
		callerCounts = append(callerCounts, len(callerNames[member]))
	}
	callersPerBadLink := gatewaysPerBadLink
	if kind == pb.CallerKind_CALLER_KIND_WORKER {
		callersPerBadLink = workersPerBadLink
	}
	minCallerCount := max(latency.FindLowerMedian(callerCounts)+1, (reporterCount+callersPerBadLink-1)/callersPerBadLink)
	links := map[string]badCallerLinks{}
	for member, names := range callerNames {
		// Several bad links that no other gateway has are that gateway's fault.
		isCallerFault := kind == pb.CallerKind_CALLER_KIND_GATEWAY && len(names) == 1 && reporterCount > 1 &&
			n.countRunningMembers(n.callerReports[names[0]].unreachableMembers) > 1
		if len(names) >= minCallerCount && !isCallerFault {
			slices.Sort(names)
			links[member] = badCallerLinks{kind, uint32(len(names)), names[:min(len(names), maxNamedCallers)]}
		}
	}
	return links
}

func (n *Node) countRunningMembers(members []string) (runningCount int) {
	for _, member := range members {
		if n.IsReachable(member) {
			runningCount++
		}
	}
	return runningCount
}

// findOwnBadCallerLinks returns the worst that a peer reports about the node. The node cannot measure them,
// because it receives nothing from those callers.
func (n *Node) findOwnBadCallerLinks() (worst badCallerLinks) {
	for _, report := range n.listFitnessReports() {
		order := cmp.Or(
			cmp.Compare(report.ReceiverCallerKind, worst.kind), cmp.Compare(report.ReceiverCallerCount, worst.callerCount),
		)
		if order > 0 {
			worst = badCallerLinks{report.ReceiverCallerKind, report.ReceiverCallerCount, report.FailingCallers}
		}
	}
	return worst
}

// mayYieldToCallers lets callers' links demote a minority of the members, and at most half of the running ones.
// Each member hears other callers, so the limit needs a common order: by the kind of caller, then by name.
func (n *Node) mayYieldToCallers(kind pb.CallerKind) bool {
	runningCount := 1
	precedingCount := 0
	for member, report := range n.listFitnessReports() {
		runningCount++
		if report.SenderCallerKind > kind || report.SenderCallerKind == kind && member < n.name {
			precedingCount++
		}
	}
	return precedingCount < min(runningCount, len(n.membership.GetMembers())-1)/2
}
