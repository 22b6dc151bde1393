package storage

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minDeletedKeyCount deleted keys take an iterator about as long as 10 seeks.
	minDeletedKeyCount = 1024
	// maxEmptyRanges bounds the comparisons for each written entry. A further range replaces the oldest.
	maxEmptyRanges = 64
)

// emptyRange is a part of the index or of a group's rows, lower <= key < upper, that has only deleted entries.
type emptyRange struct {
	lower, upper []byte
	// deletedKeyCount is an estimate. Each split halves it, which bounds the splits.
	deletedKeyCount int
	// isPending holds until a scan has confirmed the range.
	isPending bool
}

func (empty emptyRange) containsKey(key []byte) bool {
	return bytes.Compare(empty.lower, key) <= 0 && bytes.Compare(key, empty.upper) < 0
}

func (empty emptyRange) containsRange(other emptyRange) bool {
	return bytes.Compare(empty.lower, other.lower) <= 0 && bytes.Compare(other.upper, empty.upper) <= 0
}

// emptyRanges lets iterators seek past deleted entries, over which Pebble steps one by one until a compaction.
// Invariant: no range that is not pending contains an entry. Ranges may overlap.
type emptyRanges struct {
	// commitMutex is read-locked from the split of the ranges until the commit of the entries. So each
	// entry either splits a new range, or is visible to the scan that confirms it.
	commitMutex sync.RWMutex
	// mutex serializes the writers of list.
	mutex sync.Mutex
	// list is immutable, oldest first, and nil before the first range.
	list atomic.Pointer[[]emptyRange]
	// isConfirming admits one scan, to which all pending ranges belong.
	isConfirming atomic.Bool
}

func (ranges *emptyRanges) getList() []emptyRange {
	if list := ranges.list.Load(); list != nil {
		return *list
	}
	return nil
}

// updateList passes a copy to update.
func (ranges *emptyRanges) updateList(update func([]emptyRange) []emptyRange) {
	ranges.mutex.Lock()
	defer ranges.mutex.Unlock()
	list := update(slices.Clone(ranges.getList()))
	ranges.list.Store(new(list[max(0, len(list)-maxEmptyRanges):]))
}

func (ranges *emptyRanges) commitInsertions(batch *pebble.Batch) error {
	ranges.commitMutex.RLock()
	defer ranges.commitMutex.RUnlock()
	for operations := batch.Reader(); len(ranges.getList()) > 0; {
		kind, key, _, found, err := operations.Next()
		if err != nil {
			return err
		}
		if !found {
			break
		}
		if kind == pebble.InternalKeyKindSet && bytes.HasPrefix(key, indexFormatKey) {
			ranges.splitRanges(key)
		}
	}
	return batch.Commit(pebble.NoSync)
}

func (ranges *emptyRanges) splitRanges(key []byte) {
	if !slices.ContainsFunc(ranges.getList(), func(empty emptyRange) bool { return empty.containsKey(key) }) {
		return
	}
	successor := slices.Concat(key, []byte{0})
	ranges.updateList(func(list []emptyRange) (split []emptyRange) {
		for _, empty := range list {
			halfCount := empty.deletedKeyCount / 2
			if !empty.containsKey(key) {
				split = append(split, empty)
			} else if halfCount >= minDeletedKeyCount {
				split = append(split,
					emptyRange{empty.lower, successor[:len(key)], halfCount, empty.isPending},
					emptyRange{successor, empty.upper, halfCount, empty.isPending},
				)
			}
		}
		return split
	})
}

// recordEmptyRanges confirms candidates in the background, unless an earlier call still does.
func (s *State) recordEmptyRanges(candidates []emptyRange) {
	if len(candidates) == 0 || !s.emptyRanges.isConfirming.CompareAndSwap(false, true) {
		return
	}
	s.backgroundTasks.Go(func() {
		defer s.emptyRanges.isConfirming.Store(false)
		for _, candidate := range candidates[:min(len(candidates), maxEmptyRanges)] {
			s.confirmEmptyRange(candidate)
		}
	})
}

func (s *State) confirmEmptyRange(candidate emptyRange) {
	ranges := &s.emptyRanges
	candidate.isPending = true
	ranges.commitMutex.Lock()
	ranges.updateList(func(list []emptyRange) []emptyRange {
		for _, empty := range list {
			if candidate.containsRange(empty) {
				candidate.deletedKeyCount += empty.deletedKeyCount
			}
		}
		return append(list, candidate)
	})
	ranges.commitMutex.Unlock()

	// An entry that is committed after this call has split the candidate, so the scan may skip it.
	entries, err := newEntryIterator(s.database, newRangeList(ranges.getList()), candidate.lower, candidate.upper)
	isEmpty := false
	if err == nil {
		isEmpty = !entries.seekEntry(candidate.lower)
		err = entries.iterator.Close()
	}
	if err != nil {
		s.reportFailure(err)
	}
	ranges.updateList(func(list []emptyRange) (remaining []emptyRange) {
		for _, empty := range list {
			switch {
			case empty.isPending && isEmpty && err == nil:
				empty.isPending = false
				remaining = append(slices.DeleteFunc(remaining, empty.containsRange), empty)
			case !empty.isPending:
				remaining = append(remaining, empty)
			}
		}
		return remaining
	})
}

// rangeFinder has the empty ranges that an entryIterator skips.
type rangeFinder interface {
	// findFirstAbove returns, of the ranges whose upper bound exceeds key, one with the least lower bound.
	findFirstAbove(key []byte) (first emptyRange, found bool)
}

// rangeList is a rangeFinder in ascending order of the lower bounds.
type rangeList []emptyRange

func newRangeList(known []emptyRange) rangeList {
	list := slices.DeleteFunc(slices.Clone(known), func(empty emptyRange) bool { return empty.isPending })
	slices.SortFunc(list, func(left, right emptyRange) int { return bytes.Compare(left.lower, right.lower) })
	return list
}

func (list rangeList) findFirstAbove(key []byte) (first emptyRange, found bool) {
	for _, empty := range list {
		if bytes.Compare(key, empty.upper) < 0 {
			return empty, true
		}
	}
	return emptyRange{}, false
}

// entryIterator visits index entries or rows, by their complete keys. It seeks past the known
// empty ranges, and collects the unknown ones that it crosses.
type entryIterator struct {
	iterator *pebble.Iterator
	upper    []byte
	skipped  rangeFinder
	// hasNarrowBounds holds once a skipped range has changed the bounds of iterator.
	hasNarrowBounds bool
	// end is the current upper bound of iterator: the start of the next skipped range, or upper.
	end []byte
	// origin is the lowest key that the last move could have reached.
	origin    []byte
	moveCount int
	// candidates has the ranges whose crossing took at least minCandidateSize steps and seeks.
	candidates       []emptyRange
	minCandidateSize int
}

func newEntryIterator(reader pebble.Reader, skipped rangeFinder, lower, upper []byte) (*entryIterator, error) {
	entries := &entryIterator{upper: upper, end: upper, skipped: skipped, minCandidateSize: minDeletedKeyCount}
	var err error
	entries.iterator, err = reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return entries, err
}

// seekEntry requires a key that is not below the lower bound.
func (entries *entryIterator) seekEntry(key []byte) bool {
	entries.origin = append(entries.origin[:0], key...)
	return entries.finishMove(entries.seekOutsideRanges(key))
}

func (entries *entryIterator) advanceEntry() bool {
	entries.origin = append(append(entries.origin[:0], entries.iterator.Key()...), 0)
	// Unlike Next, NextPrefix seeks past the overwritten values of a key.
	return entries.finishMove(entries.iterator.NextPrefix() || entries.seekOutsideRanges(entries.end))
}

func (entries *entryIterator) seekOutsideRanges(key []byte) bool {
	for entries.iterator.Error() == nil {
		entries.end = entries.upper
		if bytes.Compare(key, entries.upper) >= 0 {
			break
		}
		if empty, found := entries.skipped.findFirstAbove(key); found && bytes.Compare(empty.lower, entries.upper) < 0 {
			if empty.containsKey(key) {
				key = empty.upper
				continue
			}
			entries.end = empty.lower
			entries.hasNarrowBounds = true
		}
		if entries.hasNarrowBounds {
			entries.iterator.SetBounds(key, entries.end)
		}
		if entries.iterator.SeekGE(key) {
			return true
		}
		key = entries.end
	}
	return false
}

func (entries *entryIterator) finishMove(isValid bool) bool {
	previousCount := entries.moveCount
	stats := entries.iterator.Stats()
	entries.moveCount = stats.ForwardStepCount[pebble.InternalIterCall] + stats.ForwardSeekCount[pebble.InternalIterCall]
	if deletedKeyCount := entries.moveCount - previousCount; deletedKeyCount >= entries.minCandidateSize {
		candidate := emptyRange{lower: bytes.Clone(entries.origin), upper: entries.upper, deletedKeyCount: deletedKeyCount}
		if isValid {
			candidate.upper = bytes.Clone(entries.iterator.Key())
		}
		entries.candidates = append(entries.candidates, candidate)
	}
	return isValid
}
