package rebuild

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestWaitingReservationUsesTheReserveOnceItIsUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(400)
		first, err := budget.reserveBytes(t.Context(), t.Context(), 1000)
		testcheck.RequireNoError(t, err)
		nonUrgentContext, markUrgent := context.WithCancel(t.Context())
		var second *reservation
		go func() { second, err = budget.reserveBytes(t.Context(), nonUrgentContext, 100) }()
		checkReservedBytes := func(expected int64) {
			t.Helper()
			synctest.Wait()
			if reserved := budget.reservedBytes.Load(); reserved != expected || err != nil {
				t.Fatalf("%d bytes are reserved with error %v, expected %d", reserved, err, expected)
			}
		}
		checkReservedBytes(300)
		markUrgent()
		checkReservedBytes(400)
		first.shrinkTo(0)
		second.shrinkTo(0)
		checkReservedBytes(0)
	})
}
