package e2e

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/callpb"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// connectAs issues a bundle, and returns a connection with its certificate.
func (cluster operatedCluster) connectAs(role pki.Role, name string) *devcluster.Clients {
	authority, err := clustersetup.LoadAuthority(cluster.Directory)
	testcheck.RequireNoError(cluster.t, err)
	directory := cluster.t.TempDir()
	bundle := clustersetup.Bundle{Role: pki.RoleViewer, Name: name}
	certificate, err := authority.IssueCertificate(role, name)
	testcheck.RequireNoError(cluster.t, errors.Join(err, authority.WriteBundle(directory, bundle),
		atomicfile.Write(filepath.Join(directory, clustersetup.CertificateFileName), certificate)))
	clients, err := devcluster.NewClients(filepath.Join(directory, clustersetup.ConfigFileName))
	testcheck.RequireNoError(cluster.t, err)
	cluster.t.Cleanup(func() { testcheck.RequireNoError(cluster.t, clients.Close()) })
	return clients
}

// countAcceptingNodes returns the number of nodes that accept an order from the keys of watcher.
func countAcceptingNodes(t *testing.T, watcher *fleetwatch.Watcher) (acceptingCount int) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	view, _ := watcher.GetView()
	for node := range view.Nodes.AllNodes() {
		request := order.Order{
			Action: order.ActionGet, KeyVersion: node.KeyVersion, Expiry: watcher.GetControlTime().Add(time.Hour),
		}
		watcher.GetKeyring().SignOrder(node.ID, &request)
		call := &piecerpc.Call{
			Node: piecerpc.Node{ID: node.ID, Address: node.Address}, Gets: []piecerpc.GetItem{{Order: request}},
		}
		testcheck.RequireNoError(t, pool.Do(t.Context(), call))
		if call.GetResults[0].Status != piecerpc.StatusInvalidOrder {
			acceptingCount++
		}
		call.Release()
	}
	return acceptingCount
}

func (cluster operatedCluster) requireRoundTrip(seed int) {
	ctx, content := cluster.t.Context(), generateSeededBytes(seed, operatedObjectSize)
	key := fmt.Sprint("round-trip-", seed)
	_, err := cluster.Client.Put(ctx, operatedBucket, key, bytes.NewReader(content), operatedObjectSize,
		client.PutOptions{})
	testcheck.RequireNoError(cluster.t, err)
	reader, err := cluster.Client.Get(ctx, operatedBucket, key, client.GetOptions{})
	testcheck.RequireNoError(cluster.t, err)
	defer reader.Close()
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content) {
		cluster.t.Fatalf("read %d bytes of %s with error %v, expected the uploaded content", len(actual), key, err)
	}
}

func requirePermissionDenied(t *testing.T, operation string, err error) {
	t.Helper()
	if !errors.Is(err, rpcerror.ErrPermissionDenied) {
		t.Fatalf("%s returned %v, expected %v", operation, err, rpcerror.ErrPermissionDenied)
	}
}

func TestRevokedWorkerLosesAccessWithoutDowntime(t *testing.T) {
	t.Parallel()
	const nodeCount = 42
	cluster := startOperatedCluster(t, nodeCount, nodeCount, nil)
	watcher, err := fleetwatch.New(t.Context(), cluster.connectAs(pki.RoleWorker, "stolen").Router, nil)
	testcheck.RequireNoError(t, err)

	cluster.requireSuccess("certificate revoke --role worker --name worker0", "Warning", `"worker-0"`)
	cluster.requireSuccess("certificate revoke --role worker --name stolen", "stolen")
	cluster.requireSuccess("order-key rotate --grace 5s", "Generation 0")
	cluster.requireRefusal("order-key rotate", "still being distributed")
	if acceptingCount := countAcceptingNodes(t, watcher); acceptingCount != nodeCount {
		t.Fatalf("%d nodes accept the old key at the start of the rotation, expected %d", acceptingCount, nodeCount)
	}
	roundTripCount := 0
	for status := (admin.OrderKeyStatus{}); status.Phase != admin.RotationComplete; roundTripCount++ {
		cluster.requireRoundTrip(roundTripCount)
		status, err = cluster.Admin.GetOrderKeyStatus(t.Context())
		testcheck.RequireNoError(t, err)
	}
	t.Logf("%d uploads and downloads succeeded during the rotation", roundTripCount)
	requirePermissionDenied(t, "Refresh", watcher.Refresh(t.Context()))
	watchContext, cancelWatch := context.WithTimeout(t.Context(), time.Minute)
	defer cancelWatch()
	requirePermissionDenied(t, "Run", watcher.Run(watchContext))
	devtest.WaitUntil(t, func(context.Context) error {
		if acceptingCount := countAcceptingNodes(t, watcher); acceptingCount > 0 {
			return fmt.Errorf("%d nodes accept the old key, expected 0", acceptingCount)
		}
		return nil
	})
	cluster.requireRoundTrip(roundTripCount)
	cluster.waitForAuditsWithoutFailure()
	cluster.requireSuccess("verify")
}

// waitForAuditsWithoutFailure waits until the nodes have passed another audit each on average.
func (cluster operatedCluster) waitForAuditsWithoutFailure() {
	var expectedCount uint64
	devtest.WaitUntil(cluster.t, func(ctx context.Context) error {
		nodes, err := cluster.Admin.ListNodes(ctx)
		testcheck.RequireNoError(cluster.t, err)
		var passedCount uint64
		for _, node := range nodes {
			passedCount += node.AuditsPassed
			if node.AuditsFailed > 0 || node.State != fleet.StateOnline {
				return fmt.Errorf("node is %+v, expected it online without a failed audit", node)
			}
		}
		expectedCount = cmp.Or(expectedCount, passedCount+uint64(len(nodes)))
		if passedCount < expectedCount {
			return fmt.Errorf("%d audits passed, expected %d", passedCount, expectedCount)
		}
		return nil
	})
}

func TestAdminAccessIsLimitedLoggedAndRevocable(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 42, 42, nil)
	cluster.checkViewerRole()
	cluster.checkRevocationEndsCallStream()

	second := cluster.connectAs(pki.RoleAdmin, "second").Admin
	testcheck.RequireNoError(t, second.SetSettings(t.Context(), map[string]string{"repair.paused": "true"}))
	cluster.requireRefusal("certificate revoke --role admin --name admin", "cannot revoke itself")
	cluster.requireRefusal("certificate revoke --role node --name a", "unknown role")

	leader, follower := cluster.getControlLeader(), "coordinator-0"
	if leader == follower {
		follower = "coordinator-1"
	}
	cluster.checkRevocationWaitsFor(follower)
	cluster.requireSuccess("certificate revoke --role coordinator --name " + leader)
	cluster.WaitForStatus(t, leader+" to lead nothing", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Coordinators, func(member router.Coordinator) bool {
			return member.Name == leader && !member.LeadsControl && member.ShardsLed == 0
		})
	})
	cluster.requireRefusal("certificate revoke --role coordinator --name "+follower, "expected a majority")
	cluster.requireRoundTrip(0)

	cluster.requireSuccess("log", "Security/RevokeCertificate", "cannot revoke itself")
	changes, err := cluster.Admin.ListLoggedChanges(t.Context(), time.Time{})
	testcheck.RequireNoError(t, err)
	changes = slices.DeleteFunc(changes, func(change admin.LoggedChange) bool {
		return change.Caller != "second" || change.Outcome != "ok"
	})
	if len(changes) != 1 || !strings.Contains(changes[0].Request, "repair.paused") {
		t.Fatalf("the log of the second admin is %+v, expected its one change", changes)
	}
}

func (cluster operatedCluster) checkRevocationWaitsFor(follower string) {
	t := cluster.t
	testcheck.RequireNoError(t, cluster.Pause(follower))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, _, err := cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "second"); err == nil {
		t.Errorf("the revocation succeeded while %s was paused, expected a timeout", follower)
	}
	testcheck.RequireNoError(t, cluster.Resume(follower))
	cluster.requireSuccess("certificate revoke --role admin --name second")
}

func (cluster operatedCluster) checkViewerRole() {
	t, ctx := cluster.t, cluster.t.Context()
	viewer := cluster.connectAs(pki.RoleViewer, "dashboard")
	devtest.WaitUntil(t, func(ctx context.Context) error {
		status, err := viewer.Admin.GetStatus(ctx)
		if err == nil && (!status.IsComplete() || len(status.Workers) == 0) {
			return fmt.Errorf("the viewer's status is %+v, expected a complete one", status)
		}
		return err
	})
	_, err := viewer.Admin.GetNodeAudit(ctx, cluster.nodes[0].NodeID)
	testcheck.RequireNoError(t, err)
	requirePermissionDenied(t, "SetSettings", viewer.Admin.SetSettings(ctx, map[string]string{"gc.paused": "true"}))
	_, err = fleetwatch.New(ctx, viewer.Router, nil)
	requirePermissionDenied(t, "WatchFleet", err)
}

func (cluster operatedCluster) checkRevocationEndsCallStream() {
	t := cluster.t
	routerConfig, err := cluster.connectAs(pki.RoleGateway, "stolen").Config.GetRouterConfig()
	testcheck.RequireNoError(t, err)
	connection, err := grpc.NewClient(routerConfig.Addresses[0], router.NewDialOptions(routerConfig.TLS)...)
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), devtest.WaitTimeout)
	defer cancel()
	stream, err := callpb.NewCallsClient(connection).Exchange(ctx)
	testcheck.RequireNoError(t, err)
	// The server authorizes the streams of a connection in order.
	_, err = clusterpb.NewTopologyClient(connection).GetTopology(ctx, &clusterpb.GetTopologyRequest{})
	testcheck.RequireNoError(t, err)

	cluster.requireSuccess("certificate revoke --role gateway --name stolen")
	if _, err := stream.Recv(); !errors.Is(rpcerror.FromStatus(err), rpcerror.ErrUnavailable) {
		t.Fatalf("the open call stream returned %v, expected a closed connection", err)
	}
	stream, err = callpb.NewCallsClient(connection).Exchange(ctx, grpc.WaitForReady(true))
	testcheck.RequireNoError(t, err)
	_, err = stream.Recv()
	requirePermissionDenied(t, "a new call stream", rpcerror.FromStatus(err))
}

func (cluster operatedCluster) getControlLeader() string {
	leadsControl := func(member router.Coordinator) bool { return member.LeadsControl }
	status := cluster.WaitForStatus(cluster.t, "a control leader", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Coordinators, leadsControl)
	})
	return status.Coordinators[slices.IndexFunc(status.Coordinators, leadsControl)].Name
}
