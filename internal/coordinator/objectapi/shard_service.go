package objectapi

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const deletionPollInterval = 250 * time.Millisecond

// shardService implements shardpb.ShardsServer.
type shardService struct {
	shardpb.UnimplementedShardsServer
	server *Server
}

func (service *shardService) SetBucketSeal(
	ctx context.Context, request *shardpb.SetBucketSealRequest,
) (*shardpb.SetBucketSealResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	isRemoval := request.GetSeal().GetAction() == shardpb.SetSeal_ACTION_REMOVE
	if isRemoval && group.GetFeatureVersion() >= feature.Version4 {
		request.Seal.WallUnixNanos = group.GetConfirmedWallTime().UnixNano()
	}
	_, err = metadata.Propose(
		ctx, group, &shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: request.GetSeal()}},
	)
	if err == nil && isRemoval {
		err = waitForDeletions(ctx, group)
	}
	return &shardpb.SetBucketSealResponse{}, err
}

func (service *shardService) ConfigureBucket(
	ctx context.Context, request *shardpb.ConfigureBucketRequest,
) (*shardpb.ConfigureBucketResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	command := &shardpb.Command_ConfigureBucket{ConfigureBucket: request.GetCommand()}
	_, err = metadata.Propose(ctx, group, &shardpb.Command{Command: command})
	return &shardpb.ConfigureBucketResponse{}, err
}

// waitForDeletions returns nil once the sweeps of group have deleted the rows of every earlier command.
func waitForDeletions(ctx context.Context, group replication.Group) error {
	for {
		var isPending bool
		err := group.Read(ctx, func(store kv.Reader, now clustertime.Time) (err error) {
			isPending, err = metadata.HasPendingDeletion(store, now)
			return err
		})
		if err != nil || !isPending {
			return err
		}
		if err := poll.SleepFor(ctx, deletionPollInterval); err != nil {
			return err
		}
	}
}
