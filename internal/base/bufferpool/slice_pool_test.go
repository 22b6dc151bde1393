package bufferpool

import (
	"slices"
	"testing"
)

func TestSlicePoolReturnsZeroValuesOfTheRequestedLength(t *testing.T) {
	var pool SlicePool[int]
	for _, length := range []int{0, 1, 2, 8, 5, 7, 8, 9, 1024, 513, 1000} {
		slice := pool.Get(length)
		if !slices.Equal(slice.Items, make([]int, length)) {
			t.Fatalf("Get(%d) returned %v, expected %d zeros", length, slice.Items, length)
		}
		for index := range slice.Items {
			slice.Items[index] = 1
		}
		slice.Release()
	}
}
