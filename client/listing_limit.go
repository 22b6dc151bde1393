package client

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"
)

// These limits are about what a customer's connections to the coordinators carry at once. Further calls
// would wait inside gRPC, where no coordinator can refuse them, and make all of the client's calls time out.
const (
	// maxListingCalls also counts the calls of bulk deletions.
	maxListingCalls = 16 * maxConcurrentShardCalls
	// maxKeyCalls is separate, so that an operation on one key never waits for a listing.
	maxKeyCalls = 2048
)

// withListedBucket is withBucket for an operation that calls every shard.
func withListedBucket[Result any](
	ctx context.Context, client *Client, name string, operation func(resolvedBucket) (Result, error),
) (Result, error) {
	return withCallPermits(ctx, client, name, maxConcurrentShardCalls, operation)
}

// withCallPermits is withBucket for an operation that calls up to maxShardCount shards at once.
// It refuses an operation that cannot start within MetadataTimeout.
func withCallPermits[Result any](
	ctx context.Context, client *Client, name string, maxShardCount int, operation func(resolvedBucket) (Result, error),
) (Result, error) {
	permits := client.shared.selectCallPermits(maxShardCount)
	if permits == nil {
		return withBucket(ctx, client, name, operation)
	}
	if err := client.cacheBucket(ctx, name, permits); err != nil {
		var zero Result
		return zero, err
	}
	return withBucket(ctx, client, name, func(resolved resolvedBucket) (result Result, err error) {
		callCount := int64(min(resolved.shardCount, maxShardCount))
		if err := client.shared.acquireCallPermits(ctx, permits, callCount); err != nil {
			return result, err
		}
		defer permits.Release(callCount)
		return operation(resolved)
	})
}

// cacheBucket resolves an uncached bucket with one of permits, so that the first burst of a client is limited too.
func (client *Client) cacheBucket(ctx context.Context, name string, permits *semaphore.Weighted) error {
	if _, isCached := client.shared.buckets.get(name); isCached {
		return nil
	}
	if err := client.shared.acquireCallPermits(ctx, permits, 1); err != nil {
		return err
	}
	defer permits.Release(1)
	if _, isCached := client.shared.buckets.get(name); isCached {
		return nil // Another operation has resolved it during the wait.
	}
	_, err := client.resolveBucket(ctx, name)
	return err
}

func (shared *sharedState) acquireCallPermits(ctx context.Context, permits *semaphore.Weighted, callCount int64) error {
	timeout := shared.options.MetadataTimeout
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if permits.Acquire(waitContext, callCount) != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w: waited %s for the client's other calls", ErrResourceExhausted, timeout))
	}
	return nil
}

func (shared *sharedState) selectCallPermits(maxShardCount int) *semaphore.Weighted {
	if maxShardCount > 1 {
		return shared.listingCalls
	}
	return shared.keyCalls
}
