package deployment

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// restoreTrialAtRemovedAddress removes coordinator c after a backup, stops a and b, and restores that backup for the
// address of c. The stopped node "returning" has missed the removal. The bundle "live" is an admin's.
func (cluster revocationSite) restoreTrialAtRemovedAddress() {
	cluster.joinNode("returning", cluster.binaryDirectory)
	cluster.stopService("returning")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin coordinator remove c --allow-fewer-replicas")
	cluster.startCoordinators(nil)
	cluster.stopCoordinators()
	adminBundle := os.DirFS(filepath.Join(cluster.directory, "cluster/admin"))
	testcheck.RequireNoError(cluster.t, os.CopyFS(filepath.Join(cluster.directory, "live"), adminBundle))
	cluster.runCommand("nimbara cluster restore --dir cluster --backup backup --output trial --coordinator trial=%s:7100",
		cluster.hosts["c"])
}

// startTrialAtRemovedAddress also starts the trial and the node "returning".
func (cluster revocationSite) startTrialAtRemovedAddress() {
	cluster.restoreTrialAtRemovedAddress()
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

// requireTrialIsHiddenFromVersion2 asks for the topology at the address of c, as a Go client of that version does.
func (cluster revocationSite) requireTrialIsHiddenFromVersion2() {
	t := cluster.t
	bundle, err := config.LoadClientFile(filepath.Join(cluster.directory, "live", "nimbara.toml"))
	testcheck.RequireNoError(t, err)
	clientTLS, err := pki.NewClientTLS(bundle.AuthorityPEM, nil)
	testcheck.RequireNoError(t, err)
	connection, err := grpc.NewClient(cluster.hosts["c"]+":7100",
		grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)), grpc.WithUserAgent("nimbara/2"), grpc.WithNoProxy())
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	_, err = clusterpb.NewTopologyClient(connection).GetTopology(t.Context(), &clusterpb.GetTopologyRequest{})
	if err == nil || !strings.Contains(err.Error(), "has neither its nodes nor a new join token") {
		t.Errorf("GetTopology returned %v, expected the refusal of an unconfirmed restore", err)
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
	cluster.requireTrialIsHiddenFromVersion2()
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

// startTrialAsMember restores the backup under the name c at host, and returns the output of the restore.
func (cluster revocationSite) startTrialAsMember(host string) string {
	output := cluster.runCommand(
		"nimbara cluster restore --dir cluster --backup backup --output trial --coordinator c=%s:7100", host)
	err := os.Rename(filepath.Join(cluster.directory, "trial/c"), filepath.Join(cluster.directory, "cluster/trial"))
	testcheck.RequireNoError(cluster.t, err)
	cluster.startService("coordinator", "trial", host)
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		return cluster.newCommandAs("trial/admin", "nimbara admin account show customer").Run()
	})
	return string(output)
}

// startTwoLiveCoordinators returns once a and b answer. Their groups then wait for c.
func (cluster revocationSite) startTwoLiveCoordinators() {
	for _, name := range []string{"a", "b"} {
		cluster.startService("coordinator", name, cluster.hosts[name])
		devtest.WaitUntil(cluster.t, func(ctx context.Context) error {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", cluster.hosts[name]+":7100")
			if err != nil {
				return err
			}
			return connection.Close()
		})
	}
}

func (cluster revocationSite) requireLiveClusterToRecover() {
	cluster.requireNoSupersession()
	cluster.startCoordinators(map[string]string{"c": cluster.hosts["c"]})
	// A revocation returns once every coordinator has it.
	cluster.runCommand("nimbara admin certificate revoke --role viewer --name other")
}

func TestTrialAtTheReplicatedAddressOfAMemberThatWasNeverReached(t *testing.T) {
	t.Parallel()
	t.Run("before the live coordinators start", func(t *testing.T) {
		t.Parallel()
		cluster := startRevocationSite(t, "a", "b", "c")
		cluster.startTrialAsMember(cluster.moveCoordinatorTwice())
		cluster.startTwoLiveCoordinators()
		cluster.requireLiveClusterToRecover()
	})
	t.Run("while they wait for the member", func(t *testing.T) {
		t.Parallel()
		cluster := startRevocationSite(t, "a", "b", "c")
		trialHost := cluster.moveCoordinatorTwice()
		cluster.startTwoLiveCoordinators()
		if output := cluster.startTrialAsMember(trialHost); !strings.Contains(output, "nodes are refused") {
			t.Fatalf("the restore printed %q, expected a refusal of nodes", output)
		}
		cluster.requireLiveClusterToRecover()
	})
}

func TestNodesGetNoAddressAtWhichAMovedMemberHasNotAnswered(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	cluster.stopService("c")
	movedHost := cluster.allocateHost()
	cluster.runCommand("nimbara admin coordinator replace c c %s:7100", movedHost)
	cluster.joinNode("node", cluster.binaryDirectory)
	checkListed := func(context.Context) error {
		return cluster.checkFileContent("node/session.json", regexp.QuoteMeta(movedHost+":"))
	}
	if checkListed(t.Context()) == nil {
		t.Fatalf("the node has saved the address %s, expected that only after c has answered there", movedHost)
	}
	path := filepath.Join(cluster.directory, "cluster/c/nimbara.toml")
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	content = []byte(strings.ReplaceAll(string(content), cluster.hosts["c"]+":", movedHost+":"))
	testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
	cluster.startService("coordinator", "c", movedHost)
	devtest.WaitUntil(t, checkListed)
}

func TestTrialRefusesNodesOnceItReachesTheLiveCluster(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	for _, name := range []string{"first", "second"} { // The live cluster keeps a majority of the fleet.
		cluster.joinNode(name, cluster.binaryDirectory)
	}
	cluster.restoreTrialAtRemovedAddress()
	cluster.startCoordinators(map[string]string{"a": cluster.hosts["a"], "b": cluster.hosts["b"]})
	cluster.waitForAlert("fleet_lease_expired", false)
	cluster.startTrialCoordinator(cluster.hosts["c"])
	// The node can reach only the trial, as if its links to the live coordinators had failed.
	path := filepath.Join(cluster.directory, "returning/session.json")
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	toTrial := strings.NewReplacer(cluster.hosts["a"]+":", cluster.hosts["c"]+":", cluster.hosts["b"]+":", cluster.hosts["c"]+":")
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(toTrial.Replace(string(content))), 0o600))
	cluster.startProcess("returning", "nimbara-node run --data-dir returning")
	devtest.WaitUntil(t, func(context.Context) error {
		if cluster.checkFileContent("returning/session.json", `"incarnation"`) == nil {
			t.Fatal("the node has saved the incarnation of the trial, expected a refusal")
		}
		return cluster.checkFileContent("returning-*.log", "has created no join token")
	})

	cluster.runCommand("nimbara admin token create") // The operator declares the restore real.
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("returning/session.json", `"incarnation"`)
	})
}

func TestTrialAtTheReplicatedAddressOfAMovedMemberDoesNotAffectAColdStart(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	trialHost := cluster.moveCoordinatorTwice()
	cluster.startCoordinators(cluster.hosts)
	for _, name := range []string{"a", "b"} {
		devtest.WaitUntil(t, func(context.Context) error {
			return cluster.checkFileContent("cluster/"+name+"/data/member-addresses.json", cluster.hosts["c"])
		})
	}
	cluster.stopCoordinators()
	cluster.startTrialAsMember(trialHost)
	cluster.startTwoLiveCoordinators()
	cluster.requireLiveClusterToRecover()
}

func TestTrialDoesNotTakeAnEmptyLiveCoordinatorForItsMember(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin coordinator remove c --allow-fewer-replicas")
	cluster.startCoordinators(nil)
	cluster.stopService("c")
	cluster.runCommand(
		"nimbara cluster restore --dir cluster --backup backup --output trial --coordinator c=%s:7100 --coordinator a=%s:7100",
		cluster.hosts["c"], cluster.allocateHost())
	err := os.Rename(filepath.Join(cluster.directory, "trial/c"), filepath.Join(cluster.directory, "cluster/trial"))
	testcheck.RequireNoError(t, err)
	cluster.startService("coordinator", "trial", cluster.hosts["c"])
	cluster.stopService("a")
	cluster.stopService("b") // So a stays empty.
	testcheck.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.directory, "cluster/a/data")))
	cluster.startService("coordinator", "a", cluster.hosts["a"])

	// The file of a still lists c, and the trial probes each announced address once a second.
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	checkResolved := func() error {
		return cluster.checkFileContent("cluster/trial/data/member-addresses.json", regexp.QuoteMeta(cluster.hosts["a"]+":"))
	}
	if poll.WaitUntil(ctx, 100*time.Millisecond, checkResolved) == nil {
		t.Errorf("the trial has resolved its member a to the live address %s, expected no resolution", cluster.hosts["a"])
	}
}

func TestTrialOfABackupWithoutNodesIsNotFollowed(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.runCommand("nimbara admin backup backup")
	cluster.runCommand("nimbara admin account create later")
	cluster.runCommand("nimbara admin coordinator remove c --allow-fewer-replicas")
	cluster.startCoordinators(nil)
	cluster.stopService("c")
	adminBundle := os.DirFS(filepath.Join(cluster.directory, "cluster/admin"))
	testcheck.RequireNoError(t, os.CopyFS(filepath.Join(cluster.directory, "live"), adminBundle))
	cluster.runCommand("nimbara cluster restore --dir cluster --backup backup --output trial --coordinator trial=%s:7100",
		cluster.hosts["c"])
	cluster.startTrialCoordinator(cluster.hosts["c"])

	// The file of the bundle "live" still lists the address of c.
	for _, command := range []string{"coordinator wait --timeout 20s", "account show later"} {
		if output, err := cluster.newCommandAs("live", "nimbara admin "+command).CombinedOutput(); err != nil {
			t.Errorf("admin %s returned %v and printed %q, expected an answer of the live cluster", command, err, output)
		}
	}
}
