package coordinator

import (
	"context"
	"errors"
	"fmt"
	"path"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/overrideauth"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/fence"
	"github.com/nimbara/nimbara/internal/coordinator/grpcserver"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/callpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

var requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name:    "nimbara_coordinator_request_seconds",
	Help:    "Duration of unary requests by method and gRPC code.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 3, 10),
}, []string{"method", "code"})

// audience is the set of clients that may call a gRPC service.
type audience struct {
	// isPublic admits every client; the handler authenticates the request.
	isPublic    bool
	admitsNodes bool
	roles       []pki.Role
}

func (allowed audience) admitsPeer(client peerauth.Peer) bool {
	return allowed.isPublic || (allowed.admitsNodes && client.IsNode) || slices.Contains(allowed.roles, client.Role)
}

// server is a gRPC server that refuses to register a service without an audience.
type server struct {
	*grpcserver.Server
	// unaryInterceptor applies to gRPC calls and to those on a call stream.
	unaryInterceptor grpc.UnaryServerInterceptor
}

func newServer(
	settings *config.Coordinator, access accessControl, incarnationFence *fence.Fence, getWallTime func() time.Time,
) (server, error) {
	credentials, err := peerauth.NewServerCredentials(
		settings.AuthorityPEM, *settings.Certificate, getWallTime, callstream.SerialProtocol,
	)
	if err != nil {
		return server{}, err
	}
	checkOverride := overrideauth.NewInterceptor(access.certificates.getRequiredAuthority, settings.Name)
	gate := newGateInterceptor(permitsPerProcessor*runtime.GOMAXPROCS(0), access.identifyAccount)
	interceptor := chainInterceptors(
		interceptUnary, incarnationFence.InterceptUnary, access.logAdminChange, checkOverride, gate, allowFollowerRead,
	)
	return server{unaryInterceptor: interceptor, Server: grpcserver.NewServer(grpcserver.Config{
		Credentials: access.guard.WrapCredentials(credentials),
		Limits:      grpcserver.NewDefaultLimits(processlimit.GetDescriptorLimit()),
		HasJoined:   func(id ids.NodeID) bool { return access.state.FindNode(id) != nil },
		Authorize:   access.authorizeRequest,
		Options: []grpc.ServerOption{
			grpc.UnaryInterceptor(interceptor),
			grpc.ChainStreamInterceptor(interceptStream, incarnationFence.InterceptStream),
		},
	})}, nil
}

// chainInterceptors returns an interceptor that runs outer around the others, in order.
func chainInterceptors(outer grpc.UnaryServerInterceptor, others ...grpc.UnaryServerInterceptor,
) grpc.UnaryServerInterceptor {
	if len(others) == 0 {
		return outer
	}
	inner := chainInterceptors(others[0], others[1:]...)
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		return outer(ctx, request, info, func(ctx context.Context, request any) (any, error) {
			return inner(ctx, request, info, handler)
		})
	}
}

func (s server) RegisterService(description *grpc.ServiceDesc, implementation any) {
	if _, found := audiences[description.ServiceName]; !found {
		panic(fmt.Sprintf("service %s has no entry in audiences", description.ServiceName))
	}
	s.Server.RegisterService(description, implementation)
	switch description {
	case &metadatapb.Metadata_ServiceDesc:
		callpb.RegisterCallsServer(s, callstream.NewServer(description, implementation, s.unaryInterceptor))
	case &nodepb.NodeService_ServiceDesc:
		heartbeats := selectMethod(*description, path.Base(nodepb.NodeService_Heartbeat_FullMethodName))
		s.RegisterSerialService(callstream.NewServer(heartbeats, implementation, s.unaryInterceptor))
	}
}

// selectMethod returns service with only the method name.
func selectMethod(service grpc.ServiceDesc, name string) *grpc.ServiceDesc {
	service.Methods = slices.DeleteFunc(slices.Clone(service.Methods), func(method grpc.MethodDesc) bool {
		return method.MethodName != name
	})
	return &service
}

func interceptUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	start := time.Now()
	response, err := handler(ctx, request)
	err = convertError(err)
	getRequestObserver(info.FullMethod, status.Code(err)).Observe(time.Since(start).Seconds())
	return response, err
}

// successObservers has the series of requestSeconds for codes.OK by method, which spares a request a lock and the
// validation of its labels.
var successObservers sync.Map

func getRequestObserver(method string, code codes.Code) prometheus.Observer {
	if code != codes.OK {
		return requestSeconds.WithLabelValues(method, code.String())
	}
	observer, found := successObservers.Load(method)
	if !found {
		observer, _ = successObservers.LoadOrStore(method, requestSeconds.WithLabelValues(method, code.String()))
	}
	return observer.(prometheus.Observer)
}

func interceptStream(
	service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	return convertError(handler(service, stream))
}

// convertError makes the caller's router retry a request that met a leader change or the exit of this process.
func convertError(err error) error {
	_, isNotLeader := errors.AsType[*replication.NotLeaderError](err)
	isExiting := errors.Is(err, replication.ErrStorageFailed) || errors.Is(err, router.ErrClosed)
	if isNotLeader || isExiting || errors.Is(err, replication.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w: %w", rpcerror.ErrUnavailable, err)
	}
	return rpcerror.ToStatus(err)
}
