package grpcserver

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/internal/rpc/handshake"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const testTimeout = time.Minute

// echoService answers CompleteUpload with a key of expected_size bytes.
type echoService struct {
	metadatapb.UnimplementedMetadataServer
}

func (echoService) CompleteUpload(
	_ context.Context, request *metadatapb.CompleteUploadRequest,
) (*metadatapb.CompleteUploadResponse, error) {
	return &metadatapb.CompleteUploadResponse{
		Object: &metadatapb.Object{Key: strings.Repeat("k", int(request.GetExpectedSize()))},
	}, nil
}

type fixture struct {
	*Server
	t           testing.TB
	address     string
	authority   pki.KeyPair
	joinedNodes sync.Map
}

// startServer also verifies at cleanup that every pool is empty.
func startServer(t testing.TB, adjustLimits func(*Limits)) *fixture {
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	f := &fixture{t: t, authority: authority}
	certificate := *f.issueCertificate(pki.RoleCoordinator)
	credentials, err := peerauth.NewServerCredentials(
		authority.CertificatePEM, certificate, time.Now, callstream.SerialProtocol,
	)
	testcheck.RequireNoError(t, err)
	limits := NewDefaultLimits(1024)
	adjustLimits(&limits)
	f.Server = NewServer(Config{
		Credentials: credentials, Limits: limits,
		HasJoined: func(id ids.NodeID) bool { _, found := f.joinedNodes.Load(id); return found },
		Authorize: func(ctx context.Context, _ *tap.Info) (context.Context, error) { return ctx, nil },
	})
	metadatapb.RegisterMetadataServer(f, echoService{})
	f.RegisterSerialService(callstream.NewServer(&nodepb.NodeService_ServiceDesc, heartbeatService{}, nil))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	f.address = listener.Addr().String()
	var serving errgroup.Group
	serverContext := t.Context()
	serving.Go(func() error { return f.Serve(serverContext, listener) })
	t.Cleanup(func() {
		testcheck.RequireNoError(t, serving.Wait())
		for _, checked := range []*pool{f.handshakes, f.publicConnections, f.nodeConnections, f.requestMemory} {
			usage, memberCount := checked.usage.Load(), len(checked.listMembers())+len(checked.membersByNode)
			if usage != 0 || memberCount != 0 {
				t.Errorf("pool %s has usage %d and %d members after Serve, expected none",
					checked.name, usage, memberCount)
			}
		}
	})
	return f
}

func (f *fixture) issueCertificate(role pki.Role) *tls.Certificate {
	pair, err := pki.IssueCertificate(f.authority, role, "test", time.Now())
	testcheck.RequireNoError(f.t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(f.t, err)
	return &certificate
}

func (f *fixture) newNodeCertificate() (*tls.Certificate, ids.NodeID) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	testcheck.RequireNoError(f.t, err)
	certificate, err := pki.NewNodeCertificate(key)
	testcheck.RequireNoError(f.t, err)
	return &certificate, ids.NodeID(publicKey)
}

func (f *fixture) newClientTLS(certificate *tls.Certificate) *tls.Config {
	config, err := pki.NewClientTLS(f.authority.CertificatePEM, certificate)
	testcheck.RequireNoError(f.t, err)
	config.NextProtos = append(config.NextProtos, "h2")
	return config
}

func (f *fixture) newClient(certificate *tls.Certificate) metadatapb.MetadataClient {
	connection, err := grpc.NewClient(
		"passthrough:///"+f.address,
		router.NewDialOptions(f.newClientTLS(certificate))...)
	testcheck.RequireNoError(f.t, err)
	f.t.Cleanup(func() { testcheck.RequireNoError(f.t, connection.Close()) })
	return metadatapb.NewMetadataClient(connection)
}

func (f *fixture) sendRequest(caller metadatapb.MetadataClient, request *metadatapb.CompleteUploadRequest) error {
	_, err := caller.CompleteUpload(f.t.Context(), request)
	return rpcerror.FromStatus(err)
}

func (f *fixture) waitForUsage(watched *pool, minimum, maximum int64) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	testcheck.RequireNoError(f.t, poll.WaitUntil(ctx, time.Millisecond, func() error {
		if usage := watched.usage.Load(); usage < minimum || usage > maximum {
			return fmt.Errorf("pool %s has usage %d, expected %d to %d", watched.name, usage, minimum, maximum)
		}
		return nil
	}))
}

func appendFrame(wire []byte, kind, flags, streamID byte, payload []byte) []byte {
	size := len(payload)
	return append(append(wire, byte(size>>16), byte(size>>8), byte(size), kind, flags, 0, 0, 0, streamID), payload...)
}

// sendFrames opens a connection that sends the headers of a request and then frames,
// and never extends a flow control window.
func (f *fixture) sendFrames(frames []byte) net.Conn {
	const frameSettings, flagEndHeaders = 0x4, 0x4
	var headers []byte
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":authority", "test"},
		{":path", metadatapb.Metadata_CompleteUpload_FullMethodName}, {"content-type", "application/grpc"},
	} {
		// An HPACK literal without indexing.
		headers = slices.Concat(
			headers, []byte{0, byte(len(field[0]))}, []byte(field[0]), []byte{byte(len(field[1]))}, []byte(field[1]),
		)
	}
	wire := appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frameSettings, 0, 0, nil)
	stream, err := tls.Dial("tcp", f.address, f.newClientTLS(nil))
	testcheck.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = stream.Close() })
	_, err = stream.Write(append(appendFrame(wire, frameHeaders, flagEndHeaders, 1, headers), frames...))
	testcheck.RequireNoError(f.t, err)
	return stream
}

// largeResponseRequest is a complete request with an expected_size of 2 MiB.
var largeResponseRequest = appendFrame(
	nil, frameData, flagEndStream, 1, []byte{0, 0, 0, 0, 5, 8 << 3, 0x80, 0x80, 0x80, 1},
)

func requireClosed(t *testing.T, stream net.Conn) {
	t.Helper()
	testcheck.RequireNoError(t, stream.SetReadDeadline(time.Now().Add(testTimeout)))
	if _, err := io.Copy(io.Discard, stream); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection is open after %s, expected the server to close it", testTimeout)
	}
}

func TestMessageLimitsDependOnIdentity(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	nodeCertificate, _ := f.newNodeCertificate()
	node := f.newClient(nodeCertificate)
	customer := f.newClient(nil)
	gateway := f.newClient(f.issueCertificate(pki.RoleGateway))
	newRequest := func(size int) *metadatapb.CompleteUploadRequest {
		return &metadatapb.CompleteUploadRequest{Ticket: make([]byte, size)}
	}
	digest := strings.Repeat("d", objectlimit.MaxDigestSize)
	largestParts := slices.Repeat(
		[]*metadatapb.CompletedPart{{Number: objectlimit.MaxPartCount, Etag: digest, ChecksumValue: digest}},
		objectlimit.MaxPartCount,
	)
	for name, test := range map[string]struct {
		caller   metadatapb.MetadataClient
		request  *metadatapb.CompleteUploadRequest
		expected error
	}{
		"node below its limit":     {node, newRequest(MaxNodeMessageSize - 10), nil},
		"node above its limit":     {node, newRequest(MaxNodeMessageSize), rpcerror.ErrResourceExhausted},
		"largest completion":       {customer, &metadatapb.CompleteUploadRequest{Parts: largestParts}, nil},
		"customer above its limit": {customer, newRequest(MaxCustomerMessageSize), rpcerror.ErrResourceExhausted},
		"too many elements":        {customer, &metadatapb.CompleteUploadRequest{Parts: make([]*metadatapb.CompletedPart, MaxElementCount+1)}, rpcerror.ErrResourceExhausted},
		"gateway":                  {gateway, newRequest(MaxCustomerMessageSize), nil},
	} {
		if err := f.sendRequest(test.caller, test.request); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
	f.waitForUsage(f.requestMemory, 0, 0)
}

func TestCompletedAndCanceledRequestsReleaseTheirMemory(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	customer := f.newClient(nil)
	var calls sync.WaitGroup
	for index := range 200 {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index*index)*10*time.Microsecond)
			defer cancel()
			_, _ = customer.CompleteUpload(
				ctx,
				&metadatapb.CompleteUploadRequest{
					Ticket:       make([]byte, index*1000),
					ExpectedSize: new(uint64(index * 1000)),
				},
			)
		})
	}
	calls.Wait()
	testcheck.RequireNoError(t, f.sendRequest(customer, &metadatapb.CompleteUploadRequest{}))
	f.waitForUsage(f.requestMemory, 0, 0)
	f.waitForUsage(f.publicConnections, 1, 1)
}

func TestUnreadResponsesCountTowardTheMemoryLimit(t *testing.T) {
	const memoryLimit = 3 << 20
	f := startServer(t, func(limits *Limits) { limits.RequestMemory = memoryLimit })
	f.sendFrames(largeResponseRequest)
	f.waitForUsage(f.requestMemory, 1<<20, 2<<20)
	// The connection that has been sent less of its response is the larger one.
	requireClosed(t, f.sendFrames(largeResponseRequest))
	f.waitForUsage(f.publicConnections, 1, 1)
	testcheck.RequireNoError(t, f.sendRequest(f.newClient(nil), &metadatapb.CompleteUploadRequest{}))
}

func TestIncompleteRequestTimesOut(t *testing.T) {
	f := startServer(t, func(limits *Limits) { limits.ReceiveTimeout = 100 * time.Millisecond })
	requireClosed(t, f.sendFrames(appendFrame(nil, frameData, 0, 1, []byte{0, 0, 0, 0, 100})))
}

func TestUnreadResponseTimesOut(t *testing.T) {
	f := startServer(t, func(limits *Limits) {
		limits.ReceiveTimeout = time.Second
		limits.ResponseTimeout = time.Second
	})
	requireClosed(t, f.sendFrames(largeResponseRequest))
}

func TestConnectionFloodKeepsJoinedNodesAndClusterProcesses(t *testing.T) {
	const connectionLimit = 4
	f := startServer(t, func(limits *Limits) {
		limits.PublicConnectionCount = connectionLimit
		limits.HandshakeCount = connectionLimit
		limits.HandshakeTimeout = 2 * testTimeout
	})
	certificate, id := f.newNodeCertificate()
	node := f.newClient(certificate)
	testcheck.RequireNoError(t, f.sendRequest(node, &metadatapb.CompleteUploadRequest{}))
	f.waitForUsage(f.publicConnections, 1, 1)
	f.joinedNodes.Store(id, nil)
	testcheck.RequireNoError(t, f.sendRequest(node, &metadatapb.CompleteUploadRequest{}))
	f.waitForUsage(f.publicConnections, 0, 0)

	for range 3 * connectionLimit {
		selfSigned, _ := f.newNodeCertificate()
		testcheck.RequireNoError(t, f.sendRequest(f.newClient(selfSigned), &metadatapb.CompleteUploadRequest{}))
	}
	f.waitForUsage(f.publicConnections, connectionLimit, connectionLimit)
	f.waitForUsage(f.nodeConnections, 1, 1)
	for range 2 * maxConnectionsPerNode {
		testcheck.RequireNoError(t, f.sendRequest(f.newClient(certificate), &metadatapb.CompleteUploadRequest{}))
	}
	f.waitForUsage(f.nodeConnections, maxConnectionsPerNode, maxConnectionsPerNode)

	var silentConnections []net.Conn
	for range 3 * connectionLimit {
		silent, err := net.Dial("tcp", f.address)
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
		silentConnections = append(silentConnections, silent)
	}
	requireClosed(t, silentConnections[0])
	testcheck.RequireNoError(
		t, f.sendRequest(f.newClient(f.issueCertificate(pki.RoleWorker)), &metadatapb.CompleteUploadRequest{}),
	)
}

func TestOversizedHandshakeIsRefused(t *testing.T) {
	f := startServer(t, func(limits *Limits) { limits.HandshakeTimeout = 2 * testTimeout })
	stream, err := net.Dial("tcp", f.address)
	testcheck.RequireNoError(t, err)
	defer stream.Close()
	// Three TLS records of 16 KiB, which begin a ClientHello of 65,000 bytes.
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xfd, 0xe8}, make([]byte, 16<<10-4)...)
	_, _ = stream.Write(bytes.Repeat(record, 3))
	requireClosed(t, stream)
}

// BenchmarkRequest includes the client. Only the customer's requests are metered.
func BenchmarkRequest(b *testing.B) {
	f := startServer(b, func(*Limits) {})
	for name, certificate := range map[string]*tls.Certificate{"customer": nil, "gateway": f.issueCertificate(pki.RoleGateway)} {
		caller := f.newClient(certificate)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetParallelism(32)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					err := f.sendRequest(
						caller,
						&metadatapb.CompleteUploadRequest{Ticket: make([]byte, 2000), ExpectedSize: new(uint64(2000))},
					)
					if err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

func TestClusterProcessConnectsWhilePublicHandshakesWait(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	var holders sync.WaitGroup
	holdEnd := make(chan struct{})
	for range runtime.GOMAXPROCS(0) {
		holdStart := make(chan struct{})
		holders.Go(func() {
			_ = new(handshake.Conn).RunClient(f.handshakeSchedulers.public, time.Time{}, func() error {
				close(holdStart)
				<-holdEnd
				return nil
			})
		})
		<-holdStart
	}
	customerResult := make(chan error, 1)
	customer := f.newClient(nil)
	go func() { customerResult <- f.sendRequest(customer, &metadatapb.CompleteUploadRequest{}) }()
	f.waitForUsage(f.handshakes, 1, 1)

	if err := f.sendRequest(f.newClient(f.issueCertificate(pki.RoleAdmin)), &metadatapb.CompleteUploadRequest{}); err != nil {
		t.Errorf("the operator's request returned %v, expected nil", err)
	}
	if len(customerResult) > 0 {
		t.Error("the customer's request has ended, expected its handshake to wait for a permit")
	}
	close(holdEnd)
	holders.Wait()
	if err := <-customerResult; err != nil {
		t.Errorf("the customer's request returned %v, expected nil", err)
	}
}
