package controlapi

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// maxConcurrentReachabilityDials covers a region of 3,000 nodes that drop every packet
// within twice the default node.offline_timeout.
const maxConcurrentReachabilityDials = 512

// reachabilityChecker dials the recorded address of nodes that send heartbeats but answer
// no audit. A node that nobody can connect to, for example after its public address has
// changed, counts as offline. It then has an offline node's time to return.
type reachabilityChecker struct {
	addresses *addressVerifier
	queue     chan *controlpb.NodeRecord

	// mutex guards dials, which is keyed by alias.
	mutex sync.Mutex
	dials map[uint32]reachabilityDial
}

type reachabilityDial struct {
	isQueued       bool
	addressVersion uint32
	endedAt        time.Time
	err            error
}

func newReachabilityChecker(addresses *addressVerifier) *reachabilityChecker {
	return &reachabilityChecker{
		addresses: addresses,
		queue:     make(chan *controlpb.NodeRecord, changeQueueLength),
		dials:     map[uint32]reachabilityDial{},
	}
}

// checkNode returns why the last recent dial of node failed, or nil. It schedules at most
// one dial per heartbeat interval, and does not wait for it. Without a recent dial, a node that is
// recorded as unreachable stays so, since another coordinator may have found that.
func (checker *reachabilityChecker) checkNode(node *controlpb.NodeRecord) error {
	values := checker.addresses.getSettings()
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	dial := checker.dials[node.Alias]
	if !dial.isQueued && time.Since(dial.endedAt) >= liveness.GetHeartbeatInterval(values)/2 {
		select {
		case checker.queue <- node:
			dial.isQueued = true
			checker.dials[node.Alias] = dial
		default: // The next heartbeat queues it.
		}
	}
	maxAge := 2*settings.NodeOfflineTimeout.Get(values) + dialBackTimeout
	isRecent := dial.addressVersion == node.AddressVersion && time.Since(dial.endedAt) <= maxAge
	if !isRecent && node.GetProfile().GetUnreachable() {
		return errVerificationPending
	}
	if !isRecent || dial.err == nil {
		return nil
	}
	return fmt.Errorf("the node counts as offline, because the cluster cannot connect to it at %s; "+
		"check its public address, firewall and port forwarding: %w", node.Address, dial.err)
}

// dialNodes serves the queue until ctx ends.
func (checker *reachabilityChecker) dialNodes(ctx context.Context) {
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentReachabilityDials)
	for {
		select {
		case node := <-checker.queue:
			dials.Go(func() error {
				checker.dialNode(ctx, node)
				return nil
			})
		case <-ctx.Done():
			_ = dials.Wait() // No dial returns an error.
			return
		}
	}
}

func (checker *reachabilityChecker) dialNode(ctx context.Context, node *controlpb.NodeRecord) {
	_, err := checker.addresses.dialNode(ctx, ids.NodeID(node.Id), node.Address)
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	checker.dials[node.Alias] = reachabilityDial{addressVersion: node.AddressVersion, endedAt: time.Now(), err: err}
}
