package controlapi

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/addressnotice"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// maxConcurrentAddressNotices covers 20,000 nodes at a round trip of 100 ms in about 25 s.
	maxConcurrentAddressNotices = 256
	// addressNoticeLifetime exceeds the downtime of a move. Control time stops meanwhile, and a
	// node's estimate of it does not.
	addressNoticeLifetime = 365 * 24 * time.Hour
)

// runAddressNotices lets the nodes find coordinators that have all changed their addresses. No node
// follows a trial restore that way, because every recovery replaces the order key.
func (server *Server) runAddressNotices(ctx context.Context) {
	lastRoundAt := time.Now()
	poll.RunAtEachTick(ctx, evaluationInterval, func() {
		view, _ := server.replica.state.GetView()
		interval := 2 * liveness.GetHeartbeatInterval(view.Settings)
		if time.Since(lastRoundAt) < interval || server.replica.state.GetIncarnationRecord().GetAwaitsJoinToken() {
			return
		}
		if nodes := server.listNodesWithoutHeartbeat(view, interval); len(nodes) > 0 {
			server.sendAddressNotices(ctx, nodes, view.Settings)
		}
		lastRoundAt = time.Now()
	})
}

func (server *Server) listNodesWithoutHeartbeat(view fleet.View, minAge time.Duration) (nodes []*fleet.Node) {
	term := server.liveness.term.Load()
	if term == nil {
		return nil
	}
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		for node := range view.Nodes.AllNodes() {
			status := tracker.GetNodeStatus(node.Alias)
			if !node.Facts.IsFinal() && (!status.HasHeartbeat || now-status.LastContactAt >= minAge) {
				nodes = append(nodes, node)
			}
		}
	})
	return nodes
}

func (server *Server) sendAddressNotices(ctx context.Context, nodes []*fleet.Node, values settings.Values) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{
		MaxConnections: 2 * maxConcurrentAddressNotices,
		Dial:           dialback.NewDialer(settings.NodeAllowPrivateAddresses.Get(values)).DialContext,
	})
	defer pool.Close()
	notice := addressnotice.NewItem(server.config.GetCoordinatorAddresses())
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAddressNotices)
	for _, node := range nodes {
		calls.Go(func() error { return server.sendAddressNotice(ctx, pool, node, notice) })
	}
	_ = calls.Wait() // The next round repeats the notice for each node that still sends no heartbeat.
}

func (server *Server) sendAddressNotice(
	ctx context.Context, pool *piecerpc.Pool, node *fleet.Node, notice piecerpc.PutItem,
) error {
	notice.Order.Expiry = server.replica.group.GetTime().Add(addressNoticeLifetime)
	notice.Order.KeyVersion = node.KeyVersion
	server.keyring.SignOrder(node.ID, &notice.Order)
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	call := &piecerpc.Call{Node: piecerpc.Node{ID: node.ID, Address: node.Address}, Puts: []piecerpc.PutItem{notice}}
	if err := pool.Do(ctx, call); err != nil {
		return err
	}
	call.Release()
	return nil
}
