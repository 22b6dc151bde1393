package grpcserver

import (
	"context"
	"crypto/tls"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	serverIncarnation = 5
	blockingAddress   = "blocking"
)

// heartbeatService is registered only for serial connections. It answers with the caller's node ID.
type heartbeatService struct {
	nodepb.UnimplementedNodeServiceServer
}

func (heartbeatService) Heartbeat(ctx context.Context, request *nodepb.HeartbeatRequest,
) (*nodepb.HeartbeatResponse, error) {
	if request.Address == blockingAddress {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	incarnation.SetReplyValue(ctx, serverIncarnation)
	return &nodepb.HeartbeatResponse{AddressError: peerauth.GetPeer(ctx).NodeID.String()}, nil
}

func (f *fixture) newSerialClient(certificate *tls.Certificate, options ...grpc.DialOption) *callstream.SerialClient {
	config := f.newClientTLS(certificate)
	options = append(options, router.NewDialOptions(config)...)
	client, err := callstream.NewSerialClient(f.address, nodepb.NodeService_Heartbeat_FullMethodName, config, options)
	testcheck.RequireNoError(f.t, err)
	f.t.Cleanup(func() { testcheck.RequireNoError(f.t, client.Close()) })
	return client
}

func expectHeartbeat(ctx context.Context, t *testing.T, node *callstream.SerialClient, address string,
	expected codes.Code,
) *nodepb.HeartbeatResponse {
	t.Helper()
	response, err := nodepb.NewNodeServiceClient(node).Heartbeat(ctx, &nodepb.HeartbeatRequest{Address: address})
	if status.Code(err) != expected {
		t.Fatalf("Heartbeat returned %v, expected code %s", err, expected)
	}
	return response
}

func TestSerialCallCarriesTheNodeAndTheIncarnation(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	certificate, id := f.newNodeCertificate()
	var incarnations incarnation.Tracker
	node := f.newSerialClient(certificate, incarnations.NewDialOptions()...)
	if actual := expectHeartbeat(t.Context(), t, node, "", codes.OK).AddressError; actual != id.String() {
		t.Errorf("the handler saw node %s, expected %s", actual, id)
	}
	if actual := incarnations.GetHighest(); actual != serverIncarnation {
		t.Errorf("the node saw incarnation %d, expected %d", actual, serverIncarnation)
	}
	testcheck.RequireNoError(t, incarnations.Observe(serverIncarnation+1))
	expectHeartbeat(t.Context(), t, node, "", codes.Unavailable)
}

func TestSerialConnectionCountsTowardTheLimitsAndIsReplacedAfterItsClosure(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	certificate, id := f.newNodeCertificate()
	node := f.newSerialClient(certificate)
	expectHeartbeat(t.Context(), t, node, "", codes.OK)
	f.waitForUsage(f.publicConnections, 1, 1)
	f.joinedNodes.Store(id, true)
	expectHeartbeat(t.Context(), t, node, "", codes.OK)
	f.waitForUsage(f.nodeConnections, 1, 1)

	testcheck.RequireNoError(t, f.nodeConnections.listMembers()[0].Close())
	expectHeartbeat(t.Context(), t, node, "", codes.OK)
}

func TestSerialClientRecoversFromATimeoutAndAnOversizedCall(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	certificate, _ := f.newNodeCertificate()
	node := f.newSerialClient(certificate)
	expectHeartbeat(t.Context(), t, node, strings.Repeat("a", 8<<10), codes.Unavailable)
	expectHeartbeat(t.Context(), t, node, "", codes.OK)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	expectHeartbeat(ctx, t, node, blockingAddress, codes.DeadlineExceeded)
	expectHeartbeat(t.Context(), t, node, "", codes.OK)
}

func TestSerialCallClosesTheConnectionOfOtherMethods(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	certificate, _ := f.newNodeCertificate()
	node := f.newSerialClient(certificate)
	for range 2 {
		testcheck.RequireNoError(
			t, f.sendRequest(metadatapb.NewMetadataClient(node), &metadatapb.CompleteUploadRequest{}),
		)
		expectHeartbeat(t.Context(), t, node, "", codes.OK)
		f.waitForUsage(f.publicConnections, 1, 1)
	}
}

func TestOnlyNodesMayUseSerialConnections(t *testing.T) {
	f := startServer(t, func(*Limits) {})
	for _, certificate := range []*tls.Certificate{nil, f.issueCertificate(pki.RoleGateway)} {
		expectHeartbeat(t.Context(), t, f.newSerialClient(certificate), "", codes.Unavailable)
	}
}

func TestIncompleteSerialCallLosesItsConnection(t *testing.T) {
	f := startServer(t, func(limits *Limits) { limits.ReceiveTimeout = 50 * time.Millisecond })
	certificate, _ := f.newNodeCertificate()
	config := f.newClientTLS(certificate)
	config.NextProtos = []string{callstream.SerialProtocol}
	socket, err := tls.Dial("tcp", f.address, config)
	testcheck.RequireNoError(t, err)
	defer socket.Close()
	testcheck.RequireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	const announcedSize = 100
	_, err = socket.Write([]byte{announcedSize})
	testcheck.RequireNoError(t, err)
	_, err = io.ReadAll(socket)
	testcheck.RequireNoError(t, err)
}
