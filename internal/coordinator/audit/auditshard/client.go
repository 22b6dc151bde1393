package auditshard

import (
	"context"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// Client calls the Server on each shard's leader. It implements audit.Shards.
type Client struct {
	Router *router.Router
}

func callShard[Request interface{ GetShard() uint32 }, Response any](
	ctx context.Context, client Client, request Request,
	method func(auditpb.AuditShardClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (Response, error) {
	return router.CallMethod(ctx, client.Router, ids.ShardID(request.GetShard()).Group(), auditpb.NewAuditShardClient,
		method, request)
}

// DrawStripes calls Server.DrawStripes.
func (client Client) DrawStripes(
	ctx context.Context, request *auditpb.DrawStripesRequest,
) (*auditpb.DrawStripesResponse, error) {
	return callShard(ctx, client, request, auditpb.AuditShardClient.DrawStripes)
}

// GetSampleParts calls Server.GetSampleParts.
func (client Client) GetSampleParts(
	ctx context.Context, request *auditpb.GetSamplePartsRequest,
) (*auditpb.GetSamplePartsResponse, error) {
	return callShard(ctx, client, request, auditpb.AuditShardClient.GetSampleParts)
}

// CheckPieces calls Server.CheckPieces.
func (client Client) CheckPieces(
	ctx context.Context, request *auditpb.CheckPiecesRequest,
) (*auditpb.CheckPiecesResponse, error) {
	return callShard(ctx, client, request, auditpb.AuditShardClient.CheckPieces)
}

// MarkPieces calls Server.MarkPieces.
func (client Client) MarkPieces(
	ctx context.Context, request *auditpb.MarkPiecesRequest,
) (*auditpb.MarkPiecesResponse, error) {
	return callShard(ctx, client, request, auditpb.AuditShardClient.MarkPieces)
}

// FindMissingPieces calls Server.ComparePieces.
func (client Client) FindMissingPieces(
	ctx context.Context, alias ids.NodeAlias, filter *nodepb.FindMissingPiecesRequest,
) (*nodepb.FindMissingPiecesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, comparisonCallTimeout)
	defer cancel()
	request := &auditpb.ComparePiecesRequest{Alias: uint32(alias), Filter: filter}
	return router.CallMethod(ctx, client.Router, ids.ShardID(filter.Shard).Group(), auditpb.NewAuditShardClient,
		auditpb.AuditShardClient.ComparePieces, request)
}

// FetchUsage returns the piece counts of each shard's last scan.
func (client Client) FetchUsage(ctx context.Context) ([]*repairpb.NodeUsage, error) {
	reports, err := checker.FetchReports(ctx, client.Router, &repairpb.GetShardReportRequest{IncludeNodes: true})
	usage := make([]*repairpb.NodeUsage, len(reports))
	for shard, report := range reports {
		usage[shard] = report.GetNodes()
		if report != nil && usage[shard] == nil {
			usage[shard] = &repairpb.NodeUsage{}
		}
	}
	return usage, err
}
