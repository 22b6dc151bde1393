package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestRestoreAtAnAddressThatTheLiveClusterHasLeftRefusesNodes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(0), nil)
	backupDirectory := createBackup(t, cluster)
	coordinators, err := cluster.ListProcesses(devcluster.RoleCoordinator)
	testcheck.RequireNoError(t, err)
	removed := coordinators[2]
	cluster.Run(t, "nimbara", "admin", "coordinator", "remove", removed.Name, "--allow-fewer-replicas")
	cluster.Run(t, "nimbara", "admin", "coordinator", "wait", "--timeout", "2m")
	testcheck.RequireNoError(t, cluster.Kill(removed.Name))
	for address, expected := range map[string]bool{coordinators[0].Address: false, removed.Address: true} {
		output := cluster.Run(t, "nimbara", "cluster", "restore", "--dir", cluster.Directory,
			"--backup", backupDirectory, "--output", filepath.Join(t.TempDir(), "trial"), "--coordinator", "a="+address)
		if actual := strings.Contains(string(output), "nodes are refused"); actual != expected {
			t.Errorf("the restore at %s printed %q, expected a refusal of nodes: %t", address, output, expected)
		}
	}
}
