package callstream

import (
	"bytes"
	"context"
	"errors"
	"net"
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
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime = 3 * minStallTimeout
		f := newFixture(t)
		f.prepareSocket = func(socket *faultySocket) {
			time.Sleep(2 * roundTripTime) // The TCP and TLS handshakes.
			socket.Conn = &delayedSocket{Conn: socket.Conn, ctx: t.Context(), delay: roundTripTime}
		}
		for startTime := time.Now(); time.Since(startTime) < 2*raisedTimeoutDuration; {
			testcheck.RequireNoError(t, f.callDirectly(t.Context(), 0))
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
		}
	})
}

func TestStallTimeoutFallsAfterASlowHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.prepareSocket = func(*faultySocket) { time.Sleep(10 * minStallTimeout) }
		testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
		time.Sleep(minStallTimeout)
		if !f.detectsStallWithin(t.Context(), minStallTimeout) {
			t.Errorf("the stall was not detected after %s", minStallTimeout)
		}
	})
}

func TestStalledHandshakeIsDetected(t *testing.T) {
	bug := testcheck.KnownBug{Name: "refusals-3", Symptom: errors.New("a call waits for a stalled handshake")}
	synctest.Test(t, func(t *testing.T) {
		testcheck.ExpectFailure(t, bug, func() error {
			f := newFixture(t)
			testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
			f.prepareSocket = func(*faultySocket) { <-t.Context().Done() }
			if !f.detectsStallWithin(t.Context(), minStallTimeout) {
				return errors.New("the first stall was not detected")
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*minStallTimeout)
			defer cancel()
			if status.Code(f.checkEcho(ctx, "key", "account")) == codes.DeadlineExceeded {
				return bug.Symptom
			}
			return nil
		})
	})
}

func TestFastRepliesLowerARaisedStallTimeout(t *testing.T) {
	bug := testcheck.KnownBug{Name: "refusals-4", Symptom: errors.New("the second stall was detected late")}
	synctest.Test(t, func(t *testing.T) {
		testcheck.ExpectFailure(t, bug, func() error {
			f := newFixture(t)
			for _, detectionError := range []error{errors.New("the first stall was not detected"), bug.Symptom} {
				for range 30 {
					testcheck.RequireNoError(t, f.checkEcho(t.Context(), "key", "account"))
					time.Sleep(time.Second)
				}
				if !f.detectsStallWithin(t.Context(), minStallTimeout) {
					return detectionError
				}
			}
			return nil
		})
	})
}
