package objectapi

import (
	"context"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// shardService implements shardpb.ShardsServer.
type shardService struct {
	shardpb.UnimplementedShardsServer
	server *Server
}

func (service *shardService) SetBucketSeal(ctx context.Context, request *shardpb.SetBucketSealRequest) (*shardpb.SetBucketSealResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	_, err = metadata.Propose(ctx, group, &shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: request.GetSeal()}})
	return &shardpb.SetBucketSealResponse{}, err
}
