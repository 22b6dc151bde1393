package callstream

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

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

func (service *echoService) HeadObject(
	ctx context.Context, request *metadatapb.HeadObjectRequest,
) (*metadatapb.HeadObjectResponse, error) {
	switch request.Key {
	case missingKey:
		return nil, objecterror.ErrObjectNotFound
	case blockingKey:
		service.blocked <- ctx
		<-ctx.Done()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	account := strings.Join(metadata.ValueFromIncomingContext(ctx, "account"), ",")
	return &metadatapb.HeadObjectResponse{Object: &metadatapb.Object{Key: request.Key, Etag: account}}, nil
}

type fixture struct {
	client metadatapb.MetadataClient
	// health calls a service that does not use the stream.
	health  healthpb.HealthClient
	service *echoService
	// sockets receives the client's end of each connection.
	sockets chan *faultySocket
	// prepareSocket, if set, runs during each dial, which fails with its error.
	prepareSocket func(context.Context, *faultySocket) error
}

// faultySocket discards what is written to it once isDiscarding is set.
type faultySocket struct {
	net.Conn
	isDiscarding atomic.Bool
}

func (socket *faultySocket) Write(data []byte) (int, error) {
	if socket.isDiscarding.Load() {
		return len(data), nil
	}
	return socket.Conn.Write(data)
}

// delayedHealthService answers after the duration that the request has as its service name.
type delayedHealthService struct {
	healthpb.UnimplementedHealthServer
}

func (delayedHealthService) Check(
	ctx context.Context, request *healthpb.HealthCheckRequest,
) (*healthpb.HealthCheckResponse, error) {
	delay, err := time.ParseDuration(request.Service)
	if err != nil {
		return nil, err
	}
	return &healthpb.HealthCheckResponse{}, poll.SleepFor(ctx, delay)
}

func (f *fixture) callDirectly(ctx context.Context, replyDelay time.Duration) error {
	_, err := f.health.Check(ctx, &healthpb.HealthCheckRequest{Service: replyDelay.String()})
	return err
}

// newFixture registers the Metadata service only on the stream, so a unary call of it would fail.
func newFixture(t *testing.T) *fixture {
	f := &fixture{service: &echoService{blocked: make(chan context.Context)}, sockets: make(chan *faultySocket, 4)}
	listener := bufconn.Listen(1 << 20)
	server := grpc.NewServer(grpc.WaitForHandlers(true))
	callpb.RegisterCallsServer(server, NewServer(&metadatapb.Metadata_ServiceDesc, f.service, nil))
	healthpb.RegisterHealthServer(server, delayedHealthService{})
	go func() { _ = server.Serve(listener) }() // It returns after Stop.
	t.Cleanup(server.Stop)

	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		connection, err := listener.DialContext(ctx)
		if err != nil {
			return nil, err
		}
		socket := &faultySocket{Conn: connection}
		if f.prepareSocket != nil {
			if err := f.prepareSocket(ctx, socket); err != nil {
				return nil, errors.Join(err, connection.Close())
			}
		}
		f.sockets <- socket
		return socket, nil
	}
	client, err := NewClient(func() (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///server",
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dialSocket))
	}, metadatapb.Metadata_ServiceDesc.ServiceName)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, client.Close()) })
	f.client = metadatapb.NewMetadataClient(client)
	f.health = healthpb.NewHealthClient(client)
	return f
}

func (f *fixture) checkEcho(ctx context.Context, key, account string) error {
	ctx = metadata.AppendToOutgoingContext(ctx, "account", account)
	response, err := f.client.HeadObject(ctx, &metadatapb.HeadObjectRequest{Key: key})
	if err != nil {
		return err
	}
	if object := response.Object; object.Key != key || object.Etag != account {
		return fmt.Errorf("reply has key %.20q and account %q, expected %.20q and %q",
			object.Key, object.Etag, key, account)
	}
	return nil
}

// startBlockingCall returns once the handler runs.
func (f *fixture) startBlockingCall(ctx context.Context) (handlerContext context.Context, result <-chan error) {
	errs := make(chan error, 1)
	go func() { errs <- f.checkEcho(ctx, blockingKey, "") }()
	return <-f.service.blocked, errs
}

// The calls exceed maxActiveCalls, and their bytes exceed gRPC's limit on one message. Virtual
// time keeps a slow processor from turning that burst into a stall.
func TestEachConcurrentCallGetsItsOwnReply(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var calls errgroup.Group
		for index := range maxActiveCalls + 1000 {
			calls.Go(func() error {
				return f.checkEcho(t.Context(), fmt.Sprintf("%-4000d", index), fmt.Sprint("account-", index))
			})
		}
		testcheck.RequireNoError(t, calls.Wait())
	})
}

func TestErrorsKeepTheirSentinel(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		err := rpcerror.FromStatus(newFixture(t).checkEcho(t.Context(), missingKey, ""))
		if !errors.Is(err, objecterror.ErrObjectNotFound) {
			t.Errorf("call returned %v, expected %v", err, objecterror.ErrObjectNotFound)
		}
	})
}

func TestBlockedCallDelaysNoOtherAndEndsWithItsCaller(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func TestBrokenStreamFailsItsCallsAndIsReplaced(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func TestStalledConnectionFailsItsCallsAndIsReplaced(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		checkStall := func(expectedTimeout time.Duration) {
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
			(<-f.sockets).isDiscarding.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), expectedTimeout+3*stallCheckInterval)
			defer cancel()
			startTime := time.Now()
			err := f.checkEcho(ctx, "key", "account")
			if elapsed := time.Since(startTime); status.Code(err) != codes.Unavailable || elapsed < expectedTimeout {
				t.Fatalf("call returned %v after %s, expected code %s after %s",
					err, elapsed, codes.Unavailable, expectedTimeout)
			}
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
		}
		checkStall(minStallTimeout)
		checkStall(2 * minStallTimeout)
		time.Sleep(raisedTimeoutDuration)
		checkStall(minStallTimeout)
	})
}

func TestDirectCallDetectsAStalledConnection(t *testing.T) {
	for _, hasStream := range []bool{false, true} {
		testcheck.SerializeVirtualTimers(t)
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			if hasStream {
				testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
			}
			testcheck.RequireNoError(t, f.callDirectly(t.Context(), 0))
			(<-f.sockets).isDiscarding.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 2*minStallTimeout+stallCheckInterval)
			defer cancel()
			err := f.callDirectly(ctx, 0)
			if code := status.Code(err); code != codes.Unavailable && code != codes.Canceled {
				t.Fatalf("call with hasStream=%t returned %v, expected code %s or %s",
					hasStream, err, codes.Unavailable, codes.Canceled)
			}
			testcheck.RequireNoError(t, f.callDirectly(ctx, 0))
		})
	}
}

func TestSlowDirectCallIsNoStall(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		testcheck.RequireNoError(t, newFixture(t).callDirectly(t.Context(), 2*maxStallTimeout))
	})
}

// The probe is discarded, but the server has already received the call.
func TestReplyToADirectCallRestartsTheStallTimeout(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var calls errgroup.Group
		for _, replyDelay := range []time.Duration{minStallTimeout, 2 * minStallTimeout} {
			calls.Go(func() error { return f.callDirectly(t.Context(), replyDelay) })
		}
		synctest.Wait()
		(<-f.sockets).isDiscarding.Store(true)
		testcheck.RequireNoError(t, calls.Wait())
	})
}

func TestBlockedCallIsNoStallAndHasItsDeadline(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		expectedDeadline := time.Now().Add(2 * maxStallTimeout)
		ctx, cancel := context.WithDeadline(t.Context(), expectedDeadline)
		defer cancel()
		handlerContext, result := newFixture(t).startBlockingCall(ctx)
		if deadline, _ := handlerContext.Deadline(); !deadline.Equal(expectedDeadline) {
			t.Errorf("the handler's deadline is %s, expected %s", deadline, expectedDeadline)
		}
		if err := <-result; status.Code(err) != codes.DeadlineExceeded {
			t.Errorf("call returned %v, expected code %s", err, codes.DeadlineExceeded)
		}
	})
}

func TestCancellationsArriveAfterMoreThanMaxActiveCalls(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		const callCount = maxActiveCalls + 100
		f := newFixture(t)
		f.service.blocked = make(chan context.Context, callCount)
		ctx, cancel := context.WithCancel(t.Context())
		for range callCount {
			go func() { _ = f.checkEcho(ctx, blockingKey, "") }() // Each call is canceled.
		}
		time.Sleep(2 * maxStallTimeout)
		testcheck.RequireNoError(t, (<-f.service.blocked).Err())
		cancel()
		echoContext, cancelEcho := context.WithTimeout(t.Context(), minStallTimeout/2)
		defer cancelEcho()
		testcheck.RequireNoError(t, f.checkEcho(echoContext, "key", "account"))
	})
}
