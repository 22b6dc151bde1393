package checker

import (
	"testing"

	"pgregory.net/rapid"
)

func TestRowMapMatchesAMapDespiteCollisions(t *testing.T) {
	const indexCount = 40
	rapid.Check(t, func(t *rapid.T) {
		// These hashes collide, and their runs wrap around the end of the slots.
		hashes := rapid.SliceOfN(rapid.Map(rapid.Int32Range(-6, 6), func(offset int32) idHash {
			return idHash(offset) | 1<<31
		}), indexCount, indexCount).Draw(t, "hashes")
		rows := newRowMap()
		expected := map[rowIndex]bool{}
		for _, toggled := range rapid.SliceOfN(rapid.IntRange(0, indexCount-1), 50, 200).Draw(t, "indexes") {
			if index := rowIndex(toggled); expected[index] {
				rows.deleteRow(hashes[index], index)
				delete(expected, index)
			} else {
				rows.insertRow(hashes[index], index)
				expected[index] = true
			}
			for index := range rowIndex(indexCount) {
				actual, found := rows.findRow(hashes[index], func(candidate rowIndex) bool { return candidate == index })
				if found != expected[index] || (found && actual != index) {
					t.Fatalf("findRow of row %d returned %d and %t, expected %t", index, actual, found, expected[index])
				}
			}
			if rows.rowCount != len(expected) {
				t.Fatalf("rowCount is %d, expected %d", rows.rowCount, len(expected))
			}
		}
	})
}
