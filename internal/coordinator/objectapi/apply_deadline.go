package objectapi

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/writeorder"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// deadlineRequest is a write whose effect customers can observe.
type deadlineRequest interface{ GetApplyDeadline() int64 }

func newApplyDeadline(scope scope) int64 {
	return int64(scope.sequencer.IssueDeadline(scope.group.GetTime()))
}

// proposeBeforeDeadline is proposeMutation for a write that must take effect by the apply
// deadline of request and before every later write of its keys, or not at all.
func proposeBeforeDeadline(ctx context.Context, scope scope, issued ticket, request deadlineRequest,
	mutation *shardpb.Mutation,
) (*shardpb.Result, error) {
	deadline := clustertime.Time(request.GetApplyDeadline())
	if now := scope.group.GetTime(); deadline != 0 && now > deadline {
		return nil, fmt.Errorf("%w by %s", objecterror.ErrApplyDeadlineExceeded, now.Sub(deadline))
	}
	mutation.ApplyDeadline = int64(deadline)
	write := writeorder.Write{ID: string(issued.ID[:]), Deadline: deadline, Resources: listResources(scope, mutation)}
	return proposeMutation(scope.sequencer.WithOrderCheck(ctx, scope.group, write), scope, issued, mutation)
}

// listResources returns what a later write must change to conflict with mutation.
func listResources(scope scope, mutation *shardpb.Mutation) []writeorder.Resource {
	type resourceName struct {
		bucket        ids.BucketID
		key, uploadID string
		partNumber    uint32
	}
	if mutation.GetCreateUpload() != nil || mutation.GetAbortUpload() != nil {
		return nil
	}
	part := mutation.GetCommitPart()
	resources := make([]writeorder.Resource, len(scope.keys))
	for index, key := range scope.keys {
		resources[index] = writeorder.HashResource(resourceName{scope.bucket, key, string(part.GetUploadId()), part.GetPartNumber()})
	}
	return resources
}

// discardWriteRecords frees the memory of the sequencers of idle shards, until ctx is canceled.
func (server *Server) discardWriteRecords(ctx context.Context) {
	poll.RunAtEachTick(ctx, objectlimit.ApplyTimeout, func() {
		for shard := range server.sequencers {
			if group, err := replication.GetShardGroup(server.config.Groups, uint32(shard)); err == nil {
				server.sequencers[shard].DiscardExpired(group.GetTime())
			}
		}
	})
}

// proposeContent is proposeBeforeDeadline for a write whose segments need a check of their health.
func (server *Server) proposeContent(ctx context.Context, scope scope, issued ticket, request deadlineRequest,
	mutation *shardpb.Mutation,
) (*shardpb.Result, error) {
	getNodes := func() *fleet.Table { return server.getView().Nodes }
	return metadata.ProposeContent(ctx, scope.group, getNodes, mutation, func() (*shardpb.Result, error) {
		return proposeBeforeDeadline(ctx, scope, issued, request, mutation)
	})
}
