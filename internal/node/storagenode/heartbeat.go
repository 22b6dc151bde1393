package storagenode

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// joinTimeout covers a dial-back and a replicated write.
	joinTimeout = 20 * time.Second
	// maxHeartbeatTimeout applies because node.offline_timeout may have been lowered since the last reply.
	maxHeartbeatTimeout = 20 * time.Second
	// minRetryDelay doubles after each failed round, up to the heartbeat interval.
	minRetryDelay = 100 * time.Millisecond
	// minHeartbeatGap keeps early heartbeats at half of the coordinators' rate limit.
	minHeartbeatGap = 200 * time.Millisecond
	// maxTokenRefusals ends a node whose token is refused. The retries before it
	// cover a coordinator that has not yet applied the token's creation.
	maxTokenRefusals = 6
	// problemLogInterval is the least time between two warnings about heartbeats.
	problemLogInterval = 10 * time.Second
)

// heartbeatLoop joins the network and keeps the node's session current.
type heartbeatLoop struct {
	node         *node
	client       coordinatorClient
	instanceID   uint64
	state        fleet.State
	loggedAt     time.Time
	hasWarned    bool
	addressError string
	// repliedAt is not before the last reply on the connection of client. It is zero before the first heartbeat.
	repliedAt time.Time
}

// runHeartbeats returns nil when ctx ends, or an error if the node cannot ever join.
func (n *node) runHeartbeats(ctx context.Context) error {
	loop := heartbeatLoop{node: n, client: coordinatorClient{member: n.member}, instanceID: rand.Uint64()}
	defer loop.client.closeConnection()
	if err := loop.sendUntilStopped(ctx); !errors.Is(err, ctx.Err()) {
		return err
	}
	if err := n.counter.advanceAtStop(ctx, loop.sendHeartbeat); err != nil {
		n.logger.Info("stopping without a new store counter", "error", err)
	}
	return nil
}

// sendUntilStopped returns the error of ctx or a refusal.
func (loop *heartbeatLoop) sendUntilStopped(ctx context.Context) error {
	n := loop.node
	retryDelay, refusalCount := minRetryDelay, 0
	for {
		startedAt := time.Now()
		err := loop.sendHeartbeat(ctx)
		if status.Code(err) == codes.NotFound {
			if err = loop.joinNetwork(ctx); err == nil {
				err = loop.sendHeartbeat(ctx)
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if refusal := getStoreRefusal(err); refusal != nil {
			n.heartbeatProblem.Store(new(refusal.Error()))
			return refusal
		}
		loop.publishResult(err)
		current := n.session.Load()
		// A change of address takes node.offline_timeout at one coordinator while the old address answers.
		loop.client.recordVerdict(
			status.Code(err) == codes.FailedPrecondition || (err == nil && loop.addressError != ""),
			current.OfflineTimeout+current.heartbeatInterval,
		)
		if status.Code(err) == codes.PermissionDenied && len(current.OrderKeys) == 0 {
			refusalCount++
			if refusalCount == maxTokenRefusals {
				return fmt.Errorf("%w; set another token with \"nimbara-node configure --token\"", err)
			}
		}
		// The jitter separates nodes that started together.
		delay := current.heartbeatInterval - rand.N(current.heartbeatInterval/10) - time.Since(startedAt)
		if err == nil {
			retryDelay = minRetryDelay
		} else {
			delay = retryDelay/2 + rand.N(retryDelay/2)
			retryDelay = poll.DoubleDelay(retryDelay, minRetryDelay, current.heartbeatInterval)
		}
		if err := n.waitForNextHeartbeat(ctx, delay); err != nil {
			return err
		}
	}
}

// waitForNextHeartbeat returns before delay if the store fills quickly, because the
// coordinators keep uploads out of the repair reserve by the reported free space.
func (n *node) waitForNextHeartbeat(ctx context.Context, delay time.Duration) error {
	timeout := time.After(delay)
	if err := poll.SleepFor(ctx, min(delay, minHeartbeatGap)); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-timeout:
	case <-n.store.GetGrowthSignal():
	case <-n.counter.heartbeatNeeded:
	}
	return ctx.Err()
}

func (loop *heartbeatLoop) sendHeartbeat(ctx context.Context) error {
	n := loop.node
	usage, current := n.store.GetUsage(), n.session.Load()
	request := &nodepb.HeartbeatRequest{
		Address: n.config.Address, InstanceId: loop.instanceID, Version: n.options.Version,
		FreeBytes: uint64(usage.FreeBytes), UsedBytes: uint64(usage.DiskBytes), PieceCount: uint64(usage.PieceCount),
		TrashBytes: uint64(usage.TrashBytes), StoreCounter: n.counter.newReport(current.OfflineTimeout),
		PayoutAddress: n.config.PayoutAddress, Contact: n.config.Contact,
		Incarnation: uint64(n.incarnations.GetHighest()), KnownFleetSize: current.FleetSize,
		AuthorityCount: uint32(len(n.getAuthorities())), KnownFleetChangeCount: max(current.FleetChangeCount, fleet.UnknownChangeCount),
	}
	if !loop.repliedAt.IsZero() {
		request.ConnectionIdleNanos = int64(time.Since(loop.repliedAt))
	}
	defer func() { loop.repliedAt = time.Now() }()
	var firstReply sync.Once
	return loop.client.runAttempts(ctx, current, newHeartbeatPolicy(current.OfflineTimeout),
		func(ctx context.Context, connection *callstream.SerialClient) error {
			reply, err := nodepb.NewNodeServiceClient(connection).Heartbeat(ctx, request)
			if err != nil {
				return err
			}
			updated, err := current.applyReply(reply)
			if err == nil {
				firstReply.Do(func() { loop.recordReply(current, updated, reply) })
			}
			return err
		})
}

// newHeartbeatPolicy lets one heartbeat interval and six unresponsive coordinators in a row take less than half of
// offlineTimeout, which a new control leader leaves a suspect. The first delay is longer than the queue of a
// congested link, because each hedge costs a handshake.
func newHeartbeatPolicy(offlineTimeout time.Duration) attemptPolicy {
	timeout := min(offlineTimeout/4, maxHeartbeatTimeout)
	return attemptPolicy{timeout: timeout, firstHedgeDelay: timeout / 2, hedgeDelay: timeout / 8}
}

// recordReply replaces the session previous with updated, which is the result of reply.
func (loop *heartbeatLoop) recordReply(previous, updated *session, reply *nodepb.HeartbeatResponse) {
	n := loop.node
	updated.Incarnation = n.incarnations.GetHighest()
	updated.SuccessorAuthorities = n.learnAuthorities(reply.GetSuccessorAuthorities())
	updated.WallUnixNanos = n.clock.recordTime(reply.GetWallUnixNanos())
	if n.isTokenReplaced(previous, updated.CoordinatorAddresses) {
		updated.ReplacedTokenDigest = n.getTokenDigest()
	}
	n.session.Store(updated)
	n.announcedAddresses.Store(nil)
	n.counter.recordReply(reply)
	n.store.SetReservedBytes(reply.GetReservedBytes())
	if updated.filterGeneration != previous.filterGeneration || updated.filterPollInterval != previous.filterPollInterval {
		signalChannel(n.filtersChanged)
	}
	loop.addressError = reply.GetAddressError()
	if state := fleet.Facts(reply.GetFacts()).Summarize(); state != loop.state {
		loop.state = state
		n.logger.Info("network state", "state", state)
	}
}

func (loop *heartbeatLoop) joinNetwork(ctx context.Context) error {
	n := loop.node
	if err := n.checkMayJoin(); err != nil {
		return err
	}
	request := &nodepb.JoinRequest{
		TokenSecret: n.token.Secret,
		Address:     n.config.Address,
		FreeBytes:   uint64(n.store.GetUsage().FreeBytes),
		Version:     n.options.Version,
	}
	request.HasPieces = n.store.GetUsage().PieceCount > 0
	request.HasJoined = len(n.session.Load().OrderKeys) > 0
	request.RejoinTicket = n.session.Load().RejoinTicket
	err := loop.client.callAny(
		ctx,
		n.session.Load(),
		joinTimeout,
		func(ctx context.Context, service nodepb.NodeServiceClient) error {
			reply, err := service.Join(ctx, request)
			if err == nil {
				n.logger.Info("joined the network", "region", reply.GetRegion())
			}
			return err
		},
	)
	if err != nil {
		return fmt.Errorf("join with address %s: %w", n.config.Address, err)
	}
	return nil
}

// publishResult makes the outcome of a heartbeat visible in the log and the status.
func (loop *heartbeatLoop) publishResult(err error) {
	n := loop.node
	if err == nil && loop.addressError != "" {
		err = errors.New(loop.addressError)
	}
	var problem string
	switch {
	case err != nil:
		problem = err.Error()
		// A refusal is logged at once, also after a warning about a transient error.
		if time.Since(loop.loggedAt) >= problemLogInterval ||
			(isRefusal(err) && problem != *n.heartbeatProblem.Load()) {
			loop.loggedAt = time.Now()
			loop.hasWarned = true
			n.logger.Warn("heartbeat not accepted", "error", err)
		}
	case loop.hasWarned:
		loop.hasWarned = false
		n.logger.Info("heartbeat accepted")
	}
	n.heartbeatProblem.Store(&problem)
	signalChannel(n.heartbeatDone)
}
