package deployment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// smallFleetRefusal follows every other check of an unlock.
const smallFleetRefusal = "never been in contact with 35 nodes"

// createBucket is a customer's write to the coordinator at host.
func (cluster revocationSite) createBucket(host, name string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), timeout)
	defer cancel()
	_, err := cluster.newCustomer(cluster.keptKey, host).CreateBucket(ctx, name)
	return err
}

func TestRestoreIsNotUnlockedWhileTheOldClusterHasTheNodes(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.runCommand("nimbara admin backup backup")
	restoredHost := cluster.allocateHost()
	cluster.startRestoredCoordinator("--replace", "b", restoredHost)
	cluster.useRestoredAdmin()
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock --yes"), "0 of 1 nodes follow this cluster")
	testcheck.RequireNoError(t, cluster.createBucket(cluster.hosts["a"], "old", devtest.WaitTimeout))

	cluster.stopService("a")
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	// The node knows no address of the restored cluster.
	cluster.waitForAlert("access_locked", false)
	cluster.waitForAlert("fleet_lease_expired", true)

	cluster.stopService("node")
	cluster.setNodeCoordinator(restoredHost)
	cluster.startProcess("node", "nimbara-node run --data-dir node")
	customer := cluster.newCustomer(cluster.keptKey, restoredHost)
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := customer.ListBuckets(ctx)
		return err
	})
}

// No node is known to both sides, so neither can learn of the other.
func TestRestoreOfABackupWithoutNodesIsNotUnlockedBesideTheOldCoordinator(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.runCommand("nimbara admin backup backup")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.stopService("node")
	cluster.stopService("a")
	cluster.startRestoredCoordinator("--replace", "b", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock --yes"), smallFleetRefusal)
}

// growAfterImage copies the data directory of the only coordinator, and then adds a second one.
func (cluster revocationSite) growAfterImage() {
	dataDirectory := filepath.Join(cluster.directory, "cluster/a/data")
	cluster.stopService("a")
	testcheck.RequireNoError(cluster.t, os.CopyFS(dataDirectory+".image", os.DirFS(dataDirectory)))
	cluster.startCoordinators(cluster.hosts)

	cluster.hosts["b"] = cluster.allocateHost()
	cluster.runCommand("nimbara cluster join --dir cluster --role coordinator --name b --address %s:7100", cluster.hosts["b"])
	cluster.startService("coordinator", "b", cluster.hosts["b"])
	cluster.runCommand("nimbara admin coordinator add b %s:7100", cluster.hosts["b"])
	cluster.startCoordinators(nil)
	testcheck.RequireNoError(cluster.t, cluster.createBucket(cluster.hosts["a"], "grown", devtest.WaitTimeout))
}

// startImageAlone replaces all coordinators with the copy of growAfterImage.
func (cluster revocationSite) startImageAlone() {
	dataDirectory := filepath.Join(cluster.directory, "cluster/a/data")
	cluster.stopCoordinators()
	err := errors.Join(os.RemoveAll(dataDirectory), os.Rename(dataDirectory+".image", dataDirectory))
	testcheck.RequireNoError(cluster.t, err)
	cluster.startCoordinators(map[string]string{"a": cluster.hosts["a"]})
}

func TestDiskImageOfTheOnlyCoordinatorAcknowledgesNoWriteAfterAGrowth(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.growAfterImage()
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("node/session.json", `"incarnation":1,`)
	})

	cluster.startImageAlone()
	cluster.requireExpiredLease()
}

// requireExpiredLease requires that coordinator a, whose history has been discarded, refuses a write for that reason.
func (cluster revocationSite) requireExpiredLease() {
	// Each attempt outlasts several heartbeats and order probes.
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		err := cluster.createBucket(cluster.hosts["a"], "lost", 4*time.Second)
		if err == nil {
			cluster.t.Fatal("the discarded history has acknowledged a write, expected a refusal")
		}
		if !strings.Contains(err.Error(), "too few nodes") {
			return fmt.Errorf("the write returned %w, expected an expired fleet lease", err)
		}
		return nil
	})
}

// The nodes that joined after the backup are enough for a lease of the old cluster.
func TestRestoreIsNotUnlockedWithTheNodesOfASmallerFleet(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("first", cluster.binaryDirectory)
	cluster.runCommand("nimbara admin backup backup")
	for _, name := range []string{"second", "third"} {
		cluster.joinNode(name, cluster.binaryDirectory)
	}
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("first/session.json", `"fleet_size":3,`)
	})
	for _, name := range []string{"second", "third", "a"} {
		cluster.stopService(name)
	}
	cluster.startRestoredCoordinator("--replace", "b", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock --yes"), "1 of 3 nodes follow this cluster")
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
}

func TestRestoredClusterAnswersWithOnlyTheNodesThatJoinedAfterItsBackup(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("departed", cluster.binaryDirectory)
	cluster.runCommand("nimbara admin backup backup")
	for _, name := range []string{"second", "third"} {
		cluster.joinNode(name, cluster.binaryDirectory)
	}
	for _, name := range []string{"departed", "a"} {
		cluster.stopService(name)
	}
	cluster.startRestoredCoordinator("--replace", "b", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	testcheck.RequireNoError(t, cluster.createBucket(cluster.hosts["a"], "recounted", devtest.WaitTimeout))
}

// While no node knows of the override, b could be overridden with a slow clock, be unlocked and accept writes.
func TestOverrideThatNoNodeFollowedIsUnlockedOnlyAfterItsRepetition(t *testing.T) {
	t.Parallel()
	const override = "nimbara admin coordinator override-recovery b --accept-data-loss"
	cluster := startRevocationSite(t, "a", "b")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.stopService("node")
	cluster.stopCoordinators()
	cluster.startService("coordinator", "a", cluster.hosts["a"])
	devtest.WaitUntil(t, func(context.Context) error { return cluster.newCommand(override).Run() })

	cluster.startProcess("node", "nimbara-node run --data-dir node")
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock --yes"), "too few nodes followed the override")
	cluster.runCommand(override)
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock --yes"), smallFleetRefusal)
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	testcheck.RequireNoError(t, cluster.createBucket(cluster.hosts["a"], "unlocked", devtest.WaitTimeout))
}

// The two sides of the partition run one after the other.
func TestOldCoordinatorThatNewNodesJoinAfterTheUnlockAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("follower", cluster.binaryDirectory)
	testcheck.RequireNoError(t, cluster.createBucket(cluster.hosts["a"], "leased", devtest.WaitTimeout))
	token := runAdminJSON[admin.JoinToken](cluster.site, "token create --uses 2")
	cluster.runCommand("nimbara admin backup backup")
	cluster.stopService("a")
	cluster.startRestoredCoordinator("--replace", "b", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	cluster.stopService("follower")
	cluster.stopService("restored")

	cluster.startService("coordinator", "a", cluster.hosts["a"])
	for _, name := range []string{"second", "third"} {
		cluster.startNode(name, token)
		cluster.waitForSession(name)
	}
	cluster.requireExpiredLease()
	cluster.runCommand("nimbara admin access recount-fleet --yes")
	testcheck.RequireNoError(t, cluster.createBucket(cluster.hosts["a"], "recounted", devtest.WaitTimeout))
}

func TestDiskImageFromBeforeAGrowthAtVersion3AcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version3)
	site := newSite(t)
	currentBinaries := site.binaryDirectory
	site.binaryDirectory = previousBinaries
	cluster := site.startRevocationCluster("a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", currentBinaries)
	cluster.growAfterImage()

	cluster.stopCoordinators()
	cluster.binaryDirectory = currentBinaries
	cluster.startCoordinators(cluster.hosts)
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("node/session.json", `"incarnation":1,`)
	})

	cluster.binaryDirectory = previousBinaries
	cluster.startImageAlone()
	cluster.requireExpiredLease()
}

func TestRestoreWithNewSecretsStopsTheOldCoordinator(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara cluster rotate --dir cluster")
	cluster.startRestoredCoordinator("--replace", "b", cluster.allocateHost())
	cluster.useRestoredAdmin()
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	devtest.WaitUntil(t, func(context.Context) error { return cluster.checkSuperseded() })
	_ = cluster.processes["a"].Wait() // It reports the supersession.
}

func TestAdminProgramOfAnEarlierReleaseCannotUnlock(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version3)
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin backup backup")
	cluster.stopService("a")
	cluster.startRestoredCoordinator("--replace", "b", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	cluster.binaryDirectory = previousBinaries
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock --yes"), "upgrade it")
}
