package controlapi_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// testNode is an identity that calls the follower, so every request is forwarded.
type testNode struct {
	nodepb.NodeServiceClient
	id          ids.NodeID
	certificate tls.Certificate
}

func (f *fixture) newNode() *testNode {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	certificate := controltest.Must(pki.NewNodeCertificate(privateKey))
	return &testNode{
		nodepb.NewNodeServiceClient(f.Connect(f.Follower, &certificate)),
		ids.NodeID(publicKey),
		certificate,
	}
}

// testListener completes TLS handshakes with a node's key.
type testListener struct {
	net.Listener
	handshakeCount atomic.Int32
}

func (f *fixture) startListener(node *testNode) *testListener {
	listener := &testListener{
		Listener: controltest.Must(tls.Listen("tcp", "127.0.0.1:0", pki.NewNodeServerTLS(node.certificate))),
	}
	f.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.(*tls.Conn).Handshake()
			listener.handshakeCount.Add(1)
			_ = connection.Close()
		}
	}()
	return listener
}

func (f *fixture) allowLoopbackNodes(offlineTimeout string) {
	expectError(f.t, "SetSettings", f.operator.SetSettings(f.t.Context(), map[string]string{
		"node.allow_private_addresses": "true", "node.offline_timeout": offlineTimeout, "repair.offline_grace": "0s",
	}), nil)
}

func (f *fixture) newJoinRequest(listener net.Listener) *nodepb.JoinRequest {
	token := controltest.Must(
		f.operator.CreateJoinToken(
			f.t.Context(), admin.JoinTokenOptions{AuthorityPEM: f.Authority.CertificatePEM, Region: "north"},
		),
	)
	return &nodepb.JoinRequest{
		TokenSecret: controltest.Must(jointoken.Parse(token.Token)).Secret,
		Address:     listener.Addr().String(),
		FreeBytes:   1 << 40,
	}
}

func (f *fixture) joinNode() (*testNode, *testListener) {
	node := f.newNode()
	listener := f.startListener(node)
	controltest.Must(node.Join(f.t.Context(), f.newJoinRequest(listener)))
	return node, listener
}

// heartbeatSpacing precedes each heartbeat, so that a loop stays below their rate limit.
const heartbeatSpacing = 110 * time.Millisecond

func (node *testNode) sendHeartbeat(
	t testing.TB, listener net.Listener, instance uint64,
) (*nodepb.HeartbeatResponse, error) {
	return node.sendRequest(t, &nodepb.HeartbeatRequest{Address: listener.Addr().String(), InstanceId: instance, FreeBytes: 1 << 40})
}

// sendRequest repeats a heartbeat that the coordinator cannot forward, as a node does. A forward times out after one
// heartbeat interval, which is 200 ms in many tests.
func (node *testNode) sendRequest(t testing.TB, request *nodepb.HeartbeatRequest) (reply *nodepb.HeartbeatResponse, err error) {
	testcheck.WaitUntil(t, "the coordinator forwards heartbeats", func() bool {
		time.Sleep(heartbeatSpacing)
		reply, err = node.Heartbeat(t.Context(), request)
		return !strings.Contains(status.Convert(err).Message(), "cannot forward heartbeats")
	})
	return reply, err
}

func (f *fixture) getMember() admin.Member {
	return controltest.Must(f.operator.ListMembers(f.t.Context()))[0]
}

func (f *fixture) startWatcher() *fleetwatch.Watcher {
	watcher := controltest.Must(fleetwatch.New(f.t.Context(), f.NewRouter(pki.RoleWorker), nil))
	var loops sync.WaitGroup
	loops.Go(func() { _ = watcher.Run(f.t.Context()) })
	loops.Go(func() { _ = watcher.RunProbes(f.t.Context()) })
	f.t.Cleanup(loops.Wait)
	return watcher
}

func expectCode(t *testing.T, err error, expected codes.Code, expectedText string) {
	t.Helper()
	if status.Code(err) != expected || !strings.Contains(status.Convert(err).Message(), expectedText) {
		t.Fatalf("call returned %v, expected code %s and text %q", err, expected, expectedText)
	}
}

func TestJoinNeedsTokenAndDialBack(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	node, otherNode := f.newNode(), f.newNode()
	listener := f.startListener(node)
	request := f.newJoinRequest(listener)
	_, err := node.sendHeartbeat(t, listener, 1)
	expectCode(t, err, codes.NotFound, "has not joined")
	_, err = node.Join(t.Context(), request)
	expectCode(t, err, codes.FailedPrecondition, "node.allow_private_addresses")
	f.allowLoopbackNodes("30s")
	_, err = node.Join(t.Context(), &nodepb.JoinRequest{TokenSecret: []byte("wrong"), Address: request.Address})
	expectCode(t, err, codes.PermissionDenied, "join token")
	if count := listener.handshakeCount.Load(); count != 0 {
		t.Fatalf("refused joins caused %d connections, expected 0", count)
	}
	_, err = otherNode.Join(t.Context(), request)
	expectCode(t, err, codes.FailedPrecondition, "another node identity")
	for _, attempt := range []*nodepb.JoinRequest{request, {}} {
		response := controltest.Must(node.Join(t.Context(), attempt))
		if response.Alias != 1 || response.Region != "north" {
			t.Fatalf("Join returned %v, expected alias 1 in region north", response)
		}
	}
	testcheck.WaitUntil(t, "failed joins are rate limited", func() bool {
		_, err := otherNode.Join(t.Context(), &nodepb.JoinRequest{})
		return status.Code(err) == codes.ResourceExhausted
	})
}

func TestWatcherFollowsOutageRotationAndExit(t *testing.T) {
	var damagedCount atomic.Int32
	f := newFixture(t, controltest.Options{NodeHooks: controlapi.NodeHooks{
		MarkPiecesLost: func(_ context.Context, _ ids.NodeAlias, pieces []ids.PieceID, _ []byte) error {
			damagedCount.Add(int32(len(pieces)))
			return nil
		},
	}})
	f.allowLoopbackNodes("1s")
	watcher := f.startWatcher()
	getFacts := func() fleet.Facts {
		view, _ := watcher.GetView()
		return view.Nodes.GetFacts(1) &^ fleet.Unvetted
	}
	node, listener := f.joinNode()
	expectError(t, "Refresh", watcher.Refresh(t.Context()), nil)
	if name := watcher.GetRegionName(1); name != "north" || watcher.GetControlTime() < f.Group.GetTime() {
		t.Fatalf("watcher has region %q and time %d, expected north and at least %d",
			name, watcher.GetControlTime(), f.Group.GetTime())
	}

	_ = listener.Close()
	testcheck.WaitUntil(t, "the node is offline", func() bool {
		return getFacts() == fleet.Offline|fleet.OfflineBeyondGrace
	})
	testcheck.WaitUntil(t, "the node is online", func() bool {
		_, _ = node.sendHeartbeat(t, listener, 1)
		return getFacts() == 0
	})

	f.allowLoopbackNodes("1h")
	expectError(t, "RotateNodeKey", f.operator.RotateNodeKey(t.Context(), node.id), nil)
	nextKey := &securitypb.NextNodeKey{Alias: 1, CreatedAt: f.Leader.State.GetNode(1).NextKeyCreatedAt}
	activation := &securitypb.ActivateNodeKeys{Keys: []*securitypb.NextNodeKey{nextKey}}
	controltest.Must(control.Propose(t.Context(), f.Group, control.TagSecurity,
		&securitypb.Command{Operation: &securitypb.Command_ActivateNodeKeys{ActivateNodeKeys: activation}}))
	var keys []*nodepb.OrderKey
	testcheck.WaitUntil(t, "a heartbeat is accepted", func() bool {
		response, err := node.sendHeartbeat(t, listener, 1)
		keys = response.GetOrderKeys()
		return err == nil
	})
	if len(keys) != 2 || order.Key(keys[0].Key) != watcher.GetKeyring().GetKey(node.id, 2) || keys[1].Version != 1 {
		t.Fatalf("heartbeat returned %d keys, expected the worker's version 2 and then version 1", len(keys))
	}

	// The third piece has an invalid number, as from a damaged file, which must not hide the others.
	pieceIDs := append(make([]byte, 50), ids.TotalPieces)
	controltest.Must(node.ReportDamagedPieces(t.Context(), &nodepb.ReportDamagedPiecesRequest{PieceIds: pieceIDs}))
	controltest.Must(node.RequestExit(t.Context(), &nodepb.RequestExitRequest{}))
	reply := controltest.Must(node.GetStatus(t.Context(), &nodepb.GetStatusRequest{}))
	if reply.State != "exiting" || reply.Exit == nil || damagedCount.Load() != 2 {
		t.Fatalf("status is %v with %d damaged pieces, expected exiting with 2", reply, damagedCount.Load())
	}
}

func TestAddressChangeIsDialedBack(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("5s")
	node, oldListener := f.joinNode()
	foreignListener, newListener := f.startListener(f.newNode()), f.startListener(node)
	testcheck.WaitUntil(t, "the address of another node is refused", func() bool {
		response, _ := node.sendHeartbeat(t, foreignListener, 1)
		return strings.Contains(response.GetAddressError(), "another node identity")
	})
	_ = oldListener.Close()
	testcheck.WaitUntil(t, "the new address is accepted", func() bool {
		response, err := node.sendHeartbeat(t, newListener, 2)
		return err == nil && response.AddressError == ""
	})
	record := f.Leader.State.GetNode(1)
	if record.Address != newListener.Addr().String() || record.AddressVersion != 2 {
		t.Fatalf("record is %v, expected address %s at version 2", record, newListener.Addr())
	}
}

func TestSecondCopyIsRefusedAndKeepsAddressUnchanged(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("20s")
	node, listener := f.joinNode()
	copyListener := f.startListener(node)
	testcheck.WaitUntil(t, "the copy is refused", func() bool {
		controltest.Must(node.sendHeartbeat(t, listener, 1))
		_, err := node.sendHeartbeat(t, copyListener, 2)
		return status.Code(err) == codes.AlreadyExists
	})
	controltest.Must(node.sendHeartbeat(t, listener, 1))
	if member := f.getMember(); member.Address != listener.Addr().String() || !member.Heartbeat.DuplicateInstance {
		t.Fatalf("member is %+v with %+v, expected a duplicate at address %s",
			member, member.Heartbeat, listener.Addr())
	}
}

func TestCoordinatorWithoutLeaderRefusesHeartbeats(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("2s")
	node, listener := f.joinNode()
	for _, expected := range []codes.Code{codes.Unavailable, codes.OK} {
		f.Group.SetLeader(expected == codes.OK)
		testcheck.WaitUntil(t, "heartbeats return "+expected.String(), func() bool {
			_, err := node.sendHeartbeat(t, listener, 1)
			return status.Code(err) == expected
		})
	}
}

func TestWorkerProbeOverridesLeaderThatReachesNobody(t *testing.T) {
	var isLeaderIsolated atomic.Bool
	f := newFixture(t, controltest.Options{Dial: func(context.Context, ids.NodeID, string, bool) error {
		if isLeaderIsolated.Load() {
			return context.DeadlineExceeded
		}
		return nil
	}})
	f.allowLoopbackNodes("1h")
	f.startWatcher()
	_, listener := f.joinNode()
	isLeaderIsolated.Store(true)
	f.allowLoopbackNodes("4s")
	// The only node is the whole fleet. The third round starts after its timeout.
	testcheck.WaitUntil(t, "the worker has probed three times", func() bool {
		return listener.handshakeCount.Load() >= 3
	})
	if member := f.getMember(); member.State != fleet.StateOnline {
		t.Fatalf("state of a silent node that a worker reaches is %s, expected online", member.State)
	}
}
