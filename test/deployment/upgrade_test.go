package deployment

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// waitForStatus requires one alert that starts with each of alertPrefixes, and no other.
func (site *site) waitForStatus(onlineCount int, alertPrefixes ...string) {
	devtest.WaitUntil(site.t, func(context.Context) error {
		var status admin.Status
		testcheck.RequireNoError(site.t, json.Unmarshal(site.runCommand("nimbara admin status --json"), &status))
		// The test clusters are too small for these guarantees.
		status.Alerts = slices.DeleteFunc(status.Alerts, func(alert admin.Alert) bool {
			return slices.Contains([]string{"two_region_guarantee_unavailable", "repair_space_low", "zones_not_set"}, alert.Name)
		})
		hasPrefix := func(alert admin.Alert, prefix string) bool { return strings.HasPrefix(alert.Message, prefix) }
		if status.Nodes["online"] != onlineCount || !slices.EqualFunc(status.Alerts, alertPrefixes, hasPrefix) {
			return fmt.Errorf("nodes are %v and alerts %v, expected %d online and alerts %q",
				status.Nodes, status.Alerts, onlineCount, alertPrefixes)
		}
		return nil
	})
}

// startCluster changes only the two settings that nodes on loopback require. It
// returns the host of each service and an S3 client.
func (site *site) startCluster(coordinators []string, nodeCount int) (map[string]string, *s3client.Client) {
	hosts, memberFlags := map[string]string{"worker": site.allocateHost(), "gateway": site.allocateHost()}, ""
	for _, name := range coordinators {
		hosts[name] = site.allocateHost()
		memberFlags += fmt.Sprintf(" --coordinator %s=%s:7100", name, hosts[name])
	}
	site.runCommand("nimbara cluster init --dir cluster %s", memberFlags)
	for _, name := range coordinators {
		site.startService("coordinator", name, hosts[name])
	}
	site.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
	for _, role := range []string{"worker", "gateway"} {
		site.runCommand("nimbara cluster join --dir cluster --role %s --name %[1]s", role)
		site.startService(role, role, hosts[role])
	}
	site.runCommand("nimbara admin set node.allow_private_addresses=true")
	const regionCount = 5
	for region := range regionCount {
		var token admin.JoinToken
		testcheck.RequireNoError(
			site.t,
			json.Unmarshal(
				site.runCommand("nimbara admin token create --json --uses 0 --region region-%d", region), &token,
			),
		)
		for index := range nodeCount / regionCount {
			site.startNode(fmt.Sprintf("node-%d-%d", region, index), token)
		}
	}
	// Every loopback connection comes from 127.0.0.1, which the operator must be told.
	site.waitForStatus(nodeCount, fmt.Sprintf("the %d nodes that accept new pieces connect from 1 subnets", nodeCount))
	site.runCommand("nimbara admin set placement.distinct_subnets=false")
	site.waitForStatus(nodeCount)
	var key admin.Key
	site.runCommand("nimbara admin account create customer")
	testcheck.RequireNoError(site.t, json.Unmarshal(site.runCommand("nimbara admin key create customer --json"), &key))
	waitForPage(site.t, "http://"+hosts["gateway"]+":7112/ready", "ready")
	return hosts, s3client.New("http://"+hosts["gateway"]+":7180", key.AccessKey, key.SecretKey)
}

// renewCertificate installs a new certificate in the bundle name, and returns that bundle's file.
func (site *site) renewCertificate(role, name string) string {
	site.runCommand("nimbara cluster renew --dir cluster --role %s --name %s", role, name)
	bundle := filepath.Join(site.directory, "cluster", name)
	testcheck.RequireNoError(site.t, os.Rename(bundle+".pem", filepath.Join(bundle, "certificate.pem")))
	return filepath.Join(bundle, "nimbara.toml")
}

// checkServedCertificate requires the coordinator to present the certificate in its bundle.
func checkServedCertificate(t *testing.T, configPath string) {
	coordinator, err := config.LoadCoordinator(configPath)
	testcheck.RequireNoError(t, err)
	routerConfig, err := coordinator.GetRouterConfig()
	testcheck.RequireNoError(t, err)
	routerConfig.TLS.NextProtos = []string{"h2"}
	connection, err := tls.Dial("tcp", coordinator.Listen, routerConfig.TLS)
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	actual, expected := connection.ConnectionState().PeerCertificates[0], coordinator.GetCertificate()
	if !actual.Equal(expected) {
		t.Errorf("coordinator %s presents certificate %s, expected %s",
			coordinator.Name, actual.SerialNumber, expected.SerialNumber)
	}
}

// upgrade is a cluster of the previous release with customer traffic.
type upgrade struct {
	*site
	previousVersion  uint32
	previousBinaries string
	hosts            map[string]string
	store            *s3client.Client
	objects          *workload.Objects
}

// runUnderTraffic calls each step, and fails the test if a customer's request fails meanwhile.
func (cluster upgrade) runUnderTraffic(names []string, runStep func(name string)) {
	const requestsPerStep, listingsPerStep = 100, 20
	t := cluster.t
	options := workload.TrafficOptions{WriteRate: 25, ReadRate: 50, ListRate: 20, Seed: 1}
	traffic := workload.StartTraffic(t.Context(), cluster.objects, []workload.Store{cluster.store}, options)
	for _, name := range names {
		runStep(name)
		requiredCount := len(traffic.GetSamples()) + requestsPerStep
		requiredListingCount := len(traffic.Listings.GetSamples()) + listingsPerStep
		devtest.WaitUntil(t, func(context.Context) error {
			if count := len(traffic.GetSamples()); count < requiredCount {
				return fmt.Errorf("%d requests have finished, expected %d", count, requiredCount)
			}
			if count := len(traffic.Listings.GetSamples()); count < requiredListingCount {
				return fmt.Errorf("%d listings have finished, expected %d", count, requiredListingCount)
			}
			return nil
		})
	}
	traffic.Stop()
	samples := traffic.GetSamples()
	t.Logf("%v: %d requests, the slowest took %.0f ms", names, len(samples), samples.GetQuantileMilliseconds(1))
	if firstError := traffic.FirstError.Load(); firstError != nil {
		t.Errorf("a request failed during the upgrade of %v: %v", names, *firstError)
	}
}

// listNewSettingCommands returns a command for each setting that the previous release cannot apply.
func (cluster upgrade) listNewSettingCommands() (commands []string) {
	for _, definition := range settings.ListDefinitions() {
		if feature.GetSettingVersion(definition.Name) > cluster.previousVersion && definition.Default != "" {
			commands = append(commands, fmt.Sprintf("nimbara admin set %s=%s", definition.Name, definition.Default))
		}
	}
	return commands
}

// checkFeatureVersion returns an error unless every replica of coordinator "b" has expectedVersion.
func (site *site) checkFeatureVersion(expectedVersion uint32) error {
	bundle, err := config.LoadClientFile(filepath.Join(site.directory, "cluster/admin/nimbara.toml"))
	testcheck.RequireNoError(site.t, err)
	routerConfig, err := bundle.GetRouterConfig()
	testcheck.RequireNoError(site.t, err)
	coordinators, err := router.New(routerConfig)
	testcheck.RequireNoError(site.t, err)
	defer coordinators.Close()
	statuses, err := admin.FetchCoordinatorStatuses(site.t.Context(), coordinators, []router.Coordinator{{Name: "b"}})
	if err != nil {
		return err
	}
	for id, group := range statuses[0].Groups {
		if group.FeatureVersion != expectedVersion {
			return fmt.Errorf("group %d has feature version %d, expected %d", id, group.FeatureVersion, expectedVersion)
		}
	}
	return nil
}

var upgradeCoordinators = []string{"a", "b", "c"}

func (cluster upgrade) upgradeCoordinator(name string) {
	t := cluster.t
	devtest.WaitUntil(t, func(context.Context) error { return cluster.checkFeatureVersion(cluster.previousVersion) })
	refusedCommands := cluster.listNewSettingCommands()
	if cluster.previousVersion < feature.Version4 {
		refusedCommands = append(refusedCommands, listScopedKeyCommands()...)
		requireRefusal(t, cluster.newCommand("nimbara admin secrets activate"), "needs feature version 4")
	}
	for _, commandLine := range refusedCommands {
		if cluster.newCommand(commandLine).Run() == nil {
			t.Errorf("%s succeeded before the upgrade of coordinator %s", commandLine, name)
		}
	}
	configPath := cluster.renewCertificate("coordinator", name)
	cluster.runCommand("nimbara admin coordinator safe-to-stop %s", name)
	cluster.stopService(name)
	other := upgradeCoordinators[(slices.Index(upgradeCoordinators, name)+1)%len(upgradeCoordinators)]
	if err := cluster.newCommand("nimbara admin coordinator safe-to-stop " + other).Run(); err == nil {
		t.Errorf("safe-to-stop %s succeeded while %s was stopped", other, name)
	}
	cluster.startService("coordinator", name, cluster.hosts[name])
	cluster.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
	waitForPage(t, "http://"+cluster.hosts[name]+":7110/ready", "ready")
	checkServedCertificate(t, configPath)
}

func (cluster upgrade) restartService(role string) {
	cluster.renewCertificate(role, role)
	cluster.stopService(role)
	cluster.startService(role, role, cluster.hosts[role])
	port := map[string]string{"worker": ":7111", "gateway": ":7112"}[role]
	waitForPage(cluster.t, "http://"+cluster.hosts[role]+port+"/ready", "ready")
}

func (cluster upgrade) restartNodes(namePrefix string) {
	for _, name := range slices.Sorted(maps.Keys(cluster.processes)) {
		if strings.HasPrefix(name, namePrefix) {
			cluster.stopService(name)
			cluster.startProcess(name, "nimbara-node run --data-dir "+name)
		}
	}
}

// startPreviousCluster stores some objects in a cluster of the release of version.
func startPreviousCluster(t *testing.T, version uint32, nodeCount int) upgrade {
	const preloadCount = 40
	cluster := upgrade{previousVersion: version, previousBinaries: getPreviousBinaryDirectory(t, version)}
	cluster.site = newFleetSite(t)
	currentBinaries := cluster.binaryDirectory
	cluster.binaryDirectory = cluster.previousBinaries
	cluster.hosts, cluster.store = cluster.startCluster(upgradeCoordinators, nodeCount)
	t.Cleanup(cluster.store.Close)
	var err error
	cluster.objects, err = workload.NewObjects("upgrade", 30_000)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.store.CreateBucket(t.Context(), "upgrade"))
	for range preloadCount {
		testcheck.RequireNoError(t, cluster.objects.Put(t.Context(), cluster.store, cluster.objects.AddKey()))
	}
	cluster.binaryDirectory = currentBinaries
	return cluster
}

func TestRollingUpgradeAndRenewalCauseNoClientError(t *testing.T) {
	runForEachReleaseFrom(t, feature.Minimum, checkRollingUpgrade)
}

func checkRollingUpgrade(t *testing.T, version uint32) {
	cluster := startPreviousCluster(t, version, 80)
	currentBinaries := cluster.binaryDirectory
	previousBinaries := cluster.previousBinaries
	cluster.renewCertificate("admin", "admin")
	cluster.runUnderTraffic(upgradeCoordinators[:1], func(name string) {
		cluster.upgradeCoordinator(name)
		// A rollback works until the last coordinator is upgraded.
		cluster.stopService(name)
		cluster.binaryDirectory = previousBinaries
		cluster.startService("coordinator", name, cluster.hosts[name])
		cluster.binaryDirectory = currentBinaries
		cluster.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
	})
	cluster.runUnderTraffic(upgradeCoordinators, cluster.upgradeCoordinator)
	devtest.WaitUntil(t, func(context.Context) error { return cluster.checkFeatureVersion(feature.Latest) })
	for _, commandLine := range cluster.listNewSettingCommands() {
		cluster.runCommand("%s", commandLine)
	}

	cluster.checkScopedKeyAtPreviousGateway()

	// A worker of the previous release must not receive those settings.
	cluster.binaryDirectory = previousBinaries
	cluster.restartService("worker")
	cluster.binaryDirectory = currentBinaries
	cluster.runUnderTraffic([]string{"worker"}, cluster.restartService)
	cluster.restartService("gateway")
	cluster.store.Close()
	cluster.runUnderTraffic([]string{"node-0-", "node-1-", "node-2-", "node-3-", "node-4-"}, cluster.restartNodes)

	cluster.requireIntactObjects()
	cluster.binaryDirectory = previousBinaries
	cluster.checkRollbackIsRefused(upgradeCoordinators[0])
}

// requireIntactObjects reads every piece and every object, and requires that no node has failed an audit.
func (cluster upgrade) requireIntactObjects() {
	t := cluster.t
	cluster.waitForEveryPiece()
	for index := range cluster.objects.CountKeys() {
		testcheck.RequireNoError(t, cluster.objects.Get(t.Context(), cluster.store, index))
	}
	var nodes []admin.Node
	testcheck.RequireNoError(t, json.Unmarshal(cluster.runCommand("nimbara admin nodes --json"), &nodes))
	for _, node := range nodes {
		if node.AuditsFailed != 0 {
			t.Errorf("node %s failed %d audits, expected none", node.NodeID, node.AuditsFailed)
		}
	}
}

// checkRollbackIsRefused proves that the cluster has moved to feature.Latest.
func (cluster upgrade) checkRollbackIsRefused(name string) {
	cluster.stopService(name)
	cluster.startService("coordinator", name, cluster.hosts[name])
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		return cluster.checkFileContent(name+"-*.log", fmt.Sprintf("uses feature version %d", feature.Latest))
	})
}
