package bufferpool

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"weak"
)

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

func TestLargeBufferIsReusedOnEveryProcessor(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var mutex sync.Mutex
	var users sync.WaitGroup
	distinct := map[*Buffer]bool{}
	for range 32 {
		users.Go(func() {
			for range 1000 {
				mutex.Lock()
				buffer := Get(minLargeCapacity)
				distinct[buffer] = true
				buffer.Release()
				mutex.Unlock()
			}
		})
	}
	if users.Wait(); len(distinct) != 1 {
		t.Errorf("one user at a time received %d distinct buffers, expected 1", len(distinct))
	}
}

func TestIdleLargeBufferIsCollected(t *testing.T) {
	first, second := Get(2*minLargeCapacity), Get(2*minLargeCapacity)
	if first == second {
		t.Fatal("two users received the same buffer")
	}
	reference := weak.Make(first)
	first.Release()
	for range 3 {
		runtime.GC()
	}
	if reference.Value() != nil {
		t.Error("an idle buffer survived 3 collections")
	}
	if next := Get(2 * minLargeCapacity); len(next.Bytes) != 2*minLargeCapacity {
		t.Errorf("Get returned %d bytes after the collections, expected %d", len(next.Bytes), 2*minLargeCapacity)
	}
}

func TestConcurrentUsersNeverShareABuffer(t *testing.T) {
	var users sync.WaitGroup
	for user := range byte(8) {
		users.Go(func() {
			for round := range 2000 {
				buffer := Get([]int{minCapacity, minLargeCapacity}[round%2])
				buffer.Bytes[0] = user
				if runtime.Gosched(); buffer.Bytes[0] != user {
					t.Errorf("the buffer of user %d was overwritten by user %d", user, buffer.Bytes[0])
				}
				buffer.Release()
			}
		})
	}
	users.Wait()
}
