package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// entriesPerSeek consecutive entries take about as long as one seek in the rows of a shard.
const entriesPerSeek = 64

// ErrNoReplica reports that a group has no local replica.
var ErrNoReplica = errors.New("the group has no local replica")

// ShardsView is an immutable view of several shards. It implements kv.ShardsReader.
type ShardsView struct {
	state    *State
	snapshot *pebble.Snapshot
	shards   []ids.ShardID
	// generations is parallel to shards. sortedGenerations has the same elements.
	generations, sortedGenerations []uint32
	emptyRanges                    []emptyRange
}

// OpenShardsView returns a view that has every commit that has returned. shards must be distinct.
// The caller must close the view.
func (s *State) OpenShardsView(shards []ids.ShardID) (*ShardsView, error) {
	for {
		generations := s.listGenerations(shards)
		if index := slices.Index(generations, 0); index >= 0 {
			return nil, fmt.Errorf("shard %d: %w", shards[index], ErrNoReplica)
		}
		ranges := s.emptyRanges.list.Load()
		view := &ShardsView{
			state: s, shards: shards, generations: generations, emptyRanges: s.emptyRanges.getList(),
			sortedGenerations: slices.Clone(generations), snapshot: s.database.NewSnapshot(),
		}
		// A generation is replaced before its deletion, and a range before an insertion. Unless either
		// has changed meanwhile, they describe the snapshot.
		if ranges == s.emptyRanges.list.Load() && slices.Equal(generations, s.listGenerations(shards)) {
			slices.Sort(view.sortedGenerations)
			return view, nil
		}
		view.Close()
	}
}

func (s *State) listGenerations(shards []ids.ShardID) []uint32 {
	generations := make([]uint32, len(shards))
	for index, shard := range shards {
		generations[index] = s.groups[shard.Group()].generation.Load()
	}
	return generations
}

// Close releases the view.
func (view *ShardsView) Close() { _ = view.snapshot.Close() } // Closing a Pebble snapshot cannot fail.

// GetShard implements kv.ShardsReader.
func (view *ShardsView) GetShard(shard ids.ShardID) kv.Reader {
	index := slices.Index(view.shards, shard)
	if index < 0 {
		return nil
	}
	return view.state.newRowReader(view.snapshot, view.generations[index])
}

func (view *ShardsView) mergeRows(lower, upper []byte) (kv.Iterator, error) {
	merged := make(kv.MergedShards, len(view.shards))
	for _, shard := range view.shards {
		merged[shard] = view.GetShard(shard)
	}
	return merged.NewIterator(lower, upper)
}

// NewIterator implements kv.ShardsReader.
func (view *ShardsView) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	if view.state.index == nil || bytes.Compare(lower, upper) >= 0 {
		return view.mergeRows(lower, upper)
	}
	entries, err := newEntryIterator(view.snapshot, newRangeList(view.emptyRanges), encodeIndexBound(lower), encodeIndexBound(upper))
	if err != nil {
		return nil, fmt.Errorf("create iterator: %w", err)
	}
	return &indexIterator{view: view, entries: entries, lower: bytes.Clone(lower)}, nil
}

// indexIterator reads the entries of a view's shards. A long run of other shards' entries, such as the
// versions of one key, makes it continue with the rows, whose cost does not depend on those shards.
type indexIterator struct {
	view    *ShardsView
	entries *entryIterator
	lower   []byte
	// isValid holds while entries is at an entry of the view.
	isValid bool
	// rows replaces entries once it is set.
	rows kv.Iterator
	err  error
}

func (index *indexIterator) First() bool { return index.SeekGE(index.lower) }

func (index *indexIterator) SeekGE(key []byte) bool {
	if index.rows != nil {
		return index.rows.SeekGE(key)
	}
	if bytes.Compare(key, index.lower) < 0 {
		key = index.lower
	}
	isValid := index.entries.seekEntry(encodeIndexBound(key))
	// The generation can put the entry of a proper prefix of key above the bound.
	for isValid && bytes.Compare(index.Key(), key) < 0 {
		isValid = index.entries.advanceEntry()
	}
	return index.skipOtherShards(isValid)
}

func (index *indexIterator) Next() bool {
	if index.rows != nil {
		return index.rows.Next()
	}
	return index.isValid && index.skipOtherShards(index.entries.advanceEntry())
}

// skipOtherShards moves to the first entry of the view from the current one on.
func (index *indexIterator) skipOtherShards(isValid bool) bool {
	index.isValid = false
	for skippedCount := 0; isValid; skippedCount++ {
		key := index.entries.iterator.Key()
		generation := binary.BigEndian.Uint32(key[len(key)-prefixSize:])
		_, index.isValid = slices.BinarySearch(index.view.sortedGenerations, generation)
		if index.isValid {
			return true
		}
		// At a new row key, none of that key's entries has been returned.
		if skippedCount >= entriesPerSeek*len(index.view.shards) && !index.isAtPreviousRowKey() {
			return index.continueWithRows()
		}
		isValid = index.entries.advanceEntry()
	}
	return false
}

func (index *indexIterator) isAtPreviousRowKey() bool {
	key := index.entries.iterator.Key()
	return bytes.HasPrefix(index.entries.origin, key[:len(key)-prefixSize])
}

func (index *indexIterator) continueWithRows() bool {
	key := index.Key()
	rows, err := index.view.mergeRows(index.lower, index.entries.upper[prefixSize:])
	if err != nil {
		index.err = err
		return false
	}
	index.rows = rows
	return rows.SeekGE(key)
}

func (index *indexIterator) Key() []byte {
	if index.rows != nil {
		return index.rows.Key()
	}
	key := index.entries.iterator.Key()
	return key[prefixSize : len(key)-prefixSize]
}

func (index *indexIterator) Value() []byte {
	if index.rows != nil {
		return index.rows.Value()
	}
	return index.entries.iterator.Value()
}

func (index *indexIterator) Close() error {
	state := index.view.state
	if index.rows != nil {
		index.err = index.rows.Close()
	}
	if err := index.entries.iterator.Close(); err != nil {
		state.reportFailure(err)
		return state.GetFailure()
	}
	state.recordEmptyRanges(index.entries.candidates)
	return index.err
}
