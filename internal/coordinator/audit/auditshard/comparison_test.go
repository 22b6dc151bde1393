package auditshard

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
)

const testAlias, testNumber = ids.NodeAlias(7), ids.PieceNumber(60)

func newTestPiece(index int) ids.PieceID {
	return ids.PieceID{Segment: ids.SegmentID{14: byte(index >> 8), 15: byte(index)}, Number: testNumber}
}

func newTestFilter(seed uint64, indexes ...int) *bloom.Filter {
	filter := bloom.New(seed, 1000, 1e-4)
	for _, index := range indexes {
		filter.Add(newTestPiece(index))
	}
	return filter
}

// scanTestSegments lists newTestPiece for each index below segmentCount. The slot of index 0 is lost.
func scanTestSegments(t *testing.T, comparator *Comparator, segmentCount int) {
	pass := comparator.BeginScan(checker.Scan{})
	var holders record.Holders
	for index := range segmentCount {
		segment := record.Segment{ID: newTestPiece(index).Segment, ShareSize: 256, PieceSize: 256, PlaintextSize: 1}
		segment.Slots[3] = record.Slot{Alias: 1000}
		segment.Slots[testNumber] = record.Slot{Alias: testAlias, Lost: index == 0}
		encoded, err := segment.Encode()
		testcheck.RequireNoError(t, err)
		view, err := record.NewView(segment.ID, encoded)
		testcheck.RequireNoError(t, err)
		view.ReadHolders(&holders)
		pass.ObserveSegment(view, holders.GetAliases())
	}
	pass.Complete()
}

func TestComparisonReturnsOnlyHealthySlotsThatTheFilterLacks(t *testing.T) {
	var comparator Comparator
	comparator.requestComparison(0, testAlias, newTestFilter(1, 1, 2, 3))
	scanTestSegments(t, &comparator, 4)
	// The result for the original's process says nothing about a copy.
	if comparator.requestComparison(0, testAlias, newTestFilter(2, 1, 3)).IsComplete {
		t.Fatal("the comparison with seed 2 is complete before its scan")
	}
	scanTestSegments(t, &comparator, 4)
	response := comparator.requestComparison(0, testAlias, newTestFilter(2, 1, 3))
	expected := []ids.PieceID{newTestPiece(2)}
	if actual := piecelist.ParsePieceIDs(response.PieceIds); !response.IsComplete || !slices.Equal(actual, expected) {
		t.Fatalf("is_complete is %t with the pieces %v, expected true and %v", response.IsComplete, actual, expected)
	}
	if comparator.BeginScan(checker.Scan{}) != nil {
		t.Fatal("BeginScan returned a pass without an open comparison")
	}
}

func TestComparisonsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var comparator Comparator
		// The second half of these nodes waits in the queue.
		for alias := range ids.NodeAlias(2 * maxComparisonsPerShard) {
			comparator.requestComparison(0, 100+alias, newTestFilter(1))
		}
		for _, expectedCount := range []int{0, maxMissingPieces} {
			comparator.requestComparison(0, testAlias, newTestFilter(1))
			scanTestSegments(t, &comparator, 2*maxMissingPieces)
			response := comparator.requestComparison(0, testAlias, newTestFilter(1))
			if actual := len(piecelist.ParsePieceIDs(response.PieceIds)); actual != expectedCount {
				t.Fatalf("the response has %d pieces, expected %d", actual, expectedCount)
			}
			time.Sleep(comparisonRetention + time.Second)
		}
	})
}

func TestRepeatedComparisonsDoNotStarveAnotherNode(t *testing.T) {
	for _, takesResult := range []bool{false, true} {
		var comparator Comparator
		isComplete := false
		// testAlias is refused in the first round, admitted in the second and answered in the third.
		for seed := range uint64(3) {
			for alias := range ids.NodeAlias(maxComparisonsPerShard) {
				if takesResult && seed > 0 {
					comparator.requestComparison(0, 100+alias, newTestFilter(seed-1))
				}
				comparator.requestComparison(0, 100+alias, newTestFilter(seed))
			}
			isComplete = comparator.requestComparison(0, testAlias, newTestFilter(1)).IsComplete
			if !isComplete {
				scanTestSegments(t, &comparator, 1)
			}
		}
		if !isComplete {
			t.Errorf("with takesResult %t, the comparison of node %d is incomplete after 3 rounds", takesResult, testAlias)
		}
	}
}
