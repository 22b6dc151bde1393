package coordinator

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/admission"
	"github.com/nimbara/nimbara/proto/metadatapb"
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

// newGateInterceptor passes the customers' metadata requests through gate. Raft,
// heartbeats, repair and administration never wait there.
func newGateInterceptor(gate *admission.Gate) grpc.UnaryServerInterceptor {
	prefix := "/" + metadatapb.Metadata_ServiceDesc.ServiceName + "/"
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if strings.HasPrefix(info.FullMethod, prefix) {
			if err := gate.AcquirePermit(ctx, refusableMethods[info.FullMethod]); err != nil {
				return nil, err
			}
			defer gate.ReleasePermit()
		}
		return handler(ctx, request)
	}
}
