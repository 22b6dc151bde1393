package callstream

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/callpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// countingListener counts the connections that it accepts.
type countingListener struct {
	net.Listener
	acceptedCount atomic.Int32
}

func (listener *countingListener) Accept() (net.Conn, error) {
	socket, err := listener.Listener.Accept()
	if err == nil {
		listener.acceptedCount.Add(1)
	}
	return socket, err
}

func TestSerialClientKeepsOneGRPCConnectionToAnOlderServer(t *testing.T) {
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(authority, pki.RoleCoordinator, "coordinator", time.Now())
	testcheck.RequireNoError(t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	clientTLS, err := pki.NewClientTLS(authority.CertificatePEM, nil)
	testcheck.RequireNoError(t, err)

	listener := &countingListener{}
	listener.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(pki.NewCoordinatorServerTLS(certificate))))
	metadatapb.RegisterMetadataServer(server, &echoService{})
	go func() { _ = server.Serve(listener) }() // It returns after Stop.
	defer server.Stop()

	options := []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(clientTLS))}
	client, err := NewSerialClient(
		listener.Addr().String(), metadatapb.Metadata_HeadObject_FullMethodName, clientTLS, options,
	)
	testcheck.RequireNoError(t, err)
	defer client.Close()
	caller := &fixture{client: metadatapb.NewMetadataClient(client)}
	for range 3 {
		testcheck.RequireNoError(t, caller.checkEcho(t.Context(), "key", "account"))
	}
	if count := listener.acceptedCount.Load(); count != 2 {
		t.Errorf("the server accepted %d connections, expected the negotiation and one for gRPC", count)
	}
}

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
