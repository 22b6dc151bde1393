package controlapi

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
)

const offlineSampleInterval = 2 * time.Second

// sampleOfflineNodes detects a mass silence that began in stages. The liveness tracker misses
// it, because each stage goes offline before the next becomes silent.
func (server *Server) sampleOfflineNodes(ctx context.Context) {
	defer server.hasStagedOutage.Store(false)
	poll.RunAtEachTick(ctx, offlineSampleInterval, func() {
		server.hasStagedOutage.Store(server.probeOfflineNodes(ctx))
	})
}

// probeOfflineNodes reports whether over a third of the nodes are offline and accept connections.
func (server *Server) probeOfflineNodes(ctx context.Context) bool {
	view, _ := server.replica.state.GetView()
	var offlineAliases []uint32
	nodeCount := 0
	for node := range view.Nodes.AllNodes() {
		if !node.Facts.IsFinal() {
			nodeCount++
		}
		if node.Facts.MatchesState(fleet.StateOffline) {
			offlineAliases = append(offlineAliases, uint32(node.Alias))
		}
	}
	if 3*len(offlineAliases) <= nodeCount {
		return false
	}
	rand.Shuffle(len(offlineAliases), func(left, right int) {
		offlineAliases[left], offlineAliases[right] = offlineAliases[right], offlineAliases[left]
	})
	sample := offlineAliases[:min(len(offlineAliases), liveness.ProbeSampleSize)]
	ctx, cancel := context.WithTimeout(ctx, liveness.GetHeartbeatInterval(view.Settings))
	defer cancel()
	reachable := dialback.ListReachable(ctx, server.config.Dial, view, sample)

	// A node that has restarted answers the probe, and is online after its first heartbeat.
	view, _ = server.replica.state.GetView()
	reachable = slices.DeleteFunc(reachable, func(alias uint32) bool {
		return !view.Nodes.GetFacts(ids.NodeAlias(alias)).HasAny(fleet.Offline)
	})
	return 3*len(offlineAliases)*len(reachable) > nodeCount*len(sample)
}
