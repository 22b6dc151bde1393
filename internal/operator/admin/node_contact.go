package admin

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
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

// recountRejoinedNodes follows an unlock. If too few of the lease's nodes remain, it waits for the nodes that joined the lost
// history, and calls RecountFleet once that gives a lease. It changes nothing if no node rejoins for minQuorumTimeout.
func (client *Client) recountRejoinedNodes(ctx context.Context, startedAt int64) error {
	var nodeCount int
	for deadline := time.Now().Add(minQuorumTimeout); time.Now().Before(deadline); {
		list, err := client.fetchNodes(ctx)
		if err != nil || !list.IsFleetLeaseExpired {
			return err
		}
		// Without a baseline, the check counts the present nodes.
		if checkLeaseQuorum(&adminpb.ListNodesResponse{Nodes: list.Nodes, ControlTime: list.ControlTime}, startedAt) == nil {
			_, err := client.RecountFleet(ctx)
			return err
		}
		if len(list.Nodes) > nodeCount {
			nodeCount = len(list.Nodes)
			deadline = time.Now().Add(minQuorumTimeout)
		}
		if err := poll.SleepFor(ctx, distributionCheckInterval); err != nil {
			return err
		}
	}
	return nil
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
