package callstream

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// blockDialBefore blocks a dial that starts before endTime until ctx ends.
func blockDialBefore(ctx context.Context, endTime time.Time) error {
	if time.Now().Before(endTime) {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestStalledHandshakeIsReplaced(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
		if !f.detectsStallWithin(t.Context(), minStallTimeout) {
			t.Fatalf("the first stall was not detected after %s", minStallTimeout)
		}
		endTime := time.Now().Add(3 * minHedgeDelay)
		f.prepareSocket = func(ctx context.Context, _ *faultySocket) error { return blockDialBefore(ctx, endTime) }
		ctx, cancel := context.WithTimeout(t.Context(), 5*minHedgeDelay)
		defer cancel()
		testcheck.RequireNoError(t, f.checkEcho(ctx, "key", "account"))
	})
}

func TestLongHandshakeStallEndsBeforeTheRequestTimeout(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		endTime := time.Now().Add(10 * time.Second)
		f.prepareSocket = func(ctx context.Context, _ *faultySocket) error { return blockDialBefore(ctx, endTime) }
		ctx, cancel := context.WithTimeout(t.Context(), 14*time.Second)
		defer cancel()
		testcheck.RequireNoError(t, f.checkEcho(ctx, "key", "account"))
	})
}

func TestDirectCallsReplaceAStalledHandshake(t *testing.T) {
	for _, refusalCount := range []int32{0, 1} {
		testcheck.SerializeVirtualTimers(t)
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			endTime := time.Now().Add(3 * minHedgeDelay)
			var dialCount atomic.Int32
			f.prepareSocket = func(ctx context.Context, _ *faultySocket) error {
				if dialCount.Add(1) <= refusalCount {
					return syscall.ECONNREFUSED
				}
				return blockDialBefore(ctx, endTime)
			}
			testcheck.WaitForSuccess(t, 5*minHedgeDelay, stallCheckInterval, func(ctx context.Context) error {
				return f.callDirectly(ctx, 0)
			})
		})
	}
}

func TestLongRoundTripOfAHedgedDialIsNoStall(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime = 3 * minStallTimeout
		f := newFixture(t)
		endTime := time.Now().Add(minHedgeDelay)
		f.prepareSocket = func(ctx context.Context, socket *faultySocket) error {
			if err := blockDialBefore(ctx, endTime); err != nil {
				return err
			}
			socket.Conn = &delayedSocket{Conn: socket.Conn, ctx: t.Context(), delay: roundTripTime}
			return poll.SleepFor(ctx, 2*roundTripTime) // The TCP and TLS handshakes.
		}
		for range 10 {
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
		}
	})
}

func TestHedgedDialsAreBounded(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		endTime := time.Now().Add(hedgeTimeout - minHedgeDelay)
		var dialCount atomic.Int32
		f.prepareSocket = func(ctx context.Context, _ *faultySocket) error {
			dialCount.Add(1)
			return blockDialBefore(ctx, endTime)
		}
		for time.Now().Before(endTime) {
			ctx, cancel := context.WithTimeout(t.Context(), stallCheckInterval/2)
			err := f.callDirectly(ctx, 0)
			cancel()
			if status.Code(err) != codes.DeadlineExceeded {
				t.Fatalf("call returned %v, expected code %s", err, codes.DeadlineExceeded)
			}
		}
		if count := dialCount.Load(); count != 6 {
			t.Errorf("the client dialed %d times, expected the original and 5 hedged dials", count)
		}
	})
}
