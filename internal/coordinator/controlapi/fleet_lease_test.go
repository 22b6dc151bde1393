package controlapi_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func (f *fixture) authorizeWrite(coordinator controltest.Coordinator, key admin.Key, bucket uint64) error {
	authorizer := coordinator.Server.GetAuthorizer()
	_, err := authorizer.AuthorizeBucket(f.newContext(key), ids.BucketID(bucket), controlapi.AccessWrite)
	return err
}

func (f *fixture) waitForRefusedWrites(key admin.Key, bucket uint64) {
	testcheck.WaitUntil(f.t, "both coordinators refuse writes", func() bool {
		return errors.Is(f.authorizeWrite(f.Leader, key, bucket), rpcerror.ErrUnavailable) &&
			errors.Is(f.authorizeWrite(f.Follower, key, bucket), rpcerror.ErrUnavailable)
	})
}

func TestCustomersNeedTheHeartbeatsOfTheFleet(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1s")
	key := f.createCustomer("owner")
	bucket := f.createBucket(key, "photos", nil)
	node, listener := f.joinNode()
	f.waitForRefusedWrites(key, bucket)
	f.createBucket(key, "logs", rpcerror.ErrUnavailable)
	f.expectAccess(key, bucket, controlapi.AccessRead, rpcerror.ErrUnavailable)
	_, err := controlpb.NewCredentialsClient(f.Connect(f.Follower, nil)).GetCors(t.Context(), &controlpb.GetCorsRequest{BucketName: "photos"})
	expectCode(t, err, codes.Unavailable, "too few nodes")
	// A restored cluster may have created the bucket and the key.
	f.expectAccess(key, bucket+1, controlapi.AccessRead, rpcerror.ErrUnavailable)
	f.expectAccess(admin.Key{AccessKey: "unknown"}, bucket, controlapi.AccessRead, rpcerror.ErrUnavailable)

	f.sendHeartbeatsUntilWritable(node, listener, key, bucket)
}

func (f *fixture) sendHeartbeatsUntilWritable(node *testNode, listener net.Listener, key admin.Key, bucket uint64) {
	testcheck.WaitUntil(f.t, "heartbeats allow writes", func() bool {
		_, err := node.sendHeartbeat(f.t, listener, 1)
		return errors.Join(err, f.authorizeWrite(f.Leader, key, bucket), f.authorizeWrite(f.Follower, key, bucket)) == nil
	})
}

// requireRefusedWrites calls step for longer than a heartbeat needs to extend the lease.
func (f *fixture) requireRefusedWrites(key admin.Key, bucket uint64, step func()) {
	f.t.Helper()
	for range 8 {
		step()
		expectError(f.t, "AuthorizeBucket", f.authorizeWrite(f.Leader, key, bucket), rpcerror.ErrUnavailable)
	}
}

// startClusterWithoutLease returns a cluster whose only node counts for the lease, and has timed out.
func startClusterWithoutLease(t *testing.T) (f *fixture, key admin.Key, bucket uint64, node *testNode, listener net.Listener) {
	f = newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("2s")
	key = f.createCustomer("owner")
	bucket = f.createBucket(key, "photos", nil)
	node, listener = f.joinNode()
	// Writes are also refused before a heartbeat has reached the lease, so the refusal must follow an acceptance.
	f.sendHeartbeatsUntilWritable(node, listener, key, bucket)
	f.waitForRefusedWrites(key, bucket)
	return f, key, bucket, node, listener
}

// A retransmitted heartbeat states the idle time at which it was sent, however late it arrives.
func TestHeartbeatCountsFromWhenItWasSent(t *testing.T) {
	f, key, bucket, node, listener := startClusterWithoutLease(t)
	time.Sleep(2 * time.Second) // The last reply is then older than node.offline_timeout.
	request := &nodepb.HeartbeatRequest{Address: listener.Addr().String(), InstanceId: 1, ConnectionIdleNanos: 1}
	_, _ = node.Heartbeat(t.Context(), request) // A repetition after a refusal would be a current heartbeat.
	f.requireRefusedWrites(key, bucket, func() { time.Sleep(heartbeatSpacing) })

	testcheck.WaitUntil(t, "a heartbeat after a long idle time allows writes", func() bool {
		f.waitForRefusedWrites(key, bucket)
		request.ConnectionIdleNanos = int64(time.Hour)
		_, err := node.Heartbeat(t.Context(), request)
		time.Sleep(time.Second)
		return err == nil && f.authorizeWrite(f.Leader, key, bucket) == nil
	})
}

func TestForwardedHeartbeatsCountFromWhenTheyWereSent(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1h")
	node, _ := f.joinNode()
	coordinators := f.NewRouter(pki.RoleCoordinator)
	forwardHeartbeat := func(sentAt *controlpb.TermTime, age time.Duration) (answeredAt *controlpb.TermTime, hasHeartbeat bool) {
		batch := &controlpb.ForwardHeartbeatsRequest{
			Aliases: []uint32{f.Leader.State.FindNode(node.id).Alias}, InstanceIds: []uint64{1}, OmitsIncarnation: []bool{false},
			FreeBytes: []int64{0}, UsedBytes: []int64{0}, TrashBytes: []int64{0},
			SentAt: sentAt, ContactAges: []int64{int64(age)}, ConfirmationAges: []int64{int64(age)},
		}
		response := controltest.Must(router.CallMethod(t.Context(), coordinators, ids.ControlGroup,
			controlpb.NewControlPeerClient, controlpb.ControlPeerClient.ForwardHeartbeats, batch))
		return response.AnsweredAt, controltest.Must(f.Leader.Server.ListNodes(t.Context())).Nodes[0].HasHeartbeat
	}
	leaderTime, hasHeartbeat := forwardHeartbeat(&controlpb.TermTime{TermId: 2}, 0)
	if hasHeartbeat {
		t.Fatal("a batch for another leader has counted as a report")
	}
	if _, hasHeartbeat = forwardHeartbeat(leaderTime, time.Hour); hasHeartbeat {
		t.Fatal("a heartbeat from before the term has counted as a report")
	}
	if _, hasHeartbeat = forwardHeartbeat(leaderTime, 0); !hasHeartbeat {
		t.Fatal("a current heartbeat has not counted as a report")
	}
}

func TestRetirementAndJoinsRestoreNoLeaseUntilTheOperatorRecounts(t *testing.T) {
	f, key, bucket, _, lostListener := startClusterWithoutLease(t)
	testcheck.RequireNoError(t, lostListener.Close())
	testcheck.WaitUntil(t, "the node is offline and retired", func() bool {
		return f.operator.RetireNodes(t.Context(), []admin.Member{f.getMember()}, "lost") == nil
	})
	f.requireRefusedWrites(key, bucket, func() { time.Sleep(heartbeatSpacing) })

	node, listener := f.joinNode()
	f.requireRefusedWrites(key, bucket, func() { _, _ = node.sendHeartbeat(t, listener, 1) })

	view, _ := f.Leader.State.GetView()
	recount := restorepb.NewLeaseFleetCommand(fleet.NewLeaseFleet(view.Nodes))
	controltest.Must(control.Propose(t.Context(), f.Group, control.TagIncarnation, recount))
	f.sendHeartbeatsUntilWritable(node, listener, key, bucket)
}

func TestLowerOfflineTimeoutShortensTheLease(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1s")
	key := f.createCustomer("owner")
	bucket := f.createBucket(key, "photos", nil)
	node, listener := f.joinNode()
	testcheck.WaitUntil(t, "a heartbeat is accepted", func() bool {
		_, err := node.sendHeartbeat(t, listener, 1)
		return err == nil
	})
	f.waitForRefusedWrites(key, bucket)

	f.allowLoopbackNodes("12h")
	testcheck.WaitUntil(t, "the old heartbeat allows writes under the higher timeout", func() bool {
		return errors.Join(f.authorizeWrite(f.Leader, key, bucket), f.authorizeWrite(f.Follower, key, bucket)) == nil
	})
	f.allowLoopbackNodes("1s")
	f.waitForRefusedWrites(key, bucket)
}

// emptyNode has no piece, and verifies the orders of gets with key.
type emptyNode struct {
	piecerpc.Handler
	key atomic.Pointer[order.Key]
}

func (node *emptyNode) Get(_ context.Context, _ piecerpc.Priority, item *piecerpc.GetItem, _ piecerpc.Output,
) piecerpc.Status {
	if node.key.Load().CheckOrder(&item.Order, order.ActionGet, 0) != nil {
		return piecerpc.StatusInvalidOrder
	}
	return piecerpc.StatusNotFound
}

func TestSilentNodeKeepsTheLeaseWhileItAcceptsOrders(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("3s")
	key := f.createCustomer("owner")
	bucket := f.createBucket(key, "photos", nil)
	node := f.newNode()
	handler := &emptyNode{}
	handler.key.Store(&order.Key{}) // It has the key of another cluster.
	listener := controltest.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := piecerpc.NewServer(piecerpc.ServerConfig{TLS: pki.NewNodeServerTLS(node.certificate), Handler: handler})
	go func() { _ = server.Serve(t.Context(), listener) }() // It returns nil when the test ends.
	controltest.Must(node.Join(t.Context(), f.newJoinRequest(listener)))
	f.waitForRefusedWrites(key, bucket)

	state := f.Leader.State
	keyVersion := uint16(state.FindNode(node.id).KeyVersion)
	handler.key.Store(new(state.NewKeyring(f.MasterKeys).GetKey(node.id, keyVersion)))
	testcheck.WaitUntil(t, "an accepted order allows writes", func() bool {
		return f.authorizeWrite(f.Follower, key, bucket) == nil
	})
}

func TestOrderThatAFollowerSentExtendsTheLease(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("3s")
	key := f.createCustomer("owner")
	bucket := f.createBucket(key, "photos", nil)
	node, _ := f.joinNode()
	f.waitForRefusedWrites(key, bucket)

	coordinators := f.NewRouter(pki.RoleCoordinator)
	batch := &controlpb.ForwardHeartbeatsRequest{AcceptedOrderAliases: []uint32{f.Leader.State.FindNode(node.id).Alias}}
	testcheck.WaitUntil(t, "a forwarded order allows writes", func() bool {
		_, err := router.CallMethod(t.Context(), coordinators, ids.ControlGroup,
			controlpb.NewControlPeerClient, controlpb.ControlPeerClient.ForwardHeartbeats, batch)
		return err == nil && f.authorizeWrite(f.Leader, key, bucket) == nil
	})
}

func TestFirstFleetThatCanStoreASegmentNeedsNoLeaseOfTheEarlierNodes(t *testing.T) {
	f, key, bucket, _, _ := startClusterWithoutLease(t)
	listenersByNode := map[*testNode]net.Listener{}
	for range ids.MinimumCommitPieces {
		node, listener := f.joinNode()
		listenersByNode[node] = listener
	}
	testcheck.WaitUntil(t, "the new nodes allow writes", func() bool {
		var heartbeats sync.WaitGroup
		for node, listener := range listenersByNode {
			heartbeats.Go(func() { _, _ = node.sendHeartbeat(t, listener, 1) })
		}
		heartbeats.Wait()
		return f.authorizeWrite(f.Leader, key, bucket) == nil
	})
}

func TestJoinCountsForTheLeaseOnlyAfterAQuorumHasSavedIt(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1h")
	listenersByNode := map[*testNode]net.Listener{}
	for range ids.MinimumCommitPieces {
		node, listener := f.joinNode()
		listenersByNode[node] = listener
	}
	var announcedCount atomic.Uint32
	// reportChangeCount returns the last alias that counts afterwards.
	reportChangeCount := func(changeCount uint32) uint32 {
		var heartbeats sync.WaitGroup
		for node, listener := range listenersByNode {
			heartbeats.Go(func() {
				request := &nodepb.HeartbeatRequest{Address: listener.Addr().String(), InstanceId: 1, KnownFleetChangeCount: changeCount}
				reply, _ := node.sendRequest(t, request) // The callers repeat it.
				announcedCount.Store(reply.GetFleetChangeCount())
			})
		}
		heartbeats.Wait()
		return controltest.Must(f.Leader.Server.ListNodes(t.Context())).GetLastLeaseAlias()
	}
	const firstCount = ids.MinimumCommitPieces
	testcheck.WaitUntil(t, "the first nodes count", func() bool { return reportChangeCount(firstCount) == firstCount })

	f.joinNode()
	testcheck.WaitUntil(t, "the join is announced", func() bool {
		reportChangeCount(firstCount)
		return announcedCount.Load() == firstCount+1
	})
	for range 8 {
		if lastAlias := reportChangeCount(firstCount); lastAlias != firstCount {
			t.Fatalf("the last alias of the lease is %d before any node has saved the join, expected %d", lastAlias, firstCount)
		}
	}
	testcheck.WaitUntil(t, "the join counts", func() bool { return reportChangeCount(firstCount+1) == firstCount+1 })
}
