package coordinator

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// reachabilityService passes the link reports of gateways and workers to replication.
type reachabilityService struct {
	clusterpb.UnimplementedReachabilityServer
	host *replication.Host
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
	service.host.RecordCallerReport(caller, request.UnreachableCoordinators)
	return &clusterpb.ReportLinksResponse{}, nil
}
