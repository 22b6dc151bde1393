package controlapi

import (
	"context"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/proto/controlpb"
)

type peerService struct {
	controlpb.UnimplementedControlPeerServer
	*Server
}

func (service peerService) GetReadIndex(
	ctx context.Context, _ *controlpb.GetReadIndexRequest,
) (*controlpb.GetReadIndexResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	return &controlpb.GetReadIndexResponse{AppliedIndex: service.replica.state.GetAppliedIndex()}, nil
}

func (service peerService) ForwardCommand(
	ctx context.Context, command *controlpb.Command,
) (*controlpb.ForwardCommandResponse, error) {
	if _, err := control.ProposeCore(ctx, service.replica.group, command); err != nil {
		return nil, err
	}
	return &controlpb.ForwardCommandResponse{AppliedIndex: service.replica.state.GetAppliedIndex()}, nil
}

func (service peerService) ForwardHeartbeats(
	_ context.Context, request *controlpb.ForwardHeartbeatsRequest,
) (*controlpb.ForwardHeartbeatsResponse, error) {
	return service.liveness.recordHeartbeats(request)
}
