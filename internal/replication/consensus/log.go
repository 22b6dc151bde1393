package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes is the heap size of a raftpb.Entry without its data.
const entryOverheadBytes = 160

// position identifies a log entry. Positions are ordered as Raft orders logs.
type position struct{ term, index uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

// memoryLog holds every retained entry of a replica, so that Raft never waits for
// a disk read. It includes the entries whose sync is in progress.
type memoryLog struct {
	// base precedes entries[0].
	base position
	// baseEpoch is the epoch of the configuration in effect at base.
	baseEpoch uint64
	entries   []*raftpb.Entry
	byteCount int
}

func getEntrySize(entry *raftpb.Entry) int { return len(entry.Data) + entryOverheadBytes }

// SumEntrySizes returns the memory that entries occupy in a log.
func SumEntrySizes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += getEntrySize(entry)
	}
	return byteCount
}

func (l *memoryLog) getLast() position {
	if len(l.entries) == 0 {
		return l.base
	}
	entry := l.entries[len(l.entries)-1]
	return position{entry.GetTerm(), entry.GetIndex()}
}

func (l *memoryLog) contains(target position) bool {
	term, err := l.Term(target.index)
	return err == nil && term == target.term
}

// getRange returns the entries with after < index <= through.
func (l *memoryLog) getRange(after, through uint64) []*raftpb.Entry {
	return slices.Clip(l.entries[after-l.base.index : through-l.base.index])
}

// appendEntries replaces the entries from the index of entries[0] onward.
func (l *memoryLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keptCount := int(entries[0].GetIndex() - l.base.index - 1); keptCount != len(l.entries) {
		l.byteCount -= SumEntrySizes(l.entries[keptCount:])
		l.entries = slices.Clone(l.entries[:keptCount]) // Queued messages share the old array.
	}
	l.entries = append(l.entries, entries...)
	l.byteCount += SumEntrySizes(entries)
}

// truncateThrough drops the entries up to index, which must be above base.
func (l *memoryLog) truncateThrough(index uint64) {
	dropped := l.getRange(l.base.index, index)
	l.byteCount -= SumEntrySizes(dropped)
	l.base = position{dropped[len(dropped)-1].GetTerm(), index}
	l.entries = slices.Clone(l.entries[len(dropped):])
}

// findTruncationIndex returns the lowest index whose truncation leaves at most byteLimit.
func (l *memoryLog) findTruncationIndex(byteLimit int) uint64 {
	droppedCount := 0
	for remaining := l.byteCount; remaining > byteLimit; droppedCount++ {
		remaining -= getEntrySize(l.entries[droppedCount])
	}
	return l.base.index + uint64(droppedCount)
}

func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.index + 1, nil }
func (l *memoryLog) LastIndex() (uint64, error)  { return l.base.index + uint64(len(l.entries)), nil }

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index == l.base.index:
		return l.base.term, nil
	case index > l.base.index+uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.index-1].GetTerm(), nil
}

func (l *memoryLog) Entries(low, high, byteLimit uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.index {
		return nil, raft.ErrCompacted
	}
	entries := l.getRange(low-1, high-1)
	var byteCount uint64
	for index, entry := range entries {
		byteCount += uint64(getEntrySize(entry))
		if byteCount > byteLimit && index > 0 {
			return slices.Clip(entries[:index]), nil
		}
	}
	return entries, nil
}
