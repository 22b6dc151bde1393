package fence

import (
	"context"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// InterceptUnary applies CheckRequest, and attaches the incarnation to the reply.
func (fence *Fence) InterceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo,
	handler grpc.UnaryHandler,
) (any, error) {
	if incarnation.IsExempt(info.FullMethod) {
		return handler(ctx, request)
	}
	if heartbeat, isHeartbeat := request.(*nodepb.HeartbeatRequest); isHeartbeat {
		if err := fence.checkNodeClaim(peerauth.GetPeer(ctx).NodeID, ids.Incarnation(heartbeat.Incarnation)); err != nil {
			return nil, err
		}
	}
	if err := fence.CheckRequest(ctx); err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	incarnation.SetReplyValue(ctx, fence.config.State.GetAnnouncedIncarnation())
	return response, err
}

// InterceptStream is InterceptUnary for a stream.
func (fence *Fence) InterceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo,
	handler grpc.StreamHandler,
) error {
	if incarnation.IsExempt(info.FullMethod) {
		return handler(service, stream)
	}
	if err := fence.CheckRequest(stream.Context()); err != nil {
		return err
	}
	incarnation.SetStreamValue(stream, fence.config.State.GetAnnouncedIncarnation())
	return handler(service, stream)
}

// NewDialOption returns the option by which this coordinator states its incarnation to others.
func (fence *Fence) NewDialOption() grpc.DialOption {
	return incarnation.NewRequestOption(fence.config.State.GetAnnouncedIncarnation)
}
