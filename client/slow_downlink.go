package client

import (
	"context"
	"errors"

	"github.com/nimbara/nimbara/internal/base/requesttrace"
)

// maxCongestedAttempts at the default MetadataTimeout outlast the reads that began before the throttle applied.
const maxCongestedAttempts = 8

// callWithTimeout runs call with the credentials and MetadataTimeout. It repeats a call that has timed out
// while the client's own downloads congested its link, because that is no failure of the coordinators.
func callWithTimeout[Response any](
	ctx context.Context, client *Client, call func(context.Context) (Response, error),
) (Response, error) {
	return callUntilUncongested(ctx, client, client.shared.watchCongestedReads, call)
}

// watchCongestedReads returns a function that reports whether a read has been late since this call.
func (shared *sharedState) watchCongestedReads() (wasCongested func() bool) {
	lateCount := shared.getCongestedReadCount()
	return func() bool { return shared.getCongestedReadCount() != lateCount }
}

// callUntilUncongested is callWithTimeout with a watchCongestion that runs before each attempt.
func callUntilUncongested[Response any](ctx context.Context, client *Client,
	watchCongestion func() (wasCongested func() bool), call func(context.Context) (Response, error),
) (Response, error) {
	defer requesttrace.BeginSpan(ctx, requesttrace.Metadata).End()
	for attemptCount := 1; ; attemptCount++ {
		wasCongested := watchCongestion()
		callContext, cancel := client.newCallContext(ctx)
		response, err := callWithinSharedTimeout(callContext, call)
		cancel()
		hasTimedOut := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
		if !hasTimedOut || !wasCongested() || attemptCount == maxCongestedAttempts {
			return response, err
		}
	}
}
