package client

import (
	"context"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func (cluster *fakeCluster) ListRingNodes(
	ctx context.Context, request *pb.ListRingNodesRequest,
) (*pb.ListRingNodesResponse, error) {
	cluster.onListRing()
	aliases := make([]uint32, min(int(request.Count), len(cluster.nodes)))
	for index := range aliases {
		aliases[index] = uint32(index + 1)
	}
	resolved, err := cluster.ResolveNodes(ctx, &pb.ResolveNodesRequest{Aliases: aliases})
	return &pb.ListRingNodesResponse{Nodes: resolved.GetNodes()}, err
}

func TestUploadsUseTheWholeRingOnlyOnceItIsDialed(t *testing.T) {
	const maxConnections = 50
	cluster := startFakeCluster(t, ids.TotalPieces)
	cluster.options.MaxNodeConnections = maxConnections
	client := cluster.newClient(t)
	limits := make(chan uint32, 2)
	recordLimit := func() { limits <- client.shared.getUploadNodeLimit() }
	cluster.runLocked(func() { cluster.onListRing = recordLimit })

	var warmer sync.WaitGroup
	defer warmer.Wait()
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	warmer.Go(func() { client.KeepConnectionsWarm(ctx, recordLimit) })
	if coldLimit, warmLimit := <-limits, <-limits; coldLimit != 1 || warmLimit != maxConnections {
		t.Errorf("uploads may use %d nodes before the dials and %d after, expected 1 and %d",
			coldLimit, warmLimit, maxConnections)
	}
	if actual, expected := client.GetConnectionCount(), client.shared.pool.GetMaxRetained(); actual != expected {
		t.Errorf("the client has %d connections, expected %d", actual, expected)
	}
}
