package objectapi

import (
	"context"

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
	response := &metadatapb.ListRingNodesResponse{HasTooFewOnlineNodes: service.server.selectors.Get().hasTooFewOnlineNodes}
	for _, node := range nodes[:min(len(nodes), int(min(request.GetCount(), maxRingNodes)))] {
		response.Nodes = append(response.Nodes, newNodeAddress(node))
	}
	return response, nil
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
