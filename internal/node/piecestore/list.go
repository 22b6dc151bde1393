package piecestore

import (
	"bytes"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ListRecentPieces returns the live and trashed pieces with a commit deadline at or after
// minDeadline, in the segments of firstSegment's shard from firstSegment on, in any order.
//
// Reconciliation may adopt them, and a backup may list them before any filter does. So it takes them out of
// the trash, and returns how many were there. After an error the next Compact saves that change.
func (store *Store) ListRecentPieces(firstSegment ids.SegmentID, minDeadline clustertime.Time,
) (pieces []ids.PieceID, restoredCount int, err error) {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	store.mutex.RLock()
	shard := store.shards[firstSegment.Shard()]
	store.mutex.RUnlock()
	if shard == nil {
		return nil, 0, nil
	}
	store.visitShard(shard, func(stored *entry) {
		if stored.commitDeadline < minDeadline || bytes.Compare(stored.segment[:], firstSegment[:]) < 0 {
			return
		}
		pieces = append(pieces, stored.getID())
		if stored.trashEpoch != 0 {
			store.setTrashEpoch(stored, 0)
			restoredCount++
		}
	})
	if restoredCount > 0 {
		shard.isTrashFileStale = true
		err = store.writeTrashFile(firstSegment.Shard(), shard)
	}
	return pieces, restoredCount, err
}

// ListShardPieces returns the live and trashed pieces of the shard id, in any order.
func (store *Store) ListShardPieces(id ids.ShardID) (pieces []ids.PieceID) {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	store.mutex.RLock()
	shard := store.shards[id]
	store.mutex.RUnlock()
	if shard != nil {
		store.visitShard(shard, func(stored *entry) { pieces = append(pieces, stored.getID()) })
	}
	return pieces
}

// QueueIfMissing adds id to the result of TakeDamagedPieces if the store lacks it, and reports whether it does.
func (store *Store) QueueIfMissing(id ids.PieceID) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	isMissing := store.findEntry(id) == nil
	if isMissing {
		store.queueDamagedPiece(id)
	}
	return isMissing
}
