package objectapi

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// ResolveNodes implements metadatapb.MetadataServer.
func (server *Server) ResolveNodes(
	ctx context.Context, request *metadatapb.ResolveNodesRequest,
) (*metadatapb.ResolveNodesResponse, error) {
	if _, err := server.config.Authorizer.Authenticate(ctx); err != nil {
		return nil, err
	}
	if count := len(request.GetAliases()); count > objectlimit.MaxResolveAliases {
		return nil, newArgumentError("request has %d aliases, expected at most %d",
			count, objectlimit.MaxResolveAliases)
	}
	nodes := server.getView().Nodes
	response := &metadatapb.ResolveNodesResponse{}
	for _, alias := range request.GetAliases() {
		node := nodes.GetNode(ids.NodeAlias(alias))
		if node == nil {
			return nil, fmt.Errorf("node alias %d is unknown at fleet epoch %d: %w",
				alias, nodes.GetEpoch(), rpcerror.ErrUnavailable)
		}
		response.Nodes = append(response.Nodes, newNodeAddress(node))
	}
	return response, nil
}

func newNodeAddress(node *fleet.Node) *metadatapb.NodeAddress {
	return &metadatapb.NodeAddress{
		Alias:          uint32(node.Alias),
		NodeId:         node.ID[:],
		Address:        node.Address,
		AddressVersion: node.AddressVersion,
		Region:         uint32(node.Region),
	}
}

const (
	// reportedPiecesPerSecond limits one account at one coordinator. One report per
	// faulty node suffices to have it challenged.
	reportedPiecesPerSecond = 20
	// reportLimiterCount bounds memory; accounts share a limiter modulo this count.
	reportLimiterCount = 4096
)

type reportLimiter [reportLimiterCount]*rate.Limiter

func newReportLimiter() *reportLimiter {
	var limiters reportLimiter
	for index := range limiters {
		limiters[index] = rate.NewLimiter(reportedPiecesPerSecond, ids.TotalPieces)
	}
	return &limiters
}

// ReportPieces implements metadatapb.MetadataServer. It ignores a piece whose slot
// does not name the reported node.
func (server *Server) ReportPieces(
	ctx context.Context, request *metadatapb.ReportPiecesRequest,
) (*metadatapb.ReportPiecesResponse, error) {
	scope, id, err := server.authorizeSegment(ctx, request)
	if err != nil {
		return nil, err
	}
	numbers := request.GetPieceNumbers()
	aliases := request.GetAliases()
	if len(numbers) != len(aliases) {
		return nil, newArgumentError("report has %d piece numbers and %d aliases, expected equal counts",
			len(numbers), len(aliases))
	}
	if err := validatePieceNumbers(numbers); err != nil {
		return nil, err
	}
	if !server.reportLimits[scope.account%reportLimiterCount].AllowN(time.Now(), len(numbers)) {
		return nil, fmt.Errorf("an account may report %d pieces a second: %w",
			reportedPiecesPerSecond, rpcerror.ErrResourceExhausted)
	}
	view, err := readBucketSegment(ctx, scope, id, metadata.ReadSegmentView)
	if err != nil {
		return nil, err
	}
	geometry := merkle.Geometry{PieceLength: int(view.GetPieceSize()), ShareSize: int(view.GetShareSize())}
	stripes := merkle.StripeRange{First: int(request.GetFirstStripe()), Count: int(request.GetStripeCount())}
	if stripes.Count == 0 {
		stripes = merkle.StripeRange{Count: geometry.GetStripeCount()}
	}
	if err := geometry.ValidateRange(stripes); err != nil {
		return nil, newArgumentError("report of segment %s: %v", id, err)
	}
	for index, number := range numbers {
		piece := ids.PieceID{Segment: id, Number: ids.PieceNumber(number)}
		slot := view.GetSlot(piece.Number)
		if !slot.IsEmpty() && slot.Alias == ids.NodeAlias(aliases[index]) && server.config.ReportSuspect != nil {
			server.config.ReportSuspect(slot.Alias, piece, stripes)
		}
	}
	return &metadatapb.ReportPiecesResponse{}, nil
}
