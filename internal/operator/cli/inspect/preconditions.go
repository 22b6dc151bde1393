package inspect

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// checkRouteToNodes returns an error if nodes are online, but none of the first concurrentProbeCount accepts a
// connection. Their timeouts are then no evidence about their pieces.
func (cluster cluster) checkRouteToNodes(ctx context.Context) error {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{MaxConcurrentDials: concurrentProbeCount})
	defer pool.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeErrors := make(chan error, concurrentProbeCount)
	probeCount := 0
	view, _ := cluster.fleet.GetView()
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsReachable() && !node.Facts.IsFinal() && probeCount < concurrentProbeCount {
			probeCount++
			go func() { probeErrors <- pool.Connect(ctx, piecerpc.Node{ID: node.ID, Address: node.Address}) }()
		}
	}
	var err error
	for range probeCount {
		if err = <-probeErrors; err == nil {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("this host reaches none of %d nodes that are not offline; "+
			"use a host with a route to them, or repeat once they are offline: %w", probeCount, err)
	}
	return nil
}
