package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// warmDialsPerSecond takes about a third of a core, and 27 s for 13,500 nodes.
	warmDialsPerSecond = 500
	// warmInterval is the time in which the coordinators rotate the upload ring by one step.
	warmInterval = time.Minute
)

// GetConnectionCount returns the number of connections to storage nodes.
func (client *Client) GetConnectionCount() int { return client.shared.pool.GetConnectionCount() }

// KeepConnectionsWarm opens the node connections that transfers will need, at a bounded
// rate, and keeps them open until ctx ends. Until it has first dialed them all, uploads use
// only the nodes dialed so far; it then calls onWarm once, as it does if the coordinators
// do not answer. It needs a gateway's Options.Certificate, and must return before Close.
func (client *Client) KeepConnectionsWarm(ctx context.Context, onWarm func()) {
	shared := client.shared
	shared.warmCount.Store(1)
	finishWarmUp := sync.OnceFunc(func() {
		shared.warmCount.Store(0)
		onWarm()
	})
	poll.RunNowAndAtEachTick(ctx, warmInterval, func() {
		defer finishWarmUp()
		nodes, err := client.listRingNodes(ctx)
		if err == nil {
			err = shared.pool.WarmConnections(ctx, nodes, warmDialsPerSecond, shared.recordWarmCount)
		}
		if err != nil && ctx.Err() == nil {
			shared.options.Logger.Warn("cannot open node connections in advance", "error", err)
		}
	})
}

func (client *Client) listRingNodes(ctx context.Context) ([]piecerpc.Node, error) {
	shared := client.shared
	ctx, cancel := context.WithTimeout(ctx, shared.options.MetadataTimeout)
	defer cancel()
	request := &metadatapb.ListRingNodesRequest{
		Count:           uint32(shared.pool.GetMaxRetained()),
		SubsetSeed:      shared.subsetSeed,
		ConnectionLimit: uint32(shared.pool.GetMaxConnections()),
	}
	response, err := router.CallAny(
		ctx,
		shared.router,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*metadatapb.ListRingNodesResponse, error) {
			return metadatapb.NewUploadRingClient(connection).ListRingNodes(ctx, request)
		},
	)
	if err != nil {
		return nil, err
	}
	return shared.engine.AddNodes(response.GetNodes())
}

func (shared *sharedState) recordWarmCount(nodeCount int) {
	if shared.warmCount.Load() > 0 {
		shared.warmCount.Store(uint32(nodeCount))
	}
}

// getUploadNodeLimit returns the number of nodes of the upload ring that uploads may use.
func (shared *sharedState) getUploadNodeLimit() uint32 {
	if warmCount := shared.warmCount.Load(); warmCount > 0 {
		return warmCount
	}
	return uint32(shared.pool.GetMaxConnections())
}
