package linkshare

import (
	"testing"
	"testing/synctest"
)

func TestUrgentTransfersPassThoseThatWaitForAWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window Window
		blocking, _ := window.TryAcquire(initialWindowSize)
		admittedIndexes := make(chan int, 4)
		for index, isUrgent := range []bool{false, true, false, true} {
			go func() {
				lease, _ := window.Acquire(t.Context(), initialWindowSize, isUrgent)
				admittedIndexes <- index
				lease.Release()
			}()
			synctest.Wait()
		}
		blocking.Release()
		for _, expected := range []int{1, 3, 0, 2} {
			if actual := <-admittedIndexes; actual != expected {
				t.Fatalf("transfer %d was admitted, expected %d", actual, expected)
			}
		}
	})
}
