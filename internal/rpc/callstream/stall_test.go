package callstream

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// delayedSocket delivers each write after delay, in order, until ctx ends.
type delayedSocket struct {
	net.Conn
	ctx   context.Context
	delay time.Duration
	// lastDelivery is closed when the last write has been delivered. It is nil before the first.
	lastDelivery chan struct{}
}

func (socket *delayedSocket) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	previousDelivery, delivery := socket.lastDelivery, make(chan struct{})
	socket.lastDelivery = delivery
	go func() {
		defer close(delivery)
		if poll.SleepFor(socket.ctx, socket.delay) != nil {
			return
		}
		if previousDelivery != nil {
			<-previousDelivery
		}
		_, _ = socket.Conn.Write(data) // The reader reports a closed connection.
	}()
	return len(data), nil
}

// detectsStallWithin discards the writes to the oldest unused socket, and reports whether a call
// fails with codes.Unavailable after a stall timeout of at most timeout.
func (f *fixture) detectsStallWithin(ctx context.Context, timeout time.Duration) bool {
	(<-f.sockets).isDiscarding.Store(true)
	ctx, cancel := context.WithTimeout(ctx, timeout+3*stallCheckInterval)
	defer cancel()
	return status.Code(f.checkEcho(ctx, "key", "account")) == codes.Unavailable
}

func TestLongRoundTripIsNoStall(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime = 3 * minStallTimeout
		f := newFixture(t)
		f.prepareSocket = func(ctx context.Context, socket *faultySocket) error {
			socket.Conn = &delayedSocket{Conn: socket.Conn, ctx: t.Context(), delay: roundTripTime}
			return poll.SleepFor(ctx, 2*roundTripTime) // The TCP and TLS handshakes.
		}
		for startTime := time.Now(); time.Since(startTime) < 2*raisedTimeoutDuration; {
			testcheck.RequireNoError(t, f.callDirectly(t.Context(), 0))
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
		}
	})
}

func TestStallTimeoutFallsAfterASlowHandshake(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.prepareSocket = func(ctx context.Context, _ *faultySocket) error {
			return poll.SleepFor(ctx, 10*minStallTimeout)
		}
		testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
		time.Sleep(minStallTimeout)
		if !f.detectsStallWithin(t.Context(), minStallTimeout) {
			t.Errorf("the stall was not detected after %s", minStallTimeout)
		}
	})
}

func TestFastRepliesLowerARaisedStallTimeout(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for index, replyCount := range []int{30, 30, 5} {
			for range replyCount {
				testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
				time.Sleep(time.Second)
			}
			if !f.detectsStallWithin(t.Context(), minStallTimeout) {
				t.Fatalf("stall %d was not detected after %s", index, minStallTimeout)
			}
		}
	})
}

func TestStallAfterThreeConsecutiveOnesIsDetectedQuickly(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for index := range 3 {
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
			if !f.detectsStallWithin(t.Context(), maxStallTimeout) {
				t.Fatalf("stall %d was not detected after %s", index, maxStallTimeout)
			}
		}
		for range 30 {
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
			time.Sleep(time.Second)
		}
		bug := testcheck.KnownBug{Name: "refusals-4", ExpectedError: errors.New("the timeout is still raised after 30 s of replies")}
		testcheck.ExpectFailure(t, bug, func() error {
			if !f.detectsStallWithin(t.Context(), minStallTimeout) {
				return bug.ExpectedError
			}
			return nil
		})
	})
}

// throttledSocket takes timePerByte to write each byte, until ctx ends.
type throttledSocket struct {
	net.Conn
	ctx         context.Context
	timePerByte time.Duration
}

func (socket *throttledSocket) Write(data []byte) (int, error) {
	if err := poll.SleepFor(socket.ctx, time.Duration(len(data))*socket.timePerByte); err != nil {
		return 0, err
	}
	return socket.Conn.Write(data)
}

// Each request has 15 s for its attempts, like a gateway's. Small calls are answered quickly between the requests.
func TestLargeMessagePassesASlowLinkInALaterRequest(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		const keySize = 1 << 20
		f := newFixture(t)
		f.sockets = make(chan *faultySocket, 100)
		f.prepareSocket = func(_ context.Context, socket *faultySocket) error {
			socket.Conn = &throttledSocket{Conn: socket.Conn, ctx: t.Context(), timePerByte: 10 * time.Second / keySize}
			return nil
		}
		var err error
		for range 2 {
			for range 20 {
				testcheck.RequireNoError(t, f.retryEcho(t.Context(), "key", 15*time.Second))
				time.Sleep(time.Second)
			}
			err = f.retryEcho(t.Context(), strings.Repeat("k", keySize), 15*time.Second)
		}
		testcheck.RequireNoError(t, err)
	})
}

func (f *fixture) retryEcho(ctx context.Context, key string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return poll.WaitUntil(ctx, time.Millisecond, func() error { return f.checkEcho(ctx, key, "account") })
}
