package callstream

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/proto/callpb"
)

// A serial connection is TLS without HTTP/2. The client sends a size-delimited callpb.Call
// and waits for its callpb.Reply. It suits thousands of clients that make small, rare calls:
// each costs the server one goroutine, where gRPC needs three.
const (
	// SerialProtocol is the ALPN name of a serial connection.
	SerialProtocol = "nimbara-serial/1"
	// maxSerialCallSize is four times the largest heartbeat, and small enough to need no metering.
	maxSerialCallSize = 4 << 10
	// maxSerialReplySize holds the addresses of the largest cluster many times.
	maxSerialReplySize = 1 << 20
	// serialBufferSize holds a usual call. The TLS layer already reads whole records.
	serialBufferSize = 512
)

// writeDelimited makes one write, and so one TLS record.
func writeDelimited(writer io.Writer, message proto.Message) error {
	var buffer bytes.Buffer
	if _, err := protodelim.MarshalTo(&buffer, message); err != nil {
		return err
	}
	_, err := buffer.WriteTo(writer)
	return err
}

// SerialSession is the server's side of one serial connection.
type SerialSession struct {
	Server *Server
	Socket net.Conn
	// Admit runs before each call.
	Admit tap.ServerInHandle
	// CallTimeout is the time from the first byte of a call to the last byte of its reply.
	CallTimeout time.Duration
}

// ServeCalls returns when Socket fails, or a call is malformed, too large or too slow.
// The handlers receive the values of ctx. The caller closes Socket.
func (session SerialSession) ServeCalls(ctx context.Context) error {
	reader := bufio.NewReaderSize(session.Socket, serialBufferSize)
	for {
		if err := session.Socket.SetDeadline(time.Time{}); err != nil {
			return err
		}
		if _, err := reader.Peek(1); err != nil {
			return err
		}
		if err := session.serveCall(ctx, reader); err != nil {
			return err
		}
	}
}

func (session SerialSession) serveCall(ctx context.Context, reader *bufio.Reader) error {
	deadline := time.Now().Add(session.CallTimeout)
	if err := session.Socket.SetDeadline(deadline); err != nil {
		return err
	}
	call := &callpb.Call{}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxSerialCallSize}).UnmarshalFrom(reader, call); err != nil {
		return fmt.Errorf("read a call: %w", err)
	}
	transport := &trailerTransport{}
	ctx, cancel := context.WithDeadline(grpc.NewContextWithServerTransportStream(ctx, transport), deadline)
	defer cancel()

	reply := unsentReply{Reply: &callpb.Reply{}}
	ctx, err := session.Admit(ctx, &tap.Info{FullMethodName: call.Method})
	if err == nil {
		reply = session.Server.answerCall(ctx, call)
		defer reply.releaseMemory()
	} else {
		reply.Status = encodeStatus(err)
	}
	reply.Trailer = encodeMetadata(transport.trailer)
	return writeDelimited(session.Socket, reply.Reply)
}

// trailerTransport records the trailer of one call.
type trailerTransport struct {
	callTransport
	trailer metadata.MD
}

func (transport *trailerTransport) SetTrailer(trailer metadata.MD) error {
	transport.trailer = metadata.Join(transport.trailer, trailer)
	return nil
}
