package coordinator

import (
	"context"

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

	masterKeyFingerprint []byte
}

func (service topologyService) GetTopology(
	context.Context, *clusterpb.GetTopologyRequest,
) (*clusterpb.GetTopologyResponse, error) {
	topology := service.host.GetTopology()
	response := &clusterpb.GetTopologyResponse{
		Name: topology.Name,
		Current: service.host.GetGroup(ids.ControlGroup).CheckCurrent() == nil &&
			service.fence.CheckCurrent() == nil,
		Incarnation: uint64(service.state.GetAnnouncedIncarnation()),
		Demoted:     topology.IsDemoted,

		ClusterId:            service.host.GetClusterID(),
		MasterKeyFingerprint: service.masterKeyFingerprint,
	}
	for _, member := range topology.Members {
		response.Members = append(response.Members, &clusterpb.Member{Name: member.Name, Address: member.Address})
	}
	for _, group := range topology.Groups {
		response.Groups = append(response.Groups, &clusterpb.Leadership{
			Leader: group.Leader, Term: group.Term, AcceptsFollowerReads: group.AcceptsFollowerReads,
		})
	}
	return response, nil
}
