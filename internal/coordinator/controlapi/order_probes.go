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
		minRemaining := timeout / 2 // A follower probes only if the leader's probes have failed.
		if server.replica.group.CheckLeader() == nil {
			minRemaining = timeout * 2 / 3
		}
		if server.forwarder.lease.getRemaining() < minRemaining && server.replica.checkFollowsLeader() == nil {
			probeContext, cancel := context.WithTimeout(ctx, getProbeTimeout(view.Settings))
			server.probeWithOrders(probeContext)
			cancel()
		}
	}
}

func getProbeTimeout(values settings.Values) time.Duration {
	return settings.NodeOfflineTimeout.Get(values) / 3
}

func (server *Server) probeWithOrders(ctx context.Context) {
	view, _ := server.replica.state.GetView()
	var nodes []*fleet.Node
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsReachable() {
			nodes = append(nodes, node)
		}
	}
	pool := piecerpc.NewPool(piecerpc.PoolConfig{MaxConnections: orderProbeCount})
	defer pool.Close()
	sentAt := time.Now()
	var probes sync.WaitGroup
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), orderProbeCount)] {
		probes.Go(func() {
			if server.acceptsOrder(ctx, pool, nodes[index]) {
				server.recordAcceptedOrder(nodes[index].Alias, sentAt)
			}
		})
	}
	probes.Wait()
}

func (server *Server) recordAcceptedOrder(alias ids.NodeAlias, sentAt time.Time) {
	term := server.liveness.term.Load()
	if term == nil {
		server.forwarder.enqueueAcceptedOrder(alias)
		return
	}
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		tracker.RecordAcceptedOrder(alias, sentAt.Sub(term.startedAt), now)
	})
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
