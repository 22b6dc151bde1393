package client

import (
	"cmp"
	"context"
	"fmt"
)

// maxListingCalls is about what a customer's connections to the coordinators carry at once. Further calls
// would wait inside gRPC, where no coordinator can refuse them, and make all of the client's calls time out.
const maxListingCalls = 16 * maxConcurrentShardCalls

// withListedBucket is withBucket for an operation that calls every shard.
func withListedBucket[Result any](
	ctx context.Context, client *Client, name string, operation func(resolvedBucket) (Result, error),
) (Result, error) {
	permits := client.shared.listingCalls
	if permits == nil {
		return withBucket(ctx, client, name, operation)
	}
	return withBucket(ctx, client, name, func(resolved resolvedBucket) (result Result, err error) {
		timeout := client.shared.options.MetadataTimeout
		waitContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		callCount := int64(min(resolved.shardCount, maxConcurrentShardCalls))
		if permits.Acquire(waitContext, callCount) != nil {
			refusal := fmt.Errorf("%w: waited %s for the client's other listings", ErrResourceExhausted, timeout)
			return result, cmp.Or(ctx.Err(), refusal)
		}
		defer permits.Release(callCount)
		return operation(resolved)
	})
}
