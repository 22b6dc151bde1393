package metadata

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// upgradeGoals replaces the goals that another release has stored, since the next fleet epoch may never come.
func (maintainer *Maintainer) upgradeGoals(ctx context.Context, shard ids.ShardID) {
	feed := &maintainer.feeds[shard]
	feed.stored.Store(nil) // Another leader may have stored other goals.
	// It fails only when the term ends.
	_ = poll.WaitUntil(ctx, sweepInterval, func() error {
		if err := maintainer.syncGoals(ctx, shard); err != nil || feed.stored.Load() != nil {
			return err
		}
		return fmt.Errorf("shard %d lacks the current placement goals", shard)
	})
}

func (feed *fleetFeed) hasStored(expected storedGoals) bool {
	stored := feed.stored.Load()
	return stored != nil && *stored == expected
}

// syncGoals stores the goals that this program derives in shard. Uploads select their nodes by
// those goals, so their commits cannot wait for the next poll of upgradeGoals.
func (maintainer *Maintainer) syncGoals(ctx context.Context, shard ids.ShardID) error {
	feed := &maintainer.feeds[shard]
	group := maintainer.groups.GetGroup(shard.Group())
	if feed.hasStored(storedGoals{maintainer.goals.Get(), group.GetFeatureVersion()}) {
		return nil
	}
	if err := feed.proposing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer feed.proposing.Release(1)
	expected := storedGoals{maintainer.goals.Get(), group.GetFeatureVersion()}
	if feed.hasStored(expected) {
		return nil
	}
	var stored *shardpb.FleetRow
	err := group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		stored, err = readRow[shardpb.FleetRow](store, fleetKey)
		return err
	})
	if err != nil {
		return err
	}
	if stored.GetEpoch() == 0 {
		feed.stored.Store(&expected) // The first fleet delta will carry them.
		return nil
	}
	view, _ := maintainer.fleet.GetView()
	command := newFleetDelta(view, *expected.goals, expected.featureVersion, fleet.Epoch(stored.GetEpoch()))
	derived := command.GetFleetDelta().GetFleet()
	if derived.GetEpoch() < stored.GetEpoch() {
		return nil // The local view is stale, so a later call compares the goals.
	}
	stored.SurvivalRulesSince = 0
	if !proto.Equal(derived, stored) {
		if _, err := Propose(ctx, group, command); err != nil {
			return err
		}
	}
	feed.stored.Store(&expected)
	return nil
}
