package deployment

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// startReleasedNodes adds nodes of each released version, named node-old-VERSION-INDEX.
func (site *site) startReleasedNodes(binaryDirectories map[uint32]string, firstIndex, count int) {
	currentBinaries := site.binaryDirectory
	for version, directory := range binaryDirectories {
		token := runAdminJSON[admin.JoinToken](site, fmt.Sprint("token create --uses 0 --region region-", version))
		site.binaryDirectory = directory
		for index := range count {
			site.startNode(fmt.Sprintf("node-old-%d-%d", version, firstIndex+index), token)
		}
		site.binaryDirectory = currentBinaries
	}
}

// storeVersionsAndParts stores a noncurrent version under legal hold and an unfinished upload. The result
// completes that upload, and reads both.
func storeVersionsAndParts(t *testing.T, writer *client.Client) (checkContent func(reader *client.Client)) {
	const bucket = "locked"
	ctx := t.Context()
	content := bytes.Repeat([]byte("content"), 50_000)
	size := int64(len(content))
	_, err := writer.CreateBucketWithOptions(ctx, bucket, client.BucketOptions{ObjectLock: &client.ObjectLock{}})
	testcheck.RequireNoError(t, err)
	noncurrent, err := writer.Put(ctx, bucket, "key", bytes.NewReader(content), size, client.PutOptions{})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, writer.SetLegalHold(ctx, bucket, "key", noncurrent.VersionID, client.LegalHoldOn))
	_, err = writer.Put(ctx, bucket, "key", bytes.NewReader(content[:1]), 1, client.PutOptions{})
	testcheck.RequireNoError(t, err)
	uploadID, err := writer.CreateUpload(ctx, bucket, "parts", client.Attributes{}, client.Checksum{})
	testcheck.RequireNoError(t, err)
	part, err := writer.PutPart(ctx, bucket, "parts", uploadID, 1, bytes.NewReader(content), size, client.PartOptions{})
	testcheck.RequireNoError(t, err)
	return func(reader *client.Client) {
		_, err := reader.CompleteUpload(ctx, bucket, "parts", uploadID, []client.CompletedPart{{Number: 1, ETag: part.ETag}}, client.CompleteOptions{})
		testcheck.RequireNoError(t, err)
		for key, versionID := range map[string]string{"key": noncurrent.VersionID, "parts": ""} {
			object, err := reader.Get(ctx, bucket, key, client.GetOptions{VersionID: versionID})
			testcheck.RequireNoError(t, err)
			actual, err := io.ReadAll(object)
			if testcheck.RequireNoError(t, object.Close()); err != nil || !bytes.Equal(actual, content) {
				t.Errorf("read %d bytes of %q with error %v, expected the stored %d", len(actual), key, err, size)
			}
		}
	}
}

func (cluster rotationSite) signalProcess(name string, signal syscall.Signal) {
	testcheck.RequireNoError(cluster.t, cluster.processes[name].Process.Signal(signal))
}

func (cluster rotationSite) waitForOnlineNodes(expectedCount int) {
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		if nodes := runAdminJSON[admin.Status](cluster.site, "status").Nodes; nodes["online"] != expectedCount {
			return fmt.Errorf("the nodes are %v, expected %d online", nodes, expectedCount)
		}
		return nil
	})
}

// replaceCluster restores backupDirectory. It names the coordinators, because a backup may have the stolen one.
func (cluster rotationSite) replaceCluster(backupDirectory string, coordinators []string) {
	memberFlags := ""
	restoredHosts := map[string]string{}
	for _, name := range coordinators {
		cluster.stopService(name)
		restoredHosts[name] = cluster.hosts[name]
		memberFlags += fmt.Sprintf(" --coordinator %s=%s:7100", name, cluster.hosts[name])
	}
	lostDirectory := "lost-for-" + backupDirectory
	testcheck.RequireNoError(cluster.t, os.Rename(cluster.getPath("cluster"), cluster.getPath(lostDirectory)))
	cluster.runCommand("nimbara cluster restore --replace --dir %s --backup %s --output cluster %s",
		lostDirectory, backupDirectory, memberFlags)
	cluster.startCoordinators(restoredHosts)
}

// It follows docs/security.md for a stolen coordinator, with the default timeouts and nodes of every release.
func TestRotationUnderFaults(t *testing.T) {
	t.Parallel()
	releases := map[uint32]string{}
	for version := feature.Version1; version < feature.Latest; version++ {
		releases[version] = getPreviousBinaryDirectory(t, version)
	}
	nodeCount := 60 + 6*len(releases)
	site := newFleetSite(t)
	hosts, store := site.startCluster([]string{"a", "b", "c", "d", "e"}, 60)
	store.Close()
	site.startReleasedNodes(releases, 0, 6)
	site.waitForStatus(nodeCount)
	cluster := site.prepareRotation(hosts)
	nodes := runAdminJSON[[]admin.Node](site, "nodes")
	checkVersionsAndParts := storeVersionsAndParts(t, cluster.goStore.Client)
	cluster.runCommand("nimbara admin backup before")
	const backupCommand = "nimbara admin backup archive --continuous"
	cluster.startProcess("backup", backupCommand)
	objectCountAtBackup := cluster.objects.CountKeys()
	stores := []workload.Store{cluster.s3Store, cluster.goStore}

	currentBinaries := site.binaryDirectory
	offlineNodes := map[string]string{"node-0-0": currentBinaries, "node-1-0": currentBinaries}
	for version, directory := range releases {
		offlineNodes[fmt.Sprintf("node-old-%d-0", version)] = directory
	}
	coordinators := []string{"b", "c", "d", "e", "f"}
	cluster.runWithTraffic("theft", func() {
		for name := range offlineNodes {
			cluster.signalProcess(name, syscall.SIGKILL)
		}
		cluster.signalProcess("a", syscall.SIGKILL)
		cluster.runCommand("nimbara admin certificate revoke --role coordinator --name a")
		hosts["f"] = site.allocateHost()
		cluster.runCommand("nimbara cluster join --dir cluster --role coordinator --name f --address %s:7100", hosts["f"])
		cluster.startService("coordinator", "f", hosts["f"])
		cluster.runCommand("nimbara admin coordinator replace a f %s:7100", hosts["f"])
		cluster.waitForCoordinators()
	}, stores...)
	cluster.renewEverything(coordinators)
	cluster.stopService("backup")
	cluster.startProcess("backup", backupCommand)

	cluster.runWithTraffic("activation", func() {
		leader := cluster.getControlLeader()
		frozen := coordinators[(slices.Index(coordinators, leader)+1)%len(coordinators)]
		cluster.signalProcess(frozen, syscall.SIGSTOP)
		requireRefusal(t, cluster.newCommand("nimbara admin secrets activate"), frozen+" does not answer")
		cluster.signalProcess(frozen, syscall.SIGCONT)
		cluster.waitForCoordinators()
		cluster.runCommand("nimbara admin secrets activate --grace 30s")
		cluster.signalProcess(frozen, syscall.SIGSTOP)
		cluster.crashCoordinator(leader)
		cluster.waitForSecrets(isRewrapped)
		cluster.signalProcess(frozen, syscall.SIGCONT)
		cluster.waitForSecrets(func(status admin.SecretsStatus) bool { return !status.HasOutdatedOrderKey })
	}, stores...)
	cluster.runWithTraffic("return of the nodes", func() {
		for name, directory := range offlineNodes {
			site.binaryDirectory = directory
			cluster.startProcess(name, "nimbara-node run --data-dir "+name)
		}
		site.binaryDirectory = currentBinaries
		site.startReleasedNodes(releases, 6, 1)
		cluster.waitForOnlineNodes(nodeCount + len(releases))
	}, stores...)

	newStore := cluster.replaceAccessKeys()
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool { return status.AreKeysReplaced })
	cluster.waitForEveryPiece()
	checkVersionsAndParts(newStore.Client)
	cluster.requireEveryObject(newStore)
	cluster.checkStolenSecrets(nodes, "node-0-0")
	cluster.startProcess("node-0-0", "nimbara-node run --data-dir node-0-0")

	cluster.stopService("backup")
	cluster.replaceCluster("archive", coordinators)
	cluster.runCommand("nimbara admin access unlock --yes")
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool { return status.AreKeysReplaced })
	cluster.requireEveryObject(newStore)

	cluster.replaceCluster("before", coordinators)
	cluster.runCommand("nimbara admin secrets revoke-keys --yes")
	cluster.runCommand("nimbara admin access unlock --yes")
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool { return status.AreKeysReplaced })
	requireRefusal(t, cluster.newCommandAs("stolen/thief", "nimbara admin settings"), "before the last rotation")
	restoredStore := cluster.newGoStore("cluster/admin", runAdminJSON[admin.Key](site, "key create customer"))
	checkVersionsAndParts(restoredStore.Client)
	for index := range objectCountAtBackup {
		key := fmt.Sprintf("object-%08d", index)
		testcheck.RequireNoError(t, restoredStore.Get(t.Context(), rotationBucket, key, io.Discard))
	}
}

func TestRotationsWithWrongFilesAnEmptyDiskAndAnOverride(t *testing.T) {
	t.Parallel()
	const startCommand = "nimbara coordinator --config cluster/c/nimbara.toml"
	started := startRevocationSite(t, "a", "b", "c")
	cluster := rotationSite{site: started.site, hosts: started.hosts}
	cluster.startNode("node", started.token)
	started.waitForSession("node")
	cluster.stopService("node")
	cluster.runCommand("nimbara admin webhook set https://localhost.invalid/events")
	testcheck.RequireNoError(t, os.Mkdir(cluster.getPath("stolen"), 0o700))
	var secrets *clustersetup.Authority
	for range 2 {
		stolen, err := clustersetup.LoadAuthority(cluster.getPath("cluster"))
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, stolen.Save(cluster.getPath("stolen")))
		cluster.runCommand("nimbara cluster rotate --dir cluster")
		for name := range cluster.hosts {
			cluster.renewService("coordinator", name)
		}
		cluster.renewBundle("admin", "admin")
		cluster.runCommand("nimbara admin secrets activate")
		cluster.runCommand("nimbara admin secrets activate")
		secrets, err = clustersetup.LoadAuthority(cluster.getPath("cluster"))
		testcheck.RequireNoError(t, err)
	}
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool {
		return status.ActiveGeneration == 2 && status.HasOutdatedWebhook
	})
	cluster.runCommand("nimbara admin webhook set https://localhost.invalid/events")
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool { return !status.HasOutdatedWebhook })
	cluster.startProcess("node", "nimbara-node run --data-dir node")
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.checkFileContent("node/session.json", `"successor_authorities":\["[^"]+","[^"]+"\]`)
	})
	// Customers need the fleet lease, and so the node.
	devtest.WaitUntil(t, func(context.Context) error { return started.listBuckets(started.keptKey) })

	cluster.stopService("c")
	newestKey := secrets.Rotations[1].MasterKey
	wrongKey := strings.Repeat("0", len(newestKey))
	cluster.requireFailureWithEdit("cluster/c/master.key", newestKey, "", startCommand, "generations 1, 2 and 2")
	cluster.requireFailureWithEdit("cluster/c/master.key", newestKey, wrongKey, startCommand, "generation 2 is missing")
	testcheck.RequireNoError(t, os.RemoveAll(cluster.getPath("cluster/c")))
	cluster.runCommand("nimbara cluster join --dir cluster --role coordinator --name c --address %s:7100", cluster.hosts["c"])
	cluster.startService("coordinator", "c", cluster.hosts["c"])
	cluster.waitForCoordinators()

	cluster.stopService("a")
	cluster.stopService("b")
	const override = "nimbara admin coordinator override-recovery a b --accept-data-loss"
	cluster.waitForOutput(override+" --dir stolen", "needs a signature")
	cluster.waitForOutput(override, "Every group has a leader again")
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool { return status.ActiveGeneration == 2 })
}
