package objectapi

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// GetRejectedSegment implements metadatapb.MetadataServer. A stored rejection is final for its ticket, so the
// response also proves that a commit with another ticket is the only one to take effect.
func (server *Server) GetRejectedSegment(
	ctx context.Context, request *metadatapb.GetRejectedSegmentRequest,
) (*metadatapb.GetSegmentResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	verified, err := server.verifySegment(ctx, request.GetSegment(), scope)
	if err != nil {
		return nil, err
	}
	issued := verified.ticket
	result, err := readGroup(ctx, scope.group, func(store kv.Reader) (*shardpb.Result, error) {
		return metadata.ReadStoredResult(store, issued.ID, issued.Deadline)
	})
	if err != nil {
		return nil, err
	}
	if result.GetRejection() != shardpb.Rejection_REJECTION_TOO_FEW_PIECES {
		return nil, fmt.Errorf("the shard has not rejected segment %s for too few pieces: %w",
			issued.ID, objecterror.ErrSegmentNotFound)
	}
	encoded, err := verified.record.Encode()
	if err != nil {
		return nil, err
	}
	view, err := record.NewView(issued.ID, encoded)
	if err != nil {
		return nil, err
	}
	described, err := server.describeSegment(ctx, view)
	return &metadatapb.GetSegmentResponse{Segment: described}, err
}
