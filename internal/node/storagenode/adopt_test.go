package storagenode

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// A shard is compared each minute, until lastShard. Each later step returns stepError, and so does the first after shard 1.
func TestAdoptionPassesOnlyAfterEveryShard(t *testing.T) {
	const shardCount = 8
	errUnavailable := errors.New("the shard has no leader")
	for name, test := range map[string]struct {
		lastShard, lossShard, expectedCount int
		stepError                           error
		expectsError                        bool
	}{
		"intact":              {lastShard: shardCount, expectedCount: shardCount},
		"loss in a late one":  {lastShard: shardCount, lossShard: 6, expectedCount: 6},
		"transient error":     {lastShard: shardCount, expectedCount: shardCount, stepError: errUnavailable},
		"unavailable shard":   {lastShard: 3, expectedCount: 3, stepError: errUnavailable, expectsError: true},
		"shard without scans": {lastShard: 3, expectedCount: 3, expectsError: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			actual, err := awaitComparison(t.Context(), func(PieceComparison) {}, func(result *PieceComparison) error {
				elapsed := time.Since(startedAt)
				*result = PieceComparison{ComparedShardCount: min(int(elapsed/time.Minute), test.lastShard), ShardCount: shardCount}
				if test.lossShard > 0 && result.ComparedShardCount >= test.lossShard {
					result.MissingPieceCount = 1
				}
				if result.ComparedShardCount == test.lastShard || elapsed == time.Minute+comparisonPollInterval {
					return test.stepError
				}
				return nil
			})
			if actual.ComparedShardCount != test.expectedCount || (err != nil) != test.expectsError {
				t.Errorf("%s: the result is %+v with error %v, expected %+v", name, actual, err, test)
			}
		})
	}
}
