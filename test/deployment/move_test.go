package deployment

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// checkFileContent returns nil if a file that matches pathPattern contains a match of contentPattern.
func (site *site) checkFileContent(pathPattern, contentPattern string) error {
	paths, err := filepath.Glob(filepath.Join(site.directory, pathPattern))
	testcheck.RequireNoError(site.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil || regexp.MustCompile(contentPattern).Match(content) {
			return err
		}
	}
	return fmt.Errorf("no file %s contains %q", pathPattern, contentPattern)
}

// checkSession returns nil if the node has saved a heartbeat reply with the present address of coordinator a.
func (cluster revocationSite) checkSession(nodeName string) error {
	return cluster.checkFileContent(nodeName+"/session.json", regexp.QuoteMeta(cluster.hosts["a"]+":"))
}

func (cluster revocationSite) waitForSession(nodeName string) {
	devtest.WaitUntil(cluster.t, func(context.Context) error { return cluster.checkSession(nodeName) })
}

// checkSessionWithinTimeout repeats checkSession for five heartbeat intervals of these tests.
func (cluster revocationSite) checkSessionWithinTimeout(nodeName string) error {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), 5*time.Second)
	defer cancel()
	return poll.WaitUntil(ctx, 100*time.Millisecond, func() error { return cluster.checkSession(nodeName) })
}

func (cluster revocationSite) announceUntilFollowed(nodeName string) {
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		cluster.runCommand("nimbara admin coordinator announce-addresses")
		return cluster.checkSession(nodeName)
	})
}

// moveOnlyCoordinator restarts coordinator a at a new address, by editing the configuration files.
func (cluster revocationSite) moveOnlyCoordinator() {
	cluster.stopService("a")
	oldHost := cluster.hosts["a"]
	cluster.hosts["a"] = cluster.allocateHost()
	for _, name := range []string{"a", "admin"} {
		path := filepath.Join(cluster.directory, "cluster", name, "nimbara.toml")
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(cluster.t, err)
		content = bytes.ReplaceAll(content, []byte(oldHost+":"), []byte(cluster.hosts["a"]+":"))
		testcheck.RequireNoError(cluster.t, os.WriteFile(path, content, 0o600))
	}
	cluster.startCoordinators(cluster.hosts)
}

// joinNode runs a node from binaryDirectory with a new token, until it has saved its session.
func (cluster revocationSite) joinNode(name, binaryDirectory string) {
	token := runAdminJSON[admin.JoinToken](cluster.site, "token create")
	currentDirectory := cluster.binaryDirectory
	cluster.binaryDirectory = binaryDirectory
	cluster.startNode(name, token)
	cluster.binaryDirectory = currentDirectory
	cluster.waitForSession(name)
}

func TestNodesFollowAMoveOfAllCoordinators(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("running", cluster.binaryDirectory)
	cluster.joinNode("stopped", cluster.binaryDirectory)
	cluster.stopService("stopped")
	cluster.moveOnlyCoordinator()
	// The coordinator may be an outdated copy, until the operator states otherwise.
	if cluster.checkSessionWithinTimeout("running") == nil {
		t.Error("the node has followed the coordinator, expected it to do so only after announce-addresses")
	}
	cluster.announceUntilFollowed("running")
	cluster.startProcess("stopped", "nimbara-node run --data-dir stopped")
	cluster.announceUntilFollowed("stopped")
}

// waitForKeyVersion waits until the coordinators sign the orders of the node id with expectedVersion.
func (cluster revocationSite) waitForKeyVersion(id ids.NodeID, expectedVersion uint32) {
	bundle, err := config.LoadClientFile(filepath.Join(cluster.directory, "cluster/admin/nimbara.toml"))
	testcheck.RequireNoError(cluster.t, err)
	coordinators, err := bundle.NewRouter()
	testcheck.RequireNoError(cluster.t, err)
	defer coordinators.Close()
	devtest.WaitForKeyVersion(cluster.t, coordinators, id, expectedVersion)
}

func TestNodeThatMissedAKeyRotationFollowsAMove(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.stopService("node")
	stoppedID := cluster.waitForNodeCount(1)[0].NodeID
	// With two other nodes the outage is no mass outage, which would defer the rotation.
	cluster.joinNode("second", cluster.binaryDirectory)
	cluster.joinNode("third", cluster.binaryDirectory)
	cluster.runCommand("nimbara admin node rotate-key %s", stoppedID)
	cluster.waitForKeyVersion(stoppedID, 2)
	testcheck.RequireNoError(t, cluster.checkFileContent("node/session.json", `"order_keys":\[\{"version":1,[^{]*\]`))
	cluster.moveOnlyCoordinator()
	cluster.startProcess("restarted", "nimbara-node run --data-dir node")
	cluster.announceUntilFollowed("node")
}

// retireOnlyNode stops the node name, and disqualifies it.
func (cluster revocationSite) retireOnlyNode(name string) {
	cluster.stopService(name)
	nodeID := fmt.Sprint(cluster.waitForNodeCount(1)[0].NodeID)
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		_ = cluster.newCommand("nimbara admin node retire --yes " + nodeID).Run() // It refuses an online node.
		if state := cluster.waitForNodeCount(1)[0].State; state != fleet.StateDisqualified {
			return fmt.Errorf("the node is %s, expected %s", state, fleet.StateDisqualified)
		}
		return nil
	})
}

func TestRetiredNodeFollowsAMove(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.retireOnlyNode("node")
	cluster.moveOnlyCoordinator()
	cluster.startProcess("restarted", "nimbara-node run --data-dir node")
	cluster.announceUntilFollowed("node")
}

func TestNoticeOfARestoredClusterReachesNoNode(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.runCommand("nimbara admin backup backup")
	cluster.stopService("a")
	cluster.hosts["a"] = cluster.allocateHost()
	cluster.startRestoredCoordinator("--replace", "restored", cluster.hosts["a"])
	cluster.useRestoredAdmin()
	cluster.runCommand("nimbara admin coordinator announce-addresses")
	if cluster.checkSessionWithinTimeout("node") == nil {
		t.Error("the node has followed the restored cluster, expected it to refuse the notice")
	}
}
