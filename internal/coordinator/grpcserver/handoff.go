package grpcserver

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
)

// client is the credentials.AuthInfo of a connection.
type client struct {
	peerauth.AuthInfo
	connection *connection
	// isJoined is set once the connection counts as that of a node that has joined.
	isJoined atomic.Bool
}

func getClient(ctx context.Context) *client {
	caller, _ := peer.FromContext(ctx)
	return caller.AuthInfo.(*client)
}

// identifiedStream is a connection whose TLS handshake is complete.
type identifiedStream struct {
	net.Conn
	client *client
}

// identifiedCredentials passes an identifiedStream to gRPC without another handshake.
type identifiedCredentials struct {
	credentials.TransportCredentials
}

func (identifiedCredentials) ServerHandshake(accepted net.Conn) (net.Conn, credentials.AuthInfo, error) {
	stream := accepted.(identifiedStream)
	return stream.Conn, stream.client, nil
}

// streamQueue is the net.Listener of one gRPC server.
type streamQueue struct {
	streams   chan identifiedStream
	closed    chan struct{}
	closeOnce sync.Once
	address   net.Addr
}

func newStreamQueue(address net.Addr) *streamQueue {
	return &streamQueue{streams: make(chan identifiedStream), closed: make(chan struct{}), address: address}
}

func (queue *streamQueue) sendStream(stream identifiedStream) {
	select {
	case queue.streams <- stream:
	case <-queue.closed:
		_ = stream.client.connection.Close()
	}
}

func (queue *streamQueue) Accept() (net.Conn, error) {
	select {
	case stream := <-queue.streams:
		return stream, nil
	case <-queue.closed:
		return nil, net.ErrClosed
	}
}

func (queue *streamQueue) Close() error {
	queue.closeOnce.Do(func() { close(queue.closed) })
	return nil
}

func (queue *streamQueue) Addr() net.Addr { return queue.address }
