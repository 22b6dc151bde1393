package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// permitsPerProcessor covers the requests that wait for a quorum 80 ms away while
	// the processors are saturated.
	permitsPerProcessor = 128
	// admissionTimeout exceeds a failover and its backlog at full load.
	admissionTimeout = 3 * time.Second
	// shardsPerPermit quorum confirmations cost about as much as a HEAD.
	shardsPerPermit = 16
	// unidentifiedAccountID is shared by all requests without a valid credential.
	unidentifiedAccountID = math.MaxUint64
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

func describeRequest(method string, request any) overload.Request {
	described := overload.Request{PermitCount: 1, IsRefusable: refusableMethods[method], Rank: 1}
	if listing, isListing := request.(interface{ GetScope() *metadatapb.ListScope }); isListing && listing.GetScope() != nil {
		described.PermitCount += min(len(listing.GetScope().GetShards()), replication.MaxShardCount) / shardsPerPermit
		described.Rank = float64(listing.GetScope().GetAdmissionRank()) / math.MaxUint32
	}
	return described
}

// newGateInterceptor passes the customers' metadata requests through a gate, in one queue per account.
// Raft, heartbeats, repair and administration never wait there.
func newGateInterceptor(
	permitCount int, identifyAccount func(context.Context) (ids.AccountID, bool),
) grpc.UnaryServerInterceptor {
	gate := overload.NewGate(overload.Limits{PermitCount: permitCount, Timeout: admissionTimeout})
	prefix := "/" + metadatapb.Metadata_ServiceDesc.ServiceName + "/"
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if !strings.HasPrefix(info.FullMethod, prefix) {
			return handler(replication.MarkBackgroundWork(ctx), request)
		}
		accountID := uint64(unidentifiedAccountID)
		if account, isValid := identifyAccount(ctx); isValid {
			accountID = uint64(account)
		}
		gateContext := fairshare.WithAdmittedAccount(ctx, accountID)
		release, err := gate.AdmitRequest(gateContext, describeRequest(info.FullMethod, request))
		if errors.Is(err, overload.ErrRefused) {
			return nil, fmt.Errorf("%w: %w", err, router.ErrOverloaded)
		}
		if err != nil {
			return nil, err
		}
		defer release()
		return handler(ctx, request)
	}
}
