package client

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxKeyCalls is about what a customer's connections to the coordinators carry at once. Further calls
// would wait inside gRPC, where no coordinator can refuse them, and make all of the client's calls time out.
const maxKeyCalls = 2048

// listingClass is the class of all listings in sharedState.keyCalls. No group has that ID.
const listingClass = ids.GroupID(math.MaxUint32)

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

// acquireKeyPermit refuses an operation that cannot start within MetadataTimeout.
func (client *Client) acquireKeyPermit(ctx context.Context, group ids.GroupID) (release func(), err error) {
	timeout := client.shared.options.MetadataTimeout
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	permit, err := acquireCallPermit(waitContext, client.shared.keyCalls, group)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: waited %s for the client's other calls", ErrResourceExhausted, timeout))
	}
	return permit.Release, nil
}
