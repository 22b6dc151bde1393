package inspect

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// concurrentProbeCount lets a region of 3,000 silent nodes take three dial timeouts.
const concurrentProbeCount = 1024

// findAnsweringNodes returns the aliases of the nodes that have left the cluster and are offline, but accept a
// connection.
func (cluster cluster) findAnsweringNodes(ctx context.Context) (aliases []uint32, err error) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{MaxConcurrentDials: concurrentProbeCount})
	defer pool.Close()
	var mutex sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(concurrentProbeCount)
	view, _ := cluster.fleet.GetView()
	for node := range view.Nodes.AllNodes() {
		if !node.Facts.IsFinal() || node.Facts.IsReachable() {
			continue
		}
		probes.Go(func() error {
			err := pool.Connect(ctx, piecerpc.Node{ID: node.ID, Address: node.Address})
			if errors.Is(err, piecerpc.ErrLocal) {
				return fmt.Errorf("connect to node %s: %w", node.ID, err)
			}
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				aliases = append(aliases, uint32(node.Alias))
			}
			return ctx.Err()
		})
	}
	err = probes.Wait()
	return aliases, err
}
