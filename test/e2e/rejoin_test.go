package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestNodeRejoinsWithATokenThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory, id := startClusterWithALateNode(t)
	restoreCoordinators(t, cluster.Cluster, backupDirectory)
	cluster.waitForNodeCount(fleet.StateOnline, 43)
	cluster.requireSuccess("node show "+id.String(), "late-region")
}

func TestNodeRejoinsSuspendedAfterARestoreDuringARotation(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory, id := startClusterWithALateNode(t)
	cluster.Run(t, "nimbara", "cluster", "rotate", "--dir", cluster.Directory)
	authority, err := clustersetup.LoadAuthority(cluster.Directory)
	testcheck.RequireNoError(t, err)
	coordinators, err := cluster.ListProcesses(devcluster.RoleCoordinator)
	testcheck.RequireNoError(t, err)
	for _, coordinator := range coordinators {
		bundleDirectory := filepath.Dir(cluster.GetConfigPath(coordinator.Name))
		testcheck.RequireNoError(t, authority.WriteCredentials(bundleDirectory, pki.RoleCoordinator, coordinator.Name))
	}
	testcheck.RequireNoError(t, authority.WriteCredentials(filepath.Dir(cluster.GetClientConfigPath()), pki.RoleAdmin, "admin"))
	restoreCoordinators(t, cluster.Cluster, backupDirectory)

	cluster.waitForAdminOutput("nodes --state suspended", "late-region")
	cluster.requireSuccess("node show "+id.String(), "retired secrets")
	cluster.requireSuccess("node reinstate --yes " + id.String())
	cluster.waitForAdminOutput("nodes --state online", "late-region")
}

// startClusterWithALateNode returns a backup, and a node whose token and join follow it.
func startClusterWithALateNode(t *testing.T) (operatedCluster, string, ids.NodeID) {
	cluster := operatedCluster{Cluster: devtest.Start(t, devtest.NewShape(42), nil), t: t}
	backupDirectory := createBackup(t, cluster.Cluster)
	token := decodeAdminOutput[admin.JoinToken](t, cluster.Cluster, "token", "create", "--region", "late-region")
	directory := filepath.Join(t.TempDir(), "node")
	id, err := storagenode.Init(directory, storagenode.Config{
		JoinToken: token.Token, Address: nodetest.FindFreeAddress(t), Allocation: "10GB",
	})
	testcheck.RequireNoError(t, err)
	command := cluster.NewCommand(t, "nimbara-node", "run", "--data-dir", directory)
	testcheck.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill() // The end of the test may have killed it.
		_ = command.Wait()         // It reports the signal.
	})
	devtest.WaitUntil(t, func(context.Context) error {
		_, err := os.Stat(filepath.Join(directory, "session.json"))
		return err
	})
	return cluster, backupDirectory, id
}

func TestDeletionAfterARestoreNeedsAStatementOnUnknownNodes(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 42, 42, nil)
	const deletion = "delete-lost --yes " + operatedBucket + "/object-0"
	restoreCoordinators(t, cluster.Cluster, createBackup(t, cluster.Cluster))
	cluster.waitForNodeCount(fleet.StateOnline, 42)
	cluster.requireSuccess("reconcile")
	cluster.killRegions("region-0", "region-1", "region-2")
	cluster.waitForNodeCount(fleet.StateOffline, 18)
	cluster.requireSuccess("node retire --subnet 127.0.0.0/8 --yes")

	cluster.requireRefusal(deletion, "--ignore-unknown-nodes")
	cluster.requireRefusal("lost-uploads --abort", "--ignore-unknown-nodes")
	cluster.requireSuccess("lost-uploads --abort --ignore-unknown-nodes")
	cluster.requireSuccess(deletion+" --ignore-unknown-nodes", "Deleted")
}
