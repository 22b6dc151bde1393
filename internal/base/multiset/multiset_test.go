package multiset

import (
	"testing"

	"pgregory.net/rapid"
)

func TestCountsMatchAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set Multiset
		expected := map[uint64]int{}
		for key := range rapid.Uint64Range(0, 2*maxInlineKeys).Draw(t, "initialCount") {
			set.Add(key)
			expected[key]++
		}
		for _, key := range rapid.SliceOfN(rapid.Uint64Range(0, 2*maxInlineKeys), 0, MaxCount-1).Draw(t, "keys") {
			change, difference := set.Add, 1
			if expected[key] > 0 && rapid.Bool().Draw(t, "removes") {
				change, difference = set.Remove, -1
			}
			previousCount := change(key)
			if previousCount != expected[key] || set.GetCount(key) != expected[key]+difference {
				t.Fatalf("key %d went from %d to %d, expected %d%+d", key, previousCount, set.GetCount(key), expected[key], difference)
			}
			expected[key] += difference
		}
	})
}
