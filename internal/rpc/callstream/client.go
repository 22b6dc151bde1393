// Package callstream sends the unary calls of one gRPC service over a single stream in
// batches, or one at a time over a serial connection. journal/coordinator-cost.md has the gains.
package callstream

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// DialFunc returns a new connection to the same server.
type DialFunc func() (*grpc.ClientConn, error)

// Client is a grpc.ClientConnInterface. It passes the calls of other services, and all
// streams, to its connection. It is safe for concurrent use.
type Client struct {
	dial         DialFunc
	methodPrefix string
	goroutines   sync.WaitGroup

	// mutex guards the fields below.
	mutex    sync.Mutex
	isClosed bool
	// isHedging holds while runHedgedDials runs.
	isHedging bool
	// connection is replaced together with a stream that has stalled, or by a hedged dial.
	connection *grpc.ClientConn
	// stream is nil before the first call, and replaced by the first call after it fails.
	stream *clientStream
}

// NewClient returns a client for the calls of serviceName. It owns the connections from dial.
func NewClient(dial DialFunc, serviceName string) (*Client, error) {
	connection, err := dial()
	if err != nil {
		return nil, err
	}
	return &Client{dial: dial, connection: connection, methodPrefix: "/" + serviceName + "/"}, nil
}

func (client *Client) getConnection() *grpc.ClientConn {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.connection
}

// NewStream implements grpc.ClientConnInterface. If the connection is replaced before the stream
// is open, no message has been sent, so it opens the stream on the replacement.
func (client *Client) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	for {
		connection := client.getConnection()
		stream, err := connection.NewStream(ctx, description, method, options...)
		if err == nil || connection == client.getConnection() {
			return stream, err
		}
	}
}

// Invoke implements grpc.ClientConnInterface. A call on the stream ignores options. If the
// stream breaks or stalls, its calls fail with codes.Unavailable, and may have been executed.
// After a stall, the calls of other services fail with that code or with codes.Canceled.
func (client *Client) Invoke(
	ctx context.Context, method string, request, response any, options ...grpc.CallOption,
) error {
	if !strings.HasPrefix(method, client.methodPrefix) {
		return client.invokeDirectly(ctx, method, request, response, options...)
	}
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	call, err := newCall(ctx, method, request)
	if err != nil {
		return err
	}
	stream, err := client.getStream()
	if err != nil {
		return err
	}
	reply, err := stream.executeCall(ctx, call)
	if err != nil {
		return err
	}
	return decodeReply(reply, response)
}

// invokeDirectly runs a call outside the stream. A call that lasts for stallCheckInterval makes
// the stream probe the connection. After a stall, getStream closes that, which fails the call.
func (client *Client) invokeDirectly(
	ctx context.Context, method string, request, response any, options ...grpc.CallOption,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(stallCheckInterval, func() {
		poll.RunNowAndAtEachTick(ctx, stallCheckInterval, func() {
			if stream, err := client.getStream(); err == nil {
				stream.hasSlowDirectCall.Store(true)
			}
		})
	})
	defer watchdog.Stop()
	err := client.getConnection().Invoke(ctx, method, request, response, options...)
	if err == nil {
		client.recordDirectReply()
		return nil
	}
	// After a failed attempt to connect, calls fail at once, also while the next attempt stalls.
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.startHedgedDials()
	return err
}

// recordDirectReply restarts the stall timeout, unless the stream has calls of its own: it can
// stall on a working connection.
func (client *Client) recordDirectReply() {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.stream != nil && len(client.stream.permits) == 0 {
		client.stream.hasNewReply.Store(true)
	}
}

func (client *Client) getStream() (*clientStream, error) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.isClosed {
		return nil, status.Error(codes.Canceled, "the connection is closed")
	}
	previous := client.stream
	if previous != nil && previous.ctx.Err() == nil {
		return previous, nil
	}
	stallTimeout := minStallTimeout
	if previous != nil {
		if stall, isStalled := errors.AsType[*stallError](context.Cause(previous.ctx)); isStalled {
			if err := client.replaceConnection(); err != nil {
				return nil, err
			}
			stallTimeout = poll.DoubleDelay(stall.timeout, 0, maxStallTimeout)
		}
	}
	stream := newClientStream(stallTimeout)
	client.startHedgedDials()
	client.goroutines.Go(func() { stream.run(client) })
	client.stream = stream
	return stream, nil
}

// replaceConnection requires mutex.
func (client *Client) replaceConnection() error {
	replacement, err := client.dial()
	if err != nil {
		return err
	}
	client.closeInBackground(client.connection)
	client.connection = replacement
	return nil
}

func (client *Client) closeInBackground(connection *grpc.ClientConn) {
	// Close waits for a peer that does not read, and fails only for a closed connection.
	client.goroutines.Go(func() { _ = connection.Close() })
}

// Close closes the connection, which fails the calls in progress.
func (client *Client) Close() error {
	client.mutex.Lock()
	client.isClosed = true
	client.mutex.Unlock()
	err := client.getConnection().Close()
	client.goroutines.Wait()
	return err
}
