package deployment

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/gcadmin"
	"github.com/nimbara/nimbara/internal/operator/cli/ledgeradmin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func (site *site) startNode(name string, token admin.JoinToken) {
	site.runCommand("nimbara-node init --data-dir %s --token %s --address %s --listen-address %[3]s --allocation 1GB",
		name, token.Token, site.allocateHost()+":7777")
	site.startProcess(name, "nimbara-node run --data-dir "+name)
}

func (site *site) waitForNodeCount(expectedCount int) (nodes []admin.Node) {
	devtest.WaitUntil(site.t, func(context.Context) error {
		nodes = runAdminJSON[[]admin.Node](site, "nodes")
		if len(nodes) != expectedCount {
			return fmt.Errorf("%d nodes have joined, expected %d", len(nodes), expectedCount)
		}
		return nil
	})
	return nodes
}

// moveBundle installs the bundle name of the lost cluster as "old-NAME", for a coordinator at newHost.
func (site *site) moveBundle(name, oldHost, newHost string) {
	directory := filepath.Join(site.directory, "cluster", "old-"+name)
	testcheck.RequireNoError(site.t, os.Rename(filepath.Join(site.directory, "lost", name), directory))
	path := filepath.Join(directory, "nimbara.toml")
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(site.t, err)
	content = bytes.ReplaceAll(content, []byte(oldHost+":"), []byte(newHost+":"))
	testcheck.RequireNoError(site.t, os.WriteFile(path, content, 0o600))
}

func TestVersion1NodesFollowARestore(t *testing.T) {
	t.Parallel()
	const nodeCount = 40
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version1)
	site := newFleetSite(t)
	currentBinaries := site.binaryDirectory
	site.binaryDirectory = previousBinaries
	hosts, store := site.startCluster([]string{"a"}, nodeCount)
	defer store.Close()
	site.stopService("worker")
	testcheck.RequireNoError(t, store.CreateBucket(t.Context(), "bucket"))
	token := runAdminJSON[admin.JoinToken](site, "token create")
	site.runCommand("nimbara admin backup backup")
	site.binaryDirectory = currentBinaries
	// Only this upgraded node can list its pieces.
	site.stopService("node-0-0")
	site.startProcess("node-0-0", "nimbara-node run --data-dir node-0-0")
	site.restoreBackup(map[string]string{"a": hosts["a"]})
	requireRefusal(t, site.newCommand("nimbara admin access unlock --yes --timeout 1m"), "later than v0.4.0")
	site.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	site.stopService("gateway")
	site.startProcess("gateway", "nimbara gateway --config lost/gateway/nimbara.toml")
	waitForPage(t, "http://"+hosts["gateway"]+":7112/ready", "ready")
	store.Close()
	content := make([]byte, 100_000)
	testcheck.RequireNoError(t, store.Put(t.Context(), "bucket", "restored", content))
	site.runCommand("nimbara admin reconcile")
	site.runCommand("nimbara admin reconcile --mark-unread")
	site.runCommand("nimbara admin set gc.paused=false")

	// Such a node cannot state whether it has pieces of the lost history.
	site.binaryDirectory = previousBinaries
	site.startNode("late", token)
	site.binaryDirectory = currentBinaries
	site.waitForNodeCount(nodeCount + 1)
	if status := runAdminJSON[gcadmin.Status](site, "gc status"); status.WithheldNodes != nodeCount {
		t.Errorf("garbage collection is %+v, expected a filter only for the node that has listed its pieces", status)
	}

	// The old coordinator and gateway reach the nodes, and not the restored coordinator.
	site.stopService("gateway")
	isolatedHost := site.allocateHost()
	site.moveBundle("a", hosts["a"], isolatedHost)
	site.moveBundle("gateway", hosts["a"], isolatedHost)
	site.binaryDirectory = previousBinaries
	site.startService("coordinator", "old-a", isolatedHost)
	site.startService("gateway", "old-gateway", hosts["gateway"])
	devtest.WaitUntil(t, func(ctx context.Context) error { return store.CreateBucket(ctx, "isolated") })
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if err := store.Put(ctx, "bucket", "isolated", content); err == nil {
		t.Error("the old coordinator acknowledged an upload, expected the nodes to refuse its orders")
	}
}

func TestRestoredLedgerListsNoPayTwice(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.startNode("node", cluster.token)
	nodeID := cluster.waitForNodeCount(1)[0].NodeID
	cluster.runCommand("nimbara admin ledger adjust --node %s --amount 5 --reason bonus", nodeID)
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin ledger adjust --node %s --amount -3 --reason sent", nodeID)
	cluster.runCommand("nimbara admin ledger close --period 1")
	paidStatement := cluster.runCommand("nimbara admin ledger nodes --period 1 --json")
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(cluster.directory, "paid.json"), paidStatement, 0o600))

	cluster.stopService("node")
	cluster.restoreBackup(cluster.hosts)
	requireRefusal(t, cluster.newCommand("nimbara admin set accounting.paused=false"), "ledger resume")
	cluster.runCommand("nimbara admin ledger resume --last-paid paid.json")
	requireRefusal(t, cluster.newCommand("nimbara admin ledger nodes --period 1"), "was paid")
	statement := runAdminJSON[ledgeradmin.Statement](cluster.site, "ledger nodes --period "+
		fmt.Sprint(runAdminJSON[ledgeradmin.Period](cluster.site, "ledger close").Number))
	if len(statement.Lines) != 1 || statement.Lines[0].ClosingBalance != "2.000000" {
		t.Errorf("the next statement has the lines %+v, expected a balance of 2", statement.Lines)
	}
}

func TestEarlierProgramTakesButDoesNotRestoreANewerBackup(t *testing.T) {
	t.Parallel()
	previousBinaries := getPreviousBinaryDirectory(t, feature.Version4)
	cluster := startRevocationSite(t, "a")
	currentBinaries := cluster.binaryDirectory
	const restoreCommand = "nimbara cluster restore --trial --dir cluster --backup backup --output trial"
	cluster.binaryDirectory = previousBinaries
	cluster.runCommand("nimbara admin backup backup")
	requireRefusal(t, cluster.newCommand(restoreCommand), "needs_program_of_feature_version")
	cluster.binaryDirectory = currentBinaries
	cluster.runCommand(restoreCommand)
}
