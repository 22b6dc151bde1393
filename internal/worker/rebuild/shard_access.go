package rebuild

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// shardProbeInterval follows a failed probe of an unreachable shard.
	shardProbeInterval = 100 * time.Millisecond
	// minReportedShardOutage exceeds an election.
	minReportedShardOutage = 15 * time.Second
)

// unreachableShards has the time since which each shard has answered no request for work. Plans skip those shards, or
// their segments would keep the lowest ranks, and every batch would wait for them. The zero value is empty.
type unreachableShards struct {
	mutex    sync.Mutex
	failedAt map[uint32]time.Time
}

// listShards returns those that have been unreachable for minDuration.
func (shards *unreachableShards) listShards(minDuration time.Duration) (listed []uint32) {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	for shard, failedAt := range shards.failedAt {
		if time.Since(failedAt) >= minDuration {
			listed = append(listed, shard)
		}
	}
	return listed
}

func (shards *unreachableShards) addShard(shard uint32) (isNew bool) {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	if _, found := shards.failedAt[shard]; found {
		return false
	}
	if shards.failedAt == nil {
		shards.failedAt = map[uint32]time.Time{}
	}
	shards.failedAt[shard] = time.Now()
	return true
}

func (shards *unreachableShards) removeShard(shard uint32) {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	delete(shards.failedAt, shard)
}

// skipShard makes the plans skip shard until it answers a request for no segment, or ctx ends.
func (worker *Worker) skipShard(ctx context.Context, shard uint32) {
	if !worker.unreachableShards.addShard(shard) {
		return
	}
	worker.goroutines.Go(func() {
		defer worker.unreachableShards.removeShard(shard)
		_ = poll.WaitUntil(ctx, shardProbeInterval, func() error { // It fails only when the worker stops.
			_, err := worker.Coordinator.LeaseSegments(ctx, &repairpb.LeaseSegmentsRequest{Shard: shard, WorkerId: uint64(worker.id)})
			return err
		})
	})
}

// GetUnreachableShardCount returns repairpb.WorkerReport.UnreachableShardCount.
func (worker *Worker) GetUnreachableShardCount() int {
	return len(worker.unreachableShards.listShards(minReportedShardOutage))
}
