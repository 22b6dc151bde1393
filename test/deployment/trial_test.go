package deployment

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// startRestoredCoordinator restores the directory "backup" with modeFlag into the directory "restored", and starts its
// only coordinator, memberName, at host. The process is named "restored".
func (cluster revocationSite) startRestoredCoordinator(modeFlag, memberName, host string) {
	cluster.runCommand("nimbara cluster restore %s --dir cluster --backup backup --output restored --coordinator %s=%s:7100",
		modeFlag, memberName, host)
	bundleDirectory := filepath.Join(cluster.directory, "restored", memberName)
	testcheck.RequireNoError(cluster.t, os.Rename(bundleDirectory, filepath.Join(cluster.directory, "cluster/restored")))
	cluster.startService("coordinator", "restored", host)
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		return cluster.newCommandAs("restored/admin", "nimbara admin account show customer").Run()
	})
}

// useRestoredAdmin directs the admin commands to the cluster of startRestoredCoordinator.
func (cluster revocationSite) useRestoredAdmin() {
	directory := filepath.Join(cluster.directory, "cluster/admin")
	testcheck.RequireNoError(cluster.t, os.RemoveAll(directory))
	testcheck.RequireNoError(cluster.t, os.Rename(filepath.Join(cluster.directory, "restored/admin"), directory))
}

func (cluster revocationSite) checkSuperseded() error {
	return cluster.checkFileContent("cluster/[ab]/data/SUPERSEDED", "restored")
}

// setNodeCoordinator makes host the only coordinator that the stopped node knows.
func (cluster revocationSite) setNodeCoordinator(host string) (restoreSession func()) {
	var session map[string]any
	path := filepath.Join(cluster.directory, "node/session.json")
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(cluster.t, errors.Join(err, json.Unmarshal(content, &session)))
	session["coordinator_addresses"] = []string{host + ":7100"}
	changedContent, err := json.Marshal(session)
	testcheck.RequireNoError(cluster.t, errors.Join(err, os.WriteFile(path, changedContent, 0o600)))
	return func() { testcheck.RequireNoError(cluster.t, os.WriteFile(path, content, 0o600)) }
}

// requireNodeToRefuseTrial starts the stopped node, which can reach only the trial.
func (cluster revocationSite) requireNodeToRefuseTrial(trialHost string) {
	// A node logs only the error of the last address that it has tried.
	restoreSession := cluster.setNodeCoordinator(trialHost)
	cluster.startProcess("returning", "nimbara-node run --data-dir node")
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		if cluster.checkFileContent("node/session.json", `"incarnation"`) == nil {
			cluster.t.Fatal("the node has saved the incarnation of the trial, expected a failed handshake")
		}
		return cluster.checkFileContent("returning-*.log", "unknown authority")
	})
	cluster.stopService("returning")
	restoreSession()
}

// requireLiveClusterToRecover starts the live coordinators and the node beside the unlocked trial.
func (cluster revocationSite) requireLiveClusterToRecover() {
	runTool(cluster.t, cluster.newCommandAs("restored/admin", "nimbara admin access unlock --yes"))
	runTool(cluster.t, cluster.newCommandAs("restored/admin", "nimbara admin token create"))
	cluster.startCoordinators(cluster.hosts)
	cluster.startProcess("node", "nimbara-node run --data-dir node")
	cluster.waitForAlert("fleet_lease_expired", false)
	// A revocation returns once every coordinator has it.
	cluster.runCommand("nimbara admin certificate revoke --role viewer --name other")
	testcheck.RequireNoError(cluster.t, cluster.listBuckets(cluster.keptKey))

	// The trial reconnects within a second, and then calls twice a second.
	ctx, cancel := context.WithTimeout(cluster.t.Context(), 2*time.Second)
	defer cancel()
	if poll.WaitUntil(ctx, 100*time.Millisecond, cluster.checkSuperseded) == nil {
		cluster.t.Error("the trial has superseded a live coordinator, expected no effect")
	}
}

// moveCoordinatorByFile gives the stopped coordinator name a new address in every configuration file.
func (cluster revocationSite) moveCoordinatorByFile(name string) {
	oldHost := cluster.hosts[name]
	cluster.hosts[name] = cluster.allocateHost()
	paths, err := filepath.Glob(filepath.Join(cluster.directory, "cluster/*/nimbara.toml"))
	testcheck.RequireNoError(cluster.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(cluster.t, err)
		content = []byte(strings.ReplaceAll(string(content), oldHost+":", cluster.hosts[name]+":"))
		testcheck.RequireNoError(cluster.t, os.WriteFile(path, content, 0o600))
	}
}

func (cluster revocationSite) stopCoordinators() {
	for name := range cluster.hosts {
		cluster.stopService(name)
	}
}

// moveCoordinatorTwice moves coordinator c to replicatedHost by a command and writes a backup. It then stops all
// coordinators, and gives c another address in the files. The fleet is one stopped node that knows replicatedHost.
func (cluster revocationSite) moveCoordinatorTwice() (replicatedHost string) {
	cluster.stopService("c")
	cluster.moveCoordinatorByFile("c")
	replicatedHost = cluster.hosts["c"]
	cluster.startService("coordinator", "c", replicatedHost)
	cluster.runCommand("nimbara admin coordinator replace c c %s:7100", replicatedHost)
	cluster.startCoordinators(nil)
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.joinNode("node", cluster.binaryDirectory)
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		return cluster.checkFileContent("node/session.json", regexp.QuoteMeta(replicatedHost+":"))
	})
	cluster.stopService("node")
	cluster.runCommand("nimbara admin backup backup")
	cluster.stopCoordinators()
	cluster.moveCoordinatorByFile("c")
	return replicatedHost
}

func TestTrialAtTheAddressOfARemovedMemberAffectsNothing(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.stopService("node")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin account create later")
	cluster.runCommand("nimbara admin coordinator remove c --allow-fewer-replicas")
	cluster.startCoordinators(nil)
	cluster.stopCoordinators()
	trialHost := cluster.hosts["c"]
	delete(cluster.hosts, "c")
	cluster.startRestoredCoordinator("--trial", "trial", trialHost)
	cluster.requireNodeToRefuseTrial(trialHost)
	cluster.requireLiveClusterToRecover()
	cluster.runCommand("nimbara admin account show later") // The admin's file still lists trialHost.
}

func TestTrialAtTheReplicatedAddressOfAMovedMemberAffectsNothing(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	trialHost := cluster.moveCoordinatorTwice()
	cluster.startRestoredCoordinator("--trial", "c", trialHost)
	cluster.requireNodeToRefuseTrial(trialHost)
	cluster.requireLiveClusterToRecover()
}

func TestOnlyAReplacingRestoreKeepsTheWebhookAndTheAuthority(t *testing.T) {
	t.Parallel()
	webhook := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(webhook.Close)
	for modeFlag, expected := range map[string]bool{"--replace": true, "--trial": false} {
		t.Run(modeFlag, func(t *testing.T) {
			t.Parallel()
			cluster := startRevocationSite(t, "a")
			readFile := func(name string) string {
				content, err := os.ReadFile(filepath.Join(cluster.directory, name))
				testcheck.RequireNoError(t, err)
				return string(content)
			}
			secrets := readFile("cluster/cluster-secrets.toml")
			cluster.runCommand("nimbara admin webhook set %s", webhook.URL)
			cluster.runCommand("nimbara admin backup backup")
			for _, flags := range []string{"", "--replace --trial", modeFlag + "=false"} {
				command := cluster.newCommand("nimbara cluster restore --dir cluster --backup backup --output restored " + flags)
				requireRefusal(t, command, "pass either --replace")
			}
			cluster.startRestoredCoordinator(modeFlag, "a", cluster.allocateHost())
			output, err := cluster.newCommandAs("restored/admin", "nimbara admin webhook show").Output()
			testcheck.RequireNoError(t, err)
			if actual := strings.Contains(string(output), webhook.URL); actual != expected {
				t.Errorf("the restored webhook is %q, expected that of the backup: %t", output, expected)
			}
			if actual := readFile("restored/admin/authority.pem") == readFile("cluster/admin/authority.pem"); actual != expected {
				t.Errorf("the restore has kept the certificate authority: %t, expected %t", actual, expected)
			}
			if readFile("cluster/cluster-secrets.toml") != secrets {
				t.Error("the restore has modified the secrets in --dir")
			}
		})
	}
}

func TestRestoreAtANewAddressServesAClusterWithoutNodes(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin backup backup")
	restoredHost := cluster.allocateHost()
	cluster.startRestoredCoordinator("--replace", "b", restoredHost)
	cluster.useRestoredAdmin()
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	devtest.WaitUntil(t, func(context.Context) error { return cluster.checkSuperseded() })
	_ = cluster.processes["a"].Wait() // It reports the supersession.

	ctx, cancel := context.WithTimeout(t.Context(), devtest.WaitTimeout)
	defer cancel()
	customer := cluster.newCustomer(cluster.keptKey, cluster.hosts["a"], restoredHost)
	_, err := customer.CreateBucket(ctx, "bucket")
	testcheck.RequireNoError(t, err)
}
