package consensus

import (
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/base/latency"
)

const (
	// callerReportTicks is the lifetime of a caller's report, which covers several report intervals.
	callerReportTicks = 30
	// maxNamedCallers bounds FitnessReport.cut_off_callers.
	maxNamedCallers = 4
)

// callerReport is the latest report of one gateway or worker.
type callerReport struct {
	unreachableMembers []string
	expiryTick         int64
}

// RecordCallerReport replaces the list of members to which caller, a gateway or a worker, has a bad link.
func (n *Node) RecordCallerReport(caller string, unreachableMembers []string) {
	n.callerReports[caller] = callerReport{unreachableMembers, n.tickCount + callerReportTicks}
}

func (n *Node) expireCallerReports() {
	maps.DeleteFunc(n.callerReports, func(_ string, report callerReport) bool {
		return n.tickCount >= report.expiryTick
	})
}

// listCutOffCallers returns, for each member that more callers fail to reach than the median member,
// some of those callers. So callers make at most half of the members unfit, and a caller that
// reaches only a minority makes none unfit.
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
		slices.Sort(names)
		callers[member] = names[:min(len(names), maxNamedCallers)]
	}
	return callers
}
