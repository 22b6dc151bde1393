package record

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSelectedKernelEqualsGenericKernel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		var slots [slotsSize]byte
		zeroPercent := random.IntN(101)
		for index := range slots {
			if random.IntN(100) >= zeroPercent {
				slots[index] = byte(random.Uint32())
			}
		}
		var actual, expected aliasBuffer
		count, hasLostSlot := compactSlots(&slots, &actual)
		expectedCount, expectsLostSlot := compactSlotsGeneric(&slots, &expected)
		if hasLostSlot != expectsLostSlot || !slices.Equal(actual[:count], expected[:expectedCount]) {
			t.Fatalf("compactSlots(%x) returned %v and %t, expected %v and %t", slots, actual[:count], hasLostSlot, expected[:expectedCount], expectsLostSlot)
		}
	}
}
