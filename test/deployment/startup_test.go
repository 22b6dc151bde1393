package deployment

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestEveryRoleThatStartsDuringTheAccessLockWaitsForTheUnlock(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.runCommand("nimbara admin backup backup")
	cluster.restoreBackup(cluster.hosts)
	hosts := map[string]string{}
	startRole := func(role, name string) {
		hosts[name] = cluster.allocateHost()
		cluster.runCommand("nimbara cluster join --dir cluster --role %s --name %s", role, name)
		cluster.startService(role, name, hosts[name])
	}
	startRole("worker", "worker")
	startRole("worker", "stopped")
	startRole("gateway", "gateway")
	cluster.startNode("node", cluster.token)
	hosts["b"] = cluster.allocateHost()
	cluster.runCommand("nimbara cluster join --dir cluster --role coordinator --name b --address %s:7100", hosts["b"])
	cluster.startService("coordinator", "b", hosts["b"])
	for _, name := range []string{"worker", "stopped", "gateway", "node"} {
		devtest.WaitUntil(t, func(context.Context) error {
			return cluster.checkFileContent(name+"-*.log", "access is locked")
		})
	}
	cluster.stopService("stopped")

	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	cluster.waitForNodeCount(1)
	cluster.runCommand("nimbara admin coordinator add b %s:7100", hosts["b"])
	waitForPage(t, "http://"+hosts["b"]+":7110/ready", "ready")
	waitForPage(t, "http://"+hosts["worker"]+":7111/ready", "ready")
	waitForPage(t, "http://"+hosts["gateway"]+":7112/ready", "ready")
}

func TestWorkerThatStartsWithARevokedCertificateExits(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara cluster join --dir cluster --role worker --name worker")
	cluster.runCommand("nimbara admin certificate revoke --role worker --name worker")
	requireRefusal(t, cluster.newCommand("nimbara worker --config cluster/worker/nimbara.toml"), "is revoked")
}
