package admin

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/fleet"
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
			"customers are refused, because too few nodes have been in contact recently; nodes that joined since do not count. "+
				`If the others are lost for good, and no later restore has replaced these coordinators, retire them and run "nimbara admin access recount-fleet"`)
	}
}

// RecountFleet bases the fleet lease on the present nodes, which the cluster does by itself only while it has the lease.
// It is the operator's statement that no restore or override has superseded the cluster.
func (client *Client) RecountFleet(ctx context.Context) (leaseFleet fleet.LeaseFleet, err error) {
	list, err := callControl(ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListNodes, &adminpb.ListNodesRequest{})
	if err != nil {
		return leaseFleet, err
	}
	leaseFleet = fleet.NewLeaseFleet(newNodeTable(list))
	_, err = callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.ExecuteCommand, restorepb.NewLeaseFleetCommand(leaseFleet))
	return leaseFleet, err
}

// CountNodesOutsideTheLease returns the number of nodes that have joined and do not yet count for the fleet lease.
func (client *Client) CountNodesOutsideTheLease(ctx context.Context) (nodeCount int, err error) {
	list, err := client.fetchNodes(ctx)
	for _, node := range list.GetNodes() {
		if list.LastLeaseAlias != nil && node.Record.GetAlias() > list.GetLastLeaseAlias() {
			nodeCount++
		}
	}
	return nodeCount, err
}
