package callstream

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/callpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	blockingKey = "blocking"
	missingKey  = "missing"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// echoService answers with the request's key and its "account" metadata.
type echoService struct {
	metadatapb.UnimplementedMetadataServer
	// blocked receives the context of each request for blockingKey.
	blocked chan context.Context
}

func (service *echoService) HeadObject(ctx context.Context, request *metadatapb.HeadObjectRequest) (*metadatapb.HeadObjectResponse, error) {
	switch request.Key {
	case missingKey:
		return nil, objecterror.ErrObjectNotFound
	case blockingKey:
		service.blocked <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	}
	account := strings.Join(metadata.ValueFromIncomingContext(ctx, "account"), ",")
	return &metadatapb.HeadObjectResponse{Object: &metadatapb.Object{Key: request.Key, Etag: account}}, nil
}

type fixture struct {
	client  metadatapb.MetadataClient
	service *echoService
	// sockets receives the client's end of each connection.
	sockets chan net.Conn
}

// newFixture registers only the stream, so a unary call would fail.
func newFixture(t *testing.T) *fixture {
	f := &fixture{service: &echoService{blocked: make(chan context.Context)}, sockets: make(chan net.Conn, 4)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	server := grpc.NewServer(grpc.WaitForHandlers(true))
	callpb.RegisterCallsServer(server, NewServer(&metadatapb.Metadata_ServiceDesc, f.service, nil))
	go func() { _ = server.Serve(listener) }() // It returns after Stop.
	t.Cleanup(server.Stop)

	dialSocket := func(_ context.Context, address string) (net.Conn, error) {
		socket, err := net.Dial("tcp", address)
		f.sockets <- socket
		return socket, err
	}
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dialSocket))
	testcheck.RequireNoError(t, err)
	client := NewClient(connection, metadatapb.Metadata_ServiceDesc.ServiceName)
	t.Cleanup(func() { testcheck.RequireNoError(t, client.Close()) })
	f.client = metadatapb.NewMetadataClient(client)
	return f
}

func (f *fixture) checkEcho(ctx context.Context, key, account string) error {
	ctx = metadata.AppendToOutgoingContext(ctx, "account", account)
	response, err := f.client.HeadObject(ctx, &metadatapb.HeadObjectRequest{Key: key})
	if err != nil {
		return err
	}
	if object := response.Object; object.Key != key || object.Etag != account {
		return fmt.Errorf("reply has key %.20q and account %q, expected %.20q and %q", object.Key, object.Etag, key, account)
	}
	return nil
}

// startBlockingCall returns once the handler runs.
func (f *fixture) startBlockingCall(ctx context.Context) (handlerContext context.Context, result <-chan error) {
	errs := make(chan error, 1)
	go func() { errs <- f.checkEcho(ctx, blockingKey, "") }()
	return <-f.service.blocked, errs
}

// The calls exceed maxActiveCalls, and their bytes exceed gRPC's limit on one message.
func TestEachConcurrentCallGetsItsOwnReply(t *testing.T) {
	f := newFixture(t)
	var calls errgroup.Group
	for index := range maxActiveCalls + 1000 {
		calls.Go(func() error {
			return f.checkEcho(t.Context(), fmt.Sprintf("%-4000d", index), fmt.Sprint("account-", index))
		})
	}
	testcheck.RequireNoError(t, calls.Wait())
}

func TestErrorsKeepTheirSentinel(t *testing.T) {
	err := rpcerror.FromStatus(newFixture(t).checkEcho(t.Context(), missingKey, ""))
	if !errors.Is(err, objecterror.ErrObjectNotFound) {
		t.Errorf("call returned %v, expected %v", err, objecterror.ErrObjectNotFound)
	}
}

func TestBlockedCallDelaysNoOtherAndEndsWithItsCaller(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	handlerContext, result := f.startBlockingCall(ctx)
	testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
	err := f.checkEcho(t.Context(), strings.Repeat("k", maxMessageSize), "")
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("oversized call returned %v, expected code %s", err, codes.ResourceExhausted)
	}
	testcheck.RequireNoError(t, handlerContext.Err())

	cancel()
	if err := <-result; status.Code(err) != codes.Canceled {
		t.Errorf("canceled call returned %v, expected code %s", err, codes.Canceled)
	}
	<-handlerContext.Done()
}

func TestBrokenStreamFailsItsCallsAndIsReplaced(t *testing.T) {
	f := newFixture(t)
	handlerContext, result := f.startBlockingCall(t.Context())
	testcheck.RequireNoError(t, (<-f.sockets).Close())
	if err := <-result; status.Code(err) != codes.Unavailable {
		t.Errorf("call returned %v, expected code %s", err, codes.Unavailable)
	}
	<-handlerContext.Done()
	// Like the router, this retries the calls that still meet the broken connection.
	testcheck.RequireNoError(t, poll.WaitUntil(t.Context(), time.Millisecond, func() error {
		return f.checkEcho(t.Context(), "key", "account")
	}))
}
