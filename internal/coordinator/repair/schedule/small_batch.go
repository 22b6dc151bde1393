package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

// smallBatchInterval lets the work of an outage accumulate while its nodes are marked offline one by one.
const smallBatchInterval = time.Second

// smallBatchPacer spaces the batches of normal repair that have less than half of the requested size. In a wide fleet,
// each of their pieces needs a call of its own, which costs the nodes up to seven times as much. The zero value allows one.
type smallBatchPacer struct {
	nextBatchAt time.Time
}

// restrictBounds excludes the repairs that are not urgent if they would form a small batch that is not due. delay is then
// the time until it is. Otherwise the caller must plan a batch.
func (pacer *smallBatchPacer) restrictBounds(
	planner *Planner, limit ranking.Load, bounds RankBounds, now time.Time,
) (restricted RankBounds, delay time.Duration) {
	waiting := planner.sumLoad(bounds.UrgentEnd, bounds.NormalEnd, now)
	isSmall := waiting.SegmentCount > 0 && 2*waiting.SegmentCount < limit.SegmentCount && 2*waiting.ByteCount < limit.ByteCount
	switch {
	case !isSmall:
	case now.Before(pacer.nextBatchAt):
		bounds.NormalEnd = bounds.UrgentEnd
		bounds.BackgroundEnd = bounds.UrgentEnd
		return bounds, pacer.nextBatchAt.Sub(now)
	default:
		pacer.nextBatchAt = now.Add(smallBatchInterval)
	}
	return bounds, 0
}

// sumLoad returns the waiting work of the ranks in [start, end).
func (planner *Planner) sumLoad(start, end ranking.Rank, now time.Time) (sum ranking.Load) {
	for index := range planner.shards {
		shard := &planner.shards[index]
		if now.Sub(shard.reportedAt) > ReportLifetime {
			continue
		}
		for _, load := range shard.waiting[min(start, end):end] {
			sum.SegmentCount += load.SegmentCount
			sum.ByteCount += load.ByteCount
		}
	}
	return sum
}
