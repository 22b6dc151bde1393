package router

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// ErrSeveralLeaders reports that the shards of CallShards do not have one leader. The call had no result.
var ErrSeveralLeaders = errors.New("the shards have several leaders")

// PartitionShards groups shards by the coordinator that CallRead would ask,
// and keeps their order. Those without one form a group.
func (router *Router) PartitionShards(shards []ids.ShardID) (partitions [][]ids.ShardID) {
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	var leaders []*endpoint
	for _, shard := range shards {
		leader := router.findReader(shard.Group())
		index := slices.Index(leaders, leader)
		if index < 0 {
			index = len(leaders)
			leaders = append(leaders, leader)
			partitions = append(partitions, make([]ids.ShardID, 0, len(shards)/2))
		}
		partitions[index] = append(partitions[index], shard)
	}
	return partitions
}

// CallShards is CallRead for the common coordinator of shards, which must not be empty. After ErrSeveralLeaders,
// the caller repeats it for each result of PartitionShards.
func CallShards[R any](ctx context.Context, router *Router, shards []ids.ShardID,
	call func(ctx context.Context, connection grpc.ClientConnInterface) (R, error),
) (R, error) {
	return CallRead(ctx, router, shards[0].Group(), func(ctx context.Context, connection grpc.ClientConnInterface) (R, error) {
		hasOneReader, needsFollower := router.describeReaders(shards)
		if !hasOneReader {
			var zero R
			return zero, ErrSeveralLeaders
		}
		if needsFollower { // The coordinator may lead the first shard, and follow others.
			ctx = router.markFollowerRead(ctx)
		}
		return call(ctx, connection)
	})
}

func (router *Router) describeReaders(shards []ids.ShardID) (hasOneReader, needsFollower bool) {
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	reader := router.findReader(shards[0].Group())
	for _, shard := range shards {
		if router.findReader(shard.Group()) != reader {
			return false, false
		}
		needsFollower = needsFollower || reader != nil && router.leaders[shard.Group()].endpoint != reader
	}
	return true, needsFollower
}
