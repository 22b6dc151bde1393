package gc

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

func TestBatchedFillEqualsAddingEachPiece(t *testing.T) {
	const seed, nodeCount, firstAlias, filterCount, segmentCount = 7, 400, 100, 3 * filtersPerPartition, rowsPerBatch + 100
	var actual, expected []*bloom.Filter
	for range filterCount {
		actual = append(actual, bloom.New(seed, segmentCount, 0.03))
		expected = append(expected, bloom.New(seed, segmentCount, 0.03))
	}
	random, store := rand.New(rand.NewPCG(1, 1)), kv.NewMemory()
	for range segmentCount {
		segment := newRandomSegment(random, nodeCount)
		store.Set(encodeSegmentRow(t, segment))
		for number, slot := range segment.Slots {
			if slot.Alias >= firstAlias && slot.Alias < firstAlias+filterCount {
				expected[slot.Alias-firstAlias].Add(ids.PieceID{Segment: segment.ID, Number: ids.PieceNumber(number)})
			}
		}
	}
	if err := fillFilters(t.Context(), store, seed, firstAlias, actual); err != nil {
		t.Fatal(err)
	}
	for index := range actual {
		_, _, actualBits := actual[index].Encode()
		if _, _, expectedBits := expected[index].Encode(); !bytes.Equal(actualBits, expectedBits) {
			t.Errorf("the filter of alias %d differs from the one built with Filter.Add", firstAlias+index)
		}
	}
}
