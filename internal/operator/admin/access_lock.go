package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/proto/restorepb"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// maxKeyDistributionTime is the default of node.offline_timeout, in which a node sends three heartbeats.
	maxKeyDistributionTime    = 30 * time.Second
	distributionCheckInterval = 250 * time.Millisecond
)

var errUnconfirmedOverride = errors.New("too few nodes followed the override while it ran, so other coordinators " +
	"may have accepted writes under another override or a restore, and an unlock would discard those. If there was neither, " +
	`repeat "nimbara admin coordinator override-recovery" while the nodes are online`)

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
	// It includes the statement of Client.RecountFleet.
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
	incarnation := progress.GetIncarnation()
	if !options.AreOldCoordinatorsStopped && !incarnation.GetIsTrial() {
		if incarnation.GetIsUnconfirmed() {
			return errUnconfirmedOverride
		}
		if err := client.waitForFollowers(ctx, incarnation.GetStartedAt(), checkFollowersForUnlock); err != nil {
			return err
		}
		if err := client.waitForOldFleetLease(ctx); err != nil {
			return err
		}
	}
	request := &pb.UnlockAccessRequest{LockedAt: lock.LockedAt}
	_, err = callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.UnlockAccess, request)
	if err != nil || !options.AreOldCoordinatorsStopped || incarnation.GetIsTrial() {
		return err
	}
	if err := client.recountRejoinedNodes(ctx, incarnation.GetStartedAt()); err != nil {
		return fmt.Errorf(`access is unlocked, but the fleet was not recounted; see "nimbara admin status": %w`, err)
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
	// The lease of release v0.4.0 lasts for all of node.offline_timeout.
	leaseDuration := max(fleet.MaxLeaseDuration, settings.NodeOfflineTimeout.Get(values))
	for _, baseline := range list.FleetBaseline.ListFleets() {
		leaseDuration = max(leaseDuration, time.Duration(baseline.GetOfflineTimeout()))
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < leaseDuration {
		return fmt.Errorf("old coordinators may accept writes for %s: repeat the command with a longer --timeout", leaseDuration)
	}
	return poll.SleepFor(ctx, leaseDuration)
}

// CheckKeepsFleetBaseline refuses a change that would mislead the unlock. Below feature.Version5 the control group stores no
// restorepb.FleetBaseline, and the unlock takes the present fleet and node.offline_timeout for those of the lost history.
func (client *Client) CheckKeepsFleetBaseline(ctx context.Context, change *Change) error {
	if !change.altersFleetLease {
		return nil
	}
	progress, err := callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
	if err != nil || progress.FeatureVersion >= feature.Version5 {
		return err
	}
	if lock, err := client.FetchAccessLock(ctx); lock == nil {
		return err
	}
	return fmt.Errorf("nothing was changed: access is locked and the feature version is %d, so the unlock needs the present "+
		"nodes and %s; unlock first, or complete the upgrade", progress.FeatureVersion, settings.NodeOfflineTimeout.GetName())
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
