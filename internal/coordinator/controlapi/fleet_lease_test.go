package controlapi_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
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

func TestWritesNeedTheHeartbeatsOfTheFleet(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1s")
	key := f.createCustomer("owner")
	bucket := f.createBucket(key, "photos", nil)
	node, listener := f.joinNode()
	f.waitForRefusedWrites(key, bucket)
	f.createBucket(key, "logs", rpcerror.ErrUnavailable)
	f.expectAccess(key, bucket, controlapi.AccessRead, nil)

	testcheck.WaitUntil(t, "heartbeats allow writes again", func() bool {
		_, err := node.sendHeartbeat(t, listener, 1)
		err = errors.Join(err, f.authorizeWrite(f.Leader, key, bucket), f.authorizeWrite(f.Follower, key, bucket))
		return err == nil
	})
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
