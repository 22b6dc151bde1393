package controlapi

import (
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const maxDamagedPieces = 1024

// parseDamageReport returns the caller and the pieces of request.
func (service *nodeService) parseDamageReport(
	ctx context.Context, request *nodepb.ReportDamagedPiecesRequest,
) (ids.NodeAlias, []ids.PieceID, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err != nil {
		return 0, nil, err
	}
	pieces, err := parsePieceIDs(request.PieceIds, service.config.Groups.GetShardCount())
	return ids.NodeAlias(node.Alias), pieces, err
}

func (service *nodeService) GetSlotDigest(
	ctx context.Context, request *nodepb.ReportDamagedPiecesRequest,
) (*nodepb.GetSlotDigestResponse, error) {
	alias, pieces, err := service.parseDamageReport(ctx, request)
	if err != nil {
		return nil, err
	}
	if service.NodeHooks.GetSlotDigest == nil {
		return service.UnimplementedNodeServiceServer.GetSlotDigest(ctx, request)
	}
	slotDigest, err := service.NodeHooks.GetSlotDigest(ctx, alias, pieces)
	return &nodepb.GetSlotDigestResponse{SlotDigest: slotDigest}, err
}

func (service *nodeService) ReportDamagedPieces(
	ctx context.Context, request *nodepb.ReportDamagedPiecesRequest,
) (*nodepb.ReportDamagedPiecesResponse, error) {
	alias, pieces, err := service.parseDamageReport(ctx, request)
	if err != nil {
		return nil, err
	}
	if service.NodeHooks.MarkPiecesLost == nil {
		return service.UnimplementedNodeServiceServer.ReportDamagedPieces(ctx, request)
	}
	return &nodepb.ReportDamagedPiecesResponse{}, service.NodeHooks.MarkPiecesLost(ctx, alias, pieces, request.SlotDigest)
}

func (service *nodeService) FindMissingPieces(
	ctx context.Context, request *nodepb.FindMissingPiecesRequest,
) (*nodepb.FindMissingPiecesResponse, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err != nil {
		return nil, err
	}
	if service.NodeHooks.FindMissingPieces == nil {
		return service.UnimplementedNodeServiceServer.FindMissingPieces(ctx, request)
	}
	if shardCount := uint32(service.config.Groups.GetShardCount()); request.Shard >= shardCount {
		return nil, fmt.Errorf("shard is %d, expected less than %d: %w",
			request.Shard, shardCount, rpcerror.ErrInvalidArgument)
	}
	return service.NodeHooks.FindMissingPieces(ctx, ids.NodeAlias(node.Alias), request)
}

// parsePieceIDs omits the IDs that no piece can have. A node reads them from damaged files, and repeats a refused report.
func parsePieceIDs(encoded []byte, shardCount int) ([]ids.PieceID, error) {
	if len(encoded)%piecelist.PieceIDSize != 0 || len(encoded) > maxDamagedPieces*piecelist.PieceIDSize {
		return nil, fmt.Errorf("piece_ids has %d bytes, expected at most %d entries of %d bytes: %w",
			len(encoded), maxDamagedPieces, piecelist.PieceIDSize, rpcerror.ErrInvalidArgument)
	}
	isInvalid := func(piece ids.PieceID) bool {
		return piece.Number >= ids.TotalPieces || int(piece.Segment.Shard()) >= shardCount
	}
	return slices.DeleteFunc(piecelist.ParsePieceIDs(encoded), isInvalid), nil
}
