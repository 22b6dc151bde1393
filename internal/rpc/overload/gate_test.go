package overload

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

var testLimits = Limits{PermitCount: 10, Timeout: 2 * time.Second}

// newFullGate returns a gate whose permits are taken and have no lease.
func newFullGate(t *testing.T) (gate *Gate, releasePermits func()) {
	gate = NewGate(testLimits)
	return gate, gate.permits.TryAcquire(t.Context(), int64(testLimits.PermitCount)).Release
}

func expectRefusal(t *testing.T, gate *Gate, expectedWait time.Duration) {
	t.Helper()
	start := time.Now()
	_, err := gate.AcquirePermit(t.Context(), true)
	if !errors.Is(err, ErrRefused) || time.Since(start) != expectedWait {
		t.Errorf("AcquirePermit returned %v after %s, expected %v after %s",
			err, time.Since(start), ErrRefused, expectedWait)
	}
}

func TestGateNeverRefusesAContinuation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, releasePermits := newFullGate(t)
		expectRefusal(t, gate, testLimits.Timeout)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := gate.AcquirePermit(ctx, false); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("AcquirePermit returned %v, expected %v", err, context.DeadlineExceeded)
		}
		time.AfterFunc(time.Minute, releasePermits)
		_, err := gate.AcquirePermit(t.Context(), false)
		testcheck.RequireNoError(t, err)
	})
}

func TestGateRefusesAtOnceBeyondTheWaitingLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, _ := newFullGate(t)
		var requests sync.WaitGroup
		defer requests.Wait()
		for range maxWaitingRequests + 1 {
			requests.Go(func() { _, _ = gate.AcquirePermit(t.Context(), true) })
		}
		synctest.Wait()
		expectRefusal(t, gate, 0)
	})
}
