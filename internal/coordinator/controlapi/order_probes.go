package controlapi

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// orderProbeCount nodes include enough for the fleet lease if those of a typical upload do.
	orderProbeCount    = 2 * ids.TotalPieces
	probeOrderLifetime = time.Hour
)

// runOrderProbes keeps the fleet lease while the nodes send no heartbeats but could store uploads. A node
// that has moved to a restored cluster refuses the probe, because every recovery replaces the order key.
func (server *Server) runOrderProbes(ctx context.Context) {
	for {
		view, _ := server.replica.state.GetView()
		timeout := settings.NodeOfflineTimeout.Get(view.Settings)
		if poll.SleepFor(ctx, min(timeout, maxStaleness)/10) != nil {
			return
		}
		term := server.liveness.term.Load()
		if term == nil {
			continue
		}
		var remaining time.Duration
		term.withTracker(func(_ *liveness.Tracker, now time.Duration) { remaining = term.leaseExpiresAt - now })
		if remaining < timeout*2/3 {
			probeContext, cancel := context.WithTimeout(ctx, timeout/3)
			server.probeWithOrders(probeContext, term)
			cancel()
		}
	}
}

func (server *Server) probeWithOrders(ctx context.Context, term *livenessTerm) {
	view, _ := server.replica.state.GetView()
	var nodes []*fleet.Node
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsReachable() {
			nodes = append(nodes, node)
		}
	}
	pool := piecerpc.NewPool(piecerpc.PoolConfig{MaxConnections: orderProbeCount})
	defer pool.Close()
	sentAt := time.Since(term.startedAt)
	var probes sync.WaitGroup
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), orderProbeCount)] {
		probes.Go(func() {
			if server.acceptsOrder(ctx, pool, nodes[index]) {
				term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
					tracker.RecordAcceptedOrder(nodes[index].Alias, sentAt, now)
				})
			}
		})
	}
	probes.Wait()
}

// acceptsOrder asks node for a piece that does not exist. A node looks it up only after it has verified the order.
func (server *Server) acceptsOrder(ctx context.Context, pool *piecerpc.Pool, node *fleet.Node) bool {
	request := order.Order{
		Action:     order.ActionGet,
		Expiry:     server.replica.group.GetTime().Add(probeOrderLifetime),
		KeyVersion: node.KeyVersion,
	}
	server.keyring.SignOrder(node.ID, &request)
	call := &piecerpc.Call{
		Node: piecerpc.Node{ID: node.ID, Address: node.Address},
		Gets: []piecerpc.GetItem{{Order: request}},
	}
	if pool.Do(ctx, call) != nil {
		return false
	}
	defer call.Release()
	return call.GetResults[0].Status == piecerpc.StatusNotFound
}
