package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

var (
	errTestRejected = rpcerror.Define(codes.NotFound, "ROUTER_TEST_REJECTED", "rejected")
)

// fakeCluster has coordinators that answer a health check only while they lead. Its network is in memory,
// so that the tests run in virtual time and a slow processor causes no poll timeout.
type fakeCluster struct {
	clientTLS *tls.Config
	// listeners is keyed by port, so that every host name reaches them.
	listeners map[string]*bufconn.Listener

	mutex   sync.Mutex
	members []*clusterpb.Member
	leader  string
	term    uint64
	frozen  string
	// follower also answers a health check with FollowerReadHeader.
	follower string
	// furtherShards follow shard 0 in every topology. They never change.
	furtherShards []*clusterpb.Leadership
	// memberLists replaces members in the answers of the coordinators that are its keys.
	memberLists map[string][]*clusterpb.Member
	// restored answers late, as the only member of restoredIncarnation.
	restored          string
	restoredCallCount atomic.Int32
	// pollDelay is the time.Duration by which every coordinator delays its topology.
	pollDelay atomic.Int64
	pollCount atomic.Int64
	// frozenCalls receives one value for each health check that the frozen coordinator holds.
	frozenCalls chan struct{}
}

type fakeCoordinator struct {
	clusterpb.UnimplementedTopologyServer
	grpc_health_v1.UnimplementedHealthServer
	cluster *fakeCluster
	name    string
}

func (cluster *fakeCluster) setState(leader, frozen string) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.leader, cluster.frozen = leader, frozen
	cluster.term++
}

func (coordinator *fakeCoordinator) readState() (leadership *clusterpb.Leadership, isFrozen bool) {
	cluster := coordinator.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	leadership = &clusterpb.Leadership{
		Leader: cluster.leader, Term: cluster.term, AcceptsFollowerReads: cluster.follower == coordinator.name,
	}
	return leadership, cluster.frozen == coordinator.name
}

const (
	restoredIncarnation = 7
	restoredClusterID   = 12
)

func (coordinator *fakeCoordinator) isRestored() bool {
	coordinator.cluster.mutex.Lock()
	defer coordinator.cluster.mutex.Unlock()
	return coordinator.cluster.restored == coordinator.name
}

func (coordinator *fakeCoordinator) GetTopology(
	ctx context.Context, _ *clusterpb.GetTopologyRequest,
) (*clusterpb.GetTopologyResponse, error) {
	coordinator.cluster.pollCount.Add(1)
	if err := poll.SleepFor(ctx, time.Duration(coordinator.cluster.pollDelay.Load())); err != nil {
		return nil, err
	}
	if coordinator.isRestored() {
		if err := poll.SleepFor(ctx, pollTimeout/20); err != nil {
			return nil, err
		}
		leadership := &clusterpb.Leadership{Leader: coordinator.name}
		return &clusterpb.GetTopologyResponse{
			Name: coordinator.name, Current: true, Incarnation: restoredIncarnation,
			ClusterId: restoredClusterID,
			Members:   coordinator.cluster.members[2:], Groups: []*clusterpb.Leadership{leadership, leadership},
		}, nil
	}
	leadership, isFrozen := coordinator.readState()
	if isFrozen {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	members := coordinator.listMembers()
	return &clusterpb.GetTopologyResponse{
		Name:    coordinator.name,
		Current: true,
		Members: members,
		Groups:  append([]*clusterpb.Leadership{leadership, leadership}, coordinator.cluster.furtherShards...),
	}, nil
}

func (coordinator *fakeCoordinator) Check(
	ctx context.Context, request *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	switch leadership, isFrozen := coordinator.readState(); {
	case coordinator.isRestored():
		coordinator.cluster.restoredCallCount.Add(1)
		incarnation.SetReplyValue(ctx, restoredIncarnation)
		return &grpc_health_v1.HealthCheckResponse{}, nil
	case isFrozen:
		coordinator.cluster.frozenCalls <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	case leadership.GetAcceptsFollowerReads() && len(metadata.ValueFromIncomingContext(ctx, FollowerReadHeader)) > 0:
		return &grpc_health_v1.HealthCheckResponse{Status: followerStatus}, nil
	case leadership.GetLeader() != coordinator.name:
		return nil, rpcerror.ToStatus(rpcerror.ErrUnavailable)
	case request.GetService() != "":
		return nil, rpcerror.ToStatus(fmt.Errorf("service %s: %w", request.GetService(), errTestRejected))
	default:
		return &grpc_health_v1.HealthCheckResponse{}, nil
	}
}

// startFakeCluster returns a router that is configured with the address of "a" only.
func startFakeCluster(t *testing.T) (*fakeCluster, *Router) {
	t.Helper()
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(authority, pki.RoleCoordinator, "any", time.Now())
	testcheck.RequireNoError(t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	cluster := &fakeCluster{frozenCalls: make(chan struct{}, 100), listeners: map[string]*bufconn.Listener{}}
	for index, name := range []string{"a", "b", "c"} {
		port := strconv.Itoa(7100 + index)
		listener := bufconn.Listen(1 << 20)
		cluster.listeners[port] = listener
		cluster.members = append(cluster.members, &clusterpb.Member{Name: name, Address: "127.0.0.1:" + port})
		server := grpc.NewServer(grpc.Creds(credentials.NewTLS(pki.NewCoordinatorServerTLS(certificate))))
		coordinator := &fakeCoordinator{cluster: cluster, name: name}
		clusterpb.RegisterTopologyServer(server, coordinator)
		grpc_health_v1.RegisterHealthServer(server, coordinator)
		defer func() { go func() { _ = server.Serve(listener) }() }()
		t.Cleanup(server.Stop)
	}
	clientTLS, err := pki.NewClientTLS(authority.CertificatePEM, nil)
	testcheck.RequireNoError(t, err)
	cluster.clientTLS = clientTLS
	return cluster, cluster.startRouter(t, Config{Addresses: []string{cluster.members[0].GetAddress()}})
}

// startRouter adds the cluster's TLS configuration and network to config.
func (cluster *fakeCluster) startRouter(t *testing.T, config Config) *Router {
	t.Helper()
	config.TLS = cluster.clientTLS
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(cluster.dialAddress))
	router, err := New(config)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, router.Close()) })
	return router
}

// dialAddress blocks until ctx ends if address has no listener.
func (cluster *fakeCluster) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if listener := cluster.listeners[port]; listener != nil {
		return listener.DialContext(ctx)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func callLeader(ctx context.Context, router *Router, service string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := Call(
		ctx,
		router,
		ids.ControlGroup,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*grpc_health_v1.HealthCheckResponse, error) {
			return grpc_health_v1.NewHealthClient(connection).Check(
				ctx, &grpc_health_v1.HealthCheckRequest{Service: service},
			)
		},
	)
	return err
}

func TestCallDiscoversAndFollowsLeader(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		for _, leader := range []string{"c", "a", "b"} {
			cluster.setState(leader, "")
			testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
		}
		err := callLeader(t.Context(), router, "x", time.Minute)
		if !errors.Is(err, errTestRejected) || err.Error() != "service x: rejected" {
			t.Errorf("Call returned %v, expected the handler's message and sentinel", err)
		}
	})
}

func TestCallLeavesFrozenLeader(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.setState("b", "")
		testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
		cluster.setState("b", "b")
		result := make(chan error)
		go func() { result <- callLeader(t.Context(), router, "", time.Minute) }()
		<-cluster.frozenCalls
		cluster.setState("c", "b")
		testcheck.RequireNoError(t, <-result)

		topology, err := router.GetTopology(t.Context())
		testcheck.RequireNoError(t, err)
		if topology.Coordinators[1].State != StateUnreachable || !topology.Coordinators[2].LeadsControl {
			t.Errorf("GetTopology returned %+v, expected b unreachable and c leading", topology)
		}
	})
}

func TestCallWithoutLeaderIsUnavailable(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		_, router := startFakeCluster(t)
		err := callLeader(t.Context(), router, "", 200*time.Millisecond)
		if !errors.Is(err, rpcerror.ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Call returned %v, expected both %v and %v", err, rpcerror.ErrUnavailable, context.DeadlineExceeded)
		}
	})
}

// A failed poll wakes its waiters before it clears isPolling, so their next refresh can be skipped.
func TestGetShardCountRepeatsSkippedRefresh(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		_, router := startFakeCluster(t)
		setPolling := func(isPolling bool) {
			router.mutex.Lock()
			defer router.mutex.Unlock()
			for _, target := range router.endpoints {
				target.isPolling = isPolling
			}
		}
		setPolling(true)
		defer time.AfterFunc(2*refreshInterval, func() { setPolling(false) }).Stop()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if shardCount, err := router.GetShardCount(ctx); err != nil || shardCount != 1 {
			t.Errorf("GetShardCount returned %d and %v, expected 1", shardCount, err)
		}
	})
}
