package controlapi

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

var errFleetLeaseExpired = fmt.Errorf("writes are refused, because too few nodes have been in contact "+
	"within node.offline_timeout and a restored cluster may have replaced this one: %w", rpcerror.ErrUnavailable)

// fleetLease is this coordinator's copy of the result of liveness.Tracker.GetFleetLease. It stops the
// writes of coordinators that a restore or an override has superseded without reaching them.
type fleetLease struct {
	fleet fleet.Source
	// expiresAt is nil before the first extension.
	expiresAt atomic.Pointer[time.Time]
}

// extendUntil must not be called concurrently.
func (lease *fleetLease) extendUntil(expiresAt time.Time) {
	if previous := lease.expiresAt.Load(); previous == nil || expiresAt.After(*previous) {
		lease.expiresAt.Store(&expiresAt)
	}
}

func (lease *fleetLease) getRemaining() time.Duration {
	if expiresAt := lease.expiresAt.Load(); expiresAt != nil {
		return time.Until(*expiresAt)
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
