package coordinatoradmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/auth/overrideauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/rpc/router"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// overrideTimeout covers two elections and the wait for the nodes' heartbeats.
	overrideTimeout = 2 * time.Minute
	// stepDownTimeout is several times the election timeout, after which a leader without a quorum steps down.
	stepDownTimeout = 15 * time.Second

	unlockInstructions = `Access is locked. With this admin bundle, repeat each revocation, key rotation, suspension and
account deletion that only the excluded coordinators may have had, and run "nimbara admin access unlock --yes".
`
	resumeInstructions = `Restart, replace or remove the excluded coordinators. Until then, the restart of any other may need
another override.
Audits, garbage collection and accounting are paused. When the nodes are online, run "nimbara admin reconcile",
"nimbara admin set audit.paused=false gc.paused=false" and "nimbara admin ledger resume --last-paid FILE".`
)

func newOverrideCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "override-recovery [NAME...]",
		Short: "Make the groups without a leader recover without the named coordinators; can lose writes",
		Long: `Make the groups without a leader recover without the named coordinators.

Writes that only those coordinators hold are lost, so prefer restarting them. They
must be stopped, not merely cut off from the network. Every other member must run
this release. Give no name if all members run but most of them have lost their disks.

Like a restore, it starts a new cluster incarnation and pauses audits, garbage collection and accounting.
If the control group has no leader, it also locks access.

The command needs the cluster's secrets, because a coordinator without a quorum may lack the revocation of an admin.`,
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that acknowledged writes may be lost")
	secretsDirectory := command.Flags().String("dir", "",
		"directory of "+clustersetup.AuthorityFileName+" (default: the parent of the admin bundle)")
	adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		if !*acceptsDataLoss {
			report, _ := fetchClusterReport(ctx, run.Router) // The refusal needs no report.
			return "", errors.New(report.describeNewerBackup() + "an override can lose acknowledged writes; confirm it with --accept-data-loss")
		}
		authorities, err := loadAuthorities(*secretsDirectory, run.AuthorityPEM)
		if err != nil {
			return "", err
		}
		return overrideRecovery(ctx, run, authorities)
	})
	adminaction.SetDefaultTimeout(command, overrideTimeout)
	return command
}

// loadAuthorities reads the secrets in directory. Its default is where "cluster init" and "cluster restore" write them.
func loadAuthorities(directory string, authorityPEM []byte) ([]pki.KeyPair, error) {
	directory = cmp.Or(directory, filepath.Join(filepath.Dir(os.Getenv(config.ClientVariable)), ".."))
	authority, err := clustersetup.LoadAuthority(directory)
	if err != nil {
		return nil, fmt.Errorf("an override needs the cluster's secrets; pass their directory as --dir: %w", err)
	}
	if strings.TrimSpace(authority.CertificatePEM) != strings.TrimSpace(string(pki.GetFirstAuthority(authorityPEM))) {
		return nil, fmt.Errorf("the secrets in %s and the admin bundle belong to different clusters", directory)
	}
	return authority.ListKeyPairs(), nil
}

// overrideRecovery recovers the control group and commits the pause before any shard is
// overridden, so an interrupted command leaves no revived segment open to audits.
func overrideRecovery(ctx context.Context, run adminaction.Invocation, authorities []pki.KeyPair) (string, error) {
	current, err := fetchReportAfterStepDown(ctx, func(ctx context.Context) (clusterReport, error) {
		return fetchClusterReport(ctx, run.Router)
	}, run.Arguments)
	if err != nil {
		return "", err
	}
	if current.checkLeaders() == nil && findAccessLock(ctx, run) == nil {
		return "Every group has a leader; nothing was overridden.", nil
	}
	if err := current.checkPrograms(); err != nil {
		return "", err
	}
	confirmation := "Every group has a leader again.\n"
	if warning := current.describeNewerBackup(); warning != "" {
		confirmation += "Warning: " + warning + "to restore it now, add --until " + time.Now().UTC().Format(time.RFC3339) + ".\n"
	}
	// Epochs and incarnations come from one sequence, so the groups and the fleet prefer the same history.
	controlEpoch := max(run.Router.GetIncarnation(), current.getHighestEpoch()).GetNext(time.Now())
	controlGroup := current.groups[ids.ControlGroup]
	// A group with a leader only ends an unfinished upgrade, without the excluded coordinators.
	if controlGroup.Leader == "" || controlGroup.FeatureVersion < feature.Latest {
		if err := current.sendOverride(ctx, run.Router, authorities, &pb.OverrideRecoveryRequest{
			ExcludedMembers: run.Arguments, Epoch: uint64(controlEpoch), IsControlOnly: true,
		}); err != nil {
			return "", err
		}
	}
	var lock *securitypb.AccessLock
	if controlGroup.Leader != "" {
		lock = findAccessLock(ctx, run)
	}
	// An interrupted run leaves a lock without an admin, which admits every admin and coordinator.
	if controlGroup.Leader == "" || lock != nil && lock.AdminName == "" {
		// The call waits for the control group's leader.
		if err := run.Client.LockAccess(ctx, slices.Sorted(maps.Keys(current.reports))); err != nil {
			return "", fmt.Errorf("no shard was overridden, because access could not be locked: %w", err)
		}
		confirmation += unlockInstructions
	} else if lock != nil {
		confirmation += unlockInstructions
	}
	if err := waitForReport(ctx, run.Router, clusterReport.checkControlVersion); err != nil {
		return "", fmt.Errorf("no shard was overridden: %w", err)
	}
	if err := run.Client.SetSettings(ctx, control.NewFreezeOverrides()); err != nil {
		return "", fmt.Errorf(
			"no shard was overridden, because audit.paused, gc.paused and accounting.paused could not be set: %w", err,
		)
	}
	incarnation := controlEpoch + 1 // A later reading of the clock could order the incarnation after another history.
	hasLostControlEntries := controlGroup.Leader == "" || lock != nil
	if err := current.startIncarnation(ctx, run, incarnation, hasLostControlEntries); err != nil {
		return "", fmt.Errorf("no shard was overridden, because no cluster incarnation could be started: %w", err)
	}
	// Shards of an unconfirmed history may get its epoch only while the lock keeps other histories from copying them.
	if err := run.Client.ConfirmIncarnation(ctx, incarnation); err != nil {
		if !hasLostControlEntries {
			return "", fmt.Errorf("no shard was overridden, because the incarnation could not be confirmed: %w", err)
		}
		confirmation += fmt.Sprintf("The incarnation is not confirmed, so the unlock will be refused: %v.\n", err)
	}
	if err := current.sendOverride(
		ctx, run.Router, authorities, &pb.OverrideRecoveryRequest{ExcludedMembers: run.Arguments, Epoch: uint64(incarnation)},
	); err != nil {
		return "", err
	}
	return confirmation + resumeInstructions, waitForReport(ctx, run.Router, clusterReport.checkLeaders)
}

// fetchReportAfterStepDown returns a report that passes checkOverride. It waits up to stepDownTimeout for the leaders
// that have just lost their quorum, because the override would skip their groups and then wait for them.
func fetchReportAfterStepDown(
	ctx context.Context, fetchReport func(context.Context) (clusterReport, error), excluded []string,
) (clusterReport, error) {
	deadline := time.Now().Add(stepDownTimeout)
	for {
		report, err := fetchReport(ctx)
		if err == nil {
			err = report.checkOverride(excluded)
		}
		if err != nil || !report.hasLeaderWithoutQuorum() || time.Now().After(deadline) {
			return report, err
		}
		if err := poll.SleepFor(ctx, pollInterval); err != nil {
			return report, err
		}
	}
}

// hasLeaderWithoutQuorum reports whether a group has a leader although at most half of its voters answer and have recovered.
func (cluster clusterReport) hasLeaderWithoutQuorum() bool {
	for id, group := range cluster.groups {
		activeVoters := slices.DeleteFunc(slices.Clone(group.Voters), func(name string) bool {
			return cluster.reports[name] == nil || !cluster.reports[name].Groups[id].IsActiveVoter
		})
		if group.Leader != "" && 2*len(activeVoters) <= len(group.Voters) {
			return true
		}
	}
	return false
}

// findAccessLock returns the lock of an interrupted run, or nil.
func findAccessLock(ctx context.Context, run adminaction.Invocation) *securitypb.AccessLock {
	lock, _ := run.Client.FetchAccessLock(ctx)
	return lock
}

// startIncarnation fences the excluded coordinators, as a restore does.
func (cluster clusterReport) startIncarnation(
	ctx context.Context, run adminaction.Invocation, number ids.Incarnation, hasLostControlEntries bool,
) error {
	incarnation := &restorepb.Incarnation{Number: uint64(number), LostSince: math.MaxInt64, IsUnconfirmed: true}
	for _, report := range cluster.reports {
		for _, group := range report.GetGroups() {
			if group.ReplicaId != 0 && group.AppliedIndex != 0 {
				incarnation.LostSince = min(incarnation.LostSince, group.AppliedTime)
			}
		}
	}
	values, err := run.Client.FetchSettings(ctx)
	if err != nil {
		return err
	}
	// Control time never advances faster than the wall clock, so this is an upper bound.
	lostDuration := max(time.Since(time.Unix(0, incarnation.LostSince)), 0)
	incarnation.KeepsChallenges = !hasLostControlEntries || control.MayKeepChallenges(lostDuration, values)
	_, err = router.CallMethod(ctx, run.Router, ids.ControlGroup,
		restorepb.NewReconciliationClient, restorepb.ReconciliationClient.ExecuteCommand,
		&restorepb.Command{Operation: &restorepb.Command_StartIncarnation{StartIncarnation: incarnation}})
	return err
}

func (cluster clusterReport) getHighestEpoch() (highest ids.Incarnation) {
	for _, report := range cluster.reports {
		highest = max(highest, ids.Incarnation(report.HighestEpoch))
	}
	return highest
}

func (cluster clusterReport) checkControlVersion() error {
	if version := cluster.groups[ids.ControlGroup].FeatureVersion; version != feature.Latest {
		return fmt.Errorf("the control group's leader has feature version %d, expected %d", version, feature.Latest)
	}
	return nil
}

// checkPrograms refuses an older release, which would continue a history without a new epoch.
func (cluster clusterReport) checkPrograms() error {
	for _, name := range slices.Sorted(maps.Keys(cluster.reports)) {
		if version := cluster.reports[name].FeatureVersion; version != feature.Latest {
			return fmt.Errorf("coordinator %s supports feature version %d, expected %d; restart it with the release "+
				"of this command, then repeat the override", name, version, feature.Latest)
		}
	}
	return nil
}

// sendOverride sends request to every coordinator that has a report.
func (cluster clusterReport) sendOverride(
	ctx context.Context, coordinators *router.Router, authorities []pki.KeyPair, request *pb.OverrideRecoveryRequest,
) error {
	for name := range cluster.reports {
		signedContext, err := signOverride(ctx, authorities, name, request)
		if err != nil {
			return err
		}
		connection, err := coordinators.GetConnection(ctx, name)
		if err == nil {
			_, err = pb.NewCoordinatorAdminClient(connection).OverrideRecovery(signedContext, request)
		}
		if err != nil {
			return fmt.Errorf("override on coordinator %s: %w", name, rpcerror.FromStatus(err))
		}
	}
	return nil
}

// signOverride signs with every generation, because the coordinator name may not have activated the newest.
func signOverride(
	ctx context.Context, authorities []pki.KeyPair, name string, request *pb.OverrideRecoveryRequest,
) (context.Context, error) {
	if len(authorities) == 0 {
		return ctx, nil
	}
	signedContext, err := overrideauth.SignRequest(ctx, authorities[0], name, request)
	if err != nil {
		return nil, err
	}
	return signOverride(signedContext, authorities[1:], name, request)
}
