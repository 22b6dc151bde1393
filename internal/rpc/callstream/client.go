// Package callstream sends the unary calls of one gRPC service over a single stream, in
// batches. journal/coordinator-cost.md has the gain.
package callstream

import (
	"context"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/proto/callpb"
)

// Client is a grpc.ClientConnInterface. It passes the calls of other services, and all
// streams, to the embedded connection. It is safe for concurrent use.
type Client struct {
	*grpc.ClientConn
	methodPrefix string
	goroutines   sync.WaitGroup

	// mutex guards the fields below.
	mutex    sync.Mutex
	isClosed bool
	// stream is nil before the first call, and replaced by the first call after it fails.
	stream *clientStream
}

// NewClient returns a client for the calls of serviceName. It takes ownership of connection.
func NewClient(connection *grpc.ClientConn, serviceName string) *Client {
	return &Client{ClientConn: connection, methodPrefix: "/" + serviceName + "/"}
}

// Invoke implements grpc.ClientConnInterface. A call on the stream ignores options. If the
// stream breaks, its calls fail with codes.Unavailable, and may have been executed.
func (client *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if !strings.HasPrefix(method, client.methodPrefix) {
		return client.ClientConn.Invoke(ctx, method, request, response, options...)
	}
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	encoded, err := encodeMessage(request)
	if err != nil {
		return err
	}
	stream, err := client.getStream()
	if err != nil {
		return err
	}
	reply, err := stream.executeCall(ctx, &callpb.Call{Method: method, Metadata: encodeMetadata(ctx), Request: encoded})
	if err != nil {
		return err
	}
	if len(reply.Status) > 0 {
		return decodeStatus(reply.Status)
	}
	return proto.Unmarshal(reply.Response, response.(proto.Message))
}

func (client *Client) getStream() (*clientStream, error) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.isClosed {
		return nil, status.Error(codes.Canceled, "the connection is closed")
	}
	if client.stream == nil || client.stream.ctx.Err() != nil {
		stream := newClientStream()
		client.goroutines.Go(func() { stream.run(client.ClientConn) })
		client.stream = stream
	}
	return client.stream, nil
}

// Close closes the connection, which fails the calls in progress.
func (client *Client) Close() error {
	client.mutex.Lock()
	client.isClosed = true
	client.mutex.Unlock()
	err := client.ClientConn.Close()
	client.goroutines.Wait()
	return err
}
