package inspect

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/verify"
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

// maxUnroutedDivisor bounds the part of the running nodes that may be unreachable by their own fault.
const maxUnroutedDivisor = 10

// checkRouteToMostNodes returns an error if this host cannot connect to over a tenth of the nodes that send heartbeats.
func (cluster cluster) checkRouteToMostNodes(ctx context.Context) error {
	view, _ := cluster.fleet.GetView()
	var nodes []*fleet.Node
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsRetrievable() {
			nodes = append(nodes, node)
		}
	}
	config, stop := cluster.startVerifier(ctx, verify.DefaultNodeTimeout)
	defer stop()
	return checkRoutes(ctx, nodes, routeProbes{
		listUnconnected: func(nodes []*fleet.Node) []*fleet.Node { return listUnconnectedNodes(ctx, config, nodes) },
		fetchMembers: func() ([]admin.Member, error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			snapshot, err := admin.New(cluster.coordinators).GetFleet(ctx)
			if err != nil {
				return nil, err
			}
			return snapshot.Members, nil
		},
	})
}

// heartbeatWait exceeds the longest heartbeat interval, and the forwarding of a heartbeat.
const heartbeatWait = 8 * time.Second

type routeProbes struct {
	listUnconnected func([]*fleet.Node) []*fleet.Node
	fetchMembers    func() ([]admin.Member, error)
}

// checkRoutes counts the nodes that fail a dial both before and after a heartbeat, so a node that has just stopped or started does not.
func checkRoutes(ctx context.Context, nodes []*fleet.Node, probes routeProbes) error {
	maxCount := len(nodes) / maxUnroutedDivisor
	unconnected := probes.listUnconnected(nodes)
	if len(unconnected) <= maxCount {
		return nil
	}
	failedAt := time.Now()
	if err := poll.SleepFor(ctx, heartbeatWait); err != nil {
		return err
	}
	maxAge := time.Since(failedAt) - time.Second
	members, err := probes.fetchMembers()
	if err != nil {
		return err
	}
	isRunning := map[ids.NodeAlias]bool{}
	for _, member := range members {
		isRunning[member.Alias] = member.Heartbeat != nil && member.Heartbeat.AgeSeconds < maxAge.Seconds()
	}
	unconnected = probes.listUnconnected(slices.DeleteFunc(unconnected, func(node *fleet.Node) bool { return !isRunning[node.Alias] }))
	if len(unconnected) <= maxCount {
		return nil
	}
	return fmt.Errorf("this host cannot connect to %d of %d running nodes, such as %s at %s, so it would mark intact pieces: "+
		"use a host with a route to them, or suspend them if they refuse every host", len(unconnected), len(nodes), unconnected[0].ID, unconnected[0].Address)
}

func listUnconnectedNodes(ctx context.Context, config verify.Config, nodes []*fleet.Node) (unconnected []*fleet.Node) {
	var mutex sync.Mutex
	var dials errgroup.Group
	dials.SetLimit(min(concurrentProbeCount, config.GetMaxConcurrentNodes()))
	for _, node := range nodes {
		dials.Go(func() error {
			if config.Pool.Connect(ctx, piecerpc.Node{ID: node.ID, Address: node.Address}) != nil {
				mutex.Lock()
				defer mutex.Unlock()
				unconnected = append(unconnected, node)
			}
			return nil
		})
	}
	_ = dials.Wait() // No dial returns an error.
	return unconnected
}
