package objectapi

import (
	"context"
	"math/bits"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxRingNodes keeps a response near 2 MB.
const maxRingNodes = 1 << 15

// ringService implements metadatapb.UploadRingServer.
type ringService struct {
	metadatapb.UnimplementedUploadRingServer
	server *Server
}

func (service *ringService) ListRingNodes(
	_ context.Context, request *metadatapb.ListRingNodesRequest,
) (*metadatapb.ListRingNodesResponse, error) {
	nodes := service.server.selectors.listRing(request.GetSubsetSeed(), service.server.getControlTime())
	if limit := request.GetConnectionLimit(); limit != 0 {
		nodes = orderForConnections(nodes, service.server.getView().Nodes, limit)
	}
	response := &metadatapb.ListRingNodesResponse{HasTooFewOnlineNodes: service.server.selectors.Get().hasTooFewOnlineNodes}
	for _, node := range nodes[:min(len(nodes), int(min(request.GetCount(), maxRingNodes)))] {
		response.Nodes = append(response.Nodes, newNodeAddress(node))
	}
	return response, nil
}

// orderForConnections returns the prefix of ring that uploads use until the caller's next request, and then all
// other retrievable nodes, the largest first. A download needs a handshake for each holder that it lacks below 29,
// and old nodes hold far more pieces than the mean, also when they are full (journal/gateway-connections.md).
func orderForConnections(ring []*fleet.Node, nodes *fleet.Table, connectionLimit uint32) []*fleet.Node {
	rotatedCount := 2 * len(ring) / subsetStepCount
	uploadCount := min(getSubsetSize(connectionLimit, len(ring))+rotatedCount, len(ring))
	ordered := slices.Clone(ring)
	for node := range nodes.AllNodes() {
		if node.Facts.IsRetrievable() && !node.Facts.IsSelectable() {
			ordered = append(ordered, node)
		}
	}
	// Within a factor of two the order of the ring stays, so that gateways spread their reads over equal nodes.
	getSizeClass := func(node *fleet.Node) int { return bits.Len64(uint64(node.Space.UsedBytes)) }
	slices.SortStableFunc(ordered[uploadCount:], func(left, right *fleet.Node) int {
		return getSizeClass(right) - getSizeClass(left)
	})
	return ordered
}

// hasTooFewOnlineNodes is false for a fleet that is too small to have stored a segment.
func hasTooFewOnlineNodes(nodes *fleet.Table) bool {
	var nodeCount, onlineCount int
	for node := range nodes.AllNodes() {
		nodeCount++
		if !node.Facts.HasAny(fleet.Offline) && !node.Facts.IsFinal() {
			onlineCount++
		}
	}
	return nodeCount >= ids.RequiredPieces && onlineCount < ids.RequiredPieces
}
