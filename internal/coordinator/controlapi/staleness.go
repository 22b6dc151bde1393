package controlapi

import (
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

const (
	// maxStaleness is the time for which a replica without a control leader keeps
	// authorizing requests. It spans several elections, so that a control failover
	// does not stall the shards, and bounds the life of a revoked key in a partition.
	maxStaleness = 35 * time.Second
	// maxReplyStaleness bounds the age of the control time and the order keys in a reply.
	maxReplyStaleness = 2 * leaderCallTimeout
	// confirmationInterval is the age at which an idle replica confirms its state again.
	confirmationInterval = time.Second
	// confirmationPollInterval bounds the delay of the first confirmation after a start or an election.
	confirmationPollInterval = 50 * time.Millisecond
)

var errNotCurrent = fmt.Errorf("the control replica is recovering or has no leader: %w", rpcerror.ErrUnavailable)

// isConfirmedWithin reports whether the state has every command that was committed maxAge ago.
//
// Only a quorum read that this process started is evidence of that. A leader's message is not,
// because it may have waited in a socket buffer while this process was paused. The wall clock
// counts too, because the monotonic clock stops while the machine is suspended.
func (replica *replica) isConfirmedWithin(maxAge time.Duration) bool {
	confirmedAt := replica.confirmedAt.Load()
	now := time.Now()
	return confirmedAt != nil && max(now.Sub(*confirmedAt), now.Round(0).Sub(*confirmedAt)) < maxAge
}

// checkFollowsLeader returns nil if the replica has recently processed a message of a leader.
func (replica *replica) checkFollowsLeader() error {
	if replica.group.CheckCurrent() != nil || replica.isOverridePending != nil && replica.isOverridePending() {
		return errNotCurrent
	}
	return nil
}

// checkFresh returns nil if the state may authorize requests. It does not block.
func (replica *replica) checkFresh() error {
	if !replica.isConfirmedWithin(maxStaleness) {
		return errNotCurrent
	}
	return nil
}

// limitStaleness returns nil if the state has every command that was committed maxAge before the
// call. It synchronizes if that is necessary and a leader is known.
func (replica *replica) limitStaleness(ctx context.Context, maxAge time.Duration) error {
	if replica.isConfirmedWithin(maxAge) {
		return nil
	}
	if err := replica.checkFollowsLeader(); err != nil {
		return err
	}
	return replica.synchronize(ctx)
}

// checkCurrent returns nil if the replica follows a leader, so that its time is accurate.
func (replica *replica) checkCurrent(ctx context.Context) error {
	if err := replica.checkFollowsLeader(); err != nil {
		return err
	}
	return replica.limitStaleness(ctx, maxReplyStaleness)
}

// CheckLeaderCalls fails if the replica follows a leader but cannot confirm its state there. Replication
// has its own connections, so it does not notice that this coordinator is about to refuse every request.
func (server *Server) CheckLeaderCalls() error {
	if server.replica.hasLastRoundFailed.Load() && server.replica.checkFollowsLeader() == nil {
		return fmt.Errorf("calls from this coordinator to the control leader fail: %w", rpcerror.ErrUnavailable)
	}
	return nil
}

// runConfirmations keeps the state fresh until ctx is canceled.
func (replica *replica) runConfirmations(ctx context.Context) {
	poll.RunNowAndAtEachTick(ctx, confirmationPollInterval, func() {
		_ = replica.limitStaleness(ctx, confirmationInterval) // checkFresh reports a lasting failure.
	})
}
