package controlapi

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/bootclock"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	forwardInterval = 100 * time.Millisecond
	// idleTimesInterval limits the traffic for liveness.IdleTimes, which has about 6 bytes for each node.
	idleTimesInterval = time.Second
	// maxBatchHeartbeats is above the heartbeats of 100,000 nodes in the timeout of
	// one forward, and encodes to about 8 MB. Further heartbeats are refused.
	maxBatchHeartbeats = 200_000
)

// heartbeatForwarder sends the heartbeats that this coordinator receives to the
// control leader in batches. The replies extend its fleet lease, so it also sends empty ones.
type heartbeatForwarder struct {
	replica *replica
	leader  *livenessLeader
	logger  *slog.Logger
	lease   *fleetLease
	// leaderTime is from the leader's last response, which had arrived by leaderTimeReceivedAt. Only sendBatch uses them.
	leaderTime           *controlpb.TermTime
	leaderTimeReceivedAt time.Time

	mutex   sync.Mutex
	pending heartbeatBatch
	// isFailing holds from a failed forward until the next successful one.
	isFailing bool
	// duplicates has the refused instance of each node that runs twice.
	duplicates map[ids.NodeAlias]uint64
}

func newHeartbeatForwarder(
	replica *replica, leader *livenessLeader, lease *fleetLease, logger *slog.Logger,
) *heartbeatForwarder {
	return &heartbeatForwarder{
		replica: replica, leader: leader, lease: lease, logger: logger, duplicates: map[ids.NodeAlias]uint64{},
	}
}

// enqueueHeartbeat takes the result of peerauth.GetEarliestSendTime. It fails while heartbeats do not reach the leader,
// so that the node tries another coordinator before its timeout.
func (forwarder *heartbeatForwarder) enqueueHeartbeat(heartbeat liveness.Heartbeat, sentAt time.Time) error {
	view, _ := forwarder.replica.state.GetView()
	// A node below feature.Version5 does not state its idle time, so sentAt is the time of its previous heartbeat.
	contactAt := sentAt.Add(min(bootclock.Now().Sub(sentAt), liveness.GetHeartbeatInterval(view.Settings)))
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	batch := &forwarder.pending
	if forwarder.isFailing || len(batch.heartbeats) >= maxBatchHeartbeats {
		return fmt.Errorf("this coordinator cannot forward heartbeats to the control leader: %w",
			rpcerror.ErrUnavailable)
	}
	batch.heartbeats = append(batch.heartbeats, receivedHeartbeat{Heartbeat: heartbeat, sentAt: sentAt, contactAt: contactAt})
	return nil
}

func (forwarder *heartbeatForwarder) enqueueAcceptedOrder(alias ids.NodeAlias, sentAt time.Time) {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	forwarder.pending.orders = append(forwarder.pending.orders, acceptedOrder{alias: alias, sentAt: sentAt})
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
		forwarder.pending = heartbeatBatch{}
		forwarder.mutex.Unlock()
		sentAt := bootclock.Now()
		inherited := forwarder.leader.idleTimes.Load()
		listsIdleTimes := inherited == nil || sentAt.Sub(inherited.receivedAt) >= idleTimesInterval
		response, isRecorded, err := forwarder.sendBatch(ctx, batch, listsIdleTimes)
		if err == nil && !isRecorded {
			response, _, err = forwarder.sendBatch(ctx, batch, listsIdleTimes)
		}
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
		if listsIdleTimes {
			forwarder.leader.idleTimes.Store(&receivedIdleTimes{receivedAt: bootclock.Now(), IdleTimes: liveness.IdleTimes{
				Aliases: response.IdleAliases, Milliseconds: response.IdleMilliseconds, UnprobedTermCount: response.UnprobedTermCount,
			}})
		}
		for _, heartbeat := range batch.heartbeats {
			delete(forwarder.duplicates, heartbeat.Alias)
		}
		for alias, instance := range response.DuplicateInstances {
			forwarder.duplicates[ids.NodeAlias(alias)] = instance
		}
	})
}

// sendBatch dates batch by the leader's clock, because the request may wait for a leader or be retransmitted. A leader
// of another term cannot date it, and only returns its time.
func (forwarder *heartbeatForwarder) sendBatch(ctx context.Context, batch heartbeatBatch, listsIdleTimes bool,
) (response *controlpb.ForwardHeartbeatsResponse, isRecorded bool, err error) {
	now := bootclock.Now()
	request := batch.newRequest(now)
	request.ListsSuspects = listsIdleTimes
	request.SentAt = &controlpb.TermTime{}
	if known := forwarder.leaderTime; known != nil {
		request.SentAt = &controlpb.TermTime{TermId: known.TermId, Nanos: known.Nanos + int64(now.Sub(forwarder.leaderTimeReceivedAt))}
	}
	if response, err = forwarder.callLeader(ctx, request); err != nil {
		return nil, false, err
	}
	forwarder.leaderTime = response.AnsweredAt
	forwarder.leaderTimeReceivedAt = bootclock.Now()
	return response, response.AnsweredAt == nil || response.AnsweredAt.TermId == request.SentAt.TermId, nil
}

func (forwarder *heartbeatForwarder) callLeader(
	ctx context.Context, request *controlpb.ForwardHeartbeatsRequest,
) (*controlpb.ForwardHeartbeatsResponse, error) {
	if response, err := forwarder.leader.recordHeartbeats(request); err == nil {
		return response, nil
	}
	view, _ := forwarder.replica.state.GetView()
	ctx, cancel := context.WithTimeout(ctx, liveness.GetHeartbeatInterval(view.Settings))
	defer cancel()
	return callPeer(ctx, forwarder.replica.router, controlpb.ControlPeerClient.ForwardHeartbeats, request)
}
