package coordinator

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// reachabilityService passes the link reports of gateways and workers to replication.
type reachabilityService struct {
	clusterpb.UnimplementedReachabilityServer
	host *replication.Host
	// checkLeaderCalls is controlapi.Server.CheckLeaderCalls. Callers report its failure as a bad link.
	checkLeaderCalls func() error
}

func (service reachabilityService) ReportLinks(ctx context.Context, request *clusterpb.ReportLinksRequest,
) (*clusterpb.ReportLinksResponse, error) {
	if count := len(request.UnreachableCoordinators); count > consensus.MaxMemberCount {
		return nil, fmt.Errorf("%w: the report names %d coordinators, expected at most %d",
			rpcerror.ErrInvalidArgument, count, consensus.MaxMemberCount)
	}
	// The address distinguishes the processes that share a certificate.
	peer := peerauth.GetPeer(ctx)
	caller := fmt.Sprintf("%s %s (%s)", peer.Role, peer.Name, peer.Address)
	kind := replicationpb.CallerKind_CALLER_KIND_WORKER
	if peer.Role == pki.RoleGateway {
		kind = replicationpb.CallerKind_CALLER_KIND_GATEWAY
	}
	ownDelay := service.host.RecordCallerReport(caller, kind, request.UnreachableCoordinators)
	return &clusterpb.ReportLinksResponse{OwnDelayNanos: int64(ownDelay)}, service.checkLeaderCalls()
}
