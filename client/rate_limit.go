package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/admission"
)

const (
	// maxRateLimitDelay is the time in which an account regains its whole allowance.
	maxRateLimitDelay = time.Second
	// rateLimitTimeout lets 300 waiting calls pass the lowest limit.
	rateLimitTimeout = 5 * time.Minute
	// maxPollingBulkCalls in each admission.Phase cost the coordinators about 500 refusals a second.
	maxPollingBulkCalls = 2 * maxConcurrentShardCalls
)

// remainingTimeKey is the context key of a *time.Duration.
type remainingTimeKey struct{}

// withSharedTimeout returns a context for sequential calls that together may take timeout,
// and in addition wait for the rate limit for rateLimitTimeout.
func withSharedTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	deadline := time.Now().Add(timeout).Add(rateLimitTimeout)
	return context.WithDeadline(context.WithValue(ctx, remainingTimeKey{}, &timeout), deadline)
}

// callWithinSharedTimeout deducts the duration of call from the shared timeout of ctx, if it has one.
func callWithinSharedTimeout[Response any](
	ctx context.Context, call func(context.Context) (Response, error),
) (Response, error) {
	remainingTime, hasSharedTimeout := ctx.Value(remainingTimeKey{}).(*time.Duration)
	if !hasSharedTimeout {
		return call(ctx)
	}
	deadline := time.Now().Add(*remainingTime)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	response, err := call(ctx)
	if !errors.Is(err, ErrRateLimited) {
		*remainingTime = time.Until(deadline)
	}
	return response, err
}

// callWithinRateLimit runs call with the credentials and MetadataTimeout. If the operation of ctx
// has been admitted or has retries, it repeats call after ErrRateLimited, each time with a new timeout.
func callWithinRateLimit[Response any](
	ctx context.Context, client *Client, call func(context.Context) (Response, error),
) (Response, error) {
	return repeatWithinRateLimit(ctx, client, func(caller *Client) (Response, error) {
		return callWithTimeout(ctx, caller, call)
	})
}

// repeatWithinRateLimit is callWithinRateLimit for a call that applies the credentials of caller and the timeout itself.
func repeatWithinRateLimit[Response any](
	ctx context.Context, client *Client, call func(caller *Client) (Response, error),
) (Response, error) {
	response, err := call(client)
	if !errors.Is(err, ErrRateLimited) {
		admission.MarkAdmitted(ctx)
		return response, err
	}
	admission.MarkRefused(ctx)
	caller := client
	if admission.IsAdmitted(ctx) {
		caller = client.withHeader(admission.ContinuationHeader, string(admission.GetPhase(ctx)))
	} else if !admission.HasRetries(ctx) {
		return response, err
	}
	deadline := time.Now().Add(rateLimitTimeout)
	if isBulkCall := len(client.credentials.Get(admission.ShardCountHeader)) > 0; isBulkCall {
		permit, interruption := client.shared.acquirePollingPermit(ctx, deadline)
		if interruption != nil {
			return response, fmt.Errorf("%w; last attempt: %w", interruption, err)
		}
		defer permit.Release()
	}
	for {
		response, err = call(caller)
		if !errors.Is(err, ErrRateLimited) {
			admission.MarkAdmitted(ctx)
			return response, err
		}
		if time.Now().After(deadline) {
			return response, err
		}
		if interruption := pauseForRateLimit(ctx); interruption != nil {
			return response, fmt.Errorf("%w; last attempt: %w", interruption, err)
		}
	}
}

// recordTransfer omits the latency of an operation that has waited for its rate limit, which would slow down repair.
func (shared *sharedState) recordTransfer(ctx context.Context, direction nodeload.Direction, size int64, latency time.Duration) {
	if admission.WasRefused(ctx) {
		shared.customerLoad.RecordLoad(direction, size)
	} else {
		shared.customerLoad.RecordTransfer(direction, size, latency)
	}
}

// acquirePollingPermit queues a refused call of a bulk deletion until deadline. A deletion has a call for
// each shard, so the polls of a few hundred deletions would saturate the coordinators.
func (shared *sharedState) acquirePollingPermit(ctx context.Context, deadline time.Time) (*fairshare.Grant, error) {
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// The semaphore's own timeout can be shorter than rateLimitTimeout.
	for waitContext.Err() == nil {
		if permit, err := shared.pollingPermits[admission.GetPhase(ctx)].Acquire(waitContext, 1); err == nil {
			return permit, nil
		}
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("waited %s for other bulk deletions", rateLimitTimeout))
}

// pauseRunner runs one pause of a call that waits for the rate limit.
type pauseRunner func(ctx context.Context, pause func() error) error

type pauseRunnerKey struct{}

// withRateLimitPause returns a context whose calls, which must be sequential, pause through runPause.
func withRateLimitPause(ctx context.Context, runPause pauseRunner) context.Context {
	return context.WithValue(ctx, pauseRunnerKey{}, runPause)
}

// withoutRateLimitWait returns a context whose calls fail with ErrRateLimited instead of pausing.
func withoutRateLimitWait(ctx context.Context) context.Context {
	return withRateLimitPause(ctx, func(context.Context, func() error) error { return ErrRateLimited })
}

func pauseForRateLimit(ctx context.Context) error {
	defer requesttrace.BeginSpan(ctx, requesttrace.RateLimit).End()
	pause := func() error { return poll.SleepFor(ctx, rand.N(maxRateLimitDelay)) }
	if runPause, hasRunner := ctx.Value(pauseRunnerKey{}).(pauseRunner); hasRunner {
		return runPause(ctx, pause)
	}
	return pause()
}

// withShardCount returns a client for writes that are sent to shardCount shards at once. Like
// the calls of a listing, they count together as at most the requests of one second.
func (client *Client) withShardCount(shardCount int) *Client {
	if shardCount <= 1 {
		return client
	}
	return client.withHeader(admission.ShardCountHeader, strconv.Itoa(shardCount))
}

func (client *Client) withHeader(name, value string) *Client {
	return &Client{shared: client.shared, credentials: metadata.Join(client.credentials, metadata.Pairs(name, value))}
}
