package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// These limits are about what a customer's connections to the coordinators carry at once. Further calls
// would wait inside gRPC, where no coordinator can refuse them, and make all of the client's calls time out.
const (
	// maxListingCalls also counts the calls of bulk deletions.
	maxListingCalls = 16 * maxConcurrentShardCalls
	// maxKeyCalls is separate, so that an operation on one key never waits for a listing.
	maxKeyCalls = 2048
)

// bulkClass separates the operations on several shards that stall for different reasons. A rate limit
// stalls one account. An unavailable shard stalls every listing, but only the deletions of its keys.
type bulkClass struct {
	accessKey  string
	isDeletion bool
}

func (client *Client) getBulkClass(isDeletion bool) bulkClass {
	return bulkClass{accessKey: cmp.Or(client.credentials.Get(accessKeyHeader)...), isDeletion: isDeletion}
}

// withListedBucket is withBucket for an operation that calls every shard.
func withListedBucket[Result any](
	ctx context.Context, client *Client, name string, operation func(resolvedBucket) (Result, error),
) (Result, error) {
	return withCallPermits(ctx, client, name, func(resolved resolvedBucket) (func(), error) {
		callCount := min(resolved.shardCount, maxConcurrentShardCalls)
		return acquireCallPermits(ctx, client, client.shared.listingCalls, client.getBulkClass(false), callCount)
	}, operation)
}

// withCallPermits is withBucket for an operation that holds the permits of acquirePermits.
func withCallPermits[Result any](ctx context.Context, client *Client, name string,
	acquirePermits func(resolvedBucket) (release func(), err error), operation func(resolvedBucket) (Result, error),
) (Result, error) {
	if client.shared.keyCalls == nil {
		return withBucket(ctx, client, name, operation)
	}
	if err := client.cacheBucket(ctx, name); err != nil {
		var zero Result
		return zero, err
	}
	return withBucket(ctx, client, name, func(resolved resolvedBucket) (result Result, err error) {
		release, err := acquirePermits(resolved)
		if err != nil {
			return result, err
		}
		defer release()
		return operation(resolved)
	})
}

// cacheBucket resolves an uncached bucket with a permit, so that the first burst of a client is limited too.
func (client *Client) cacheBucket(ctx context.Context, name string) error {
	if _, isCached := client.shared.buckets.get(name); isCached {
		return nil
	}
	release, err := client.acquireKeyPermit(ctx, ids.ControlGroup)
	if err != nil {
		return err
	}
	defer release()
	if _, isCached := client.shared.buckets.get(name); isCached {
		return nil // Another operation has resolved it during the wait.
	}
	_, err = client.resolveBucket(ctx, name)
	return err
}

func (client *Client) acquireKeyPermit(ctx context.Context, group ids.GroupID) (release func(), err error) {
	return acquireCallPermits(ctx, client, client.shared.keyCalls, group, 1)
}

// acquireCallPermits refuses an operation that cannot start within MetadataTimeout.
func acquireCallPermits[Class comparable](
	ctx context.Context, client *Client, limit *callLimit[Class], class Class, callCount int,
) (release func(), err error) {
	timeout := client.shared.options.MetadataTimeout
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if limit.acquire(waitContext, class, callCount) != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: waited %s for the client's other calls", ErrResourceExhausted, timeout))
	}
	return func() { limit.release(class, callCount) }, nil
}
