package replication

import (
	"context"
	"errors"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
)

// ShardGroups is Groups that can read several shards at once.
type ShardGroups interface {
	Groups
	// ReadShards calls visit with a view that is linearizable for each of shards, which must be distinct,
	// valid and not empty. It returns *NotLeaderError unless this coordinator leads all of them,
	// or ctx is from WithFollowerReads.
	ReadShards(ctx context.Context, shards []ids.ShardID, visit func(kv.ShardsReader) error) error
}

// ReadShards implements ShardGroups.
func (h *Host) ReadShards(ctx context.Context, shards []ids.ShardID, visit func(kv.ShardsReader) error) error {
	groups := make([]ids.GroupID, len(shards))
	for index, shard := range shards {
		groups[index] = shard.Group()
	}
	if err := h.confirmReads(ctx, groups); err != nil {
		return err
	}
	view, err := h.disk.state.OpenShardsView(shards)
	if err != nil {
		if errors.Is(err, storage.ErrNoReplica) { // A replica was removed after its read was confirmed.
			err = errors.Join(h.groups[groups[0]].newNotLeaderError(), err)
		}
		return err
	}
	defer view.Close()
	return visit(view)
}
