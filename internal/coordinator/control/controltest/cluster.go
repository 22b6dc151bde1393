// Package controltest runs the control services of a leader and a follower over TLS on
// loopback, with in-memory replication that a test can delay.
package controltest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// ShardCount is the number of shards that the cluster reports. They have no state.
const ShardCount = 3

// Coordinator is one server of a Cluster.
type Coordinator struct {
	Address string
	State   *control.State
	Server  *controlapi.Server
}

// Cluster stops when its test ends.
type Cluster struct {
	Leader, Follower Coordinator
	// Group is the leader's control group.
	Group      *replicationtest.Group
	Authority  pki.KeyPair
	MasterKeys *masterkey.Ring

	t   testing.TB
	log *delayedLog
}

// Options replaces the dependencies that reach outside the cluster.
type Options struct {
	Dial      dialback.Func
	Resolver  dialback.Resolver
	SetSeal   controlapi.SealFunc
	NodeHooks controlapi.NodeHooks
	// GetCoordinatorAddresses is that of controlapi.Config.
	GetCoordinatorAddresses func() []string
	// ConfigureShard is that of controlapi.Config.
	ConfigureShard controlapi.ConfigureFunc
	// Register adds further services to each coordinator.
	Register func(grpc.ServiceRegistrar)
}

// Must returns value, or panics with err.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// NewCluster starts a cluster without accounts or nodes.
func NewCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := &Cluster{t: t, Authority: Must(pki.NewAuthority(time.Now())), MasterKeys: masterkey.NewFixedRing([32]byte{1})}
	cluster.Leader.State, cluster.Follower.State = control.NewState(), control.NewState()
	cluster.log = &delayedLog{
		State:         cluster.Leader.State,
		follower:      cluster.Follower.State,
		followerStore: kv.NewMemory(),
	}
	cluster.Group = replicationtest.NewGroup(ids.ControlGroup, cluster.log)
	if err := cluster.Follower.State.Load(cluster.log.followerStore); err != nil {
		t.Fatal(err)
	}
	leaderListener := Must(net.Listen("tcp", "127.0.0.1:0"))
	followerListener := Must(net.Listen("tcp", "127.0.0.1:0"))
	cluster.Leader.Address, cluster.Follower.Address = leaderListener.Addr().String(), followerListener.Addr().String()
	cluster.startCoordinator("leader", &cluster.Leader, leaderListener, cluster.Group, options)
	cluster.startCoordinator("follower", &cluster.Follower, followerListener, followerGroup{cluster.Group}, options)
	return cluster
}

func (cluster *Cluster) startCoordinator(
	name string, coordinator *Coordinator, listener net.Listener, group replication.Group, options Options,
) {
	coordinator.Server = controlapi.New(controlapi.Config{
		State:      coordinator.State,
		Groups:     singleGroup{group},
		Router:     cluster.NewRouter(pki.RoleCoordinator),
		MasterKeys: cluster.MasterKeys,
		Logger:     slog.New(slog.DiscardHandler),
		SetSeal:    options.SetSeal,
		Dial:       options.Dial,
		Resolver:   options.Resolver,

		ConfigureShard:          options.ConfigureShard,
		GetCoordinatorAddresses: options.GetCoordinatorAddresses,
	})
	coordinator.Server.NodeHooks = options.NodeHooks
	credentials := Must(
		peerauth.NewServerCredentials(
			cluster.Authority.CertificatePEM, *cluster.issueCertificate(pki.RoleCoordinator, name), time.Now,
		),
	)
	server := grpc.NewServer(grpc.Creds(credentials), grpc.UnaryInterceptor(convertErrors))
	coordinator.Server.Register(server)
	clusterpb.RegisterTopologyServer(server, topologyService{cluster: cluster, name: name})
	if options.Register != nil {
		options.Register(server)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = server.Serve(listener) })
	serverContext := cluster.t.Context()
	tasks.Go(func() { _ = coordinator.Server.Run(serverContext) })
	cluster.t.Cleanup(func() {
		server.Stop()
		tasks.Wait()
	})
}

func convertErrors(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if _, isNotLeader := errors.AsType[*replication.NotLeaderError](err); isNotLeader {
		err = fmt.Errorf("%w: %w", rpcerror.ErrUnavailable, err)
	}
	return response, rpcerror.ToStatus(err)
}

func (cluster *Cluster) issueCertificate(role pki.Role, name string) *tls.Certificate {
	return new(Must(Must(pki.IssueCertificate(cluster.Authority, role, name, time.Now())).Parse()))
}

// NewRouter returns a router with role.
func (cluster *Cluster) NewRouter(role pki.Role) *router.Router {
	config := Must(pki.NewClientTLS(cluster.Authority.CertificatePEM, cluster.issueCertificate(role, "test")))
	coordinators := Must(router.New(router.Config{Addresses: []string{cluster.Leader.Address}, TLS: config}))
	cluster.t.Cleanup(func() { _ = coordinators.Close() })
	return coordinators
}

// Connect returns a direct connection to coordinator. certificate may be nil.
func (cluster *Cluster) Connect(coordinator Coordinator, certificate *tls.Certificate) *grpc.ClientConn {
	config := Must(pki.NewClientTLS(cluster.Authority.CertificatePEM, certificate))
	connection := Must(grpc.NewClient(coordinator.Address, router.NewDialOptions(config)...))
	cluster.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// SetFollowerPaused stops the follower from applying entries, or lets it catch up.
func (cluster *Cluster) SetFollowerPaused(isPaused bool) {
	cluster.log.mutex.Lock()
	defer cluster.log.mutex.Unlock()
	cluster.log.isPaused = isPaused
	cluster.log.deliverEntries()
}
