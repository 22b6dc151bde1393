package bufferpool

import "testing"

func TestSizeClassesAreStableAndTight(t *testing.T) {
	capacities := map[int]int{}
	for size := 0; size < 1<<30; size += 1 + size/97 {
		class, capacity := findClass(size)
		if capacity < size || capacity > max(minCapacity, size+size/8) {
			t.Fatalf("size %d has capacity %d, expected at most 12.5%% more", size, capacity)
		}
		if releaseClass, _ := findClass(capacity); releaseClass != class {
			t.Fatalf("capacity %d is released to class %d, expected %d", capacity, releaseClass, class)
		}
		if other, exists := capacities[class]; exists && other != capacity {
			t.Fatalf("class %d has capacities %d and %d", class, other, capacity)
		}
		capacities[class] = capacity
	}
}

func TestGetRestoresLengthOfRecycledBuffer(t *testing.T) {
	for size := 4000; size < 4200; size++ {
		buffer := Get(size)
		if len(buffer.Bytes) != size || cap(buffer.Bytes) != GetCapacity(size) {
			t.Fatalf("Get(%d) has length %d and capacity %d", size, len(buffer.Bytes), cap(buffer.Bytes))
		}
		buffer.Bytes = buffer.Bytes[:0]
		buffer.Release()
	}
}
