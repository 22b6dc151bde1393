package coordinator

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// allowFollowerRead needs the header, because the refusal of a follower is what corrects an outdated route.
func allowFollowerRead(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if router.IsFollowerRead(request) && len(metadata.ValueFromIncomingContext(ctx, router.FollowerReadHeader)) > 0 {
		ctx = replication.WithFollowerReads(ctx)
	}
	return handler(ctx, request)
}
