package rebuild

import (
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

type countingFitness struct {
	Fitness
	failedCount int
}

func (fitness *countingFitness) RecordJobs(_, failedCount int) { fitness.failedCount += failedCount }

func TestOnlyARevokedRepairCountsAsAFailedJob(t *testing.T) {
	for maxRank, expectedCount := range map[ranking.Rank]int{40: 1, ranking.RankRestoringMove: 0, ranking.RankMove: 0} {
		fitness := &countingFitness{}
		worker := &Worker{Config: Config{Fitness: fitness}}
		segmentID := make([]byte, idSize)
		held := &lease{batch: &batch{}, maxRank: maxRank, segmentIDs: segmentID, isRevoked: make([]atomic.Bool, 1)}
		worker.revokeSegments(held, segmentID)
		if fitness.failedCount != expectedCount {
			t.Errorf("maxRank %d: %d jobs failed, expected %d", maxRank, fitness.failedCount, expectedCount)
		}
	}
}
