package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/router"
)

// topologyInterval is the resolution with which a status call notices a loss of quorum.
const topologyInterval = 250 * time.Millisecond

func countReachable(coordinators []router.Coordinator) (reachableCount int) {
	for _, coordinator := range coordinators {
		if coordinator.State != router.StateUnreachable {
			reachableCount++
		}
	}
	return reachableCount
}

// hasQuorum also holds for a minority of the members that leads every group, as it does after a recovery override.
func hasQuorum(topology router.Topology) bool {
	return 2*countReachable(topology.Coordinators) > len(topology.Coordinators) ||
		!slices.Contains(topology.Leaders, "")
}

// watchTopology polls the coordinators until done is closed, or until they have had no
// quorum for quorumTimeout. It returns the last topology, which is therefore never older
// than the other parts of a status.
func (client *Client) watchTopology(
	ctx context.Context, done <-chan struct{}, quorumTimeout time.Duration,
) (router.Topology, error) {
	lastQuorumAt := time.Now()
	var topology router.Topology
	for {
		polled, err := client.router.GetTopology(ctx)
		// A poll that ctx interrupts finds every coordinator unreachable.
		if ctx.Err() != nil && topology.Coordinators != nil {
			return topology, nil
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return router.Topology{}, err
		}
		topology = polled
		if hasQuorum(topology) {
			lastQuorumAt = time.Now()
		} else if time.Since(lastQuorumAt) >= quorumTimeout {
			return topology, nil
		}
		select {
		case <-done:
			return topology, nil
		case <-time.After(topologyInterval):
		}
	}
}
