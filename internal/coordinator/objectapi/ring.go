package objectapi

import (
	"context"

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
	response := &metadatapb.ListRingNodesResponse{}
	for _, node := range nodes[:min(len(nodes), int(min(request.GetCount(), maxRingNodes)))] {
		response.Nodes = append(response.Nodes, newNodeAddress(node))
	}
	return response, nil
}
