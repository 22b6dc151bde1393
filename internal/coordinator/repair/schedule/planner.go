package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// ReportLifetime is the time after which the histogram of a shard that has
	// stopped reporting no longer delays the work of the other shards.
	ReportLifetime = 3 * time.Second
	// repairBytesPerMoveByte gives moves one eighth of the planned bytes while
	// repairs wait and none is urgent. The guarantee is one tenth.
	repairBytesPerMoveByte = 7
	// otherBytesPerSalvageByte gives salvage attempts one twentieth of the planned bytes
	// while other work waits.
	otherBytesPerSalvageByte = 19
	// SegmentsPerQuantum is what one shard supplies before the next shard of equal rank.
	// Shards lease and commit in parallel, and this many results fit in one log entry.
	SegmentsPerQuantum = 128
)

// Assignment is the part of a batch that one shard supplies.
type Assignment struct {
	Shard   ids.ShardID
	MaxRank ranking.Rank
	Load    ranking.Load
}

type shardQueue struct {
	waiting    ranking.Histogram
	leaseAges  map[ranking.WorkerID]time.Duration
	reportedAt time.Time
}

// Planner divides batches among shards, lowest rank first. It has no clock and is
// not safe for concurrent use.
type Planner struct {
	shards []shardQueue
	// firstShard rotates, so that shards with equal ranks are served round-robin.
	firstShard int
	// moveCredit is the repair bytes planned, less repairBytesPerMoveByte times the
	// move bytes planned, while both kinds were waiting.
	moveCredit int64
	// salvageCredit is the same for all other work and salvage attempts.
	salvageCredit int64
}

// NewPlanner returns a Planner that knows of no work.
func NewPlanner(shardCount int) *Planner { return &Planner{shards: make([]shardQueue, shardCount)} }

// SetHistogram replaces the waiting work of shard.
func (planner *Planner) SetHistogram(shard ids.ShardID, waiting ranking.Histogram, now time.Time) {
	planner.shards[shard] = shardQueue{waiting: waiting, reportedAt: now}
}

// HideShards omits the work of shards from every plan until restore is called. It ignores unknown shards.
func (planner *Planner) HideShards(shards []uint32) (restore func()) {
	hidden := map[uint32]shardQueue{}
	for _, shard := range shards {
		if _, isHidden := hidden[shard]; !isHidden && int(shard) < len(planner.shards) {
			hidden[shard] = planner.shards[shard]
			planner.shards[shard] = shardQueue{}
		}
	}
	return func() {
		for shard, queue := range hidden {
			planner.shards[shard] = queue
		}
	}
}

// RankBounds divides the ranks of repairs by ranking.Priority. Each field is the end of a range,
// exclusive.
type RankBounds struct {
	UrgentEnd, NormalEnd, BackgroundEnd ranking.Rank
	// SkipsMoves and SkipsSalvage exclude the two ranks that are not repairs.
	SkipsMoves, SkipsSalvage bool
}

// NewRankBounds returns the bounds under values.
func NewRankBounds(values settings.Values) RankBounds {
	return RankBounds{
		UrgentEnd:     ranking.Rank(settings.RepairUrgentThreshold.Get(values)),
		NormalEnd:     ranking.Rank(settings.RepairThreshold.Get(values)),
		BackgroundEnd: ranking.RankSalvage,
	}
}

// PlanBatch returns the assignments of one batch within limit, and subtracts them from the
// histograms. A batch has one kind of work: repairs, moves, background repairs or salvage
// attempts. A batch of one segment may exceed limit.ByteCount.
func (planner *Planner) PlanBatch(limit ranking.Load, bounds RankBounds, now time.Time) []Assignment {
	for index := range planner.shards {
		if shard := &planner.shards[index]; now.Sub(shard.reportedAt) > ReportLifetime {
			shard.waiting = ranking.Histogram{}
		}
	}
	planner.firstShard = (planner.firstShard + 1) % len(planner.shards)
	hasSalvage := !bounds.SkipsSalvage && planner.hasWork(ranking.RankSalvage, ranking.RankMove)
	if !hasSalvage || planner.salvageCredit <= 0 {
		if assignments, byteCount := planner.takeRecoverable(limit, bounds); len(assignments) > 0 || !hasSalvage {
			if hasSalvage {
				planner.salvageCredit += byteCount
			}
			return assignments
		}
	}
	assignments, byteCount := planner.takeRanks(ranking.RankSalvage, ranking.RankSalvage, limit)
	if planner.salvageCredit > 0 {
		planner.salvageCredit -= otherBytesPerSalvageByte * byteCount
	}
	return assignments
}

// hasWork reports whether a shard has work of a rank in [start, end).
func (planner *Planner) hasWork(start, end ranking.Rank) bool {
	for index := range planner.shards {
		for _, load := range planner.shards[index].waiting[start:end] {
			if load.SegmentCount > 0 {
				return true
			}
		}
	}
	return false
}

func (planner *Planner) takeRecoverable(limit ranking.Load, bounds RankBounds) ([]Assignment, int64) {
	hasRepairs := planner.hasWork(0, bounds.NormalEnd)
	hasMoves := !bounds.SkipsMoves && planner.hasWork(ranking.RankMove, ranking.RankMove+1)
	isShared := hasRepairs && hasMoves && !planner.hasWork(0, bounds.UrgentEnd)
	switch {
	case !hasRepairs && !hasMoves:
		limit.SegmentCount = min(limit.SegmentCount, SegmentsPerQuantum) // Small batches keep the pace even.
		return planner.takeRanks(bounds.NormalEnd, bounds.BackgroundEnd-1, limit)
	case !hasRepairs || (isShared && planner.moveCredit > 0):
		assignments, byteCount := planner.takeRanks(ranking.RankMove, ranking.RankMove, limit)
		if isShared {
			planner.moveCredit -= repairBytesPerMoveByte * byteCount
		}
		return assignments, byteCount
	default:
		assignments, byteCount := planner.takeRanks(0, bounds.NormalEnd-1, limit)
		if isShared {
			planner.moveCredit += byteCount
		}
		return assignments, byteCount
	}
}

func (planner *Planner) takeRanks(
	lowest, highest ranking.Rank, limit ranking.Load,
) (assignments []Assignment, byteCount int64) {
	perShard := make([]Assignment, len(planner.shards))
	remaining := limit
	// A rank is entered only if all lower ranks are exhausted.
	for rank, hasProgress := lowest, true; rank <= highest && hasProgress; {
		isExhausted := true
		hasProgress = false
		for offset := range planner.shards {
			shard := (planner.firstShard + offset) % len(planner.shards)
			waiting := &planner.shards[shard].waiting[rank]
			quantum := ranking.Load{
				SegmentCount: min(remaining.SegmentCount, SegmentsPerQuantum),
				ByteCount:    remaining.ByteCount,
			}
			taken := takeLoad(waiting, quantum, remaining == limit)
			isExhausted = isExhausted && waiting.SegmentCount == 0
			if taken.SegmentCount == 0 {
				continue
			}
			hasProgress = true
			remaining.SegmentCount -= taken.SegmentCount
			remaining.ByteCount -= taken.ByteCount
			assignment := &perShard[shard]
			assignment.Shard = ids.ShardID(shard)
			assignment.MaxRank = rank
			assignment.Load.SegmentCount += taken.SegmentCount
			assignment.Load.ByteCount += taken.ByteCount
		}
		if isExhausted {
			rank++
			hasProgress = true
		}
	}
	for _, assignment := range perShard {
		if assignment.Load.SegmentCount > 0 {
			assignments = append(assignments, assignment)
		}
	}
	return assignments, limit.ByteCount - remaining.ByteCount
}

// takeLoad removes from waiting the segments that fit limit at their mean size.
func takeLoad(waiting *ranking.Load, limit ranking.Load, takesAtLeastOne bool) ranking.Load {
	if waiting.SegmentCount == 0 {
		return ranking.Load{}
	}
	meanSize := max(1, (waiting.ByteCount+waiting.SegmentCount-1)/waiting.SegmentCount)
	count := max(0, min(waiting.SegmentCount, limit.SegmentCount, limit.ByteCount/meanSize))
	if takesAtLeastOne {
		count = max(count, 1)
	}
	taken := ranking.Load{SegmentCount: count, ByteCount: min(count*meanSize, waiting.ByteCount)}
	waiting.SegmentCount -= taken.SegmentCount
	waiting.ByteCount -= taken.ByteCount
	return taken
}
