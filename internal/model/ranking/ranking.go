// Package ranking measures the health of segments, and decides which need work, in which
// order and on which slots. It has no I/O and no clock, so the simulator runs the same policy
// as the checker and the workers.
package ranking

import "github.com/nimbara/nimbara/internal/model/ids"

// Rank orders queued work. A repair's rank is the segment's health, raised to the lowest rank
// of its Priority: repair.urgent_threshold for PriorityNormal, and repair.threshold for
// PriorityBackground.
type Rank uint8

const (
	// RankSalvage is the rank of an ActionSalvage that is unlikely to succeed. Any other has the rank of an urgent
	// repair. The ranks below RankSalvage are those of repairs.
	RankSalvage Rank = ids.TotalPieces
	// RankRestoringMove is the rank of the moves that lower a deficit, which are the last background work.
	RankRestoringMove = RankSalvage - 1
	// RankMove is the rank of every other ActionMove.
	RankMove = RankSalvage + 1
	// RankCount is the number of ranks.
	RankCount = int(RankMove) + 1
)

// IsSelectedBy reports whether a lease up to maxRank includes work of rank. A lease has only
// repairs, only salvage attempts or only moves.
func (rank Rank) IsSelectedBy(maxRank Rank) bool {
	if maxRank >= RankSalvage {
		return rank == maxRank
	}
	return rank <= maxRank
}

// Histogram is the waiting work of one shard, indexed by Rank.
type Histogram [RankCount]Load

// Load is an amount of work.
type Load struct {
	SegmentCount int64
	// ByteCount estimates the bytes to read plus write.
	ByteCount int64
}
