package fitness

import (
	"testing"
	"time"
)

// countTransfers runs a coordinator that is slow as soon as it leads more than capacity of its 11 shards.
func countTransfers(limit *LeaderLimit, capacity int, duration time.Duration) (transferCount int) {
	const interval, fairShardCount = 100 * time.Millisecond, 11
	getLedShardCount := func() int {
		if limit.AllowsShardCount(fairShardCount) {
			return fairShardCount
		}
		return limit.GetMaxShardCount()
	}
	for range duration / interval {
		observation := LoadObservation{LedShardCount: getLedShardCount(), MayReduce: true}
		if observation.LedShardCount > capacity {
			observation.LocalDelay = 20 * time.Millisecond
		}
		limit.RecordObservation(interval, observation)
		change := getLedShardCount() - observation.LedShardCount
		transferCount += max(change, -change)
	}
	return transferCount
}

func TestFailedIncreasesOfTheLimitBecomeRare(t *testing.T) {
	for capacity := 1; capacity < 11; capacity++ {
		var limit LeaderLimit
		countTransfers(&limit, capacity, time.Hour)
		if transferCount := countTransfers(&limit, capacity, time.Hour); transferCount > 12 {
			t.Errorf("capacity %d: %d transfers in the second hour, expected at most 12", capacity, transferCount)
		}
		countTransfers(&limit, 11, 12*maxIncreaseDelay)
		if limit.GetMaxShardCount() != 0 {
			t.Errorf("capacity %d: the limit is %d after the recovery, expected none", capacity, limit.GetMaxShardCount())
		}
	}
}
