package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/auth/revocation"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/security"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/callpb"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// unlockedMethods reveal nothing to a certificate whose revocation this coordinator lacks.
var unlockedMethods = map[string]bool{
	clusterpb.Fencing_ExchangeIdentity_FullMethodName: true, // Old coordinators must learn of a restore.
	clusterpb.Reachability_ReportLinks_FullMethodName: true, // A refusal would count as a bad link.
	callpb.Calls_Exchange_FullMethodName:              true, // Each call on the stream needs an access key.
}

// accessControl decides who may call a method, and which calls are logged.
type accessControl struct {
	state        *control.State
	certificates certificatePolicy
	guard        *revocation.Guard
	changeLog    *security.ChangeLog
	// checkFresh is controlapi.Server.CheckFresh.
	checkFresh func() error
	// isAdmittedByPeer is fence.Fence.IsAdmittedByPeer.
	isAdmittedByPeer func(name string) bool
	// identifyAccount is controlapi.Authorizer.IdentifyAccount.
	identifyAccount func(context.Context) (ids.AccountID, bool)
}

func getAudience(fullMethod string) audience {
	service, _, _ := strings.Cut(strings.TrimPrefix(fullMethod, "/"), "/")
	return audiences[service]
}

// authorizeRequest runs on the request headers, before any of the body is read.
func (access accessControl) authorizeRequest(ctx context.Context, request *tap.Info) (context.Context, error) {
	if request.FullMethodName == clusterpb.Topology_GetTopology_FullMethodName {
		// Every program calls it after its start, and then regularly.
		if client := peerauth.GetPeer(ctx); client.Role != "" && client.Role != pki.RoleCoordinator {
			access.guard.RecordRelease(client, feature.GetCallerVersion(ctx) < feature.Version4)
		}
		return ctx, nil // Without a route, a revoked client would report a timeout instead of the cause.
	}
	if err := access.checkCertificate(peerauth.GetPeer(ctx), request.FullMethodName); err != nil {
		return ctx, rpcerror.ToStatus(err)
	}
	err := cmp.Or(access.checkRole(ctx, request.FullMethodName), checkCallerVersion(ctx, request.FullMethodName))
	if err != nil {
		return ctx, rpcerror.ToStatus(fmt.Errorf("%w: %w", err, rpcerror.ErrPermissionDenied))
	}
	return ctx, nil
}

// checkCertificate refuses a role certificate that is revoked, or whose revocation this coordinator may lack.
func (access accessControl) checkCertificate(client peerauth.Peer, fullMethod string) error {
	if client.IsRevoked {
		return cmp.Or(access.state.CheckGeneration(client.Name, client.Generation), control.NewRevokedError(client.Name))
	}
	if err := access.certificates.checkWhileEmpty(client); err != nil {
		return err
	}
	if client.Role == "" || unlockedMethods[fullMethod] || getAudience(fullMethod).isPublic {
		return nil
	}
	// A coordinator without a control leader needs its peers to catch up, or else an admin to recover it.
	if client.Role != pki.RoleCoordinator && !incarnation.IsExempt(fullMethod) {
		if err := access.checkFresh(); err != nil {
			return err
		}
	}
	if err := access.state.CheckGeneration(client.Name, client.Generation); err != nil {
		return err
	}
	err := access.state.CheckCertificate(client.Role, client.Name)
	isReplication := client.Role == pki.RoleCoordinator && incarnation.IsExempt(fullMethod)
	if isReplication && errors.Is(err, controlerror.ErrAccessLocked) && access.isAdmittedByPeer(client.Name) {
		return nil
	}
	return err
}

func (access accessControl) checkRole(ctx context.Context, fullMethod string) error {
	switch client := peerauth.GetPeer(ctx); {
	case client.Role == pki.RoleViewer && adminMethods[fullMethod] == accessView:
		return nil
	case !getAudience(fullMethod).admitsPeer(client):
		return fmt.Errorf("a client with role %q may not call %.200q", client.Role, fullMethod)
	default:
		return nil
	}
}

// checkCallerVersion refuses the gateways, workers, admin programs and Go clients below feature.Minimum.
// Nodes of every release are supported, and replication checks the coordinators.
func checkCallerVersion(ctx context.Context, fullMethod string) error {
	client := peerauth.GetPeer(ctx)
	if client.IsNode || client.Role == pki.RoleCoordinator {
		return nil
	}
	version := feature.GetCallerVersion(ctx)
	// Any gRPC library may call the provisioning API. Like feature.Version1, it states no version.
	if version == feature.Version1 && strings.HasPrefix(fullMethod, "/"+adminpb.Admin_ServiceDesc.ServiceName+"/") {
		return nil
	}
	return feature.CheckProgram("this program", version)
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
