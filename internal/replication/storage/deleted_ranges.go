package storage

import (
	"bytes"
	"slices"

	"github.com/google/btree"
)

const (
	// minDeletedRowCount bounds the steps that a read of a transaction repeats. An entry makes a few thousand reads.
	minDeletedRowCount = 64
	// maxGroupRangeBytes has the ranges of about 5 million rows that are deleted in random order. While the ranges of
	// all groups exceed maxTotalRangeBytes, each group keeps only minGroupRangeBytes.
	maxGroupRangeBytes = 32 << 20
	maxTotalRangeBytes = 64 << 20
	minGroupRangeBytes = 256 << 10
	// rangeOverheadBytes is the memory of a range without its bounds.
	rangeOverheadBytes = 96
	rangeTreeDegree    = 8
)

// deletedRanges lets the transactions of one group seek past deleted rows, and past the earlier values of a
// deleted key. Pebble steps over each of them until a compaction, so the cost of an entry would otherwise grow
// with all that was deleted before it. The ranges change no result, so replicas may have different ones.
//
// Only the group's transaction uses them. Invariants:
//   - No range contains a row of the transaction, and none is pending.
//   - The ranges neither overlap nor touch. One may have equal bounds.
type deletedRanges struct {
	// tree is ordered by the upper bounds, and is nil before the first range.
	tree      *btree.BTreeG[emptyRange]
	byteCount int64
	// deletionCount counts the calls of Transaction.Delete.
	deletionCount uint64
	// resumeKey is nil unless the last probe has ended in a run of long gaps.
	resumeKey []byte
	// samples is nil before the first one.
	samples *deletionSamples
}

func (empty emptyRange) getByteCount() int64 {
	return int64(rangeOverheadBytes + len(empty.lower) + len(empty.upper))
}

// visitFrom calls visit in ascending order with the ranges whose upper bound is at least key, while it returns true.
func (ranges *deletedRanges) visitFrom(key []byte, visit func(emptyRange) bool) {
	if ranges.tree != nil {
		ranges.tree.AscendGreaterOrEqual(emptyRange{upper: key}, visit)
	}
}

// findFirstReaching returns the first range whose upper bound is at least key.
func (ranges *deletedRanges) findFirstReaching(key []byte) (first emptyRange, found bool) {
	ranges.visitFrom(key, func(empty emptyRange) bool {
		first = empty
		found = true
		return false
	})
	return first, found
}

// findFirstAbove implements rangeFinder.
func (ranges *deletedRanges) findFirstAbove(key []byte) (first emptyRange, found bool) {
	ranges.visitFrom(key, func(empty emptyRange) bool {
		first = empty
		found = !bytes.Equal(empty.upper, key)
		return !found
	})
	return first, found
}

// findPrecedingBound returns the highest upper bound that is at most key, or nil.
func (ranges *deletedRanges) findPrecedingBound(key []byte) (upper []byte) {
	if ranges.tree != nil {
		ranges.tree.DescendLessOrEqual(emptyRange{upper: key}, func(empty emptyRange) bool {
			upper = empty.upper
			return false
		})
	}
	return upper
}

func (ranges *deletedRanges) findContaining(key []byte) (containing emptyRange, found bool) {
	containing, found = ranges.findFirstReaching(key)
	return containing, found && containing.containsKey(key)
}

// insertRange takes a range that touches no other.
func (ranges *deletedRanges) insertRange(inserted emptyRange) {
	if ranges.tree == nil {
		ranges.tree = btree.NewG(rangeTreeDegree, func(left, right emptyRange) bool {
			return bytes.Compare(left.upper, right.upper) < 0
		})
	}
	ranges.tree.ReplaceOrInsert(inserted)
	ranges.byteCount += inserted.getByteCount()
}

func (ranges *deletedRanges) removeRange(removed emptyRange) {
	ranges.tree.Delete(removed)
	ranges.byteCount -= removed.getByteCount()
}

// addRange retains the bounds of added, which has no rows.
func (ranges *deletedRanges) addRange(added emptyRange) {
	for {
		merged, found := ranges.findFirstReaching(added.lower)
		if !found || bytes.Compare(merged.lower, added.upper) > 0 {
			break
		}
		ranges.removeRange(merged)
		added.lower = slices.MinFunc([][]byte{added.lower, merged.lower}, bytes.Compare)
		added.upper = slices.MaxFunc([][]byte{added.upper, merged.upper}, bytes.Compare)
		added.deletedKeyCount += merged.deletedKeyCount
	}
	ranges.insertRange(added)
	ranges.limitMemory(maxGroupRangeBytes)
}

// limitMemory forgets the shorter half of the ranges if they exceed maxByteCount.
func (ranges *deletedRanges) limitMemory(maxByteCount int64) {
	if ranges.byteCount <= maxByteCount {
		return
	}
	all := make([]emptyRange, 0, ranges.tree.Len())
	ranges.visitFrom(nil, func(empty emptyRange) bool {
		all = append(all, empty)
		return true
	})
	counts := make([]int, len(all))
	for index, empty := range all {
		counts[index] = empty.deletedKeyCount
	}
	slices.Sort(counts)
	ranges.tree = nil
	ranges.byteCount = 0
	for _, empty := range all {
		if empty.deletedKeyCount > counts[len(counts)/2] {
			ranges.insertRange(empty)
		}
	}
}

// recordSet splits the range that contains key. A part with equal bounds stays, so that recordDeletion restores the range.
// So does one with a sample, because a series of insertions at one end of a range leaves all its deleted rows in one part.
func (ranges *deletedRanges) recordSet(key []byte) {
	below, found := ranges.findContaining(key)
	if !found {
		return
	}
	ranges.removeRange(below)
	below.deletedKeyCount /= 2
	inserted := newKeyRange(key, 0)
	above := below
	below.upper = inserted.lower
	above.lower = inserted.upper
	for _, part := range []emptyRange{below, above} {
		if part.deletedKeyCount >= minDeletedRowCount || ranges.samples.hasKeyIn(part) {
			ranges.insertRange(part)
		}
	}
}

// recordDeletion extends the ranges that end at key or start directly after it.
func (ranges *deletedRanges) recordDeletion(key []byte) {
	ranges.deletionCount++
	first, found := ranges.findFirstReaching(key)
	if found && (bytes.Compare(first.lower, key) <= 0 || bytes.Equal(bytes.TrimSuffix(first.lower, []byte{0}), key)) {
		ranges.addRange(newKeyRange(key, 1))
	}
}

// newKeyRange returns the range that contains only key, which it copies.
func newKeyRange(key []byte, deletedKeyCount int) emptyRange {
	successor := slices.Concat(key, []byte{0})
	return emptyRange{lower: successor[:len(key)], upper: successor, deletedKeyCount: deletedKeyCount}
}

// keepDeletedRanges gives the next transaction the ranges of a committed one.
func (s *GroupStore) keepDeletedRanges(ranges *deletedRanges) {
	if s.state.deletedRangeBytes.Load() > maxTotalRangeBytes {
		ranges.limitMemory(minGroupRangeBytes)
	}
	if difference := ranges.byteCount - s.deletedRangeBytes; difference != 0 {
		s.state.deletedRangeBytes.Add(difference)
	}
	s.deletedRangeBytes = ranges.byteCount
	s.deletedRanges = ranges
}
