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
	return withBucket(ctx, client, name, func(resolved resolvedBucket) (result Result, err error) {
		timeout := client.shared.options.MetadataTimeout
		waitContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		callCount := int64(min(resolved.shardCount, maxShardCount))
		if permits.Acquire(waitContext, callCount) != nil {
			refusal := fmt.Errorf("%w: waited %s for the client's other calls", ErrResourceExhausted, timeout)
			return result, cmp.Or(ctx.Err(), refusal)
		}
		defer permits.Release(callCount)
		return operation(resolved)
	})
}

func (shared *sharedState) selectCallPermits(maxShardCount int) *semaphore.Weighted {
	if maxShardCount > 1 {
		return shared.listingCalls
	}
	return shared.keyCalls
}
