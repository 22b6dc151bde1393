package router

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// A read is hedged at hedgeLatencyFactor times the latency of a follower's last read. So neither a slow link
// of the caller nor an overload of all coordinators causes many hedges.
const hedgeLatencyFactor = 4

// callHedgedRead is CallRead, and also asks one follower if the leader is much slower than that. Either answer is
// linearizable. call may run twice at once, and has returned when callHedgedRead does.
func callHedgedRead[R any](ctx context.Context, router *Router, group ids.GroupID,
	call func(ctx context.Context, connection grpc.ClientConnInterface) (R, error),
) (R, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedge struct {
		result     R
		err        error
		isAnswered bool
	}
	hedgeEnded := make(chan struct{})
	timer := time.AfterFunc(readTimeoutMargin, func() {
		defer close(hedgeEnded)
		follower := router.waitForHedge(ctx, group, readTimeoutMargin)
		if follower == nil {
			return
		}
		hedge.result, hedge.err = call(metadata.AppendToOutgoingContext(ctx, FollowerReadHeader, "1"), follower.connection)
		hedge.err = rpcerror.FromStatus(hedge.err)
		// Any other refusal may be the follower's own, or the effect of this second call on a limit.
		hedge.isAnswered = hedge.err == nil || errors.Is(hedge.err, objecterror.ErrObjectNotFound)
		if hedge.isAnswered {
			cancel()
		}
	})
	result, err := CallRead(ctx, router, group, call)
	router.hedges.recordSuccess()
	if !timer.Stop() {
		cancel()
		<-hedgeEnded
	}
	if hedge.isAnswered {
		return hedge.result, hedge.err
	}
	return result, err
}

// waitForHedge returns the follower to ask for a read of group that has age now, or nil.
func (router *Router) waitForHedge(ctx context.Context, group ids.GroupID, age time.Duration) *endpoint {
	for {
		follower, minAge := router.findFastestFollower(group)
		if follower == nil {
			return nil
		}
		if age >= minAge {
			if router.overloadRetries.isFull() && router.hedges.takeRetry() {
				return follower
			}
			return nil
		}
		if poll.SleepFor(ctx, minAge-age) != nil {
			return nil
		}
		age = minAge
	}
}

// findFastestFollower considers only the followers with a recent read, and returns the age from which a read is hedged.
func (router *Router) findFastestFollower(group ids.GroupID) (follower *endpoint, minAge time.Duration) {
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	reader := router.findReader(group)
	if reader == nil {
		return nil, 0
	}
	var lowestLatency time.Duration
	for _, candidate := range router.endpoints {
		latency := candidate.answers.getReadLatency()
		if candidate != reader && candidate.canServeFollowerRead(group) && latency > 0 && (follower == nil || latency < lowestLatency) {
			follower = candidate
			lowestLatency = latency
		}
	}
	return follower, max(reader.answers.getReadTimeout(), hedgeLatencyFactor*lowestLatency)
}
