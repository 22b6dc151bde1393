// Package transport carries the messages and snapshots of the Raft groups between
// coordinators over gRPC.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/base/hostdial"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// Handler consumes what the transport receives.
type Handler interface {
	// GetClusterID returns zero while the local coordinator has no replica.
	GetClusterID() uint64
	// ReceiveMessages calls for one member never overlap, and no message of a
	// connection follows one of a later connection.
	ReceiveMessages(member string, messages []consensus.Message)
	ReceiveSnapshot(ctx context.Context, member string, dump io.Reader) error
	// RecordAddress is called with the unchecked address that member states for itself on each connection.
	RecordAddress(member, address string)
	// ReportRefusal is called each time that the address of member refuses a connection.
	ReportRefusal(member string)
}

// Config configures a Transport.
type Config struct {
	Name       string
	ShardCount int
	TLS        *tls.Config
	// DialOptions override the defaults.
	DialOptions []grpc.DialOption
	Handler     Handler
	Logger      *slog.Logger
}

// Transport is safe for concurrent use.
type Transport struct {
	pb.UnimplementedReplicationServer
	config Config
	// stallTimeout is snapshotStallTimeout outside tests.
	stallTimeout time.Duration
	// ctx is canceled by Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// blockedSnapshotCount counts the calls of Handler.ReceiveSnapshot that have outlasted their transfers.
	blockedSnapshotCount atomic.Int32
	clusterConflicts     chan error

	mutex        sync.Mutex
	localAddress string
	senders      map[string]*sender
	inbounds     map[string]*inbound
	// contactedClusterIDs and wasOfferedSnapshot cover the time in which the local coordinator is empty.
	contactedClusterIDs map[uint64]bool
	wasOfferedSnapshot  bool
}

// New returns a Transport without peers.
func New(config Config) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{
		config: config, stallTimeout: snapshotStallTimeout, ctx: ctx, cancel: cancel,
		senders: map[string]*sender{}, inbounds: map[string]*inbound{},
		contactedClusterIDs: map[uint64]bool{}, clusterConflicts: make(chan error, 1),
	}
}

// SetPeers sets the address of each member. It does not block.
func (t *Transport) SetPeers(addresses map[string]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Only a new connection states the local address. A member that was just added has had none.
	hasMoved := t.localAddress != "" && addresses[t.config.Name] != "" && addresses[t.config.Name] != t.localAddress
	t.localAddress = addresses[t.config.Name]
	for name, existing := range t.senders {
		if hasMoved || addresses[name] != existing.address {
			existing.cancel()
			delete(t.senders, name)
		}
	}
	for name, address := range addresses {
		if name != t.config.Name && t.senders[name] == nil && t.ctx.Err() == nil {
			created := newSender(t, name, address)
			t.senders[name] = created
			t.goroutines.Go(created.run)
		}
	}
}

func (t *Transport) getSender(member string) *sender {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.senders[member]
}

// Send queues message, at most until Flush, without blocking. The message is dropped if member is
// unknown or unreachable.
func (t *Transport) Send(member string, message consensus.Message) {
	if target := t.getSender(member); target != nil {
		target.outbox.enqueue(message)
	}
}

// Flush starts sending the queued messages, in one batch per member. It does not block.
func (t *Transport) Flush() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, target := range t.senders {
		target.outbox.flush()
	}
}

// IsLockedOut reports whether the access lock of some member refuses this coordinator.
func (t *Transport) IsLockedOut() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, target := range t.senders {
		if target.isLockedOut.Load() {
			return true
		}
	}
	return false
}

// Close stops sending and ends the inbound streams.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}

func (t *Transport) newHello(member string) *pb.Hello {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &pb.Hello{
		FromAddress: t.localAddress,
		From:        t.config.Name,
		To:          member,
		ClusterId:   t.config.Handler.GetClusterID(),
		ShardCount:  uint32(t.config.ShardCount),
	}
}

func (t *Transport) checkHello(hello *pb.Hello) error {
	clusterID := t.config.Handler.GetClusterID()
	switch {
	case hello.GetTo() != t.config.Name:
		return fmt.Errorf("this coordinator is named %q, not %q", t.config.Name, hello.GetTo())
	case hello.From == "" || hello.From == t.config.Name:
		return fmt.Errorf("sender name %q is invalid", hello.From)
	case int(hello.ShardCount) != t.config.ShardCount:
		return fmt.Errorf("coordinator %q has %d shards, but %q has %d",
			hello.From, hello.ShardCount, hello.To, t.config.ShardCount)
	case clusterID != 0 && hello.ClusterId != 0 && hello.ClusterId != clusterID:
		return fmt.Errorf("coordinator %q belongs to cluster %x, but %q belongs to %x",
			hello.From, hello.ClusterId, hello.To, clusterID)
	}
	return nil
}

func (t *Transport) dial(member, address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	// gRPC reduces the error of a dial to its text.
	dialTCP := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := hostdial.DialTCP(ctx, address)
		if errors.Is(err, syscall.ECONNREFUSED) {
			t.config.Handler.ReportRefusal(member)
		}
		return connection, err
	}
	options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(t.config.TLS)),
		grpc.WithContextDialer(dialTCP), grpc.WithNoProxy(), grpc.WithWriteBufferSize(256<<10), grpc.WithDisableRetry())
	return grpc.NewClient("passthrough:///"+address, append(options, t.config.DialOptions...)...)
}
