package deployment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestUpgradeFromBelowTheMinimumKeepsOnlyTheOldNodes(t *testing.T) {
	t.Parallel()
	for version := feature.Version1; version < feature.Minimum; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			t.Parallel()
			checkStoppedUpgrade(t, version)
		})
	}
}

func (site *site) waitForLogText(name, expectedText string) {
	devtest.WaitUntil(site.t, func(context.Context) error { return site.checkFileContent(name+"-*.log", expectedText) })
}

func checkStoppedUpgrade(t *testing.T, version uint32) {
	cluster := startPreviousCluster(t, version, 60)
	currentBinaries := cluster.binaryDirectory
	refusal := fmt.Sprintf("has feature version %d, and the minimum is %d", version, feature.Minimum)

	cluster.stopService("a")
	cluster.startService("coordinator", "a", cluster.hosts["a"])
	cluster.waitForLogText("a", "coordinator b "+refusal)

	for _, name := range upgradeCoordinators {
		cluster.stopService(name)
	}
	for _, name := range upgradeCoordinators {
		cluster.startService("coordinator", name, cluster.hosts[name])
	}
	key := runAdminJSON[admin.Key](cluster.site, "key create customer")
	devtest.WaitUntil(t, func(context.Context) error { return cluster.checkFeatureVersion(feature.Latest) })

	cluster.binaryDirectory = cluster.previousBinaries
	requireRefusal(t, cluster.newCommand("nimbara admin verify"), refusal)
	clientConfig := fmt.Sprintf("coordinators = [%q]\nauthority_file = %q\naccess_key = %q\nsecret_key = %q\n",
		cluster.hosts["a"]+":7100", "cluster/admin/authority.pem", key.AccessKey, key.SecretKey)
	err := os.WriteFile(filepath.Join(cluster.directory, "nimbara.toml"), []byte(clientConfig), 0o600)
	testcheck.RequireNoError(t, err)
	requireRefusal(t, cluster.newCommandAs(".", "nimbara ls nimbara://upgrade"), refusal)
	cluster.binaryDirectory = currentBinaries
	cluster.waitForLogText("gateway", refusal)
	cluster.restartService("gateway")
	cluster.waitForLogText("worker", refusal)
	// A worker of version 2 has exited with that error, and one of version 1 retries.
	_ = cluster.processes["worker"].Process.Kill()
	_ = cluster.processes["worker"].Wait()
	cluster.startService("worker", "worker", cluster.hosts["worker"])

	cluster.store.Close()
	testcheck.RequireNoError(t, cluster.objects.Put(t.Context(), cluster.store, cluster.objects.AddKey()))
	cluster.waitForNextPassedAudit()
	cluster.requireIntactObjects()
}

func (site *site) waitForNextPassedAudit() {
	before := runAdminJSON[[]admin.Node](site, "nodes")
	devtest.WaitUntil(site.t, func(context.Context) error {
		hasEqualPasses := func(left, right admin.Node) bool { return left.AuditsPassed == right.AuditsPassed }
		if slices.EqualFunc(before, runAdminJSON[[]admin.Node](site, "nodes"), hasEqualPasses) {
			return errors.New("no node has passed another audit")
		}
		return nil
	})
}
