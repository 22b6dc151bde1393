package rebuild

import (
	"context"
	"errors"
	"testing"
)

func requestMemory(budget *memoryBudget, health int, size int64) *reservation {
	requested := budget.newReservation()
	requested.setHealth(health)
	requested.requestBytes(size)
	return requested
}

func checkReservedBytes(t *testing.T, budget *memoryBudget, expected int64) {
	t.Helper()
	if reserved := budget.reservedBytes.Load(); reserved != expected {
		t.Fatalf("%d bytes are reserved, expected %d", reserved, expected)
	}
}

func TestWaitingReservationUsesTheReserveOnceItIsUrgent(t *testing.T) {
	budget := newMemoryBudget(400)
	first := requestMemory(budget, nonUrgentHealth, 1000)
	second := requestMemory(budget, nonUrgentHealth, 100)
	checkReservedBytes(t, budget, 300)
	first.setHealth(30)
	second.setHealth(35)
	checkReservedBytes(t, budget, 400)
	first.shrinkTo(0)
	second.shrinkTo(0)
	checkReservedBytes(t, budget, 0)
}

func TestReserveIsKeptFromWorkOfEqualHealth(t *testing.T) {
	budget := newMemoryBudget(400)
	first := requestMemory(budget, 34, 300)
	requestMemory(budget, 34, 10)
	checkReservedBytes(t, budget, 300)
	requestMemory(budget, 33, 50)
	checkReservedBytes(t, budget, 350)
	first.setHealth(35)
	checkReservedBytes(t, budget, 360)
	requestMemory(budget, 29, 41)
	checkReservedBytes(t, budget, 360)
}

func TestMemoryIsGrantedByLowestHealth(t *testing.T) {
	budget := newMemoryBudget(400)
	first := requestMemory(budget, 39, 300)
	requestMemory(budget, 39, 101)
	requestMemory(budget, 35, 200)
	canceled := requestMemory(budget, 31, 300)
	first.shrinkTo(200)
	checkReservedBytes(t, budget, 200)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := canceled.waitForGrant(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("waitForGrant returned %v, expected %v", err, context.Canceled)
	}
	canceled.shrinkTo(0)
	checkReservedBytes(t, budget, 400)
	if health := budget.getLowestWaiterHealth(); health != 39 {
		t.Errorf("getLowestWaiterHealth returned %d, expected 39", health)
	}
}
