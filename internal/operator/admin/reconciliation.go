package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/settings"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// fetchReconciliation returns nil after a failure, which the alert control_unavailable covers.
func (client *Client) fetchReconciliation(ctx context.Context) *restorepb.Progress {
	progress, _ := callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
	return progress
}

// checkIncarnation fails if the nodes refuse the cluster. progress may be nil.
func checkIncarnation(progress *restorepb.Progress) error {
	superseding := progress.GetSupersedingIncarnation()
	if superseding == 0 {
		return nil
	}
	return fmt.Errorf("most nodes refuse cluster incarnation %d, because they have seen %d: "+
		"repeat the restore with --after-incarnation %[2]d (after an override, restore a new backup of this cluster)",
		progress.GetIncarnation().GetNumber(), superseding)
}

// addReconciliationAlert ignores offline nodes, which no command can reach.
func (status *Status) addReconciliationAlert(progress *restorepb.Progress, nodes *adminpb.ListNodesResponse) {
	if err := checkIncarnation(progress); err != nil {
		status.addAlertWithSeverity(SeverityCritical, "incarnation_superseded", "%v", err)
	}
	unlistedAliases := slices.Sorted(slices.Values(progress.GetUnlistedAliases()))
	nodeCount := 0
	for _, node := range nodes.GetNodes() {
		_, isUnlisted := slices.BinarySearch(unlistedAliases, node.Record.GetAlias())
		if isUnlisted && fleet.Facts(node.Record.GetFacts()).IsReachable() {
			nodeCount++
		}
	}
	if nodeCount > 0 {
		status.addAlert(
			"reconciliation_pending",
			`%d online nodes may hold pieces that the metadata lost in a restore or an override: run "nimbara admin reconcile"`,
			nodeCount,
		)
	}
}

// FetchSettings returns the settings of the control leader.
func (client *Client) FetchSettings(ctx context.Context) (settings.Values, error) {
	return client.fetchSettings(ctx)
}
