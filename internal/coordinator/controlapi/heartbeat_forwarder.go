package controlapi

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	forwardInterval = 100 * time.Millisecond
	// suspectInterval limits the traffic for the list of suspects, which has up to 3 bytes for each.
	suspectInterval = time.Second
	// maxBatchHeartbeats is above the heartbeats of 100,000 nodes in the timeout of
	// one forward, and encodes to about 6 MB. Further heartbeats are refused.
	maxBatchHeartbeats = 200_000
)

// heartbeatForwarder sends the heartbeats that this coordinator receives to the
// control leader in batches. The replies extend its fleet lease, so it also sends empty ones.
type heartbeatForwarder struct {
	replica *replica
	leader  *livenessLeader
	logger  *slog.Logger
	lease   *fleetLease

	mutex   sync.Mutex
	pending *controlpb.ForwardHeartbeatsRequest
	// isFailing holds from a failed forward until the next successful one.
	isFailing bool
	// duplicates has the refused instance of each node that runs twice.
	duplicates map[ids.NodeAlias]uint64
}

func newHeartbeatForwarder(
	replica *replica, leader *livenessLeader, lease *fleetLease, logger *slog.Logger,
) *heartbeatForwarder {
	return &heartbeatForwarder{
		replica: replica, leader: leader, lease: lease, logger: logger,
		pending: &controlpb.ForwardHeartbeatsRequest{}, duplicates: map[ids.NodeAlias]uint64{},
	}
}

// enqueueHeartbeat fails while heartbeats do not reach the leader, so that the node
// tries another coordinator before its timeout.
func (forwarder *heartbeatForwarder) enqueueHeartbeat(heartbeat liveness.Heartbeat) error {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	batch := forwarder.pending
	if forwarder.isFailing || len(batch.Aliases) >= maxBatchHeartbeats {
		return fmt.Errorf("this coordinator cannot forward heartbeats to the control leader: %w",
			rpcerror.ErrUnavailable)
	}
	batch.Aliases = append(batch.Aliases, uint32(heartbeat.Alias))
	batch.InstanceIds = append(batch.InstanceIds, heartbeat.InstanceID)
	batch.FreeBytes = append(batch.FreeBytes, heartbeat.FreeBytes)
	batch.UsedBytes = append(batch.UsedBytes, heartbeat.UsedBytes)
	batch.TrashBytes = append(batch.TrashBytes, heartbeat.TrashBytes)
	batch.OmitsIncarnation = append(batch.OmitsIncarnation, heartbeat.OmitsIncarnation)
	batch.KnownFleetSizes = append(batch.KnownFleetSizes, heartbeat.KnownFleetSize)
	return nil
}

func (forwarder *heartbeatForwarder) enqueueAcceptedOrder(alias ids.NodeAlias) {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	forwarder.pending.AcceptedOrderAliases = append(forwarder.pending.AcceptedOrderAliases, uint32(alias))
}

// isDuplicate reports whether the leader has identified instance as a second process.
func (forwarder *heartbeatForwarder) isDuplicate(alias ids.NodeAlias, instance uint64) bool {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	duplicate, found := forwarder.duplicates[alias]
	return found && duplicate == instance
}

// hasDuplicate reports whether the leader has identified any second process of alias.
func (forwarder *heartbeatForwarder) hasDuplicate(alias ids.NodeAlias) bool {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	_, found := forwarder.duplicates[alias]
	return found
}

func (forwarder *heartbeatForwarder) forwardBatches(ctx context.Context) {
	poll.RunNowAndAtEachTick(ctx, forwardInterval, func() {
		forwarder.mutex.Lock()
		batch, wasFailing := forwarder.pending, forwarder.isFailing
		forwarder.pending = &controlpb.ForwardHeartbeatsRequest{}
		forwarder.mutex.Unlock()
		sentAt := time.Now()
		suspects := forwarder.leader.suspects.Load()
		batch.ListsSuspects = suspects == nil || sentAt.Sub(suspects.receivedAt) >= suspectInterval
		response, err := forwarder.sendBatch(ctx, batch)
		if err != nil && !wasFailing && ctx.Err() == nil {
			forwarder.logger.Warn("heartbeats do not reach the control leader", "error", err)
		}

		forwarder.mutex.Lock()
		defer forwarder.mutex.Unlock()
		forwarder.isFailing = err != nil
		if forwarder.isFailing {
			return
		}
		forwarder.lease.recordGrant(leaseGrant{requestedAt: sentAt, duration: time.Duration(response.GetFleetLeaseNanos())})
		if batch.ListsSuspects {
			forwarder.leader.suspects.Store(&suspectList{receivedAt: time.Now(), aliases: response.SuspectAliases})
		}
		for _, alias := range batch.Aliases {
			delete(forwarder.duplicates, ids.NodeAlias(alias))
		}
		for alias, instance := range response.DuplicateInstances {
			forwarder.duplicates[ids.NodeAlias(alias)] = instance
		}
	})
}

func (forwarder *heartbeatForwarder) sendBatch(
	ctx context.Context, batch *controlpb.ForwardHeartbeatsRequest,
) (*controlpb.ForwardHeartbeatsResponse, error) {
	if response, err := forwarder.leader.recordHeartbeats(batch); err == nil {
		return response, nil
	}
	view, _ := forwarder.replica.state.GetView()
	ctx, cancel := context.WithTimeout(ctx, liveness.GetHeartbeatInterval(view.Settings))
	defer cancel()
	return callPeer(ctx, forwarder.replica.router, controlpb.ControlPeerClient.ForwardHeartbeats, batch)
}
