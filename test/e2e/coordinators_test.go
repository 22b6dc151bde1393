package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/localport"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func runCoordinatorAdmin(t *testing.T, cluster *devtest.Cluster, arguments ...string) []byte {
	t.Helper()
	return cluster.Run(
		t,
		"nimbara",
		append(append([]string{"admin", "coordinator"}, arguments...), "--timeout", devtest.WaitTimeout.String())...)
}

// waitForCoordinatorAdminFailure repeats a command until it fails with expected in its output.
func waitForCoordinatorAdminFailure(t *testing.T, cluster *devtest.Cluster, expected string, arguments ...string) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		output, err := cluster.NewCommand(
			t,
			"nimbara",
			append([]string{"admin", "coordinator"}, arguments...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			return fmt.Errorf("%v printed %q, expected a failure with %q", arguments, output, expected)
		}
		return nil
	})
}

// startExtraCoordinator runs a coordinator that is not a member yet, and returns its address.
func startExtraCoordinator(t *testing.T, cluster *devtest.Cluster, name string) string {
	lockFile, err := localport.OpenLockFile()
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, lockFile.Close()) })
	ports, err := localport.Allocate(lockFile, 1)
	testcheck.RequireNoError(t, err)
	address := ports.GetAddress(0)
	authority, err := clustersetup.LoadAuthority(cluster.Options.Directory)
	testcheck.RequireNoError(t, err)
	directory := filepath.Join(t.TempDir(), name)
	bundle := clustersetup.Bundle{Role: pki.RoleCoordinator, Name: name, Listen: address, MetricsListen: "127.0.0.1:0"}
	testcheck.RequireNoError(
		t, errors.Join(authority.SetMember(name, address), authority.WriteBundle(directory, bundle)),
	)
	command := cluster.NewCommand(
		t, "nimbara", "coordinator", "--config", filepath.Join(directory, clustersetup.ConfigFileName),
	)
	command.Stderr = t.Output()
	testcheck.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill() // The end of the test's context may have killed it already.
		_ = command.Wait()         // Wait reports the signal.
	})
	return address
}

func TestCoordinatorsAreReplacedWithoutLosingObjects(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(ids.MinimumCommitPieces), nil)
	bucket := newCheckedBucket(t, cluster, "replaced", 1000, 20)
	coordinators, err := cluster.ListProcesses(devcluster.RoleCoordinator)
	testcheck.RequireNoError(t, err)
	runCoordinatorAdmin(t, cluster, "wait")
	runCoordinatorAdmin(t, cluster, "safe-to-stop", "coordinator-0")

	testcheck.RequireNoError(t, errors.Join(cluster.Kill("coordinator-0"), os.RemoveAll(coordinators[0].DataDirectory)))
	waitForCoordinatorAdminFailure(t, cluster, "would keep 1", "safe-to-stop", "coordinator-1")
	testcheck.RequireNoError(t, cluster.Start("coordinator-0"))
	runCoordinatorAdmin(t, cluster, "wait")

	testcheck.RequireNoError(t, cluster.Kill("coordinator-1"))
	waitForCoordinatorAdminFailure(t, cluster, "would leave 2 coordinators", "remove", "coordinator-1")
	runCoordinatorAdmin(
		t, cluster, "replace", "coordinator-1", "coordinator-3", startExtraCoordinator(t, cluster, "coordinator-3"),
	)
	runCoordinatorAdmin(t, cluster, "wait")

	// Both remaining coordinators have all of their data from snapshots.
	testcheck.RequireNoError(t, cluster.Terminate("coordinator-2"))
	bucket.requireAllReadable(t)
	var listing struct {
		Coordinators []struct{ Name, State string }
	}
	testcheck.RequireNoError(t, json.Unmarshal(runCoordinatorAdmin(t, cluster, "list", "--json"), &listing))
	actual := fmt.Sprint(listing.Coordinators)
	expected := "[{coordinator-0 active} {coordinator-2 down} {coordinator-3 active}]"
	if actual != expected {
		t.Errorf("coordinators are %s, expected %s", actual, expected)
	}
}

func TestColdStartWithoutOneCoordinatorNeedsOverride(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(ids.MinimumCommitPieces), nil)
	bucket := newCheckedBucket(t, cluster, "overridden", 1000, 20)
	testcheck.RequireNoError(
		t,
		errors.Join(
			cluster.Kill("coordinator-0", "coordinator-1", "coordinator-2"),
			cluster.Start("coordinator-0", "coordinator-1"),
		),
	)
	waitForCoordinatorAdminFailure(
		t, cluster, "waiting for a poll reply from coordinator-2", "safe-to-stop", "coordinator-0",
	)
	waitForCoordinatorAdminFailure(t, cluster, "--accept-data-loss", "override-recovery", "coordinator-2")
	waitForCoordinatorAdminFailure(
		t,
		cluster,
		"coordinator-1 is running",
		"override-recovery",
		"coordinator-1",
		"coordinator-2",
		"--accept-data-loss",
	)
	runCoordinatorAdmin(t, cluster, "override-recovery", "coordinator-2", "--accept-data-loss")
	current, err := cluster.Admin.ListSettings(t.Context())
	testcheck.RequireNoError(t, err)
	for _, setting := range current {
		if slices.Contains([]string{"audit.paused", "gc.paused", "accounting.paused"}, setting.Name) &&
			setting.Value != "true" {
			t.Errorf("setting %s is %s after the override, expected true", setting.Name, setting.Value)
		}
	}
	cluster.Run(t, "nimbara", "admin", "access", "unlock", "--yes")
	waitForOfflineCount(t, cluster, 0)
	bucket.requireAllReadable(t)
	testcheck.RequireNoError(t, cluster.Start("coordinator-2"))
	runCoordinatorAdmin(t, cluster, "wait")
}

func TestOverrideWithOneSurvivorSkipsIdentifiersAndResumes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(ids.MinimumCommitPieces), nil)
	testcheck.RequireNoError(t, cluster.Kill("coordinator-2"))
	// With two members, the survivor has every acknowledged entry.
	bucket := newCheckedBucket(t, cluster, "survivor", 1000, 20)
	before, err := cluster.Admin.CreateAccount(t.Context(), "before", admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Kill("coordinator-1"))
	devtest.WaitUntil(t, func(context.Context) error {
		output, err := cluster.NewCommand(
			t,
			"nimbara",
			"admin",
			"coordinator",
			"override-recovery",
			"coordinator-1",
			"coordinator-2",
			"--accept-data-loss",
		).CombinedOutput()
		if err != nil || !strings.Contains(string(output), "are paused") {
			return fmt.Errorf("the override printed %q, expected it to report the pause", output)
		}
		return nil
	})
	cluster.Run(t, "nimbara", "admin", "access", "unlock", "--yes")
	waitForOfflineCount(t, cluster, 0)
	bucket.requireAllReadable(t)
	newCheckedBucket(t, cluster, "later", 1000, 5).requireAllReadable(t)
	cluster.Run(t, "nimbara", "admin", "reconcile")
	resumeAfterRestore(t, cluster)
	after, err := cluster.Admin.CreateAccount(t.Context(), "after", admin.AccountLimits{})
	if testcheck.RequireNoError(t, err); after.ID-before.ID <= 1<<32 {
		t.Errorf("the account IDs around the override are %d and %d, expected a gap of 2^32", before.ID, after.ID)
	}
}
