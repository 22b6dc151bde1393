package processlimit

import "testing"

func TestHeapGrowthIsBoundedInBothDirections(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 400, 100 << 20: 400, 1 << 30: 300, 2 << 30: 150, 8 << 30: 100} {
		if actual := getGCPercent(liveBytes); actual != expected {
			t.Errorf("getGCPercent(%d) is %d, expected %d", liveBytes, actual, expected)
		}
	}
}
