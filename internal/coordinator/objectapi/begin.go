package objectapi

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// newTicket returns a ticket with a new ID and the time until its deadline, which
// grows linearly from upload.commit_timeout to four times that at the largest segment.
func (server *Server) newTicket(kind ticketKind, maxSize uint32, scope scope) (ticket, time.Duration) {
	timeout := min(settings.UploadCommitTimeout.Get(server.getView().Settings), settings.MaxUploadCommitTimeout)
	timeout += time.Duration(3 * float64(timeout) * float64(min(maxSize, ids.MaxSegmentSize)) / ids.MaxSegmentSize)
	now := scope.group.GetTime()
	return ticket{
		Kind:       kind,
		ID:         ids.NewSegmentID(scope.shard, now),
		Deadline:   now.Add(timeout),
		MaxSize:    maxSize,
		Generation: server.config.MasterKeys.GetUsage().Active,
	}, timeout
}

// BeginMutation implements metadatapb.MetadataServer.
func (server *Server) BeginMutation(
	ctx context.Context, request *metadatapb.BeginMutationRequest,
) (*metadatapb.BeginMutationResponse, error) {
	access := controlapi.AccessWrite
	if request.GetChecksQuota() {
		access = controlapi.AccessUpload
	}
	scope, err := server.authorizeKeys(ctx, request.GetBucketId(), request.GetKeys(), access)
	if err != nil {
		return nil, err
	}
	issued, timeout := server.newTicket(mutationTicket, 0, scope)
	return &metadatapb.BeginMutationResponse{
		Ticket:         server.tickets.signTicket(issued, scope),
		TimeoutNanos:   int64(timeout),
		ApplyDeadline:  newApplyDeadline(scope),
		FeatureVersion: scope.group.GetFeatureVersion(),
	}, nil
}

// BeginSegment implements metadatapb.MetadataServer. No commit checks
// the quota, so a segment that has been uploaded can always be committed.
func (server *Server) BeginSegment(
	ctx context.Context, request *metadatapb.BeginSegmentRequest,
) (*metadatapb.BeginSegmentResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessUpload)
	if err != nil {
		return nil, err
	}
	issued, timeout := server.newTicket(segmentTicket, cmp.Or(request.GetMaxSize(), ids.MaxSegmentSize), scope)
	template, err := server.newPutTemplate(issued, scope)
	if err != nil {
		return nil, err
	}
	upload, err := server.selectUploadTargets(ctx, scope.account, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, objecterror.ErrTooFewNodes)
	}
	key := segment.NewKey()
	issued.WrappedKey = server.keyWrappers.GetValue(issued.Generation).Wrap(issued.ID, key)
	return &metadatapb.BeginSegmentResponse{
		Ticket:                 server.tickets.signTicket(issued, scope),
		SegmentId:              issued.ID[:],
		SegmentKey:             key[:],
		Orders:                 server.signPutOrders(template, allPieceNumbers[:], upload.Nodes),
		SufficientReceiptCount: uint32(upload.SufficientCount),
		TimeoutNanos:           int64(timeout),
		ApplyDeadline:          newApplyDeadline(scope),
	}, nil
}

// SelectMoreNodes implements metadatapb.MetadataServer. A false list of holders gains
// nothing, because the commit applies the placement rules to the receipts.
func (server *Server) SelectMoreNodes(
	ctx context.Context, request *metadatapb.SelectMoreNodesRequest,
) (*metadatapb.SelectMoreNodesResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	numbers := request.GetPieceNumbers()
	holders := request.GetHolderAliases()
	excluded := request.GetExcludedAliases()
	if len(holders) > ids.TotalPieces || len(excluded) > objectlimit.MaxExcludedAliases {
		return nil, newArgumentError("request has %d holders and %d excluded nodes, expected at most %d and %d",
			len(holders), len(excluded), ids.TotalPieces, objectlimit.MaxExcludedAliases)
	}
	if err := validatePieceNumbers(numbers); err != nil {
		return nil, err
	}
	issued, err := server.tickets.verifyTicket(request.GetTicket(), segmentTicket, scope)
	if err != nil {
		return nil, err
	}
	template, err := server.newPutTemplate(issued, scope)
	if err != nil {
		return nil, err
	}
	nodes := server.selectMoreTargets(ctx, scope.account, placement.Request{
		Count:        len(numbers),
		Holders:      convertAliases(holders),
		Excluded:     convertAliases(excluded),
		IsNewSegment: true,
	}, convertRegions(request.GetSuspectedRegions()))
	return &metadatapb.SelectMoreNodesResponse{Orders: server.signPutOrders(template, numbers, nodes)}, nil
}

func convertAliases(field []uint32) []ids.NodeAlias {
	aliases := make([]ids.NodeAlias, len(field))
	for index, alias := range field {
		aliases[index] = ids.NodeAlias(alias)
	}
	return aliases
}
