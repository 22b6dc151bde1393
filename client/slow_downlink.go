package client

import (
	"context"
	"errors"
)

// maxCongestedAttempts at the default MetadataTimeout outlast the reads that began before the throttle applied.
const maxCongestedAttempts = 8

// callWithTimeout runs call with the credentials and MetadataTimeout. It repeats a call that has timed out
// while the client's own downloads congested its link, because that is no failure of the coordinators.
func callWithTimeout[Response any](
	ctx context.Context, client *Client, call func(context.Context) (Response, error),
) (Response, error) {
	shared := client.shared
	for attemptCount := 1; ; attemptCount++ {
		lateCount := shared.getCongestedReadCount()
		callContext, cancel := client.newCallContext(ctx)
		response, err := callWithinSharedTimeout(callContext, call)
		cancel()
		hasTimedOut := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
		if !hasTimedOut || shared.getCongestedReadCount() == lateCount || attemptCount == maxCongestedAttempts {
			return response, err
		}
	}
}
