package storagenode

import "testing"

func TestProcessorCountFollowsLoad(t *testing.T) {
	for _, test := range []struct {
		busyCores           float64
		coreCount, expected int
	}{{0, 8, 1}, {0.49, 8, 1}, {0.5, 8, 2}, {1, 8, 3}, {4, 8, maxProcessorCount}, {1, 2, 2}} {
		if actual := selectProcessorCount(test.busyCores, test.coreCount); actual != test.expected {
			t.Errorf("selectProcessorCount(%v, %d) returned %d, expected %d",
				test.busyCores, test.coreCount, actual, test.expected)
		}
	}
}
