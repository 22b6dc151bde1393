package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// maxRateLimitDelay is the time in which an account regains its whole allowance.
const maxRateLimitDelay = time.Second

type rateLimitRetryKey struct{}

// withRateLimitRetries returns a context whose shard calls are repeated after ErrRateLimited.
// It is for an operation whose own calls to many shards can exceed the account's limit.
func withRateLimitRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, rateLimitRetryKey{}, true)
}

// waitForRateLimit reports whether the call that ended with err may be repeated now.
func waitForRateLimit(ctx context.Context, err error) bool {
	if !errors.Is(err, ErrRateLimited) || ctx.Value(rateLimitRetryKey{}) == nil {
		return false
	}
	return poll.SleepFor(ctx, rand.N(maxRateLimitDelay)) == nil
}
