package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/admission"
)

const (
	// maxRateLimitDelay is the time in which an account regains its whole allowance.
	maxRateLimitDelay = time.Second
	// rateLimitTimeout lets 300 waiting calls pass the lowest limit.
	rateLimitTimeout = 5 * time.Minute
)

// callWithinRateLimit runs call with the credentials and MetadataTimeout. If the operation of ctx
// has been admitted, it repeats call after ErrRateLimited, each time with a new timeout.
func callWithinRateLimit[Response any](
	ctx context.Context, client *Client, call func(context.Context) (Response, error),
) (Response, error) {
	attempt := func(caller *Client) (Response, error) {
		ctx, cancel := caller.newCallContext(ctx)
		defer cancel()
		return call(ctx)
	}
	response, err := attempt(client)
	if !errors.Is(err, ErrRateLimited) {
		admission.MarkAdmitted(ctx)
		return response, err
	}
	if !admission.IsAdmitted(ctx) {
		return response, err
	}
	continuation := client.withHeader(admission.ContinuationHeader, "true")
	for deadline := time.Now().Add(rateLimitTimeout); ; {
		response, err = attempt(continuation)
		if !errors.Is(err, ErrRateLimited) || time.Now().After(deadline) {
			return response, err
		}
		if interruption := poll.SleepFor(ctx, rand.N(maxRateLimitDelay)); interruption != nil {
			return response, fmt.Errorf("%w; last attempt: %w", interruption, err)
		}
	}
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
