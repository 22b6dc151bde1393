package metadata

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestUploadsExpireOnlyAfterTheGraceOfTheirBucket(t *testing.T) {
	// The timers of both buckets alternate, and need several sweeps.
	const uploadsPerBucket = sweepRowLimit
	shard := newTestShard(t)
	for index := range 2 * uploadsPerBucket {
		creation := &shardpb.CreateUpload{IdleTimeoutNanos: int64(idleTimeout)}
		mutation := shard.newMutation("key", &shardpb.Mutation{Operation: &shardpb.Mutation_CreateUpload{CreateUpload: creation}})
		mutation.BucketId += uint64(index % 2)
		shard.expectMutation(mutation, nil)
	}
	for index, step := range []struct {
		grace, duration time.Duration
		expectedCount   int
	}{
		{idleTimeout, idleTimeout, uploadsPerBucket},
		{idleTimeout / 2, idleTimeout, uploadsPerBucket},
		{0, idleTimeout / 4, uploadsPerBucket},
		{0, idleTimeout / 4, 0},
	} {
		shard.uploadGraces = map[ids.BucketID]time.Duration{testBucket: step.grace}
		shard.sweepAfter(step.duration)
		if count := shard.countRows(tableUpload); count != step.expectedCount {
			t.Fatalf("%d uploads remain after step %d, expected %d", count, index, step.expectedCount)
		}
	}
}
