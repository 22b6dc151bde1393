package coordinator

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/fence"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// topologyService reports to routers which coordinator leads each group.
type topologyService struct {
	clusterpb.UnimplementedTopologyServer
	host  *replication.Host
	state *control.State
	fence *fence.Fence
	// checkFleetLease is controlapi.Server.CheckFleetLease.
	checkFleetLease func() error

	masterKeyFingerprint []byte
}

func (service topologyService) GetTopology(
	ctx context.Context, _ *clusterpb.GetTopologyRequest,
) (*clusterpb.GetTopologyResponse, error) {
	topology := service.host.GetTopology()
	response := &clusterpb.GetTopologyResponse{
		Name: topology.Name,
		Current: service.host.GetGroup(ids.ControlGroup).CheckCurrent() == nil &&
			service.fence.CheckCurrent() == nil,
		Incarnation: uint64(service.state.GetIncarnation()),
		Demoted:     topology.IsDemoted,

		AwaitsJoinToken:         service.fence.AwaitsJoinToken(),
		HasUnconfirmedAddresses: len(service.state.GetIncarnationRecord().GetUnconfirmedAddresses()) > 0,
		ClusterId:               service.host.GetClusterID(),
		MasterKeyFingerprint:    service.masterKeyFingerprint,
	}
	// A cluster without nodes always has the lease. That confirms no restore, so callers must not follow it for that.
	mayBeTrial := response.AwaitsJoinToken || response.HasUnconfirmedAddresses
	response.LacksFleet = service.checkFleetLease() != nil || mayBeTrial && !service.hasNodes()
	if err := service.fence.CheckTopologyRequest(ctx, response); err != nil {
		return nil, err
	}
	unresolvedNames := listUnresolvedMembers(service.host)
	for _, member := range topology.Members {
		response.Members = append(response.Members, &clusterpb.Member{
			Name: member.Name, Address: member.Address, IsAddressUnresolved: slices.Contains(unresolvedNames, member.Name),
		})
	}
	for _, group := range topology.Groups {
		response.Groups = append(response.Groups, &clusterpb.Leadership{Leader: group.Leader, Term: group.Term})
	}
	return response, nil
}

// hasNodes reports whether any node counts for the fleet lease.
func (service topologyService) hasNodes() bool {
	view, _ := service.state.GetView()
	for node := range view.Nodes.AllNodes() {
		if !node.Facts.IsFinal() {
			return true
		}
	}
	return false
}
