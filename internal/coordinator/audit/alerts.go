package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// listAlerts returns a sentence for each condition of status that needs the operator's attention.
func listAlerts(status *auditpb.AuditStatus, sinceLastLease time.Duration) (alerts []string) {
	addAlert := func(isRaised bool, format string, arguments ...any) {
		if isRaised {
			alerts = append(alerts, fmt.Sprintf(format, arguments...))
		}
	}
	addAlert(status.BreakerOpen,
		"the audit circuit breaker is open: most recent challenges failed or were not answered (%d of %d nodes); "+
			"deadlines and disqualifications have stopped", status.FailingNodes, status.ChallengedNodes)
	addAlert(status.UnroutedNodes > 0,
		"nodes answer a coordinator but not the workers (%d); "+
			"check the workers' route to the contained nodes, which are unhealthy meanwhile", status.UnroutedNodes)
	addAlert(status.WorkersAbsent, "no worker has asked for audits for %s", sinceLastLease.Round(time.Second))
	addAlert(status.Paused, "audits are paused (audit.paused=true)")
	addAlert(status.MassUnserving,
		"%d online nodes leave too many reads unserved; their pieces are not healthy, "+
			"and their pay is deferred unless most nodes fail",
		status.UnservingNodes)
	addAlert(status.MassVerdict,
		"%d nodes were suspended or disqualified in the last hour; look for a common cause", status.RecentVerdicts)
	addAlert(
		status.CoverageLow,
		"audit coverage is low: %d online nodes with pieces have not passed a challenge recently, "+
			"or audit.bandwidth_limit is too low for audit.challenges_per_day",
		status.UncoveredNodes,
	)
	return alerts
}

func (service *Service) listRouteAlerts(
	unreachable []fleet.RegionID, faults []servicescore.ReporterFault,
) (alerts []string) {
	for _, region := range unreachable {
		alerts = append(
			alerts,
			fmt.Sprintf("most online nodes of region %q are contained; check the workers' route to it; "+
				"its pending challenges do not expire meanwhile", service.config.Control.GetRegionName(region)),
		)
	}
	for _, fault := range faults {
		target := "most nodes"
		if len(fault.Regions) > 0 {
			var names []string
			for _, region := range fault.Regions {
				names = append(names, service.config.Control.GetRegionName(region))
			}
			slices.Sort(names)
			target = fmt.Sprintf("the regions %q, which its peers reach,", names)
		}
		alerts = append(alerts, fmt.Sprintf("%s %q has failed to read from %s for %s; check its network",
			fault.Role, fault.Name, target, fault.Duration))
	}
	return alerts
}
