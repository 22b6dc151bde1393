package secrets

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	rewrapCheckInterval = time.Second
	// rewrapStepTimeout keeps a shard without a quorum from delaying the others.
	rewrapStepTimeout = 10 * time.Second
	// idleFactor times the duration of a step is the pause after it. A coordinator runs one step at a time, and a
	// step waits in the same queues as the commits of customers and repair, so their load lowers its rate.
	idleFactor = 9
)

// Run rewraps the segment keys of the shards that this coordinator leads, until ctx is canceled. The progress
// is replicated, so a new leader continues it.
func (service *Service) Run(ctx context.Context) error {
	wrappers := segment.NewKeyWrappers(service.MasterKeys)
	poll.RunAtEachTick(ctx, rewrapCheckInterval, func() {
		if wrappers.GetUsage().Active == 0 {
			return
		}
		for shard := range ids.ShardID(service.Groups.GetShardCount()) {
			group := service.Groups.GetGroup(shard.Group())
			if err := rewrapShard(ctx, group, wrappers); err != nil && ctx.Err() == nil && group.CheckLeader() == nil {
				service.Logger.Warn("failed to rewrap segment keys", "shard", shard, "error", err)
			}
		}
	})
	return nil
}

// rewrapShard returns nil once group needs no further step, or has another leader.
func rewrapShard(ctx context.Context, group replication.Group, wrappers segment.KeyWrappers) error {
	for group.CheckLeader() == nil {
		startedAt := time.Now()
		isProposed, err := stepShard(ctx, group, wrappers)
		if err != nil || !isProposed {
			return err
		}
		if err := poll.SleepFor(ctx, idleFactor*time.Since(startedAt)); err != nil {
			return err
		}
	}
	return nil
}

func stepShard(ctx context.Context, group replication.Group, wrappers segment.KeyWrappers) (isProposed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, rewrapStepTimeout)
	defer cancel()
	var command *shardpb.RewrapKeys
	err = group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		command, err = metadata.PlanRewrap(store, wrappers, wrappers.GetUsage().Active)
		return err
	})
	if err != nil || command == nil {
		return false, err
	}
	_, err = metadata.Propose(ctx, group, &shardpb.Command{Command: &shardpb.Command_RewrapKeys{RewrapKeys: command}})
	return true, err
}
