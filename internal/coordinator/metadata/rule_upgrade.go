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

// upgradeRules replaces the rules that another release has stored, since the next fleet epoch may never come.
func (maintainer *Maintainer) upgradeRules(ctx context.Context, shard ids.ShardID) {
	feed := &maintainer.feeds[shard]
	feed.storedRules.Store(nil) // Another leader may have stored other rules.
	// It fails only when the term ends.
	_ = poll.WaitUntil(ctx, sweepInterval, func() error {
		if err := maintainer.syncRules(ctx, shard); err != nil || feed.storedRules.Load() != nil {
			return err
		}
		return fmt.Errorf("shard %d lacks the current placement rules", shard)
	})
}

// syncRules stores the rules that this program derives in shard. Uploads select their nodes by
// those rules, so their commits cannot wait for the next poll of upgradeRules.
func (maintainer *Maintainer) syncRules(ctx context.Context, shard ids.ShardID) error {
	feed := &maintainer.feeds[shard]
	if feed.storedRules.Load() == maintainer.rules.Get() {
		return nil
	}
	group := maintainer.groups.GetGroup(shard.Group())
	if err := feed.proposing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer feed.proposing.Release(1)
	rules := maintainer.rules.Get()
	if feed.storedRules.Load() == rules {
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
		feed.storedRules.Store(rules) // The first fleet delta will carry them.
		return nil
	}
	view, _ := maintainer.fleet.GetView()
	command := newFleetDelta(view, *rules, fleet.Epoch(stored.GetEpoch()))
	derived := command.GetFleetDelta().GetFleet()
	if derived.GetEpoch() < stored.GetEpoch() {
		return nil // The local view is stale, so a later call compares the rules.
	}
	stored.SurvivalRulesSince = 0
	if !proto.Equal(derived, stored) {
		if _, err := Propose(ctx, group, command); err != nil {
			return err
		}
	}
	feed.storedRules.Store(rules)
	return nil
}
