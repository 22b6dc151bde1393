package replication_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

var logsReplication = flag.Bool("replication.log", false, "print the hosts' logs")

const (
	testTimeout   = 90 * time.Second
	testStartTime = clustertime.Time(1_800_000_000 * time.Second)
)

// deletionValue is the prefix of a value that makes mapMachine delete the key.
const deletionValue = "deleted"

// mapMachine applies "key=value" and returns the previous value.
type mapMachine struct{}

func (mapMachine) Load(kv.Reader) error { return nil }

func (mapMachine) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	key, value, _ := bytes.Cut(entry.Command, []byte("="))
	previous, _, err := transaction.Get(key)
	if bytes.HasPrefix(value, []byte(deletionValue)) {
		transaction.Delete(key)
	} else {
		transaction.Set(key, value)
	}
	return string(previous), err
}

// testCluster runs hosts in this process, over loopback TLS and real disks.
type testCluster struct {
	t                    testing.TB
	config               replication.BootstrapConfig
	serverTLS, clientTLS *tls.Config
	members              []*testMember
	// stateMachine is shared by all replicas.
	stateMachine      replication.StateMachine
	retainedLogBytes  int
	changeBufferBytes int
	// getPeerConnection may be nil.
	getPeerConnection func(context.Context, string) (grpc.ClientConnInterface, error)
}

type testMember struct {
	replication.Member
	directory      string
	featureVersion uint32
	// listener stays open across restarts, so that no other process takes the port.
	listener    net.Listener
	connections atomic.Pointer[channelListener]
	// interceptStream may be nil.
	interceptStream grpc.StreamServerInterceptor
	// host and stop are nil while the member is stopped.
	host *replication.Host
	stop func()
}

// channelListener is one run's share of a member's listener.
type channelListener struct {
	net.Listener
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Close() error {
	l.cancel()
	return nil
}

func (m *testMember) forwardConnections() {
	for {
		connection, err := m.listener.Accept()
		if err != nil {
			return
		}
		current := m.connections.Load()
		if current == nil {
			connection.Close()
			continue
		}
		select {
		case current.accepted <- connection:
		case <-current.ctx.Done():
			connection.Close()
		}
	}
}

// newEmptyCluster returns stopped members with empty directories.
func newEmptyCluster(t testing.TB, memberCount, shardCount, replicaCount int) *testCluster {
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(authority, pki.RoleCoordinator, "coordinator", time.Now())
	testcheck.RequireNoError(t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	clientTLS, err := pki.NewClientTLS(authority.CertificatePEM, &certificate)
	testcheck.RequireNoError(t, err)
	cluster := &testCluster{
		t:         t,
		serverTLS: pki.NewCoordinatorServerTLS(certificate),
		clientTLS: clientTLS,
		config: replication.BootstrapConfig{
			ShardCount:   shardCount,
			ReplicaCount: replicaCount,
			StartTime:    testStartTime,
		},
		stateMachine: mapMachine{},
	}
	for range memberCount {
		cluster.config.Members = append(cluster.config.Members, cluster.newMember().Member)
	}
	return cluster
}

func startCluster(t testing.TB, memberCount, shardCount, replicaCount int) *testCluster {
	cluster := newEmptyCluster(t, memberCount, shardCount, replicaCount)
	cluster.bootstrapMembers(feature.Latest)
	return cluster
}

// bootstrapMembers starts the members of an empty cluster as programs of featureVersion.
func (c *testCluster) bootstrapMembers(featureVersion uint32) {
	c.config.FeatureVersion = featureVersion
	for _, member := range c.members {
		member.featureVersion = featureVersion
		testcheck.RequireNoError(c.t, replication.Bootstrap(member.directory, member.Name, c.config))
	}
	c.start(c.members...)
	c.waitUntilRecovered()
}

func (c *testCluster) newMember() *testMember {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(c.t, err)
	member := &testMember{
		featureVersion: feature.Latest,
		Member: replication.Member{
			Name:    fmt.Sprintf("coordinator-%d", len(c.members)),
			Address: listener.Addr().String(),
		},
		directory: filepath.Join(c.t.TempDir(), "replication"),
		listener:  listener,
	}
	go member.forwardConnections()
	c.t.Cleanup(func() {
		c.stop(member)
		listener.Close()
	})
	c.members = append(c.members, member)
	return member
}

func (c *testCluster) newConfig(member *testMember) replication.Config {
	logger := slog.New(slog.DiscardHandler)
	if *logsReplication {
		logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("host", member.Name)
	}
	return replication.Config{
		Directory: member.directory, Name: member.Name, Members: c.config.Members, ShardCount: c.config.ShardCount,
		TLS: c.clientTLS, Logger: logger, FeatureVersion: member.featureVersion, RetainedLogBytes: c.retainedLogBytes,
		ShardIndex:        listedIndex,
		ChangeBufferBytes: c.changeBufferBytes,
		GetPeerConnection: c.getPeerConnection,
		IsRevoked:         func(name string) bool { return name == "stolen" },
		NewStateMachine:   func(ids.GroupID) replication.StateMachine { return c.stateMachine },
	}
}

func (c *testCluster) start(members ...*testMember) {
	for _, member := range members {
		host, err := replication.Open(c.newConfig(member))
		testcheck.RequireNoError(c.t, err)
		server := grpc.NewServer(
			grpc.Creds(credentials.NewTLS(c.serverTLS)),
			grpc.MaxRecvMsgSize(replication.MaxMessageSize),
			grpc.StaticStreamWindowSize(4<<20),
			grpc.StaticConnWindowSize(16<<20),
			grpc.StreamInterceptor(member.interceptStream),
		)
		host.Register(server)
		ctx, cancel := context.WithCancel(context.Background())
		listener := &channelListener{Listener: member.listener, accepted: make(chan net.Conn), ctx: ctx, cancel: cancel}
		member.connections.Store(listener)
		go func() { _ = server.Serve(listener) }() // Serve ends with net.ErrClosed.
		result := make(chan error, 1)
		go func() { result <- host.Run(ctx) }()
		member.host, member.stop = host, func() {
			cancel()
			server.Stop()
			testcheck.RequireNoError(c.t, errors.Join(<-result, host.Close()))
		}
	}
}

func (c *testCluster) stop(members ...*testMember) {
	for _, member := range members {
		if stop := member.stop; stop != nil {
			member.host, member.stop = nil, nil
			stop()
		}
	}
}

func (c *testCluster) listRunning() []*testMember {
	return slices.DeleteFunc(slices.Clone(c.members), func(member *testMember) bool { return member.host == nil })
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testcheck.WaitForSuccess(c.t, testTimeout, 10*time.Millisecond, func(context.Context) error {
		if condition() {
			return nil
		}
		var statuses []any
		for _, member := range c.listRunning() {
			statuses = append(statuses, member.host.GetStatus())
		}
		return fmt.Errorf("wait until %s: the statuses are %+v", description, statuses)
	})
}

// waitUntilRecovered waits until every group has a leader and all of its voters,
// and no running replica is passive or missing.
func (c *testCluster) waitUntilRecovered() {
	c.t.Helper()
	c.waitUntil("all replicas have recovered", func() bool {
		for _, member := range c.listRunning() {
			status := member.host.GetStatus()
			for _, group := range status.Groups {
				if group.WaitReason != "" || len(group.Voters) != min(c.config.ReplicaCount, len(status.Members)) ||
					c.findLeader(group.ID) == nil {
					return false
				}
			}
		}
		return true
	})
}

func (c *testCluster) findLeader(id ids.GroupID) *testMember {
	for _, member := range c.listRunning() {
		if member.host.GetGroup(id).CheckLeader() == nil {
			return member
		}
	}
	return nil
}

func (c *testCluster) callLeader(id ids.GroupID, call func(context.Context, replication.Group) error) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the leader of %s answers", id), func() bool {
		leader := c.findLeader(id)
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		return leader != nil && call(ctx, leader.host.GetGroup(id)) == nil
	})
}

// putAll sets key to value in every group.
func (c *testCluster) putAll(key, value string) {
	c.t.Helper()
	for id := range ids.GroupID(c.config.ShardCount + 1) {
		c.callLeader(id, func(ctx context.Context, group replication.Group) error {
			_, err := group.Propose(ctx, fmt.Appendf(nil, "%s=%s in %s", key, value, id))
			return err
		})
	}
}

func (c *testCluster) expectAll(key, value string) {
	c.t.Helper()
	for id := range ids.GroupID(c.config.ShardCount + 1) {
		var actual []byte
		c.callLeader(id, func(ctx context.Context, group replication.Group) error {
			return group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
				actual, _, err = store.Get([]byte(key))
				return err
			})
		})
		if expected := fmt.Sprintf("%s in %s", value, id); string(actual) != expected {
			c.t.Fatalf("key %q is %.40q (%d bytes), expected %.40q (%d bytes)",
				key, actual, len(actual), expected, len(expected))
		}
	}
}

// expectAllOn verifies the row "key" on member by making it the leader of every group.
func (c *testCluster) expectAllOn(member *testMember, value string) {
	c.t.Helper()
	for _, other := range c.listRunning() {
		if other != member {
			testcheck.RequireNoError(c.t, other.host.Drain(c.t.Context()))
		}
	}
	c.waitUntil(member.Name+" leads every group", func() bool {
		return countLedGroups(member) == c.config.ShardCount+1
	})
	c.expectAll("key", value)
}

func countLedGroups(member *testMember) (count int) {
	for id := range ids.GroupID(member.host.GetShardCount() + 1) {
		if member.host.GetGroup(id).CheckLeader() == nil {
			count++
		}
	}
	return count
}
