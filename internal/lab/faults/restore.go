package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nimbara/nimbara/internal/operator/admin"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// restoreStepDuration covers the offline timeout and a repair, or two garbage collection cycles.
const restoreStepDuration = 9 * time.Second

// expiredPurgeDuration covers the purge of an expired version's pieces under the run's initial gc.trash_retention.
// After restoreStepDuration the nodes still have them under any retention.
const expiredPurgeDuration = 3 * restoreStepDuration

// runRestore restores a healed cluster. No customer writes between the backup and the loss
// of the coordinators, so the history must stay linearizable although pieces move meanwhile.
func (r *run) runRestore(ctx context.Context) error {
	fault := *r.schedule.Restore
	directory := filepath.Join(r.environment.directory, "backup")
	coordinators, err := r.ListNames(func(process devcluster.Process) bool {
		return process.Role == devcluster.RoleCoordinator
	})
	if err != nil {
		return err
	}
	expiringVersionID, err := r.storeExpiringVersion(ctx)
	if err != nil {
		return err
	}
	r.Logf("Backup, then an outage of %v", fault.Targets)
	options := backup.CreateOptions{Directory: directory, AuthorityPEM: r.Config.AuthorityPEM}
	if _, err := backup.Create(ctx, r.Router, options); err != nil {
		return err
	}
	wait := func() error { return poll.SleepFor(ctx, restoreStepDuration) }
	err = runSteps(
		func() error { return r.killProcesses(fault.Targets...) },
		wait,
		func() error { return r.Start(fault.Targets...) },
		wait,
		func() error { return r.expireVersion(ctx, expiringVersionID) },
		func() error { return poll.SleepFor(ctx, expiredPurgeDuration) },
		// A stalling cheater would cost reconciliation a minute of timeouts.
		func() error { return r.killProcesses(r.schedule.Cheaters...) },
		func() error { return r.killProcesses(coordinators...) },
		func() error { return r.restoreDataDirectories(ctx, directory, coordinators) },
		func() error { return r.Start(coordinators...) },
		func() error { return r.unlockAccess(ctx) },
	)
	if err != nil {
		return err
	}
	r.report.countFault(fault)
	r.expiredVersionID = expiringVersionID
	return r.checkRestoredCluster(ctx)
}

// checkRestoredCluster follows a restore or an override. It runs furtherSteps on the reconciled
// cluster, with the clients and the observers. The cheaters start afterwards: one without pieces
// would otherwise recover before waitForHealth has seen it.
func (r *run) checkRestoredCluster(ctx context.Context, furtherSteps ...step) error {
	r.isRestored = true
	stopCustomers := startTasks(ctx, r.runCustomers)
	defer stopCustomers()
	if err := r.reconcileSegments(ctx); err != nil {
		return err
	}
	if r.expiredVersionID != "" {
		r.checkRevivedVersion(ctx, r.expiredVersionID)
	}
	if err := r.resetObservers(ctx); err != nil {
		return err
	}
	stopObservers := r.startObservers(ctx)
	defer stopObservers()
	err := runSteps(
		func() error { return r.resumeFrozenTasks(ctx) },
		func() error { return runSteps(furtherSteps...) },
		func() error { return r.Start(r.schedule.Cheaters...) },
		func() error { return poll.SleepFor(ctx, restoreStepDuration) },
	)
	if err != nil {
		return err
	}
	stopCustomers()
	return r.checkHealed(ctx)
}

// resetObservers makes the reconciled state the baseline of the stopped observers. A restore
// voids the pending challenges and reverts slots, and reconciliation marks the collected pieces as lost.
func (r *run) resetObservers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	clear(r.audits.challengedNodes)
	for shard, observer := range r.shards {
		err := poll.WaitUntil(ctx, pollInterval, func() (err error) {
			observer.previous, err = r.scanShard(ctx, ids.ShardID(shard))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) restoreDataDirectories(ctx context.Context, backupDirectory string, coordinators []string) error {
	authority, err := clustersetup.LoadAuthority(r.Directory)
	if err != nil {
		return err
	}
	options := backup.RestoreOptions{AliasGap: backup.DefaultAliasGap, WallTime: time.Now()}
	restorer, err := backup.NewRestorer(ctx, backupDirectory, authority, options)
	if err != nil {
		return err
	}
	defer restorer.Close()
	for _, name := range coordinators {
		path := r.getDiskPath(name)
		if err := errors.Join(os.RemoveAll(path), restorer.RestoreCoordinator(ctx, path, name)); err != nil {
			return fmt.Errorf("restore %s: %w", name, err)
		}
	}
	bundle := clustersetup.Bundle{Role: pki.RoleAdmin, Name: restorer.GetAdminName()}
	return authority.WriteBundle(r.getRestoredAdminDirectory(), bundle)
}

func (r *run) getRestoredAdminDirectory() string {
	return filepath.Join(r.environment.directory, "restored-admin")
}

func (r *run) unlockAccess(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	clients, err := devcluster.NewClients(filepath.Join(r.getRestoredAdminDirectory(), clustersetup.ConfigFileName))
	if err != nil {
		return err
	}
	return errors.Join(clients.Admin.UnlockAccess(ctx, admin.UnlockOptions{}), clients.Close())
}

func (r *run) reconcileSegments(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	if err := r.Fleet.Refresh(ctx); err != nil {
		return err
	}
	config := verify.Config{Cluster: r.Fleet, Pool: pool}
	result, err := backup.Reconcile(ctx, r.Router, config, true)
	if err != nil {
		return err
	}
	r.Logf("Restored and reconciled: %+v", result)
	r.report.expect(CheckPiecesPresent, result.UnrecoverableSegments == 0, "reconciliation gave %+v", result)
	return nil
}

func (r *run) resumeFrozenTasks(ctx context.Context) error {
	if _, err := r.Admin.ResumeAccounting(ctx, &ledgerpb.CloseInterruptedPeriodRequest{}); err != nil {
		return err
	}
	for _, setting := range control.FrozenSettings {
		if err := r.setSetting(ctx, setting.GetName(), "false"); err != nil {
			return err
		}
	}
	return r.setSetting(ctx, settings.LifecyclePaused.GetName(), "false")
}
