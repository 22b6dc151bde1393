package grpcserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/tap"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/internal/rpc/handshake"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	// acceptRetryDelay follows an accept error, such as a lack of descriptors.
	acceptRetryDelay = 50 * time.Millisecond
	// timeoutChecksPerPeriod is how often all requests are checked per Limits.ReceiveTimeout.
	timeoutChecksPerPeriod = 5
)

// Config configures a Server.
type Config struct {
	// Credentials is from peerauth.NewServerCredentials.
	Credentials credentials.TransportCredentials
	Limits      Limits
	// HasJoined reports whether id is a node of the cluster.
	HasJoined func(id ids.NodeID) bool
	// Authorize runs on the headers of each request, before any of its body is read.
	Authorize tap.ServerInHandle
	// Options apply to all three gRPC servers.
	Options []grpc.ServerOption
}

// Server is a grpc.ServiceRegistrar.
type Server struct {
	config                                    Config
	clusterServer, nodeServer, customerServer *grpc.Server
	serialService                             *callstream.Server

	handshakes, publicConnections, nodeConnections, requestMemory *pool
	handshakeSchedulers                                           handshakeSchedulers
}

// NewServer returns a server that is started with Serve.
func NewServer(config Config) *Server {
	server := &Server{
		config:              config,
		handshakeSchedulers: handshakeSchedulers{role: handshake.NewScheduler(), public: handshake.NewScheduler()},
		handshakes:          newConnectionPool("handshakes", config.Limits.HandshakeCount),
		publicConnections:   newConnectionPool("public_connections", config.Limits.PublicConnectionCount),
		nodeConnections:     newConnectionPool("node_connections", config.Limits.NodeConnectionCount),
		requestMemory:       newPool("request_memory", config.Limits.RequestMemory, (*connection).getChargedSize),
	}
	server.clusterServer = server.newGRPCServer(clusterProfile)
	server.nodeServer = server.newGRPCServer(nodeProfile)
	server.customerServer = server.newGRPCServer(customerProfile)
	return server
}

func (server *Server) newGRPCServer(limits profile) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(identifiedCredentials{server.config.Credentials}),
		grpc.InTapHandle(server.admitRequest),
		grpc.ForceServerCodecV2(overload.NewServerCodec()),
		grpc.MaxRecvMsgSize(limits.maxMessageSize),
		grpc.MaxConcurrentStreams(limits.maxStreamCount),
		grpc.MaxHeaderListSize(maxHeaderListSize),
		grpc.StaticStreamWindowSize(limits.streamWindow),
		grpc.StaticConnWindowSize(4 * router.FlowControlWindow),
		grpc.ReadBufferSize(readBufferSize),
		grpc.ConnectionTimeout(server.config.Limits.HandshakeTimeout),
		grpc.NumStreamWorkers(uint32(limits.workersPerProcessor * runtime.GOMAXPROCS(0))),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveEnforcementPolicy(
			keepalive.EnforcementPolicy{MinTime: router.KeepaliveInterval / 2, PermitWithoutStream: true},
		),
		grpc.KeepaliveParams(
			keepalive.ServerParameters{Time: 6 * router.KeepaliveInterval, Timeout: 2 * router.KeepaliveInterval},
		),
	}, server.config.Options...)...)
}

// RegisterService adds a service for every client that Config.Authorize admits. A client
// without a cluster certificate must send each request within Limits.ReceiveTimeout, so
// it cannot use client streaming.
func (server *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	server.clusterServer.RegisterService(service, implementation)
	metered := meterService(service)
	server.nodeServer.RegisterService(metered, implementation)
	server.customerServer.RegisterService(metered, implementation)
}

// Serve accepts connections until ctx ends. It then closes listener and all
// connections, and waits for the handlers.
func (server *Server) Serve(ctx context.Context, listener net.Listener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	queues := map[*grpc.Server]*streamQueue{}
	for _, target := range []*grpc.Server{server.clusterServer, server.nodeServer, server.customerServer} {
		queue := newStreamQueue(listener.Addr())
		queues[target] = queue
		goroutines.Go(func() { _ = target.Serve(queue) }) // A queue fails only after Stop.
		goroutines.Go(func() {
			<-ctx.Done()
			target.Stop()
		})
	}
	goroutines.Go(func() {
		server.enforceTimeouts(ctx)
		_ = listener.Close()
	})
	// Stop waits for connections that have not sent the HTTP/2 preface.
	defer func() {
		for _, remaining := range []*pool{server.handshakes, server.requestMemory} {
			for _, member := range remaining.listMembers() {
				_ = member.Close()
			}
		}
	}()
	for ctx.Err() == nil {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			pending := &connection{
				Conn: handshake.Conn{Conn: accepted}, schedulers: &server.handshakeSchedulers, handshakeAllowance: maxHandshakeSize,
			}
			pending.moveToPool(server.handshakes, getSubnetSource(accepted))
			goroutines.Go(func() {
				target, stream, err := server.identifyClient(pending)
				switch {
				case err != nil:
				case stream.client.isSerial():
					// A new goroutine does not keep the large stack of the handshake.
					goroutines.Go(func() { server.serveSerialCalls(ctx, stream) })
				default:
					queues[target].sendStream(stream)
				}
			})
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func getSubnetSource(accepted net.Conn) source {
	address, isTCP := accepted.RemoteAddr().(*net.TCPAddr)
	if !isTCP {
		return source{}
	}
	return source{subnet: fleet.GetSubnet(address.AddrPort().Addr().Unmap())}
}

// identifyClient runs the TLS handshake, and returns the gRPC server for a client that
// uses gRPC. It closes pending after an error.
func (server *Server) identifyClient(pending *connection) (*grpc.Server, identifiedStream, error) {
	deadline := time.Now().Add(server.config.Limits.HandshakeTimeout)
	_ = pending.SetDeadline(deadline) // The handshake reports a closed connection.
	var plaintext net.Conn
	var info credentials.AuthInfo
	err := pending.RunServer(deadline, func() (err error) {
		plaintext, info, err = server.config.Credentials.ServerHandshake(pending)
		return err
	})
	if err != nil {
		_ = pending.Close()
		return nil, identifiedStream{}, err
	}
	pending.handshakeAllowance = -1
	caller := &client{AuthInfo: info.(peerauth.AuthInfo), connection: pending}
	if caller.Peer.Role != "" {
		pending.moveToPool(nil, source{})
		return server.clusterServer, identifiedStream{plaintext, caller}, nil
	}
	pending.startMetering(server.requestMemory)
	if !server.promoteJoinedNode(caller) {
		pending.moveToPool(server.publicConnections, getSubnetSource(pending))
	}
	if caller.isSerial() {
		return nil, identifiedStream{plaintext, caller}, nil
	}
	stream := identifiedStream{
		&meteredStream{Conn: plaintext, connection: pending, received: frameScanner{skipCount: clientPrefaceSize}},
		caller,
	}
	if caller.Peer.IsNode {
		return server.nodeServer, stream, nil
	}
	return server.customerServer, stream, nil
}

// promoteJoinedNode moves the connection of a node that has joined to nodeConnections,
// and reports whether it did. Anyone can create a self-signed certificate.
func (server *Server) promoteJoinedNode(caller *client) bool {
	if !caller.Peer.IsNode || caller.isJoined.Load() || !server.config.HasJoined(caller.Peer.NodeID) {
		return false
	}
	caller.isJoined.Store(true)
	caller.connection.moveToPool(server.nodeConnections, source{node: caller.Peer.NodeID})
	return true
}

func (server *Server) admitRequest(ctx context.Context, request *tap.Info) (context.Context, error) {
	server.promoteJoinedNode(getClient(ctx))
	return server.config.Authorize(ctx, request)
}

// enforceTimeouts closes the connections with a stalled request until ctx ends.
func (server *Server) enforceTimeouts(ctx context.Context) {
	poll.RunAtEachTick(ctx, server.config.Limits.ReceiveTimeout/timeoutChecksPerPeriod, func() {
		now := time.Since(clockOrigin)
		for _, member := range server.requestMemory.listMembers() {
			if timeoutName := member.findExceededTimeout(&server.config.Limits, now); timeoutName != "" {
				member.closeAtLimit(timeoutName)
			}
		}
	})
}
