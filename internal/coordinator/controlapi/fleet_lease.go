package controlapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/bootclock"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
)

var errFleetLeaseExpired = fmt.Errorf("requests are refused, because too few nodes have been in contact "+
	"recently and a restored cluster may have replaced this one: %w", rpcerror.ErrUnavailable)

// termLease is the leader's fleet lease, in the time of its liveness.Tracker. A change of the fleet does not shorten it.
type termLease struct {
	// confirmedAt is the last time at which a quorum followed the cluster, if isConfirmed.
	isConfirmed bool
	confirmedAt time.Duration
}

// extendBy takes a result of liveness.Tracker.GetFleetLease.
func (lease *termLease) extendBy(duration time.Duration, values settings.Values, now time.Duration) {
	if duration > lease.getRemaining(values, now) {
		lease.isConfirmed = true
		lease.confirmedAt = now + duration - fleet.GetLeaseDuration(values)
	}
}

func (lease *termLease) getRemaining(values settings.Values, now time.Duration) time.Duration {
	if !lease.isConfirmed {
		return 0
	}
	return max(lease.confirmedAt+fleet.GetLeaseDuration(values)-now, 0)
}

// fleetLease is this coordinator's copy of the termLease. It stops the answers of coordinators that a restore or an
// override has superseded without reaching them.
type fleetLease struct {
	fleet fleet.Source
	// grant is nil before the first extension.
	grant atomic.Pointer[leaseGrant]
}

type leaseGrant struct {
	// requestedAt is a time of bootclock.
	requestedAt time.Time
	duration    time.Duration
}

// getExpiry limits grant to the current duration, because a leader of release v0.4.0 may grant more.
func (lease *fleetLease) getExpiry(grant leaseGrant) time.Time {
	view, _ := lease.fleet.GetView()
	return grant.requestedAt.Add(min(grant.duration, fleet.GetLeaseDuration(view.Settings)))
}

// recordGrant must not be called concurrently.
func (lease *fleetLease) recordGrant(grant leaseGrant) {
	if previous := lease.grant.Load(); previous == nil || lease.getExpiry(grant).After(lease.getExpiry(*previous)) {
		lease.grant.Store(&grant)
	}
}

func (lease *fleetLease) getRemaining() time.Duration {
	if grant := lease.grant.Load(); grant != nil {
		return lease.getExpiry(*grant).Sub(bootclock.Now())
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

// confirmCredential is replica.confirmDenial for a customer's request. Without the lease it returns no result of check,
// because a restored cluster may have revoked or created the key, and changed anything that the request reads.
func (authorizer *Authorizer) confirmCredential(ctx context.Context, check func() error) error {
	err := authorizer.replica.confirmDenial(ctx, check)
	if errors.Is(err, controlerror.ErrAccessLocked) || errors.Is(err, rpcerror.ErrUnavailable) {
		return err
	}
	return cmp.Or(authorizer.checkReadLease(), err)
}

// checkReadLease exempts a trial restore, which has no nodes and is not the cluster of any customer.
func (authorizer *Authorizer) checkReadLease() error {
	if authorizer.replica.state.GetIncarnationRecord().GetIsTrial() {
		return nil
	}
	return authorizer.lease.checkValid()
}

// CheckFleetLease returns rpcerror.ErrUnavailable while this coordinator must not start a customer's write.
func (server *Server) CheckFleetLease() error { return server.authorizer.lease.checkValid() }
