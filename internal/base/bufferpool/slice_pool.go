package bufferpool

import (
	"math/bits"
	"sync"
)

// SlicePool recycles slices of T, whose capacities are powers of two. The zero value is
// valid. It serves the per-piece arrays of multi-piece calls, which would otherwise
// produce as much garbage as the pieces have bytes.
type SlicePool[T any] struct {
	classes [bits.UintSize]sync.Pool
}

// Slice is a pooled slice.
type Slice[T any] struct {
	// Items has the length given to Get. The owner changes only its elements.
	Items []T
	class *sync.Pool
}

// Get returns a slice of length zero values.
func (pool *SlicePool[T]) Get(length int) *Slice[T] {
	classIndex := bits.Len(uint(max(length, 1) - 1))
	class := &pool.classes[classIndex]
	if slice, isPooled := class.Get().(*Slice[T]); isPooled {
		slice.Items = slice.Items[:length]
		return slice
	}
	return &Slice[T]{Items: make([]T, length, 1<<classIndex), class: class}
}

// Release clears the slice and returns it to its pool. Items may not be used afterwards.
// A nil slice is ignored, and a slice that is never released is garbage collected.
func (slice *Slice[T]) Release() {
	if slice != nil {
		clear(slice.Items)
		slice.class.Put(slice)
	}
}
