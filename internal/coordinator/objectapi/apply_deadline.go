package objectapi

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// deadlineRequest is a write whose effect customers can observe.
type deadlineRequest interface{ GetApplyDeadline() int64 }

func newApplyDeadline(scope scope) int64 {
	return int64(scope.group.GetTime().Add(objectlimit.ApplyTimeout))
}

// proposeBeforeDeadline is proposeMutation for a write that must take effect by the apply
// deadline of request, or not at all.
func proposeBeforeDeadline(ctx context.Context, scope scope, issued ticket, request deadlineRequest,
	mutation *shardpb.Mutation,
) (*shardpb.Result, error) {
	deadline := clustertime.Time(request.GetApplyDeadline())
	if now := scope.group.GetTime(); deadline != 0 && now > deadline {
		return nil, fmt.Errorf("%w by %s", objecterror.ErrApplyDeadlineExceeded, now.Sub(deadline))
	}
	mutation.ApplyDeadline = int64(deadline)
	return proposeMutation(ctx, scope, issued, mutation)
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
