package admin

import (
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// addNodeContactAlerts reports that many nodes are not in contact with the coordinators. incarnation may be nil.
func (status *Status) addNodeContactAlerts(nodes *adminpb.ListNodesResponse, incarnation *restorepb.Incarnation) {
	if incarnation.GetIsTrial() {
		status.addAlert("trial_restore", "this is a trial restore: it has no nodes, so it can neither read nor write objects")
		return
	}
	if nodes.MassSilence {
		status.addCriticalAlert("mass_silence",
			"over a third of the nodes send no heartbeats but answer probes: check the network path to the coordinators")
	}
	if nodes.IsFleetLeaseExpired {
		status.addCriticalAlert("fleet_lease_expired",
			"writes are refused, because too few nodes have been in contact within %s",
			settings.NodeOfflineTimeout.GetName())
	}
}
