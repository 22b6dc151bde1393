package deployment

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const rotationBucket = "rotation"

// clientStore deletes like S3, because the traffic also deletes keys that it has already deleted.
type clientStore struct{ workload.ClientStore }

func (store clientStore) Delete(ctx context.Context, bucket, key string) error {
	if err := store.ClientStore.Delete(ctx, bucket, key); !errors.Is(err, client.ErrObjectNotFound) {
		return err
	}
	return nil
}

// rotationSite is a cluster with objects. The directory "stolen" has its secrets and a bundle of coordinator "a"
// and of an admin, all from before the rotation.
type rotationSite struct {
	*site
	hosts     map[string]string
	objects   *workload.Objects
	stolen    *clustersetup.Authority
	masterKey [32]byte
	key       admin.Key
	s3Store   *s3client.Client
	// goStore has the authority file from before the rotation.
	goStore clientStore
}

func (site *site) prepareRotation(hosts map[string]string) rotationSite {
	const preloadCount = 40
	t := site.t
	cluster := rotationSite{site: site, hosts: hosts, key: runAdminJSON[admin.Key](site, "key create customer")}
	var err error
	cluster.stolen, err = clustersetup.LoadAuthority(cluster.getPath("cluster"))
	testcheck.RequireNoError(t, err)
	cluster.masterKey, err = masterkey.ParseKey(cluster.stolen.MasterKey)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.Mkdir(cluster.getPath("stolen"), 0o700))
	testcheck.RequireNoError(t, cluster.stolen.Save(cluster.getPath("stolen")))
	site.runCommand("nimbara cluster join --dir stolen --role admin --name thief")
	site.runCommand("nimbara cluster join --dir stolen --role coordinator --name a --address %s:7100", hosts["a"])

	cluster.s3Store = s3client.New("http://"+hosts["gateway"]+":7180", cluster.key.AccessKey, cluster.key.SecretKey)
	t.Cleanup(cluster.s3Store.Close)
	cluster.goStore = cluster.newGoStore("stolen/thief", cluster.key)
	cluster.objects, err = workload.NewObjects(rotationBucket, 30_000)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.s3Store.CreateBucket(t.Context(), rotationBucket))
	for range preloadCount {
		testcheck.RequireNoError(t, cluster.objects.Put(t.Context(), cluster.s3Store, cluster.objects.AddKey()))
	}
	return cluster
}

func (cluster rotationSite) getPath(elements ...string) string {
	return filepath.Join(cluster.directory, filepath.Join(elements...))
}

// newGoStore returns a client with the coordinators and the authority file of bundleDirectory.
func (cluster rotationSite) newGoStore(bundleDirectory string, key admin.Key) clientStore {
	bundle, err := config.LoadClientFile(cluster.getPath(bundleDirectory, "nimbara.toml"))
	testcheck.RequireNoError(cluster.t, err)
	customer, err := client.New(client.Options{
		Coordinators: bundle.Coordinators, AuthorityPEM: bundle.AuthorityPEM,
		Credentials: client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey},
	})
	testcheck.RequireNoError(cluster.t, err)
	cluster.t.Cleanup(func() { _ = customer.Close() })
	return clientStore{workload.ClientStore{Client: customer}}
}

// runWithTraffic fails the test if a request to stores fails before, during or after runStep.
func (cluster rotationSite) runWithTraffic(name string, runStep func(), stores ...workload.Store) {
	const requestsAroundStep = 30
	t := cluster.t
	options := workload.TrafficOptions{WriteRate: 15, ReadRate: 30, Seed: 1}
	traffic := workload.StartTraffic(t.Context(), cluster.objects, stores, options)
	waitForRequests := func() {
		expectedCount := len(traffic.GetSamples()) + requestsAroundStep
		devtest.WaitUntil(t, func(context.Context) error {
			if count := len(traffic.GetSamples()); count < expectedCount {
				return fmt.Errorf("%d requests have finished, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	waitForRequests()
	runStep()
	waitForRequests()
	traffic.Stop()
	samples := traffic.GetSamples()
	t.Logf("%s: %d requests, the slowest took %.0f ms", name, len(samples), samples.GetQuantileMilliseconds(1))
	if firstError := traffic.FirstError.Load(); firstError != nil {
		t.Errorf("%s: a request failed: %v", name, *firstError)
	}
}

func (cluster rotationSite) renewBundle(role, name string) {
	cluster.runCommand("nimbara cluster renew --dir cluster --role %s --name %s --output cluster/%[2]s", role, name)
}

func (cluster rotationSite) waitForCoordinators() {
	cluster.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
}

func (cluster rotationSite) renewService(role, name string) {
	cluster.renewBundle(role, name)
	cluster.stopService(name)
	cluster.startService(role, name, cluster.hosts[name])
	port := map[string]string{"coordinator": ":7110", "worker": ":7111", "gateway": ":7112"}[role]
	waitForPage(cluster.t, "http://"+cluster.hosts[name]+port+"/ready", "ready")
	cluster.waitForCoordinators()
}

// renewEverything follows docs/security.md up to the activation. The only gateway gets no request while it restarts.
func (cluster rotationSite) renewEverything(coordinators []string) {
	const activateCommand = "nimbara admin secrets activate"
	t := cluster.t
	cluster.runCommand("nimbara cluster rotate --dir cluster")
	cluster.runWithTraffic("renewal", func() {
		requireRefusal(t, cluster.newCommand(activateCommand), "no new secrets")
		cluster.renewService("coordinator", coordinators[0])
		requireRefusal(t, cluster.newCommand(activateCommand), "renew the older bundle")
		for _, name := range coordinators[1:] {
			cluster.renewService("coordinator", name)
		}
		requireRefusal(t, cluster.newCommand(activateCommand), "the caller's certificate")
		cluster.renewBundle("admin", "admin")
		cluster.renewService("worker", "worker")
		requireRefusal(t, cluster.newCommand(activateCommand), "gateway/gateway")
	}, cluster.s3Store, cluster.goStore)
	cluster.renewService("gateway", "gateway")
	cluster.s3Store.Close()
}

func (cluster rotationSite) getControlLeader() string {
	return runAdminJSON[struct{ Groups []struct{ Leader string } }](cluster.site, "coordinator list").Groups[0].Leader
}

func (cluster rotationSite) crashCoordinator(name string) {
	testcheck.RequireNoError(cluster.t, cluster.processes[name].Process.Kill())
	_ = cluster.processes[name].Wait() // It reports the signal.
	cluster.startService("coordinator", name, cluster.hosts[name])
}

func (cluster rotationSite) waitForSecrets(isExpected func(admin.SecretsStatus) bool) {
	cluster.t.Helper()
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		if status := runAdminJSON[admin.SecretsStatus](cluster.site, "secrets status"); !isExpected(status) {
			return fmt.Errorf("the status of the secrets is %+v", status)
		}
		return nil
	})
}

func isRewrapped(status admin.SecretsStatus) bool {
	return status.RewrappedShardCount == status.ShardCount
}

// replaceAccessKeys returns a client with a new key and the new authority file.
func (cluster rotationSite) replaceAccessKeys() clientStore {
	t := cluster.t
	outdated := admin.OutdatedKey{AccessKey: cluster.key.AccessKey, Account: "customer"}
	newKey := runAdminJSON[admin.Key](cluster.site, "key rotate "+cluster.key.AccessKey)
	if keys := runAdminJSON[[]admin.OutdatedKey](cluster.site, "secrets list-keys"); !slices.Contains(keys, outdated) {
		t.Errorf("the outdated keys are %v, expected %v among them", keys, outdated)
	}
	if runAdminJSON[admin.SecretsStatus](cluster.site, "secrets status").IsRetired {
		t.Error("the earlier secrets are retired, although their access keys are valid")
	}
	requireRefusal(t, cluster.newCommand("nimbara admin secrets revoke-keys"), "--yes")
	cluster.runCommand("nimbara admin secrets revoke-keys --yes")
	for _, accessKey := range []string{cluster.key.AccessKey, newKey.AccessKey} {
		derived := admin.Key{AccessKey: accessKey, SecretKey: controlapi.DeriveSecretKey(cluster.masterKey, accessKey)}
		_, err := cluster.newGoStore("stolen/thief", derived).Client.ListBuckets(t.Context())
		if !errors.Is(err, rpcerror.ErrUnauthenticated) {
			t.Errorf("the secret that the earlier master key yields received %v, expected %v", err, rpcerror.ErrUnauthenticated)
		}
	}
	return cluster.newGoStore("cluster/admin", newKey)
}

func (cluster rotationSite) requireEveryObject(store workload.Store) {
	for index := range cluster.objects.CountKeys() {
		testcheck.RequireNoError(cluster.t, cluster.objects.Get(cluster.t.Context(), store, index))
	}
}

// countNodesWithStolenKey returns the number of nodes that accept an order under the first order key.
func (cluster rotationSite) countNodesWithStolenKey(nodes []admin.Node) (acceptingCount int) {
	t := cluster.t
	keyring := order.NewKeyring(order.DeriveRootKey(cluster.masterKey))
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	for _, node := range nodes {
		request := order.Order{Action: order.ActionGet, KeyVersion: 1, Expiry: 1 << 62}
		keyring.SignOrder(node.NodeID, &request)
		call := &piecerpc.Call{Node: piecerpc.Node{ID: node.NodeID, Address: node.Address}, Gets: []piecerpc.GetItem{{Order: request}}}
		testcheck.RequireNoError(t, pool.Do(t.Context(), call))
		if call.GetResults[0].Status != piecerpc.StatusInvalidOrder {
			acceptingCount++
		}
		call.Release()
	}
	return acceptingCount
}

// offerStolenCertificate restarts the node name with only the address of a server that has the stolen certificate of
// coordinator "a". It returns the result of that server's first handshake, and leaves the node stopped.
func (cluster rotationSite) offerStolenCertificate(name string) error {
	t := cluster.t
	stolen, err := config.LoadCoordinator(cluster.getPath("stolen/a/nimbara.toml"))
	testcheck.RequireNoError(t, err)
	listener, err := tls.Listen("tcp", cluster.allocateHost()+":7100", pki.NewCoordinatorServerTLS(*stolen.Certificate))
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	defer time.AfterFunc(devtest.WaitTimeout, func() { _ = listener.Close() }).Stop()

	cluster.stopService(name)
	sessionPath := cluster.getPath(name, "session.json")
	original, err := os.ReadFile(sessionPath)
	testcheck.RequireNoError(t, err)
	var session map[string]json.RawMessage
	testcheck.RequireNoError(t, json.Unmarshal(original, &session))
	session["coordinator_addresses"] = fmt.Appendf(nil, "[%q]", listener.Addr())
	edited, err := json.Marshal(session)
	testcheck.RequireNoError(t, errors.Join(err, os.WriteFile(sessionPath, edited, 0o600)))
	cluster.startProcess(name, "nimbara-node run --data-dir "+name)

	connection, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	handshakeErr := connection.(*tls.Conn).HandshakeContext(t.Context())
	testcheck.RequireNoError(t, cluster.processes[name].Process.Kill())
	_ = cluster.processes[name].Wait() // It reports the signal.
	testcheck.RequireNoError(t, os.WriteFile(sessionPath, original, 0o600))
	return handshakeErr
}

// callAsStolenCoordinator calls a method that only coordinators may call.
func (cluster rotationSite) callAsStolenCoordinator() error {
	stolen, err := config.LoadCoordinator(cluster.getPath("stolen/a/nimbara.toml"))
	testcheck.RequireNoError(cluster.t, err)
	coordinators, err := stolen.NewRouter()
	testcheck.RequireNoError(cluster.t, err)
	defer coordinators.Close()
	ctx, cancel := context.WithTimeout(cluster.t.Context(), devtest.WaitTimeout)
	defer cancel()
	_, err = router.CallMethod(ctx, coordinators, ids.ControlGroup, securitypb.NewSecretsPeerClient,
		securitypb.SecretsPeerClient.GetInstallation, &securitypb.GetInstallationRequest{})
	return err
}

// checkStolenSecrets requires a cluster whose earlier secrets are retired. The node name was offline at the activation.
func (cluster rotationSite) checkStolenSecrets(nodes []admin.Node, name string) {
	t := cluster.t
	requireRefusal(t, cluster.newCommandAs("stolen/thief", "nimbara admin backup theft"), "before the last rotation")
	if err := cluster.callAsStolenCoordinator(); !errors.Is(err, rpcerror.ErrPermissionDenied) {
		t.Errorf("the stolen coordinator certificate received %v, expected %v", err, rpcerror.ErrPermissionDenied)
	}
	devtest.WaitUntil(t, func(context.Context) error {
		if count := cluster.countNodesWithStolenKey(nodes); count != 0 {
			return fmt.Errorf("%d nodes accept the stolen order key, expected 0", count)
		}
		return cluster.checkFileContent(name+"/session.json", "successor_authorities")
	})
	if err := cluster.offerStolenCertificate(name); err == nil || !strings.Contains(err.Error(), "bad certificate") {
		t.Errorf("the handshake with the stolen certificate returned %v, expected the node to refuse it", err)
	}
	cluster.runCommand("nimbara admin backup after")
	// The restore samples up to 64 keys, so it states how many the earlier master key decrypts.
	output, err := cluster.newCommand("nimbara cluster restore --trial --dir stolen --backup after --output theft").CombinedOutput()
	var failureCount, sampleCount int
	_, counts, _ := strings.Cut(string(output), "does not decrypt")
	if _, scanErr := fmt.Sscanf(counts, "%d of %d", &failureCount, &sampleCount); err == nil || scanErr != nil || failureCount != sampleCount {
		t.Errorf("a restore with the stolen secrets returned %v and %q, expected that they decrypt no key", err, output)
	}
}

func TestRotationFailsNoRequestAndEndsTheEarlierSecrets(t *testing.T) {
	t.Parallel()
	const offlineNode = "node-0-0"
	coordinators := []string{"a", "b", "c"}
	site := newFleetSite(t)
	hosts, store := site.startCluster(coordinators, 40)
	store.Close()
	cluster := site.prepareRotation(hosts)
	nodes := runAdminJSON[[]admin.Node](site, "nodes")
	if count := cluster.countNodesWithStolenKey(nodes); count != len(nodes) {
		t.Fatalf("%d nodes accept the order key before the rotation, expected %d", count, len(nodes))
	}
	cluster.runCommand("nimbara admin backup before")
	testcheck.RequireNoError(t, cluster.offerStolenCertificate(offlineNode))
	testcheck.RequireNoError(t, cluster.callAsStolenCoordinator())

	cluster.renewEverything(coordinators)
	cluster.runWithTraffic("activation", func() {
		cluster.runCommand("nimbara admin secrets activate")
		cluster.crashCoordinator(cluster.getControlLeader())
		cluster.waitForSecrets(isRewrapped)
	}, cluster.s3Store, cluster.goStore)
	cluster.startProcess(offlineNode, "nimbara-node run --data-dir "+offlineNode)
	cluster.waitForCoordinators()
	newStore := cluster.replaceAccessKeys()

	// This shortens the distribution of the order key, and a second rotation ends the grace of the first.
	cluster.runCommand("nimbara admin set node.offline_timeout=3s")
	cluster.waitForOutput("nimbara admin order-key rotate --grace 0s", "Nodes are receiving the next key")
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool { return status.IsRetired })
	cluster.runCommand("nimbara admin set node.offline_timeout=30s")
	cluster.checkStolenSecrets(nodes, offlineNode)
	cluster.requireEveryObject(newStore)

	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		cluster.stopService(name)
	}
	testcheck.RequireNoError(t, os.Rename(cluster.getPath("cluster"), cluster.getPath("lost")))
	cluster.runCommand("nimbara cluster restore --trial --dir lost --backup before --output cluster --coordinator a=%s:7100", hosts["a"])
	cluster.startCoordinators(map[string]string{"a": hosts["a"]})
	cluster.waitForSecrets(func(status admin.SecretsStatus) bool {
		return isRewrapped(status) && status.RewrappedKeyCount > 0 && status.DamagedKeyCount == 0
	})
}
