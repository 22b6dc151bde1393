package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/router"
	"github.com/nimbara/nimbara/internal/testcheck"
)

func newFullGate(t *testing.T) *Gate {
	gate := NewGate(1)
	testcheck.RequireNoError(t, gate.AcquirePermit(t.Context(), true))
	return gate
}

func expectRefusal(t *testing.T, gate *Gate, expectedWait time.Duration) {
	t.Helper()
	start := time.Now()
	if err := gate.AcquirePermit(t.Context(), true); !errors.Is(err, router.ErrOverloaded) || time.Since(start) != expectedWait {
		t.Errorf("AcquirePermit returned %v after %s, expected %v after %s", err, time.Since(start), router.ErrOverloaded, expectedWait)
	}
}

func TestGateAbsorbsBurstsAndRefusesLastingOverloadEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newFullGate(t)
		time.AfterFunc(burstTimeout-time.Millisecond, gate.ReleasePermit)
		testcheck.RequireNoError(t, gate.AcquirePermit(t.Context(), true))
		expectRefusal(t, gate, burstTimeout)
		expectRefusal(t, gate, overloadTimeout)
		time.Sleep(recoveryDuration)
		expectRefusal(t, gate, burstTimeout)
	})
}

func TestGateNeverRefusesAContinuation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newFullGate(t)
		expectRefusal(t, gate, burstTimeout)
		time.AfterFunc(time.Minute, gate.ReleasePermit)
		testcheck.RequireNoError(t, gate.AcquirePermit(t.Context(), false))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := gate.AcquirePermit(ctx, false); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("AcquirePermit returned %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}

func TestGateRefusesAtOnceBeyondTheWaitingLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newFullGate(t)
		gate.waitingCount.Store(maxWaitingRequests)
		expectRefusal(t, gate, 0)
	})
}
