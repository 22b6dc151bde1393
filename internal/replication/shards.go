package replication

import (
	"context"
	"fmt"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// GetShardGroup returns the group of the shard that a request names, or rpcerror.ErrInvalidArgument.
func GetShardGroup(groups Groups, shard uint32) (Group, error) {
	if shardCount := groups.GetShardCount(); int64(shard) >= int64(shardCount) {
		return nil, fmt.Errorf("shard is %d, expected less than %d: %w", shard, shardCount, rpcerror.ErrInvalidArgument)
	}
	return groups.GetGroup(ids.ShardID(shard).Group()), nil
}

// RunWhileShardLeader is Group.RunWhileLeader for every shard of groups, concurrently.
func RunWhileShardLeader(ctx context.Context, groups Groups, task func(context.Context, ids.ShardID)) {
	var loops sync.WaitGroup
	for index := range groups.GetShardCount() {
		shard := ids.ShardID(index)
		runTerm := func(leaderContext context.Context) { task(leaderContext, shard) }
		loops.Go(func() { groups.GetGroup(shard.Group()).RunWhileLeader(ctx, runTerm) })
	}
	loops.Wait()
}
