package piecerpc

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestResultsOfMixedSizesWasteLittleOfTheBudget(t *testing.T) {
	const itemCount = 200
	sizes := []int{1088, maxSharedBufferSize}
	budgetSize := int64(itemCount / len(sizes) * (sizes[0] + sizes[1]) * 5 / 4)
	budget := fairshare.NewSemaphore(budgetSize)
	call := &serverCall{
		connection: &serverConnection{ctx: t.Context(), responseBudgets: budgets{budget}},
		item:       &GetItem{Order: order.Order{SizeLimit: maxSharedBufferSize}},
	}
	for index := range itemCount {
		call.laterItemCount = itemCount - index - 1
		if _, _, status := call.Allocate(sizes[index%len(sizes)], 0); status != StatusOK {
			t.Fatalf("result %d has status %q under a budget of %d bytes, expected %q",
				index, status, budgetSize, StatusOK)
		}
		call.appendGetResult(StatusOK)
	}
	call.releaseBuffers()
	if budget.GetHeldSize() != 0 {
		t.Error("the released results are still charged to the budget")
	}
}

func TestInlinePutsRoundTrip(t *testing.T) {
	node, pool := startNode(t, ServerConfig{Handler: &memoryHandler{putsInline: true}}), newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, newPutItem(0, 1088)))
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, newPutItem(1, 1088), newPutItem(2, 64)))
}

func TestLargeOrBackgroundPutNeverBlocksItsConnection(t *testing.T) {
	for priority, size := range map[Priority]int{Foreground: maxInlinePutSize, Background: 1088} {
		node, pool := startNode(t, ServerConfig{Handler: &memoryHandler{putsInline: true}}), newTestPool(t, PoolConfig{})
		item := newPutItem(0, size)
		item.Order.Piece.Number = blockingPiece
		pool.Start(t.Context(), &Call{Node: node.Node, Priority: priority, Puts: []PutItem{item}}, make(chan *Call, 1))
		testcheck.WaitUntil(t, "the put has started", func() bool { return node.blockedCount.Load() == 1 })
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		testcheck.RequireNoError(t, pool.Do(ctx, newMissingGet(node.Node)))
		cancel()
	}
}
