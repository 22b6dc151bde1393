package coordinator

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// permitsPerProcessor covers the requests that wait for a quorum 80 ms away while
	// the processors are saturated.
	permitsPerProcessor = 128
	// burstTimeout exceeds a failover and its backlog at full load.
	burstTimeout    = 3 * time.Second
	overloadTimeout = 25 * time.Millisecond
)

// refusableMethods start a customer's operation. The other methods of their service
// continue one, so a refusal would waste the pieces that were already transferred.
var refusableMethods = map[string]bool{
	metadatapb.Metadata_BeginSegment_FullMethodName:  true,
	metadatapb.Metadata_BeginMutation_FullMethodName: true,
	metadatapb.Metadata_GetObject_FullMethodName:     true,
	metadatapb.Metadata_HeadObject_FullMethodName:    true,
	metadatapb.Metadata_ListObjects_FullMethodName:   true,
	metadatapb.Metadata_ListParts_FullMethodName:     true,
	metadatapb.Metadata_ListUploads_FullMethodName:   true,
}

// newGateInterceptor passes the customers' metadata requests through a gate. Raft,
// heartbeats, repair and administration never wait there.
func newGateInterceptor(permitCount int) grpc.UnaryServerInterceptor {
	gate := overload.NewGate(
		overload.Limits{PermitCount: permitCount, BurstTimeout: burstTimeout, OverloadTimeout: overloadTimeout},
	)
	prefix := "/" + metadatapb.Metadata_ServiceDesc.ServiceName + "/"
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if strings.HasPrefix(info.FullMethod, prefix) {
			release, err := gate.AcquirePermit(ctx, refusableMethods[info.FullMethod])
			if errors.Is(err, overload.ErrRefused) {
				return nil, fmt.Errorf("%w: %w", err, router.ErrOverloaded)
			}
			if err != nil {
				return nil, err
			}
			defer release()
		}
		return handler(ctx, request)
	}
}
