package piecerpc

import (
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/fairshare"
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
