package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// minQuorumTimeout exceeds the heartbeat interval of a node that has just started.
const minQuorumTimeout = 15 * time.Second

// followerCounts describes how much of the fleet follows the current cluster incarnation.
type followerCounts struct {
	nodeCount     int
	followerCount int
	// minKnownSize and maxKnownSize bound the fleet sizes that followers have saved, without outliers.
	// They are 0 without a report.
	minKnownSize, maxKnownSize int
}

// countFollowers counts the nodes of the baseline that have had a heartbeat since the control time startedAt.
func countFollowers(list *adminpb.ListNodesResponse, startedAt int64) (counts followerCounts) {
	var knownSizes []uint32
	nodes := getFleetBaseline(list).nodes
	for _, node := range list.Nodes {
		if !nodes.HasAlias(ids.NodeAlias(node.Record.GetAlias())) {
			continue
		}
		counts.nodeCount++
		if !list.HasHeartbeatSince(node, startedAt) {
			continue
		}
		counts.followerCount++
		if node.KnownFleetSize != 0 {
			knownSizes = append(knownSizes, node.KnownFleetSize)
		}
	}
	if len(knownSizes) > 0 {
		slices.Sort(knownSizes)
		// The lost history has changed its fleet only with a lease quorum, of which at least informedCount nodes follow.
		// The other followers may have left it earlier.
		informedCount := fleet.GetLeaseQuorum(counts.nodeCount) - (counts.nodeCount - counts.followerCount)
		outlierCount := min(max(informedCount, 1)-1, (len(knownSizes)-1)/2)
		counts.minKnownSize = int(knownSizes[outlierCount])
		counts.maxKnownSize = int(knownSizes[len(knownSizes)-1-outlierCount])
	}
	return counts
}

// checkFollowersForUnlock fails unless the nodes that do not follow are too few for a fleet lease in each lost history.
func checkFollowersForUnlock(list *adminpb.ListNodesResponse, startedAt int64) error {
	for _, baseline := range list.FleetBaseline.ListFleets() {
		lost := &adminpb.ListNodesResponse{Nodes: list.Nodes, ControlTime: list.ControlTime, FleetBaseline: baseline}
		if err := cmp.Or(checkUnlockQuorum(countFollowers(lost, startedAt)), checkLostFleets(lost, startedAt)); err != nil {
			return err
		}
	}
	return nil
}

// checkUnlockQuorum uses only the sizes of the fleet.
func checkUnlockQuorum(counts followerCounts) error {
	fleetSize := max(counts.nodeCount, counts.maxKnownSize)
	quorum := fleet.GetUnlockQuorum(fleetSize)
	if counts.minKnownSize != 0 {
		// The lost history needs fewer nodes if it has retired some, which may follow this cluster.
		quorum = max(quorum, counts.nodeCount-fleet.GetLeaseQuorum(counts.minKnownSize)+1)
	}
	if counts.followerCount >= quorum {
		return nil
	}
	remedy := "Repeat the command once more nodes are online, or stop"
	if quorum > counts.nodeCount {
		remedy = fmt.Sprintf("This cluster knows only %d of the nodes, so stop", counts.nodeCount)
	}
	return fmt.Errorf("%d of %d nodes follow this cluster, expected %d: old coordinators could still accept writes "+
		"with the others, and those writes would be lost. %s every old coordinator and pass --old-coordinators-stopped",
		counts.followerCount, fleetSize, quorum, remedy)
}

// checkLeaseQuorum fails unless the nodes that do not follow are too few for the unlock of another history.
func checkLeaseQuorum(list *adminpb.ListNodesResponse, startedAt int64) error {
	counts := countFollowers(list, startedAt)
	if quorum := min(fleet.GetLeaseQuorum(counts.nodeCount), counts.nodeCount); counts.followerCount < quorum {
		return fmt.Errorf("%d of %d nodes follow this cluster, expected %d", counts.followerCount, counts.nodeCount, quorum)
	}
	return nil
}

// waitForFollowers returns once checkNodes succeeds. It waits for node.offline_timeout, in which every
// node that runs and knows an address of the cluster sends several heartbeats.
func (client *Client) waitForFollowers(
	ctx context.Context, startedAt int64, checkNodes func(list *adminpb.ListNodesResponse, startedAt int64) error,
) error {
	values, err := client.fetchSettings(ctx)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(max(settings.NodeOfflineTimeout.Get(values), minQuorumTimeout))
	for {
		request := &adminpb.ListNodesRequest{}
		list, err := callControl(ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListNodes, request)
		if err != nil {
			return err
		}
		err = checkNodes(list, startedAt)
		if err == nil || errors.Is(err, errProvisionalFleet) {
			return err
		}
		if err := checkIncarnation(client.fetchReconciliation(ctx)); err != nil {
			return err
		}
		if time.Now().After(deadline) || poll.SleepFor(ctx, distributionCheckInterval) != nil {
			return err
		}
	}
}

// ConfirmIncarnation records that a lease quorum of the nodes follows the incarnation number, once it does.
//
// Invariant: those nodes refuse every lower incarnation, so none can be unlocked afterwards. A confirmed
// override therefore discards only histories that were unlocked before its command ended.
func (client *Client) ConfirmIncarnation(ctx context.Context, number ids.Incarnation) error {
	progress, err := callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
	if err != nil {
		return err
	}
	if err := client.waitForFollowers(ctx, progress.GetIncarnation().GetStartedAt(), checkLeaseQuorum); err != nil {
		return err
	}
	command := &restorepb.Command{Operation: &restorepb.Command_ConfirmIncarnation{ConfirmIncarnation: uint64(number)}}
	_, err = callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.ExecuteCommand, command)
	return err
}
