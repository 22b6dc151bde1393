package storage

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

const (
	// minDeletedRowCount bounds the steps that a read of a transaction repeats. An entry makes a few thousand reads.
	minDeletedRowCount = 64
	// maxDeletedRanges exceeds the keys of one entry. A further range replaces the oldest.
	maxDeletedRanges = 2048
)

// deletedRange is an emptyRange of a group's rows. It is never pending.
type deletedRange struct {
	emptyRange
	// sequence orders the ranges by their last extension.
	sequence uint64
}

// deletedRanges lets the transactions of one group seek past deleted rows, and past the earlier values of a
// deleted key. Pebble steps over each of them until a compaction, so the cost of an entry would otherwise grow
// with all that was deleted before it. The ranges change no result, so replicas may have different ones.
//
// Only the group's transaction uses them. Invariants:
//   - No range contains a row of the transaction.
//   - The ranges are in ascending order, and neither overlap nor touch. One may have equal bounds.
type deletedRanges struct {
	list         []deletedRange
	lastSequence uint64
	// deletionCount counts the calls of Transaction.Delete.
	deletionCount uint64
	// samples is nil before the first one.
	samples *deletionSamples
}

// findFirstReaching returns the index of the first range whose upper bound is at least key.
func (ranges *deletedRanges) findFirstReaching(key []byte) int {
	return sort.Search(len(ranges.list), func(index int) bool { return bytes.Compare(ranges.list[index].upper, key) >= 0 })
}

// findTouching returns the indexes of the ranges that overlap or touch lower <= key < upper.
func (ranges *deletedRanges) findTouching(lower, upper []byte) (first, end int) {
	first = ranges.findFirstReaching(lower)
	end = first
	for end < len(ranges.list) && bytes.Compare(ranges.list[end].lower, upper) <= 0 {
		end++
	}
	return first, end
}

func (ranges *deletedRanges) listTouching(lower, upper []byte) (touching []emptyRange) {
	first, end := ranges.findTouching(lower, upper)
	for _, deleted := range ranges.list[first:end] {
		touching = append(touching, deleted.emptyRange)
	}
	return touching
}

func (ranges *deletedRanges) findContaining(key []byte) (index int, found bool) {
	index = ranges.findFirstReaching(key)
	return index, index < len(ranges.list) && ranges.list[index].containsKey(key)
}

// addRange retains the bounds of added, which has no rows.
func (ranges *deletedRanges) addRange(added emptyRange) {
	first, end := ranges.findTouching(added.lower, added.upper)
	for _, merged := range ranges.list[first:end] {
		added.lower = slices.MinFunc([][]byte{added.lower, merged.lower}, bytes.Compare)
		added.upper = slices.MaxFunc([][]byte{added.upper, merged.upper}, bytes.Compare)
		added.deletedKeyCount += merged.deletedKeyCount
	}
	ranges.lastSequence++
	ranges.replaceRanges(first, end, deletedRange{added, ranges.lastSequence})
}

func (ranges *deletedRanges) replaceRanges(first, end int, replacements ...deletedRange) {
	ranges.list = slices.Replace(ranges.list, first, end, replacements...)
	if len(ranges.list) > maxDeletedRanges {
		oldest := slices.MinFunc(ranges.list, func(left, right deletedRange) int { return cmp.Compare(left.sequence, right.sequence) })
		index := ranges.findFirstReaching(oldest.upper)
		ranges.list = slices.Delete(ranges.list, index, index+1)
	}
}

// recordSet splits the range that contains key. A part with equal bounds stays, so that recordDeletion restores the range.
// So does one with a sample, because a series of insertions at one end of a range leaves all its deleted rows in one part.
func (ranges *deletedRanges) recordSet(key []byte) {
	index, found := ranges.findContaining(key)
	if !found {
		return
	}
	below := ranges.list[index]
	below.deletedKeyCount /= 2
	inserted := newKeyRange(key, 0)
	above := below
	below.upper = inserted.lower
	above.lower = inserted.upper
	isShort := func(part deletedRange) bool {
		return part.deletedKeyCount < minDeletedRowCount && !ranges.samples.hasKeyIn(part.emptyRange)
	}
	ranges.replaceRanges(index, index+1, slices.DeleteFunc([]deletedRange{below, above}, isShort)...)
}

// recordDeletion extends the ranges that end at key or start directly after it.
func (ranges *deletedRanges) recordDeletion(key []byte) {
	ranges.deletionCount++
	index := ranges.findFirstReaching(key)
	if index == len(ranges.list) {
		return
	}
	lower := ranges.list[index].lower
	if bytes.Compare(lower, key) <= 0 || bytes.Equal(bytes.TrimSuffix(lower, []byte{0}), key) {
		ranges.addRange(newKeyRange(key, 1))
	}
}

// newKeyRange returns the range that contains only key, which it copies.
func newKeyRange(key []byte, deletedKeyCount int) emptyRange {
	successor := slices.Concat(key, []byte{0})
	return emptyRange{lower: successor[:len(key)], upper: successor, deletedKeyCount: deletedKeyCount}
}
