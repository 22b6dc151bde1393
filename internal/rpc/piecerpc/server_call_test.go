package piecerpc

import (
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/auth/order"
)

func TestResultsOfMixedSizesWasteLittleOfTheBudget(t *testing.T) {
	const itemCount = 200
	sizes := []int{1088, maxSharedBufferSize}
	budgetSize := int64(itemCount / len(sizes) * (sizes[0] + sizes[1]) * 5 / 4)
	budget := semaphore.NewWeighted(budgetSize)
	call := &serverCall{
		connection: &serverConnection{responseBudgets: budgets{budget}},
		item:       &GetItem{Order: order.Order{SizeLimit: maxSharedBufferSize}},
	}
	for index := range itemCount {
		call.laterItemCount = itemCount - index - 1
		if _, _, status := call.Allocate(sizes[index%len(sizes)], 0); status != StatusOK {
			t.Fatalf("result %d has status %q under a budget of %d bytes, expected %q", index, status, budgetSize, StatusOK)
		}
		call.appendGetResult(StatusOK)
	}
	if call.releaseBuffers(); !budget.TryAcquire(budgetSize) {
		t.Error("the released results are still charged to the budget")
	}
}
