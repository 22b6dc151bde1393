package rebuild

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPieceListsFollowAStableSortByHealth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var lists pieceLists
		var expected []*piece
		for range 200 {
			changed := &piece{}
			if len(expected) > 0 && rapid.Bool().Draw(t, "isQueued") {
				changed = rapid.SampledFrom(expected).Draw(t, "piece")
				expected = removeElement(expected, changed)
				lists.removePiece(changed)
			}
			if rapid.IntRange(0, 3).Draw(t, "action") > 0 {
				lists.appendPiece(changed, queueKey(rapid.IntRange(30, 32).Draw(t, "health"))<<queueKeyHealthShift)
				expected = append(expected, changed)
				slices.SortStableFunc(expected, func(left, right *piece) int { return cmp.Compare(left.queueKey, right.queueKey) })
			}
			actual := lists.appendFirstPieces(make([]*piece, 0, len(expected)+1))
			if !slices.Equal(actual, expected) || lists.isEmpty() != (len(expected) == 0) ||
				(len(expected) > 0 && lists.getHead() != expected[0]) {
				t.Fatalf("the pieces are %v, expected %v", actual, expected)
			}
		}
	})
}
