package incarnation

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

type fakeCoordinator struct {
	healthpb.UnimplementedHealthServer
	incarnation atomic.Uint64
}

func (server *fakeCoordinator) Check(ctx context.Context, request *healthpb.HealthCheckRequest,
) (*healthpb.HealthCheckResponse, error) {
	SetReplyValue(ctx, ids.Incarnation(server.incarnation.Load()))
	if request.Service != "" {
		return nil, status.Error(codes.NotFound, "no such key")
	}
	return &healthpb.HealthCheckResponse{}, nil
}

func (server *fakeCoordinator) Watch(_ *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	SetStreamValue(stream, ids.Incarnation(server.incarnation.Load()))
	return errors.Join(stream.Send(&healthpb.HealthCheckResponse{}), stream.Send(&healthpb.HealthCheckResponse{}))
}

func TestRepliesOfASupersededIncarnationAreRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	server, coordinator := grpc.NewServer(), &fakeCoordinator{}
	healthpb.RegisterHealthServer(server, coordinator)
	go func() { _ = server.Serve(listener) }() // Serve ends with Stop.
	defer server.Stop()
	var tracker Tracker
	options := append(
		tracker.NewDialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
	)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), options...)
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	client := healthpb.NewHealthClient(connection)
	requireRefusal := func(description string, err error) {
		t.Helper()
		if !errors.Is(rpcerror.FromStatus(err), rpcerror.ErrUnavailable) {
			t.Errorf("%s returned %v, expected %v", description, err, rpcerror.ErrUnavailable)
		}
	}

	coordinator.incarnation.Store(5)
	stream, err := client.Watch(t.Context(), &healthpb.HealthCheckRequest{})
	testcheck.RequireNoError(t, err)
	_, err = stream.Recv()
	testcheck.RequireNoError(t, err)
	coordinator.incarnation.Store(7)
	_, err = client.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "absent"})
	if status.Code(err) != codes.NotFound || tracker.GetHighest() != 7 {
		t.Fatalf("the call returned %v in incarnation %d, expected NotFound in 7", err, tracker.GetHighest())
	}
	_, err = stream.Recv()
	requireRefusal("an older stream", err)

	for _, older := range []uint64{5, 0} {
		coordinator.incarnation.Store(older)
		_, err = client.Check(t.Context(), &healthpb.HealthCheckRequest{})
		requireRefusal("an acknowledgement", err)
		_, err = client.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "absent"})
		requireRefusal("a denial", err)
	}
}
