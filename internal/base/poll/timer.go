package poll

import (
	"context"
	"time"
)

// SleepFor returns nil after duration, or ctx.Err as soon as ctx has ended.
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// RunAtEachTick calls task once per interval until ctx ends. The first call comes
// after one interval. Calls never overlap, and missed ticks are not made up.
func RunAtEachTick(ctx context.Context, interval time.Duration, task func()) {
	runAtTicks(ctx, time.Tick(interval), task)
}

// RunNowAndAtEachTick is RunAtEachTick with the first call made at once.
func RunNowAndAtEachTick(ctx context.Context, interval time.Duration, task func()) {
	ticks := time.Tick(interval)
	if ctx.Err() == nil {
		task()
	}
	runAtTicks(ctx, ticks, task)
}

func runAtTicks(ctx context.Context, ticks <-chan time.Time, task func()) {
	for {
		select {
		case <-ticks:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return
		}
		task()
	}
}
