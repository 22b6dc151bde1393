package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/proto/restorepb"

	"github.com/nimbara/nimbara/internal/model/fleet"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// maxKeyDistributionTime is the default of node.offline_timeout, in which a node sends three heartbeats.
	maxKeyDistributionTime    = 30 * time.Second
	distributionCheckInterval = 250 * time.Millisecond
	// minQuorumTimeout exceeds the heartbeat interval of a node that has just started.
	minQuorumTimeout = 15 * time.Second
)

// FetchAccessLock returns nil while access is unlocked.
func (client *Client) FetchAccessLock(ctx context.Context) (*pb.AccessLock, error) {
	request := &pb.GetAccessLockRequest{}
	response, err := callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.GetAccessLock, request)
	return response.GetLock(), err
}

// LockAccess makes the cluster refuse every credential except this client's and those of coordinatorNames.
func (client *Client) LockAccess(ctx context.Context, coordinatorNames []string) error {
	request := &pb.AccessLock{CoordinatorNames: coordinatorNames}
	_, err := callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.LockAccess, request)
	return err
}

// UnlockOptions configures Client.UnlockAccess.
type UnlockOptions struct {
	// AreOldCoordinatorsStopped is the operator's statement that no coordinator of a discarded history runs or will run.
	AreOldCoordinatorsStopped bool
}

// UnlockAccess ends the access lock, if there is one. It first waits until the nodes have the
// order key that came with the lock, so that the first transfers do not fail, and then until the
// coordinators that those nodes have left accept no more writes.
func (client *Client) UnlockAccess(ctx context.Context, options UnlockOptions) error {
	lock, err := client.FetchAccessLock(ctx)
	if lock == nil {
		return err
	}
	if err := client.waitForKeyDistribution(ctx, lock); err != nil {
		return err
	}
	progress, err := callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
	if err != nil {
		return err
	}
	// Only a new incarnation makes the nodes refuse the discarded history, and requires their reconciliation.
	if progress.GetIncarnation().GetStartedAt() < lock.LockedAt {
		return errors.New(`the override was interrupted: repeat "nimbara admin coordinator override-recovery" first`)
	}
	if err := checkIncarnation(progress); err != nil {
		return err
	}
	if incarnation := progress.GetIncarnation(); !options.AreOldCoordinatorsStopped && !incarnation.GetIsTrial() {
		if err := client.waitForUnlockQuorum(ctx, max(lock.LockedAt, incarnation.GetStartedAt())); err != nil {
			return err
		}
		if err := client.waitForOldFleetLease(ctx); err != nil {
			return err
		}
	}
	request := &pb.UnlockAccessRequest{LockedAt: lock.LockedAt}
	_, err = callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.UnlockAccess, request)
	return err
}

// waitForUnlockQuorum returns once checkUnlockQuorum succeeds. It waits for node.offline_timeout, in which every
// node that runs and knows an address of the cluster sends several heartbeats.
func (client *Client) waitForUnlockQuorum(ctx context.Context, recoveredAt int64) error {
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
		err = checkUnlockQuorum(list, recoveredAt)
		if err == nil {
			return nil
		}
		if err := checkIncarnation(client.fetchReconciliation(ctx)); err != nil {
			return err
		}
		if time.Now().After(deadline) || poll.SleepFor(ctx, distributionCheckInterval) != nil {
			return err
		}
	}
}

// checkUnlockQuorum fails unless fleet.GetUnlockQuorum nodes have had a heartbeat since the control time recoveredAt.
func checkUnlockQuorum(list *adminpb.ListNodesResponse, recoveredAt int64) error {
	var nodeCount, followerCount int
	for _, node := range list.Nodes {
		if fleet.Facts(node.Record.GetFacts()).IsFinal() {
			continue
		}
		nodeCount++
		if list.HasHeartbeatSince(node, recoveredAt) {
			followerCount++
		}
	}
	if quorum := fleet.GetUnlockQuorum(nodeCount); followerCount < quorum {
		return fmt.Errorf("%d of %d nodes follow this cluster, expected %d: old coordinators could still accept writes "+
			"with the others, and those writes would be lost. Repeat the command once more nodes are online, "+
			"or stop every old coordinator and pass --old-coordinators-stopped", followerCount, nodeCount, quorum)
	}
	return nil
}

// waitForKeyDistribution returns once each reachable node has had a heartbeat since the start of
// lock, or maxKeyDistributionTime after that start.
func (client *Client) waitForKeyDistribution(ctx context.Context, lock *pb.AccessLock) error {
	for {
		request := &adminpb.ListNodesRequest{}
		list, err := callControl(ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListNodes, request)
		if err != nil {
			return err
		}
		lockAge := time.Duration(list.ControlTime - lock.LockedAt)
		if lockAge >= maxKeyDistributionTime || list.HasAllHeartbeatsSince(lock.LockedAt) {
			return nil
		}
		if err := poll.SleepFor(ctx, distributionCheckInterval); err != nil {
			return err
		}
	}
}

// waitForOldFleetLease returns once every fleet lease has ended that rests on a heartbeat from before the call.
func (client *Client) waitForOldFleetLease(ctx context.Context) error {
	list, err := callControl(ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListNodes,
		&adminpb.ListNodesRequest{})
	if err != nil || len(list.Nodes) == 0 {
		return err
	}
	values, err := client.fetchSettings(ctx)
	if err != nil {
		return err
	}
	leaseDuration := settings.NodeOfflineTimeout.Get(values)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < leaseDuration {
		return fmt.Errorf("old coordinators may accept writes for %s (%s): repeat the command with a longer --timeout",
			leaseDuration, settings.NodeOfflineTimeout.GetName())
	}
	return poll.SleepFor(ctx, leaseDuration)
}

func (status *Status) addAccessLockAlert(lock *pb.AccessLock) {
	if lock != nil {
		status.addAlertWithSeverity(
			SeverityCritical,
			"access_locked",
			`customers, gateways and workers are refused: repeat the lost revocations, and run "nimbara admin access unlock"`,
		)
	}
}
