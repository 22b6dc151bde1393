package deployment

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// waitForStatus requires one alert that starts with each of alertPrefixes, and no other.
func (site *site) waitForStatus(onlineCount int, alertPrefixes ...string) {
	devtest.WaitUntil(site.t, func(context.Context) error {
		var status admin.Status
		testcheck.RequireNoError(site.t, json.Unmarshal(site.runCommand("nimbara admin status --json"), &status))
		hasPrefix := func(alert admin.Alert, prefix string) bool { return strings.HasPrefix(alert.Message, prefix) }
		if status.Nodes["online"] != onlineCount || !slices.EqualFunc(status.Alerts, alertPrefixes, hasPrefix) {
			return fmt.Errorf("nodes are %v and alerts %v, expected %d online and alerts %q", status.Nodes, status.Alerts, onlineCount, alertPrefixes)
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
		testcheck.RequireNoError(site.t, json.Unmarshal(site.runCommand("nimbara admin token create --json --uses 0 --region region-%d", region), &token))
		for index := range nodeCount / regionCount {
			name, address := fmt.Sprintf("node-%d-%d", region, index), site.allocateHost()+":7777"
			site.runCommand("nimbara-node init --data-dir %s --token %s --address %s --listen-address %[3]s --allocation 1GB", name, token.Token, address)
			site.startProcess(name, "nimbara-node run --data-dir "+name)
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
	if actual, expected := connection.ConnectionState().PeerCertificates[0], coordinator.GetCertificate(); !actual.Equal(expected) {
		t.Errorf("coordinator %s presents certificate %s, expected %s", coordinator.Name, actual.SerialNumber, expected.SerialNumber)
	}
}

func TestRollingUpgradeAndRenewalCauseNoClientError(t *testing.T) {
	const newVersion, preloadCount, requestsPerStep = "v0.0.0-upgraded", 40, 100
	site, newBinaryDirectory := newSite(t), t.TempDir()
	build := exec.Command("go", "build", "-o", newBinaryDirectory, "-ldflags", "-X github.com/nimbara/nimbara/internal/operator/cli.version="+newVersion, repositoryRoot+"/cmd/nimbara")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", build, err, output)
	}
	coordinators := []string{"a", "b", "c"}
	hosts, store := site.startCluster(coordinators, 80)
	defer store.Close()
	objects, err := workload.NewObjects("upgrade", 30_000)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, store.CreateBucket(t.Context(), "upgrade"))
	for range preloadCount {
		testcheck.RequireNoError(t, objects.Put(t.Context(), store, objects.AddKey()))
	}

	traffic := workload.StartTraffic(t.Context(), objects, []workload.Store{store}, workload.TrafficOptions{WriteRate: 25, ReadRate: 50, Seed: 1})
	site.binaryDirectory = newBinaryDirectory
	site.renewCertificate("admin", "admin")
	for _, name := range coordinators {
		requiredCount := len(traffic.GetSamples()) + requestsPerStep
		configPath := site.renewCertificate("coordinator", name)
		site.runCommand("nimbara admin coordinator safe-to-stop %s", name)
		site.stopService(name)
		other := coordinators[0]
		if name == other {
			other = coordinators[1]
		}
		if err := site.newCommand("nimbara admin coordinator safe-to-stop " + other).Run(); err == nil {
			t.Errorf("safe-to-stop %s succeeded while %s was stopped", other, name)
		}
		site.startService("coordinator", name, hosts[name])
		site.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
		waitForPage(t, "http://"+hosts[name]+":7110/ready", "ready")
		waitForPage(t, "http://"+hosts[name]+":7110/metrics", `version="`+newVersion+`"`)
		checkServedCertificate(t, configPath)
		devtest.WaitUntil(t, func(context.Context) error {
			if count := len(traffic.GetSamples()); count < requiredCount {
				return fmt.Errorf("%d requests have finished, expected %d", count, requiredCount)
			}
			return nil
		})
	}
	traffic.Stop()
	samples := traffic.GetSamples()
	t.Logf("%d requests, the slowest took %.0f ms", len(samples), samples.GetQuantileMilliseconds(1))
	if firstError := traffic.FirstError.Load(); firstError != nil {
		t.Errorf("a request failed during the upgrade: %v", *firstError)
	}

	for role, port := range map[string]string{"worker": ":7111", "gateway": ":7112"} {
		site.renewCertificate(role, role)
		site.stopService(role)
		site.startService(role, role, hosts[role])
		waitForPage(t, "http://"+hosts[role]+port+"/ready", "ready")
	}
	store.Close()
	for index := range objects.CountKeys() {
		testcheck.RequireNoError(t, objects.Get(t.Context(), store, index))
	}
}
