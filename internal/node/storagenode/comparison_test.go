package storagenode

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestComparisonOfFewPiecesKeepsItsFalsePositiveRate(t *testing.T) {
	const seedCount, missingCount = 2000, 500
	const maxOverlookedCount int = comparisonFalsePositiveRate * seedCount * missingCount
	for _, storedCount := range []int{1, 5, 30, 200, 1000} {
		pieces := make([]ids.PieceID, storedCount+missingCount)
		for index := range pieces {
			pieces[index].Segment = ids.SegmentID{14: byte(index >> 8), 15: byte(index)}
		}
		overlookedCount := 0
		for seed := range uint64(seedCount) {
			filter := newComparisonFilter(seed, pieces[:storedCount])
			for _, piece := range pieces[storedCount:] {
				if filter.Contains(piece) {
					overlookedCount++
				}
			}
		}
		if overlookedCount > maxOverlookedCount {
			t.Errorf("filters of %d pieces contain %d of %d missing pieces, expected at most %d",
				storedCount, overlookedCount, seedCount*missingCount, maxOverlookedCount)
		}
	}
}
