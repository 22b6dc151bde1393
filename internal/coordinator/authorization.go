package coordinator

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/auth/revocation"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/security"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// accessControl decides who may call a method, and which calls are logged.
type accessControl struct {
	state     *control.State
	guard     *revocation.Guard
	changeLog *security.ChangeLog
}

func getAudience(fullMethod string) audience {
	service, _, _ := strings.Cut(strings.TrimPrefix(fullMethod, "/"), "/")
	return audiences[service]
}

// authorizeRequest runs on the request headers, before any of the body is read.
func (access accessControl) authorizeRequest(ctx context.Context, request *tap.Info) (context.Context, error) {
	if err := access.checkCaller(ctx, request.FullMethodName); err != nil {
		return ctx, rpcerror.ToStatus(fmt.Errorf("%w: %w", err, rpcerror.ErrPermissionDenied))
	}
	return ctx, nil
}

func (access accessControl) checkCaller(ctx context.Context, fullMethod string) error {
	switch client := peerauth.GetPeer(ctx); {
	case fullMethod == clusterpb.Topology_GetTopology_FullMethodName:
		return nil // Without a route, a revoked client would report a timeout instead of the cause.
	case client.IsRevoked || access.state.IsRevoked(client.Role, client.Name):
		return fmt.Errorf("the certificate of %q is revoked", client.Name)
	case client.Role == pki.RoleViewer && adminMethods[fullMethod] == accessView:
		return nil
	case !getAudience(fullMethod).admitsPeer(client):
		return fmt.Errorf("a client with role %q may not call %.200q", client.Role, fullMethod)
	case client.Role == pki.RoleWorker && access.lacksOrderKey(ctx):
		return fmt.Errorf("worker %q must be upgraded, because the order key has been rotated", client.Name)
	default:
		return nil
	}
}

// lacksOrderKey reports whether the caller's release cannot follow a rotation that has
// happened. Nodes would refuse its orders, and be blamed for that.
func (access accessControl) lacksOrderKey(ctx context.Context) bool {
	return access.state.GetOrderKeys().Current != nil && feature.GetCallerVersion(ctx) < feature.Version2
}

// logAdminChange passes every call of role admin that is not a known read through the admin log.
func (access accessControl) logAdminChange(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	isAdminCall := peerauth.GetPeer(ctx).Role == pki.RoleAdmin && !getAudience(info.FullMethod).isPublic
	if isAdminCall && adminMethods[info.FullMethod] == accessChange {
		return access.changeLog.InterceptChange(ctx, request, info, handler)
	}
	return handler(ctx, request)
}
