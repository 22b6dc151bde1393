package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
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
	// rowsPerPermit keys of a deletion, or parts of a completion, cost about as much as an upload.
	rowsPerPermit = 32
	// changeBytesPerPermit of a bucket's configuration cost as much to validate, replicate and store.
	changeBytesPerPermit = 4 << 10
	// responseMemoryLimit holds 200 pages of the longest keys.
	responseMemoryLimit = 256 << 20
	// unidentifiedAccountID is shared by all requests without a valid credential.
	unidentifiedAccountID = math.MaxUint64
)

// gatedServices are those that take a customer's credential.
var gatedServices = []string{
	metadatapb.Metadata_ServiceDesc.ServiceName, controlpb.Buckets_ServiceDesc.ServiceName,
	controlpb.Accounts_ServiceDesc.ServiceName,
}

// refusableMethods of the Metadata service start a customer's operation. Its other methods continue one, so a
// refusal would waste the pieces that were already transferred. The other services refuse all but ChangeKey.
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
	switch request := request.(type) {
	case interface{ GetScope() *metadatapb.ListScope }:
		if scope := request.GetScope(); scope != nil {
			described.PermitCount += min(len(scope.GetShards()), replication.MaxShardCount) / shardsPerPermit
			described.Rank = float64(scope.GetAdmissionRank()) / math.MaxUint32
		}
	case *metadatapb.DeleteObjectsRequest:
		described.PermitCount += min(len(request.GetObjects()), objectlimit.MaxDeleteKeys) / rowsPerPermit
	case *metadatapb.CompleteUploadRequest:
		// Its part of the shard's apply budget bounds a larger one.
		described.PermitCount += min(len(request.GetParts()), objectlimit.MaxDeleteKeys) / rowsPerPermit
	case *controlpb.ConfigureBucketRequest:
		described.PermitCount += min(proto.Size(request), objectlimit.MaxBucketChangeSize) / changeBytesPerPermit
	}
	return described
}

// newGateInterceptor passes the customers' requests through a gate, in one queue per account. A request holds
// its permits until its response has memory, and that memory until the transport has sent it.
// Raft, heartbeats, repair and administration never wait there.
func newGateInterceptor(
	permitCount int, identifyAccount func(context.Context) (ids.AccountID, bool),
) grpc.UnaryServerInterceptor {
	gate := overload.NewGate(overload.Limits{PermitCount: permitCount, Timeout: admissionTimeout})
	responseMemory := overload.NewResponseMemory(responseMemoryLimit)
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		service, _, _ := strings.Cut(strings.TrimPrefix(info.FullMethod, "/"), "/")
		described := describeRequest(info.FullMethod, request)
		if service != metadatapb.Metadata_ServiceDesc.ServiceName {
			ctx = replication.MarkBackgroundWork(ctx)
			// A revocation precedes the requests with which a leaked key may overload its account.
			described.IsRefusable = info.FullMethod != controlpb.Accounts_ChangeKey_FullMethodName
		}
		if !slices.Contains(gatedServices, service) {
			return handler(ctx, request)
		}
		accountID := uint64(unidentifiedAccountID)
		if account, isValid := identifyAccount(ctx); isValid {
			accountID = uint64(account)
		}
		gateContext := fairshare.WithAdmittedAccount(ctx, accountID)
		release, err := gate.AdmitRequest(gateContext, described)
		if errors.Is(err, overload.ErrRefused) {
			return nil, fmt.Errorf("%w: %w", err, router.ErrOverloaded)
		}
		if err != nil {
			return nil, err
		}
		defer release()
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return responseMemory.ReserveResponse(gateContext, response)
	}
}
