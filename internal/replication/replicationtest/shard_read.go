package replicationtest

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// ReadShards implements replication.ShardGroups.
func (g *Groups) ReadShards(ctx context.Context, shards []ids.ShardID, visit func(kv.ShardsReader) error) error {
	views := kv.MergedShards{}
	for _, shard := range shards {
		snapshot, err := g.groups[shard.Group()].OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		views[shard] = snapshot
	}
	return visit(views)
}
