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
	// maxNamedCallers bounds FitnessReport.cut_off_callers.
	maxNamedCallers = 4
)

// callerReport is the latest report of one gateway or worker.
type callerReport struct {
	kind               pb.CallerKind
	unreachableMembers []string
	expiryTick         int64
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

// listCutOffCallers returns, for each member that more callers fail to reach than the median member,
// some of those callers, gateways first. So a caller that reaches only a minority makes none unfit.
func (n *Node) listCutOffCallers() map[string][]string {
	callers := map[string][]string{}
	for caller, report := range n.callerReports {
		for _, member := range report.unreachableMembers {
			callers[member] = append(callers[member], caller)
		}
	}
	counts := []int{len(callers[n.name])}
	for member := range n.listFitnessReports() {
		counts = append(counts, len(callers[member]))
	}
	typicalCount := latency.FindLowerMedian(counts)
	for member, names := range callers {
		if len(names) <= typicalCount {
			delete(callers, member)
			continue
		}
		slices.SortFunc(names, func(left, right string) int {
			kindOrder := cmp.Compare(n.callerReports[right].kind, n.callerReports[left].kind)
			return cmp.Or(kindOrder, cmp.Compare(left, right))
		})
		callers[member] = names[:min(len(names), maxNamedCallers)]
	}
	return callers
}

// findComplaint returns the most important kind of caller that is cut off from the node, and some of those callers.
func (n *Node) findComplaint() (kind pb.CallerKind, callers []string) {
	for _, report := range n.listFitnessReports() {
		if len(report.CutOffCallers) > 0 && report.ReceiverComplaint > kind {
			kind = report.ReceiverComplaint
			callers = report.CutOffCallers
		}
	}
	return kind, callers
}

// mayYieldToComplaint lets complaints demote a minority of the members, and at most half of the running ones.
// Each member hears other callers, so the limit needs a common order: by the kind of caller, then by name.
func (n *Node) mayYieldToComplaint(kind pb.CallerKind) bool {
	runningCount := 1
	precedingCount := 0
	for member, report := range n.listFitnessReports() {
		runningCount++
		if report.SenderComplaint > kind || report.SenderComplaint == kind && member < n.name {
			precedingCount++
		}
	}
	return precedingCount < min(runningCount, len(n.membership.GetMembers())-1)/2
}
