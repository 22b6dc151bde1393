package piecestore

import (
	"bytes"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ListRecentPieces returns the live and trashed pieces with a commit deadline at or after
// minDeadline, in the segments of firstSegment's shard from firstSegment on, in any order.
func (store *Store) ListRecentPieces(firstSegment ids.SegmentID, minDeadline clustertime.Time) []ids.PieceID {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	store.mutex.RLock()
	shard := store.shards[firstSegment.Shard()]
	store.mutex.RUnlock()
	if shard == nil {
		return nil
	}
	var pieces []ids.PieceID
	store.visitShard(shard, func(stored *entry) {
		if stored.commitDeadline >= minDeadline && bytes.Compare(stored.segment[:], firstSegment[:]) >= 0 {
			pieces = append(pieces, stored.getID())
		}
	})
	return pieces
}
