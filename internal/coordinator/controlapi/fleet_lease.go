package controlapi

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
)

var errFleetLeaseExpired = fmt.Errorf("writes are refused, because too few nodes have been in contact "+
	"within node.offline_timeout and a restored cluster may have replaced this one: %w", rpcerror.ErrUnavailable)

// fleetLease is this coordinator's copy of the result of liveness.Tracker.GetFleetLease. It stops the
// writes of coordinators that a restore or an override has superseded without reaching them.
type fleetLease struct {
	fleet fleet.Source
	// grant is nil before the first extension.
	grant atomic.Pointer[leaseGrant]
}

type leaseGrant struct {
	requestedAt time.Time
	duration    time.Duration
}

// getExpiry limits grant to the current node.offline_timeout, because an unlock waits only for that long.
func (lease *fleetLease) getExpiry(grant leaseGrant) time.Time {
	view, _ := lease.fleet.GetView()
	return grant.requestedAt.Add(min(grant.duration, settings.NodeOfflineTimeout.Get(view.Settings)))
}

// recordGrant must not be called concurrently.
func (lease *fleetLease) recordGrant(grant leaseGrant) {
	if previous := lease.grant.Load(); previous == nil || lease.getExpiry(grant).After(lease.getExpiry(*previous)) {
		lease.grant.Store(&grant)
	}
}

func (lease *fleetLease) getRemaining() time.Duration {
	if grant := lease.grant.Load(); grant != nil {
		return time.Until(lease.getExpiry(*grant))
	}
	return 0
}

func (lease *fleetLease) checkValid() error {
	if lease.getRemaining() > 0 {
		return nil
	}
	if view, _ := lease.fleet.GetView(); view.Nodes.GetAliasLimit() == 0 {
		return nil // No node has joined yet.
	}
	return errFleetLeaseExpired
}

// CheckFleetLease returns rpcerror.ErrUnavailable while this coordinator must not start a customer's write.
func (server *Server) CheckFleetLease() error { return server.authorizer.lease.checkValid() }
