// Package simulated implements the parties that the coordinator benchmark does not run
// as real processes: storage nodes, an audit worker and customers. They make the real
// calls to coordinators, and store and transfer no pieces.
package simulated

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/dataset"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// DefaultConcurrentJoinCount is half of what one coordinator accepts. With 64, the ten round trips of a join
	// limited the rate, and not the coordinators.
	DefaultConcurrentJoinCount = 256
	// callTimeout is a real node's at the default offline timeout.
	callTimeout          = 7500 * time.Millisecond
	retryDelay           = 500 * time.Millisecond
	connectionBufferSize = 4 << 10
	freeBytes            = 1 << 40
	// maxFilterFetches bounds the descriptors of one process's concurrent fetches.
	maxFilterFetches = 16
	maxFilterSize    = 65 << 20
)

// NodesConfig selects the nodes of one process, each of which takes one descriptor.
type NodesConfig struct {
	Dataset      dataset.Dataset
	AuthorityPEM []byte
	Coordinators []string
	// The nodes have the indexes from First to First+Count-1.
	First, Count int
	// Coordinators dial back at Host. The listeners bind ListenHost, at consecutive
	// ports from FirstPort, or at any ports if that is 0.
	Host, ListenHost string
	FirstPort        int
	// ConcurrentJoinCount is the number of listeners. Each presents the certificate of the node that is joining through it.
	ConcurrentJoinCount int
	// ChangesPerSecond is the rate at which these nodes become full or get space again, once all have joined.
	ChangesPerSecond float64
	Logger           *slog.Logger
}

type nodeHost struct {
	NodesConfig
	listeners  chan *joinListener
	goroutines sync.WaitGroup
	hasJoined  atomic.Bool

	fetchPermits                           chan struct{}
	fetchCount, filterCount, filterByteSum atomic.Int64
}

type joinListener struct {
	address string
	config  atomic.Pointer[tls.Config]
}

// RunNodes joins the nodes and sends their heartbeats until ctx is canceled. Each node
// has its own identity and connection. A holder of loaded pieces joins only after the
// nodes of all lower regions, in any process, so that it gets an alias of its region.
func RunNodes(ctx context.Context, config NodesConfig) error {
	host := &nodeHost{
		NodesConfig:  config,
		listeners:    make(chan *joinListener, config.ConcurrentJoinCount),
		fetchPermits: make(chan struct{}, maxFilterFetches),
	}
	defer host.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for index := range config.ConcurrentJoinCount {
		if err := host.startListener(ctx, index); err != nil {
			return err
		}
	}
	if err := host.waitForPredecessor(ctx); err != nil {
		return err
	}
	startedAt, end := time.Now(), config.First+config.Count
	var joins errgroup.Group
	joins.SetLimit(config.ConcurrentJoinCount)
	for nodeIndex := config.First; nodeIndex < end; nodeIndex++ {
		// The last node of the process tells the next process that all have joined.
		startsRegion := nodeIndex <= config.Dataset.NodeCount && nodeIndex > 0 &&
			config.Dataset.GetRegion(nodeIndex) != config.Dataset.GetRegion(nodeIndex-1)
		if startsRegion || nodeIndex == config.Dataset.NodeCount || nodeIndex == end-1 {
			if err := joins.Wait(); err != nil {
				return err
			}
		}
		joins.Go(func() error { return host.startNode(ctx, nodeIndex) })
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	config.Logger.Info("nodes joined", "count", config.Count, "duration", time.Since(startedAt))
	host.hasJoined.Store(true)
	<-ctx.Done()
	return nil
}

func (host *nodeHost) startListener(ctx context.Context, index int) error {
	port := 0
	if host.FirstPort != 0 {
		port = host.FirstPort + index
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(cmp.Or(host.ListenHost, host.Host), strconv.Itoa(port)))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	started := &joinListener{address: net.JoinHostPort(host.Host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))}
	started.config.Store(&tls.Config{MinVersion: tls.VersionTLS13})
	host.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			// The coordinator reports a failed handshake to the joining node.
			_ = connection.SetDeadline(time.Now().Add(callTimeout))
			_ = tls.Server(connection, started.config.Load()).HandshakeContext(ctx)
			_ = connection.Close()
		}
	})
	host.listeners <- started
	return nil
}

func (host *nodeHost) waitForPredecessor(ctx context.Context) error {
	if host.First == 0 {
		return nil
	}
	predecessor, err := host.newNode(min(host.First, host.Dataset.NodeCount) - 1)
	if err != nil {
		return err
	}
	defer predecessor.closeConnection()
	return poll.WaitUntil(ctx, retryDelay, func() error {
		return predecessor.callCoordinator(ctx, func(ctx context.Context, service nodepb.NodeServiceClient) error {
			_, err := service.GetStatus(ctx, &nodepb.GetStatusRequest{})
			return err
		})
	})
}

type node struct {
	host        *nodeHost
	certificate tls.Certificate
	dialOptions []grpc.DialOption
	clientTLS   *tls.Config
	connection  *callstream.SerialClient
}

func (host *nodeHost) newNode(nodeIndex int) (*node, error) {
	certificate, err := pki.NewNodeCertificate(host.Dataset.GetNodeKey(nodeIndex))
	if err != nil {
		return nil, err
	}
	clientTLS, err := pki.NewClientTLS(host.AuthorityPEM, &certificate)
	if err != nil {
		return nil, err
	}
	options := append(
		router.NewDialOptions(clientTLS),
		grpc.WithReadBufferSize(connectionBufferSize),
		grpc.WithWriteBufferSize(connectionBufferSize),
	)
	return &node{host: host, certificate: certificate, dialOptions: options, clientTLS: clientTLS}, nil
}

// callCoordinator uses the node's connection. After a failure, the next call connects
// to a random coordinator.
func (n *node) callCoordinator(
	ctx context.Context, call func(context.Context, nodepb.NodeServiceClient) error,
) (err error) {
	if n.connection == nil {
		address := n.host.Coordinators[rand.IntN(len(n.host.Coordinators))]
		const serialMethod = nodepb.NodeService_Heartbeat_FullMethodName
		n.connection, err = callstream.NewSerialClient(address, serialMethod, n.clientTLS, n.dialOptions)
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err = call(ctx, nodepb.NewNodeServiceClient(n.connection)); err != nil {
		n.closeConnection()
	}
	return err
}

func (n *node) closeConnection() {
	if n.connection != nil {
		_ = n.connection.Close() // It fails only for a closed connection.
		n.connection = nil
	}
}

func (host *nodeHost) startNode(ctx context.Context, nodeIndex int) error {
	started, err := host.newNode(nodeIndex)
	if err != nil {
		return err
	}
	listener := <-host.listeners
	defer func() { host.listeners <- listener }()
	listener.config.Store(pki.NewNodeServerTLS(started.certificate))
	region := host.Dataset.GetRegion(nodeIndex)
	var joined *nodepb.JoinResponse
	err = poll.WaitUntil(ctx, retryDelay, func() error {
		return started.callCoordinator(ctx, func(ctx context.Context, service nodepb.NodeServiceClient) (err error) {
			joined, err = service.Join(
				ctx,
				&nodepb.JoinRequest{
					TokenSecret: host.Dataset.GetJoinSecret(region),
					Address:     listener.address,
					FreeBytes:   freeBytes,
				},
			)
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("join node %d: %w", nodeIndex, err)
	}
	if nodeIndex < host.Dataset.NodeCount && host.Dataset.GetRegion(int(joined.Alias)-1) != region {
		return fmt.Errorf("node %d of region %d received alias %d, which the loaded records assign to another region",
			nodeIndex, region, joined.Alias)
	}
	started.closeConnection() // Otherwise the node would briefly take two descriptors.
	host.goroutines.Go(func() { started.sendHeartbeats(ctx, listener.address) })
	return nil
}

func (n *node) sendHeartbeats(ctx context.Context, address string) {
	defer n.closeConnection()
	request := &nodepb.HeartbeatRequest{Address: address, FreeBytes: freeBytes, InstanceId: rand.Uint64()}
	var filterGeneration uint64
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		var reply *nodepb.HeartbeatResponse
		err := n.callCoordinator(ctx, func(ctx context.Context, service nodepb.NodeServiceClient) (err error) {
			reply, err = service.Heartbeat(ctx, request)
			return err
		})
		delay := rand.N(retryDelay)
		if err == nil {
			delay = time.Duration(reply.HeartbeatIntervalNanos)
			delay -= rand.N(delay / 10)
			if isFirst {
				delay = rand.N(delay) // Real nodes do not start together.
			}
			request.FreeBytes = n.host.drawFreeBytes(delay)
			if reply.FilterGeneration != filterGeneration {
				filterGeneration = reply.FilterGeneration
				n.host.goroutines.Go(func() { n.fetchAllFilters(ctx) })
			}
		}
		_ = poll.SleepFor(ctx, delay)
	}
}

// drawFreeBytes returns the free space of a heartbeat that follows the previous one after interval.
// A heartbeat without space changes the node's state, and the next one changes it back.
func (host *nodeHost) drawFreeBytes(interval time.Duration) uint64 {
	if host.hasJoined.Load() && rand.Float64() < host.ChangesPerSecond/2*interval.Seconds()/float64(host.Count) {
		return 0
	}
	return freeBytes
}

func (n *node) fetchAllFilters(ctx context.Context) {
	host := n.host
	host.fetchPermits <- struct{}{}
	defer func() { <-host.fetchPermits }()
	for _, index := range rand.Perm(len(host.Coordinators)) {
		if err := n.fetchFilters(ctx, host.Coordinators[index]); err != nil && ctx.Err() == nil {
			host.Logger.Warn("cannot fetch filters", "coordinator", host.Coordinators[index], "error", err)
		}
	}
	if host.fetchCount.Add(1)%int64(host.Count) == 0 {
		host.Logger.Info("every node has fetched its filters",
			"filter_count", host.filterCount.Load(), "filter_bytes", host.filterByteSum.Load())
	}
}

func (n *node) fetchFilters(ctx context.Context, address string) error {
	connection, err := grpc.NewClient("passthrough:///"+address, n.dialOptions...)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := nodepb.NewFilterServiceClient(connection).FetchFilters(
		ctx, &nodepb.FetchFiltersRequest{}, grpc.MaxCallRecvMsgSize(maxFilterSize),
	)
	for err == nil {
		var filter *nodepb.Filter
		if filter, err = stream.Recv(); err == nil {
			n.host.filterCount.Add(1)
			n.host.filterByteSum.Add(int64(len(filter.Bits)))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
