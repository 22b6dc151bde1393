package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// Alert is a condition that needs the operator's attention.
type Alert struct {
	Name     string   `json:"name"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// Severity is the urgency of an Alert.
type Severity string

const (
	// SeverityCritical means that data is in danger or that customers' requests fail.
	SeverityCritical Severity = "critical"
	// SeverityWarning means that redundancy is reduced or that a task does not run.
	SeverityWarning Severity = "warning"
	// SeverityInfo describes a condition that an operator has announced.
	SeverityInfo Severity = "info"
)

// addAlert adds a warning.
func (status *Status) addAlert(name, format string, arguments ...any) {
	status.addAlertWithSeverity(SeverityWarning, name, format, arguments...)
}

func (status *Status) addCriticalAlert(name, format string, arguments ...any) {
	status.addAlertWithSeverity(SeverityCritical, name, format, arguments...)
}

func (status *Status) addAlertWithSeverity(severity Severity, name, format string, arguments ...any) {
	alert := Alert{Name: name, Severity: severity, Message: fmt.Sprintf(format, arguments...)}
	status.Alerts = append(status.Alerts, alert)
}

func (status *Status) sortAlerts() {
	order := []Severity{SeverityCritical, SeverityWarning, SeverityInfo}
	slices.SortStableFunc(status.Alerts, func(left, right Alert) int {
		return cmp.Compare(slices.Index(order, left.Severity), slices.Index(order, right.Severity))
	})
}

func (status *Status) addQuorumAlerts(topology router.Topology) {
	if !hasQuorum(topology) {
		status.addCriticalAlert("quorum_lost", "only %d of %d coordinators answer, expected a majority",
			countReachable(status.Coordinators), len(status.Coordinators))
	}
	for _, coordinator := range status.Coordinators {
		if coordinator.State != router.StateOnline {
			status.addAlert("coordinator_down", "coordinator %s is %s", coordinator.Name, coordinator.State)
		}
	}
}

func (status *Status) addPauseAlerts(values settings.Values) {
	repairSeverity := SeverityWarning
	if status.Segments != nil && status.Segments.BelowThreshold > 0 {
		repairSeverity = SeverityCritical
	}
	// The audit service reports audit.paused itself.
	for _, task := range []struct {
		paused      settings.Setting[bool]
		severity    Severity
		consequence string
	}{
		{settings.RepairPaused, repairSeverity, "no segment is repaired and no exit advances"},
		{settings.GCPaused, SeverityWarning, "nodes keep the pieces of deleted objects"},
		{settings.AccountingPaused, SeverityWarning, "pay, charges and quota usage are not updated"},
		{settings.LifecyclePaused, SeverityWarning, "customers' lifecycle rules expire nothing"},
	} {
		if task.paused.Get(values) {
			status.addAlertWithSeverity(task.severity, "task_paused", "%s is true: %s",
				task.paused.GetName(), task.consequence)
		}
	}
}

// addUnreachableAlert ignores under 1% of the members, because a large fleet always has some such nodes.
func (status *Status) addUnreachableAlert(activeMembers []Member) {
	count := len(listActiveWith(activeMembers, fleet.Unreachable))
	if count > 0 && 100*count >= len(activeMembers) {
		status.addAlert("nodes_unreachable", "%d of %d nodes sent heartbeats but accept no connection at their address",
			count, len(activeMembers))
	}
}

// addOutageAlerts names the regions in which most nodes are offline without announced maintenance.
func (status *Status) addOutageAlerts(members []Member) {
	status.addUnreachableAlert(listActiveWithout(members, 0))
	activeCounts := map[string]int{}
	offlineCounts := map[string]int{}
	maintenanceCount := 0
	var maintenanceSeconds int64
	for _, member := range listActiveWithout(members, 0) {
		activeCounts[member.Region]++
		if member.MaintenanceSeconds > 0 {
			maintenanceCount++
			maintenanceSeconds = max(maintenanceSeconds, member.MaintenanceSeconds)
		} else if member.Facts.HasAny(fleet.Offline) {
			offlineCounts[member.Region]++
		}
	}
	var regions []string
	for _, name := range slices.Sorted(maps.Keys(offlineCounts)) {
		if 2*offlineCounts[name] > activeCounts[name] {
			regions = append(regions, fmt.Sprintf("%s (%d of %d)", name, offlineCounts[name], activeCounts[name]))
		}
	}
	if len(regions) > 0 {
		severity := SeverityWarning
		// Placement guarantees the survival of two regions, and no more.
		if len(regions) >= min(2, len(activeCounts)) {
			severity = SeverityCritical
		}
		status.addAlertWithSeverity(
			severity, "region_offline", "most nodes are offline in %s", strings.Join(regions, ", "),
		)
	}
	if maintenanceCount > 0 {
		status.addAlertWithSeverity(SeverityInfo, "maintenance", "%d nodes are in maintenance for up to %s more",
			maintenanceCount, time.Duration(maintenanceSeconds)*time.Second)
	}
}
