package processlimit

import "testing"

func TestCollectionStartsWellBeforeTheHeapGoal(t *testing.T) {
	const liveBytes, goalBytes = 1000 << 20, 4000 << 20
	for heapBytes, expected := range map[uint64]bool{liveBytes: false, 3200 << 20: false, 3300 << 20: true} {
		if actual := isCollectionDue(liveBytes, heapBytes, goalBytes); actual != expected {
			t.Errorf("isCollectionDue is %t for a heap of %d MiB, expected %t", actual, heapBytes>>20, expected)
		}
	}
	if isCollectionDue(liveBytes, goalBytes, liveBytes/2) {
		t.Error("isCollectionDue is true under a memory limit below the live heap, expected false")
	}
}
