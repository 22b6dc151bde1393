package deployment

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func runAdminJSON[Result any](site *site, arguments string) (result Result) {
	site.t.Helper()
	testcheck.RequireNoError(site.t, json.Unmarshal(site.runCommand("nimbara admin %s --json", arguments), &result))
	return result
}

// newCommandAs is newCommand with the bundle in bundleDirectory.
func (site *site) newCommandAs(bundleDirectory, commandLine string) *exec.Cmd {
	command := site.newCommand(commandLine)
	command.Env = append(command.Env, "NIMBARA_CONFIG="+bundleDirectory+"/nimbara.toml")
	return command
}

func requireRefusal(t *testing.T, command *exec.Cmd, expectedText string) {
	t.Helper()
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		t.Errorf("%s returned %v and %.300q, expected a refusal with %q", command, err, output, expectedText)
	}
}

// restoreBackup moves the directory "cluster" to "lost", and starts hosts from the directory "backup".
func (site *site) restoreBackup(hosts map[string]string) {
	for name := range hosts {
		site.stopService(name)
	}
	err := os.Rename(filepath.Join(site.directory, "cluster"), filepath.Join(site.directory, "lost"))
	testcheck.RequireNoError(site.t, err)
	site.runCommand("nimbara cluster restore --replace --dir lost --backup backup --output cluster")
	site.startCoordinators(hosts)
}

// revocationSite is a cluster without nodes. Each of its credentials except keptKey is to be revoked.
type revocationSite struct {
	*site
	hosts               map[string]string
	keptKey, revokedKey admin.Key
	token               admin.JoinToken
}

func startRevocationSite(t *testing.T, coordinators ...string) revocationSite {
	return newSite(t).startRevocationCluster(coordinators...)
}

func (site *site) startRevocationCluster(coordinators ...string) revocationSite {
	t := site.t
	cluster := revocationSite{site: site, hosts: map[string]string{}}
	memberFlags := ""
	for _, name := range coordinators {
		cluster.hosts[name] = cluster.allocateHost()
		memberFlags += fmt.Sprintf(" --coordinator %s=%s:7100", name, cluster.hosts[name])
	}
	cluster.runCommand("nimbara cluster init --dir cluster --shards 2 %s", memberFlags)
	cluster.startCoordinators(cluster.hosts)
	cluster.runCommand("nimbara cluster join --dir cluster --role admin --name revoked")
	err := os.Rename(filepath.Join(cluster.directory, "cluster/revoked"), filepath.Join(cluster.directory, "revoked"))
	testcheck.RequireNoError(t, err)
	cluster.runCommand("nimbara admin set node.allow_private_addresses=true")
	cluster.runCommand("nimbara admin account create customer")
	cluster.keptKey = runAdminJSON[admin.Key](cluster.site, "key create customer")
	cluster.revokedKey = runAdminJSON[admin.Key](cluster.site, "key create customer")
	cluster.token = runAdminJSON[admin.JoinToken](cluster.site, "token create")
	// A revocation returns once every coordinator has the commands before it.
	cluster.runCommand("nimbara admin certificate revoke --role viewer --name unused")
	return cluster
}

func (cluster revocationSite) revokeCredentials() {
	cluster.runCommand("nimbara admin key revoke %s", cluster.revokedKey.AccessKey)
	cluster.runCommand("nimbara admin token revoke %s", cluster.token.ID)
	cluster.runCommand("nimbara admin certificate revoke --role admin --name revoked")
}

// newCustomer returns a client of the coordinators at hosts.
func (cluster revocationSite) newCustomer(key admin.Key, hosts ...string) *client.Client {
	var addresses []string
	for _, host := range hosts {
		addresses = append(addresses, host+":7100")
	}
	authorityPEM, err := os.ReadFile(filepath.Join(cluster.directory, "revoked/authority.pem"))
	testcheck.RequireNoError(cluster.t, err)
	customer, err := client.New(client.Options{
		Coordinators: addresses, AuthorityPEM: authorityPEM,
		Credentials: client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey},
	})
	testcheck.RequireNoError(cluster.t, err)
	cluster.t.Cleanup(func() { _ = customer.Close() })
	return customer
}

func (cluster revocationSite) listBuckets(key admin.Key) error {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), devtest.WaitTimeout)
	defer cancel()
	_, err := cluster.newCustomer(key, cluster.hosts["a"]).ListBuckets(ctx)
	return err
}

// checkLockAndUnlock requires a cluster that has lost the revocations.
func (cluster revocationSite) checkLockAndUnlock() {
	t := cluster.t
	if err := cluster.listBuckets(cluster.revokedKey); !errors.Is(err, controlerror.ErrAccessLocked) {
		t.Errorf("the revoked key received %v, expected %v", err, controlerror.ErrAccessLocked)
	}
	requireRefusal(t, cluster.newCommandAs("revoked", "nimbara admin access unlock --yes"), "access is locked")
	cluster.startNode("node", cluster.token)
	devtest.WaitUntil(t, func(context.Context) error {
		output, _ := cluster.newCommand(
			"nimbara-node status --data-dir node",
		).CombinedOutput() // The node has a problem.
		if !strings.Contains(string(output), "join with address") {
			return fmt.Errorf("the node with the revoked token has the status %q, expected a failed join", output)
		}
		return nil
	})
	cluster.waitForNodeCount(0)
	if output := cluster.runCommand("nimbara admin status --json"); !strings.Contains(string(output), "access_locked") {
		t.Errorf("the status is %s, expected the alert access_locked", output)
	}

	cluster.revokeCredentials()
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock"), "--yes")
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	testcheck.RequireNoError(t, cluster.listBuckets(cluster.keptKey))
	if err := cluster.listBuckets(cluster.revokedKey); !errors.Is(err, rpcerror.ErrUnauthenticated) {
		t.Errorf("the revoked key received %v, expected %v", err, rpcerror.ErrUnauthenticated)
	}
	requireRefusal(t, cluster.newCommandAs("revoked", "nimbara admin settings"), "is revoked")
}

func TestRestoreRevivesNoRevokedCredential(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a")
	cluster.runCommand("nimbara admin backup backup")
	cluster.revokeCredentials()
	cluster.restoreBackup(cluster.hosts)
	cluster.checkLockAndUnlock()
}

func TestOverrideRevivesNoRevokedCredential(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	dataDirectory := filepath.Join(cluster.directory, "cluster/a/data")
	cluster.stopService("a")
	testcheck.RequireNoError(t, os.CopyFS(dataDirectory+".old", os.DirFS(dataDirectory)))
	cluster.startCoordinators(map[string]string{"a": cluster.hosts["a"]})
	cluster.revokeCredentials()
	for name := range cluster.hosts {
		cluster.stopService(name)
	}
	testcheck.RequireNoError(
		t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(dataDirectory+".old", dataDirectory)),
	)
	cluster.startService("coordinator", "a", cluster.hosts["a"])
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.newCommand("nimbara admin coordinator override-recovery b c --accept-data-loss").Run()
	})
	cluster.startService("coordinator", "b", cluster.hosts["b"]) // It rejoins only after the lock.
	cluster.checkLockAndUnlock()
	cluster.startCoordinators(map[string]string{"c": cluster.hosts["c"]})
}

func TestUnlockAndRevocationSurviveACrash(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.runCommand("nimbara admin backup backup")
	cluster.restoreBackup(cluster.hosts)
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped")
	cluster.runCommand("nimbara admin certificate revoke --role admin --name revoked")
	for name := range cluster.hosts {
		testcheck.RequireNoError(t, cluster.processes[name].Process.Kill())
		_ = cluster.processes[name].Wait() // It reports the signal.
	}

	// Without a quorum, the coordinator cannot apply its log.
	cluster.startService("coordinator", "a", cluster.hosts["a"])
	devtest.WaitUntil(t, func(context.Context) error {
		output, err := cluster.newCommandAs("lost/admin", "nimbara admin coordinator list").CombinedOutput()
		if strings.Contains(string(output), "access is locked") {
			t.Fatalf("an admin that the lock did not name got %q, expected no lock", output)
		}
		return err
	})
	override := cluster.newCommandAs("revoked",
		"nimbara admin coordinator override-recovery b c --accept-data-loss --dir cluster")
	requireRefusal(t, override, "is revoked")
}

func TestSurvivorRestartsWhileTheLockRefusesTheOthers(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.overrideWithoutBAndC()
	cluster.stopService("a")
	for name, host := range cluster.hosts {
		cluster.startService("coordinator", name, host)
	}
	cluster.runCommand("nimbara admin access unlock --yes --old-coordinators-stopped --timeout %s", devtest.WaitTimeout)
	cluster.startCoordinators(nil)
}
