package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// ErrOverloaded is a coordinator's refusal of a request, which had no effect. The router
// retries it within its retry budget, and then also wraps rpcerror.ErrResourceExhausted.
var ErrOverloaded = rpcerror.Define(codes.ResourceExhausted, "OVERLOADED", "the coordinator is overloaded")

const (
	// A router may retry maxOverloadRetries refusals, and regains one retry per
	// successesPerRetry successful calls. So a single client tolerates an overload of
	// several seconds, and a gateway adds at most 5% to it.
	maxOverloadRetries = 64
	successesPerRetry  = 20
	// overloadRetryDelay is the mean of a uniformly random delay.
	overloadRetryDelay = 100 * time.Millisecond
)

type continuationKey struct{}

// MarkContinuation returns a context whose calls retry ErrOverloaded until it ends, outside
// the retry budget. It is for the later calls of a transfer, whose failure would waste the
// earlier segments. There is about one such call per segment, so they add little load.
func MarkContinuation(ctx context.Context) context.Context {
	return context.WithValue(ctx, continuationKey{}, true)
}

// retryBudget limits the retries of ErrOverloaded, or the hedged reads. The zero value is a full budget.
type retryBudget struct {
	// deficit is the number of successes that would fill the budget. Concurrent calls may
	// pass its bounds by one step each.
	deficit atomic.Int64
}

func (budget *retryBudget) recordSuccess() {
	if budget.deficit.Load() > 0 {
		budget.deficit.Add(-1)
	}
}

func (budget *retryBudget) isFull() bool { return budget.deficit.Load() <= 0 }

// takeRetry reports whether the budget had a retry left.
func (budget *retryBudget) takeRetry() bool {
	if budget.deficit.Load() > (maxOverloadRetries-1)*successesPerRetry {
		return false
	}
	budget.deficit.Add(successesPerRetry)
	return true
}

// waitForRetry returns nil if the call that received refusal may be repeated now.
func (budget *retryBudget) waitForRetry(ctx context.Context, refusal error) error {
	if ctx.Value(continuationKey{}) == nil && !budget.takeRetry() {
		return fmt.Errorf("%w: %w", rpcerror.ErrResourceExhausted, refusal)
	}
	if err := poll.SleepFor(ctx, overloadRetryDelay/2+rand.N(overloadRetryDelay)); err != nil {
		return fmt.Errorf("%w: %w; last attempt: %w", rpcerror.ErrUnavailable, err, refusal)
	}
	return nil
}
