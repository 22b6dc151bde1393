package callstream

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/callpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// scriptedSocket reads from input, and collects what is written to it.
type scriptedSocket struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (socket *scriptedSocket) Read(buffer []byte) (int, error) { return socket.input.Read(buffer) }
func (socket *scriptedSocket) Write(data []byte) (int, error)  { return socket.output.Write(data) }
func (*scriptedSocket) SetDeadline(time.Time) error            { return nil }

func FuzzSerialSessionAnswersEachCallOnce(f *testing.F) {
	var seed bytes.Buffer
	call := &callpb.Call{Method: nodepb.NodeService_Heartbeat_FullMethodName, Metadata: [][]byte{{'k'}}}
	testcheck.RequireNoError(f, writeDelimited(&seed, call))
	f.Add(bytes.Repeat(seed.Bytes(), 2))
	server := NewServer(&nodepb.NodeService_ServiceDesc, nodepb.UnimplementedNodeServiceServer{}, nil)
	f.Fuzz(func(t *testing.T, input []byte) {
		socket := &scriptedSocket{input: bytes.NewReader(input)}
		callCount := 0
		countCall := func(ctx context.Context, _ *tap.Info) (context.Context, error) {
			callCount++
			return ctx, nil
		}
		session := SerialSession{Server: server, Socket: socket, Admit: countCall, CallTimeout: time.Minute}
		_ = session.ServeCalls(t.Context()) // The end of the input is an error too.
		replyCount := 0
		for socket.output.Len() > 0 {
			testcheck.RequireNoError(t, protodelim.UnmarshalFrom(&socket.output, &callpb.Reply{}))
			replyCount++
		}
		if replyCount != callCount {
			t.Errorf("the session sent %d replies, expected %d", replyCount, callCount)
		}
	})
}
