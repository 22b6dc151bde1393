// Package bufferpool recycles byte buffers by size class.
package bufferpool

import "math/bits"

const (
	minCapacity = 1 << 10
	// classBits is log2 of the number of size classes per power of two. Eight
	// classes limit the unused capacity of a buffer to 12.5%.
	classBits = 3
)

// Buffer is a pooled byte slice.
type Buffer struct {
	// Bytes has the length given to Get and unspecified contents. The owner may
	// change its length, but not its start or capacity.
	Bytes []byte
}

var pools [bits.UintSize << classBits]classPool

// Get returns a buffer of size bytes.
func Get(size int) *Buffer {
	class, capacity := findClass(size)
	if buffer := pools[class].takeBuffer(capacity); buffer != nil {
		buffer.Bytes = buffer.Bytes[:size]
		return buffer
	}
	return &Buffer{Bytes: make([]byte, size, capacity)}
}

// Release returns the buffer to the pool. No slice of it may be used afterwards.
// A nil buffer is ignored, and a buffer that is never released is garbage
// collected.
func (buffer *Buffer) Release() {
	if buffer != nil {
		class, _ := findClass(cap(buffer.Bytes))
		pools[class].putBuffer(buffer)
	}
}

// GetCapacity returns the number of bytes that Get(size) occupies.
func GetCapacity(size int) int {
	_, capacity := findClass(size)
	return capacity
}

func findClass(size int) (class, capacity int) {
	last := max(size, minCapacity) - 1
	shift := bits.Len(uint(last)) - 1 - classBits
	return shift<<classBits + last>>shift, (last>>shift + 1) << shift
}
