package schedule

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const urgentThreshold = 41

var origin = time.Unix(1_000_000, 0)

var defaultBounds = NewRankBounds(settings.Values{})

func TestPlannerServesLowestRankFirstAcrossShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const segmentSize = 1000
		model := make([]ranking.Histogram, rapid.IntRange(1, 5).Draw(t, "shardCount"))
		planner, remainingCount := NewPlanner(len(model)), int64(0)
		for shard := range model {
			for rank := 45; rank < 50; rank++ {
				count := rapid.Int64Range(0, 10).Draw(t, "count")
				model[shard][rank] = ranking.Load{SegmentCount: count, ByteCount: count * segmentSize}
				remainingCount += count
			}
			planner.SetHistogram(ids.ShardID(shard), model[shard], origin)
		}
		limit := ranking.Load{
			SegmentCount: rapid.Int64Range(1, 20).Draw(t, "maxSegments"),
			ByteCount:    rapid.Int64Range(0, 20_000).Draw(t, "maxBytes"),
		}
		for remainingCount > 0 {
			plannedCount, highestRank := int64(0), ranking.Rank(0)
			for _, assignment := range planner.PlanBatch(limit, defaultBounds, origin) {
				count := assignment.Load.SegmentCount
				plannedCount, highestRank = plannedCount+count, max(highestRank, assignment.MaxRank)
				for rank := range assignment.MaxRank + 1 {
					taken := min(count, model[assignment.Shard][rank].SegmentCount)
					model[assignment.Shard][rank].SegmentCount -= taken
					count -= taken
				}
			}
			expected := min(remainingCount, limit.SegmentCount, max(1, limit.ByteCount/segmentSize))
			if plannedCount != expected {
				t.Fatalf("batch has %d segments, expected %d", plannedCount, expected)
			}
			remainingCount -= plannedCount
			for shard := range model {
				for rank := range highestRank {
					if model[shard][rank].SegmentCount > 0 {
						t.Fatalf("rank %d was planned while shard %d has rank %d", highestRank, shard, rank)
					}
				}
			}
		}
	})
}

func TestMovesGetTheirShareUnlessRepairIsUrgent(t *testing.T) {
	for health, expected := range map[int][2]float64{urgentThreshold: {0.10, 0.15}, urgentThreshold - 1: {0, 0}} {
		var waiting ranking.Histogram
		waiting[health] = ranking.Load{SegmentCount: 1e6, ByteCount: 60_000e6}
		waiting[ranking.RankMove] = ranking.Load{SegmentCount: 1e6, ByteCount: 2000e6}
		planner := NewPlanner(1)
		planner.SetHistogram(0, waiting, origin)
		var moveBytes, totalBytes float64
		for range 200 {
			for _, assignment := range planner.PlanBatch(ranking.Load{SegmentCount: 100, ByteCount: 1e6}, defaultBounds, origin) {
				if totalBytes += float64(assignment.Load.ByteCount); assignment.MaxRank == ranking.RankMove {
					moveBytes += float64(assignment.Load.ByteCount)
				}
			}
		}
		if share := moveBytes / totalBytes; !(share >= expected[0] && share <= expected[1]) {
			t.Errorf("moves have %.3f of the bytes beside health %d, expected %v", share, health, expected)
		}
	}
}

func TestSilentShardDoesNotBlockOthers(t *testing.T) {
	var silent, active ranking.Histogram
	silent[30] = ranking.Load{SegmentCount: 100, ByteCount: 100}
	active[50] = ranking.Load{SegmentCount: 1, ByteCount: 1}
	planner, now := NewPlanner(2), origin.Add(ReportLifetime+time.Millisecond)
	planner.SetHistogram(0, silent, origin)
	planner.SetHistogram(1, active, now)
	assignments := planner.PlanBatch(ranking.Load{SegmentCount: 1, ByteCount: 1}, defaultBounds, now)
	if len(assignments) != 1 || assignments[0].Shard != 1 {
		t.Fatalf("assignments are %v, expected one for shard 1", assignments)
	}
}

func TestBatchIsDividedAmongShardsOfEqualRank(t *testing.T) {
	const shardCount = 4
	var waiting ranking.Histogram
	waiting[50] = ranking.Load{SegmentCount: 1e6, ByteCount: 1e6}
	planner := NewPlanner(shardCount)
	for shard := range ids.ShardID(shardCount) {
		planner.SetHistogram(shard, waiting, origin)
	}
	assignments := planner.PlanBatch(
		ranking.Load{SegmentCount: 2 * shardCount * SegmentsPerQuantum, ByteCount: 1e6}, defaultBounds, origin,
	)
	if len(assignments) != shardCount || slices.ContainsFunc(assignments, func(next Assignment) bool {
		return next.Load.SegmentCount != 2*SegmentsPerQuantum
	}) {
		t.Fatalf("assignments are %v, expected %d segments from each of %d shards",
			assignments, 2*SegmentsPerQuantum, shardCount)
	}
}

func TestBackgroundRepairIsLastAndSalvageGetsASmallShare(t *testing.T) {
	const injuredRank, backgroundRank = 35, 55
	var waiting ranking.Histogram
	for _, rank := range []ranking.Rank{injuredRank, backgroundRank, ranking.RankSalvage, ranking.RankMove} {
		waiting[rank] = ranking.Load{SegmentCount: 190, ByteCount: 190}
	}
	planner := NewPlanner(1)
	planner.SetHistogram(0, waiting, origin)
	for _, rank := range []ranking.Rank{injuredRank, ranking.RankMove, backgroundRank} {
		batchCounts := map[ranking.Rank]int{}
		for range 200 {
			assignments := planner.PlanBatch(ranking.Load{SegmentCount: 1, ByteCount: 1}, defaultBounds, origin)
			batchCounts[assignments[0].MaxRank]++
		}
		expected := map[ranking.Rank]int{rank: 190, ranking.RankSalvage: 10}
		if !maps.Equal(batchCounts, expected) {
			t.Fatalf("200 batches have the ranks %v, expected %v", batchCounts, expected)
		}
	}
}
