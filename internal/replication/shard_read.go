package replication

import (
	"context"
	"errors"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
)

// ShardGroups is Groups that can read several shards at once.
type ShardGroups interface {
	Groups
	// ReadShards calls visit with a view that is linearizable for each of shards, which must be distinct,
	// valid and not empty. It returns *NotLeaderError unless this coordinator leads all of them.
	ReadShards(ctx context.Context, shards []ids.ShardID, visit func(kv.ShardsReader) error) error
}

// ReadShards implements ShardGroups. The quorum rounds of all shards share their messages.
func (h *Host) ReadShards(ctx context.Context, shards []ids.ShardID, visit func(kv.ShardsReader) error) error {
	for _, shard := range shards {
		if err := h.groups[shard.Group()].checkRequest(ctx); err != nil {
			return err
		}
	}
	pending := newFuture()
	// The node runs the completions, so h.mutex guards remainingCount.
	remainingCount := len(shards)
	completeShard := func(_ any, err error) {
		remainingCount--
		if remainingCount == 0 || remainingCount > 0 && err != nil {
			remainingCount = 0
			pending.complete(nil, err)
		}
	}
	h.requests.Push(func(node *consensus.Node) {
		for _, shard := range shards {
			node.Read(shard.Group(), completeShard)
		}
	})
	firstGroup := h.groups[shards[0].Group()]
	if _, err := firstGroup.awaitFuture(ctx, pending, consensus.ErrNotLeader); err != nil {
		return err
	}
	view, err := h.disk.state.OpenShardsView(shards)
	if err != nil {
		if errors.Is(err, storage.ErrNoReplica) { // A replica was removed after its read was confirmed.
			err = errors.Join(firstGroup.newNotLeaderError(), err)
		}
		return err
	}
	defer view.Close()
	return visit(view)
}
