package controlapi

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/bootclock"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// minOrderProbeCount nodes include the lease quorum of a small fleet if those of a typical upload do.
	minOrderProbeCount = 2 * ids.TotalPieces
	// maxConcurrentOrderProbes covers half of 50,000 nodes in 5 s, at 400 ms for a connection and a call.
	maxConcurrentOrderProbes = 2048
	probeOrderLifetime       = time.Hour
	// More concurrent handshakes would delay the replication of a small coordinator.
	probeDialsPerProcessor = 32
	maxProbeDials          = 256
)

// runOrderProbes keeps the fleet lease while the nodes send no heartbeats but could store uploads. A node
// that has moved to a restored cluster refuses the probe, because every recovery replaces the order key.
func (server *Server) runOrderProbes(ctx context.Context) {
	for {
		view, _ := server.replica.state.GetView()
		timeout := fleet.GetLeaseDuration(view.Settings)
		if poll.SleepFor(ctx, min(timeout, maxStaleness)/10) != nil {
			return
		}
		if server.isLeaseLow(view.Settings) && server.replica.checkFollowsLeader() == nil {
			probeContext, cancel := context.WithTimeout(ctx, getProbeTimeout(view.Settings))
			server.probeWithOrders(probeContext)
			cancel()
		}
	}
}

func (server *Server) isLeaseLow(values settings.Values) bool {
	timeout := fleet.GetLeaseDuration(values)
	minRemaining := timeout / 2 // A follower probes only if the leader's probes have failed.
	if server.replica.group.CheckLeader() == nil {
		minRemaining = timeout * 2 / 3
	}
	return server.forwarder.lease.getRemaining() < minRemaining
}

func getProbeTimeout(values settings.Values) time.Duration {
	return fleet.GetLeaseDuration(values) / 3
}

// listProbeCandidates returns the reachable nodes of leaseFleet. The only coordinator of a cluster may be a disk image from
// before that cluster grew, which has kept the order key. So it probes only the nodes whose heartbeats it has accepted.
func (server *Server) listProbeCandidates(view fleet.View, leaseFleet fleet.LeaseFleet) (nodes []*fleet.Node) {
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsReachable() && leaseFleet.HasNode(node) {
			nodes = append(nodes, node)
		}
	}
	if getAddresses := server.config.GetCoordinatorAddresses; getAddresses == nil || len(getAddresses()) != 1 {
		return nodes
	}
	term := server.liveness.term.Load()
	if term == nil {
		return nil
	}
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		minContactAt := now - fleet.GetLeaseDuration(view.Settings)
		nodes = slices.DeleteFunc(nodes, func(node *fleet.Node) bool {
			status := tracker.GetNodeStatus(node.Alias)
			return !status.HasHeartbeat || status.LastContactAt < minContactAt
		})
	})
	return nodes
}

// getOrderProbeCount returns a sample size that includes the lease quorum if half of the sample accepts its order.
func getOrderProbeCount(leaseFleet fleet.LeaseFleet) int {
	return max(minOrderProbeCount, 2*fleet.GetLeaseQuorum(leaseFleet.NodeCount))
}

func (server *Server) probeWithOrders(ctx context.Context) {
	view, _ := server.replica.state.GetView()
	leaseFleet, _ := server.replica.state.GetLeaseFleet(view.Nodes)
	nodes := server.listProbeCandidates(view, leaseFleet)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{
		MaxConnections:     2 * maxConcurrentOrderProbes,
		MaxConcurrentDials: min(maxProbeDials, probeDialsPerProcessor*runtime.GOMAXPROCS(0)),
	})
	defer pool.Close()
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentOrderProbes)
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), getOrderProbeCount(leaseFleet))] {
		if ctx.Err() != nil || !server.isLeaseLow(view.Settings) {
			break
		}
		probes.Go(func() error {
			sentAt := bootclock.Now()
			if server.acceptsOrder(ctx, pool, nodes[index]) {
				server.recordAcceptedOrder(nodes[index].Alias, sentAt)
			}
			return nil
		})
	}
	_ = probes.Wait() // No probe returns an error.
}

func (server *Server) recordAcceptedOrder(alias ids.NodeAlias, sentAt time.Time) {
	term := server.liveness.term.Load()
	if term == nil {
		server.forwarder.enqueueAcceptedOrder(alias, sentAt)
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
		Piece:      incarnation.NewProbePiece(server.replica.state.GetAnnouncedIncarnation()),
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
