package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// minLookupLimit is also the initial limit. Its answers have about 50 kB.
	minLookupLimit = 16
	// The tolerated queueing delay of a lookup is MetadataTimeout/lookupDelayDivisor. The margin is wide because
	// the limit doubles in each round trip, and the pieces of the admitted downloads then take most of the link.
	lookupDelayDivisor = 32
	// maxSlowLinkRate is in bytes per second. A faster link has enough packets for every connection.
	maxSlowLinkRate = 1 << 20
)

// lookupLimit bounds the concurrent first calls of downloads by their latency. Each answer has the orders of a
// segment, so hundreds would time out together on a slow downlink. A lookup waits before its timeout starts.
//
// The wait is bounded: a shard with waiters always has a lookup in progress. Once one has failed as unavailable,
// the time in which the shard has answered nothing counts toward the timeout of the waiters.
type lookupLimit struct {
	calls *fairshare.Semaphore
	// receivedSize counts the bytes from the nodes.
	receivedSize *atomic.Int64

	// mutex guards the fields below.
	mutex      sync.Mutex
	minLatency time.Duration
	// lateAnswerAt is the time of the last answer that exceeded the tolerated delay.
	lateAnswerAt time.Time
	shards       map[ids.ShardID]lookupHistory
}

type lookupHistory struct {
	answeredAt time.Time
	// hasFailed holds if a lookup has failed as unavailable since answeredAt.
	hasFailed bool
}

func newLookupLimit(receivedSize *atomic.Int64) *lookupLimit {
	return &lookupLimit{
		calls: newCallLimit(minLookupLimit), minLatency: math.MaxInt64,
		receivedSize: receivedSize, shards: map[ids.ShardID]lookupHistory{},
	}
}

// lookUpObject is callShard for the first GetObject of a download. It holds no permit during a wait for the rate limit.
func (client *Client) lookUpObject(
	ctx context.Context, shard ids.ShardID, request *metadatapb.GetObjectRequest,
) (*metadatapb.GetObjectResponse, error) {
	limit := client.shared.lookups
	if limit == nil {
		return callShard(ctx, client, shard, metadatapb.MetadataClient.GetObject, request)
	}
	getObject := func(ctx context.Context) (*metadatapb.GetObjectResponse, error) {
		defer traceShard(ctx, shard, time.Now())
		return router.CallMethod(ctx, client.shared.router, shard.Group(), metadatapb.NewMetadataClient,
			metadatapb.MetadataClient.GetObject, request)
	}
	timeout := client.shared.options.MetadataTimeout
	return repeatWithinRateLimit(ctx, client, func(caller *Client) (*metadatapb.GetObjectResponse, error) {
		queuedAt := time.Now()
		permit, err := acquireCallPermit(ctx, limit.calls, shard.Group())
		if err != nil {
			return nil, fmt.Errorf("%w: %w while waiting for other downloads", ErrUnavailable, err)
		}
		defer permit.Release()
		callContext := ctx
		if silentSince, hasFailed := limit.findOutageStart(shard, queuedAt); hasFailed {
			var cancel context.CancelFunc
			callContext, cancel = context.WithDeadline(ctx, silentSince.Add(timeout))
			defer cancel()
		}
		watchCongestion := func() func() bool {
			hadLateReads := client.shared.watchCongestedReads()
			wasLinkFull := limit.watchSlowLink(queuedAt.Add(-timeout))
			return func() bool { return hadLateReads() || wasLinkFull() }
		}
		startedAt := time.Now()
		response, err := callUntilUncongested(callContext, caller, watchCongestion, getObject)
		if ctx.Err() == nil {
			limit.recordResult(shard, time.Since(startedAt), timeout/lookupDelayDivisor, err)
		}
		return response, err
	})
}

// watchSlowLink returns a function that reports whether pieces have arrived slowly since this call, and an answer
// has been late since earliestTime. The pieces then fill the link, and its losses can keep the connection to a
// coordinator in backoff for longer than a timeout.
func (limit *lookupLimit) watchSlowLink(earliestTime time.Time) (wasLinkFull func() bool) {
	startedAt := time.Now()
	initialSize := limit.receivedSize.Load()
	return func() bool {
		rate := float64(limit.receivedSize.Load()-initialSize) / time.Since(startedAt).Seconds()
		limit.mutex.Lock()
		defer limit.mutex.Unlock()
		return rate > 0 && rate <= maxSlowLinkRate && limit.lateAnswerAt.After(earliestTime)
	}
}

// findOutageStart returns the time from which a lookup that was queued at queuedAt has waited for a failing shard.
func (limit *lookupLimit) findOutageStart(shard ids.ShardID, queuedAt time.Time) (start time.Time, hasFailed bool) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	history := limit.shards[shard]
	if history.answeredAt.After(queuedAt) {
		return history.answeredAt, history.hasFailed
	}
	return queuedAt, history.hasFailed
}

func (limit *lookupLimit) recordResult(shard ids.ShardID, latency, maxDelay time.Duration, err error) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	if errors.Is(err, ErrUnavailable) {
		limit.shards[shard] = lookupHistory{answeredAt: limit.shards[shard].answeredAt, hasFailed: true}
		return
	}
	limit.shards[shard] = lookupHistory{answeredAt: time.Now()}
	limit.minLatency = min(limit.minLatency, latency)
	if latency-limit.minLatency > maxDelay {
		limit.lateAnswerAt = time.Now()
		limit.calls.AdjustCapacity(-1, minLookupLimit, maxKeyCalls)
	} else {
		limit.calls.AdjustCapacity(1, minLookupLimit, maxKeyCalls)
	}
}
