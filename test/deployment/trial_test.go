package deployment

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// startTrialAtRemovedAddress removes coordinator c after a backup, stops a and b, and restores that backup at the
// address of c. It then starts the node "returning", which has missed the removal. The bundle "live" is an admin's.
func (cluster revocationSite) startTrialAtRemovedAddress() {
	cluster.joinNode("returning", cluster.binaryDirectory)
	cluster.stopService("returning")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin coordinator remove c --allow-fewer-replicas")
	cluster.startCoordinators(nil)
	for name := range cluster.hosts {
		cluster.stopService(name)
	}
	adminBundle := os.DirFS(filepath.Join(cluster.directory, "cluster/admin"))
	testcheck.RequireNoError(cluster.t, os.CopyFS(filepath.Join(cluster.directory, "live"), adminBundle))
	cluster.runCommand("nimbara cluster restore --dir cluster --backup backup --output trial --coordinator trial=%s:7100",
		cluster.hosts["c"])
	cluster.startTrialCoordinator(cluster.hosts["c"])
	cluster.startProcess("returning", "nimbara-node run --data-dir returning")
}

func (cluster revocationSite) checkSuperseded() error {
	return cluster.checkFileContent("cluster/[ab]/data/SUPERSEDED", "restored")
}

func (cluster revocationSite) requireNoSupersession() {
	// The trial reconnects within a second, and then calls twice a second.
	ctx, cancel := context.WithTimeout(cluster.t.Context(), 4*time.Second)
	defer cancel()
	if poll.WaitUntil(ctx, 100*time.Millisecond, cluster.checkSuperseded) == nil {
		cluster.t.Fatal("the trial has superseded a live coordinator, expected that only after a join token")
	}
}

func TestTrialThatReachedNoLiveCoordinatorStopsNone(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	for _, name := range []string{"first", "second"} { // The trial gets only a minority of the fleet.
		cluster.joinNode(name, cluster.binaryDirectory)
		cluster.stopService(name)
	}
	cluster.startTrialAtRemovedAddress()
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("returning/session.json", `"incarnation"`)
	})
	for _, name := range []string{"a", "b"} {
		cluster.startService("coordinator", name, cluster.hosts[name])
	}
	cluster.requireNoSupersession()
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.newCommandAs("live", "nimbara admin account show customer").Run()
	})

	cluster.runCommand("nimbara admin token create")
	devtest.WaitUntil(t, func(context.Context) error { return cluster.checkSuperseded() })
}

func TestRestoreDoesNotTakeATrialForTheLiveCluster(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	for _, name := range []string{"first", "second"} { // The trial gets only a minority of the fleet.
		cluster.joinNode(name, cluster.binaryDirectory)
		cluster.stopService(name)
	}
	cluster.startTrialAtRemovedAddress()
	output := cluster.runCommand(
		"nimbara cluster restore --dir cluster --backup backup --output real --coordinator a=%s:7100", cluster.hosts["a"])
	if strings.Contains(string(output), "nodes are refused") {
		t.Errorf("the restore at the address of a member printed %q, expected no refusal of nodes", output)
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

func TestTrialAtTheReplicatedAddressOfAMovedMemberDoesNotAffectAColdStart(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.joinNode("node", cluster.binaryDirectory)
	cluster.stopService("node")
	cluster.stopService("c")
	cluster.moveCoordinatorByFile("c")
	trialHost := cluster.hosts["c"]
	cluster.startService("coordinator", "c", trialHost)
	cluster.runCommand("nimbara admin coordinator replace c c %s:7100", trialHost)
	cluster.startCoordinators(nil)
	cluster.runCommand("nimbara admin backup backup")
	stopCoordinators := func() {
		for name := range cluster.hosts {
			cluster.stopService(name)
		}
	}
	stopCoordinators()
	cluster.moveCoordinatorByFile("c")
	cluster.startCoordinators(cluster.hosts)
	for _, name := range []string{"a", "b"} {
		devtest.WaitUntil(t, func(context.Context) error {
			return cluster.checkFileContent("cluster/"+name+"/data/member-addresses.json", cluster.hosts["c"])
		})
	}
	stopCoordinators()

	cluster.runCommand(
		"nimbara cluster restore --dir cluster --backup backup --output trial --coordinator c=%s:7100", trialHost)
	err := os.Rename(filepath.Join(cluster.directory, "trial/c"), filepath.Join(cluster.directory, "cluster/trial"))
	testcheck.RequireNoError(t, err)
	cluster.startService("coordinator", "trial", trialHost)
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.newCommandAs("trial/admin", "nimbara admin account show customer").Run()
	})
	for _, name := range []string{"a", "b"} {
		cluster.startService("coordinator", name, cluster.hosts[name])
	}
	cluster.requireNoSupersession()
	cluster.startCoordinators(map[string]string{"c": cluster.hosts["c"]})
	// A revocation returns once every coordinator has it.
	cluster.runCommand("nimbara admin certificate revoke --role viewer --name other")
}
