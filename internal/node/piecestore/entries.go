package piecestore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// findEntry returns the entry of id, or nil. The caller holds mutex.
func (store *Store) findEntry(id ids.PieceID) *entry {
	if shard := store.shards[id.Segment.Shard()]; shard != nil {
		return shard.index.findEntry(id)
	}
	return nil
}

// getShard returns the state of id, creating it if needed. The caller holds mutex.
func (store *Store) getShard(id ids.ShardID) *shardState {
	if store.shards[id] == nil {
		store.shards[id] = new(shardState)
	}
	return store.shards[id]
}

// setEntry inserts or replaces an entry. The caller holds mutex.
func (store *Store) setEntry(value entry) {
	previous, isReplaced := store.getShard(value.segment.Shard()).index.setEntry(value)
	if isReplaced {
		store.countEntry(&previous, -1)
	}
	store.countEntry(&value, 1)
}

// removeEntry removes an entry of the index. The caller holds mutex.
func (store *Store) removeEntry(stored *entry) {
	store.countEntry(stored, -1)
	store.shards[stored.segment.Shard()].index.removeEntry(stored.getID())
}

// countEntry adds (sign 1) or subtracts (sign -1) an entry in all totals.
func (store *Store) countEntry(value *entry, sign int64) {
	size := sign * value.getRecordSize()
	store.logs[value.location.log].liveBytes += size
	store.usage.PieceCount += sign
	store.usage.PieceBytes += size
	if value.trashEpoch != 0 {
		store.usage.TrashCount += sign
		store.usage.TrashBytes += size
	}
}

// visitShard calls visit, with mutex held, once for each entry that shard had at
// the start. visit may change or remove that entry. The caller holds
// maintenanceMutex, so no other goroutine removes an entry.
func (store *Store) visitShard(shard *shardState, visit func(*entry)) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for position := shard.index.count - 1; position >= 0; position-- {
		visit(shard.index.getEntry(position))
		if position%visitBatchLength == 0 {
			store.mutex.Unlock()
			store.mutex.Lock() // Releasing the mutex has admitted waiting readers.
		}
	}
}

// listEntries returns the selected entries in location order. The caller holds
// maintenanceMutex.
func (store *Store) listEntries(isSelected func(*entry) bool) []entry {
	store.mutex.RLock()
	shards := slices.Collect(maps.Values(store.shards))
	store.mutex.RUnlock()
	var entries []entry
	for _, shard := range shards {
		store.visitShard(shard, func(stored *entry) {
			if isSelected(stored) {
				entries = append(entries, *stored)
			}
		})
	}
	slices.SortFunc(entries, compareLocations)
	return entries
}

func compareLocations(left, right entry) int {
	return cmp.Or(
		cmp.Compare(left.location.log, right.location.log), cmp.Compare(left.location.offset, right.location.offset),
	)
}

// Summary describes a stored piece.
type Summary struct {
	ID         ids.PieceID
	RecordSize int64
}

// ListPieces returns all pieces, trashed ones included, in the order of their records.
func (store *Store) ListPieces() []Summary {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	entries := store.listEntries(func(*entry) bool { return true })
	summaries := make([]Summary, len(entries))
	for index := range entries {
		summaries[index] = Summary{ID: entries[index].getID(), RecordSize: entries[index].getRecordSize()}
	}
	return summaries
}
