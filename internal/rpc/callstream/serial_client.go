package callstream

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/callpb"
)

var errSerialUnsupported = errors.New("the server has not selected " + SerialProtocol)

// SerialClient is a gRPC client that sends the calls of one method over a serial connection,
// if the server supports that. It is not safe for concurrent use.
type SerialClient struct {
	*grpc.ClientConn
	address string
	method  string
	dialer  tls.Dialer
	options []grpc.DialOption

	// socket and reader are nil before the first call and after a failure.
	socket        *tls.Conn
	reader        *bufio.Reader
	isUnsupported bool
}

// NewSerialClient connects on the first call. The interceptors in options apply to all methods.
func NewSerialClient(address, method string, config *tls.Config, options []grpc.DialOption) (*SerialClient, error) {
	config = config.Clone()
	config.NextProtos = []string{SerialProtocol, "h2"}
	client := &SerialClient{address: address, method: method, dialer: tls.Dialer{Config: config}}
	client.options = append(slices.Clip(options), grpc.WithChainUnaryInterceptor(client.interceptCall))
	if err := client.createConnection(); err != nil {
		return nil, err
	}
	return client, nil
}

// createConnection sets an idle ClientConn, which has no socket until a call needs one.
func (client *SerialClient) createConnection() error {
	connection, err := grpc.NewClient("passthrough:///"+client.address, client.options...)
	if err == nil {
		client.ClientConn = connection
	}
	return err
}

// Invoke implements grpc.ClientConnInterface. A successful serial call closes the HTTP/2
// connection that other methods have opened.
func (client *SerialClient) Invoke(ctx context.Context, method string, request, response any,
	options ...grpc.CallOption,
) error {
	connection := client.ClientConn
	err := connection.Invoke(ctx, method, request, response, options...)
	wasSerial := method == client.method && !client.isUnsupported
	if err != nil || !wasSerial || connection.GetState() == connectivity.Idle {
		return err
	}
	if err := client.createConnection(); err != nil {
		return err
	}
	return connection.Close()
}

func (client *SerialClient) interceptCall(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if method == client.method && !client.isUnsupported {
		err := client.invokeSerially(ctx, request, response, options)
		client.isUnsupported = errors.Is(err, errSerialUnsupported)
		if !client.isUnsupported {
			return err
		}
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func (client *SerialClient) invokeSerially(
	ctx context.Context, request, response any, options []grpc.CallOption,
) error {
	ctx = metadata.AppendToOutgoingContext(ctx, "user-agent", feature.GetUserAgent())
	call, err := newCall(ctx, client.method, request)
	if err != nil {
		return err
	}
	wasConnected := client.socket != nil
	reply, err := client.exchangeMessages(ctx, call)
	if err != nil && wasConnected {
		// Nothing reads an idle socket, so the server may have closed it long ago.
		reply, err = client.exchangeMessages(ctx, call)
	}
	switch {
	case errors.Is(err, errSerialUnsupported):
		return err
	case err != nil && ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	case err != nil:
		return status.Error(codes.Unavailable, err.Error())
	}
	for _, option := range options {
		if trailerOption, isTrailer := option.(grpc.TrailerCallOption); isTrailer {
			*trailerOption.TrailerAddr = decodeMetadata(reply.Trailer)
		}
	}
	return decodeReply(reply, response)
}

// exchangeMessages closes the socket after any error, so that no call receives the reply of another.
func (client *SerialClient) exchangeMessages(ctx context.Context, call *callpb.Call) (*callpb.Reply, error) {
	if err := client.openSocket(ctx); err != nil {
		return nil, err
	}
	socket := client.socket
	stopWatching := context.AfterFunc(ctx, func() { _ = socket.NetConn().Close() })
	defer stopWatching()
	reply := &callpb.Reply{}
	err := writeDelimited(socket, call)
	if err == nil {
		err = protodelim.UnmarshalOptions{MaxSize: maxSerialReplySize}.UnmarshalFrom(client.reader, reply)
	}
	if err != nil {
		client.closeSocket()
	}
	return reply, err
}

func (client *SerialClient) openSocket(ctx context.Context) error {
	if client.socket != nil {
		return nil
	}
	socket, err := client.dialer.DialContext(ctx, "tcp", client.address)
	if err != nil {
		return err
	}
	client.socket = socket.(*tls.Conn)
	client.reader = bufio.NewReaderSize(socket, serialBufferSize)
	if client.socket.ConnectionState().NegotiatedProtocol != SerialProtocol {
		client.closeSocket()
		return errSerialUnsupported
	}
	return nil
}

func (client *SerialClient) closeSocket() {
	if client.socket != nil {
		_ = client.socket.NetConn().Close() // Closing TLS would wait for a server that does not read.
	}
	client.socket = nil
	client.reader = nil
}

// Close closes both connections.
func (client *SerialClient) Close() error {
	client.closeSocket()
	return client.ClientConn.Close()
}
