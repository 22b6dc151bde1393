package membudget

import (
	"context"
	"errors"
	"testing"
)

func TestWaiterSignalsContentionOnlyInItsOwnQueue(t *testing.T) {
	budget := New(MaxSmallSize, 4*MaxSmallSize)
	large := budget.TryReserve(t.Context(), 100*MaxSmallSize)
	if large == nil || large.IsContended() || budget.GetReservedSize() != 4*MaxSmallSize {
		t.Fatalf("oversized reservation holds %d bytes, expected the uncontended large capacity",
			budget.GetReservedSize())
	}
	granted := make(chan *Reservation)
	go func() {
		reservation, _ := budget.Reserve(t.Context(), 2*MaxSmallSize)
		granted <- reservation
	}()
	<-large.WatchContention()
	if small := budget.TryReserve(t.Context(), 1); small == nil || small.IsContended() {
		t.Fatal("a small reservation is affected by a large waiter")
	}
	large.Shrink(2 * MaxSmallSize)
	if reservation := <-granted; reservation == nil || large.IsContended() {
		t.Fatal("the waiter was not granted the memory that Shrink returned")
	}
}

func TestCanceledWaiterReservesNothing(t *testing.T) {
	budget := New(10, 10)
	held := budget.TryReserve(t.Context(), 10)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := budget.Reserve(ctx, 1); !errors.Is(err, context.Canceled) {
		t.Fatalf("Reserve returned %v, expected %v", err, context.Canceled)
	}
	held.Release()
	held.Release()
	if budget.GetReservedSize() != 0 || held.IsContended() {
		t.Fatalf("budget has %d reserved bytes or a waiter, expected neither", budget.GetReservedSize())
	}
}
