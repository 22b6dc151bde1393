package metadata

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// upgradeRules replaces the rules that an earlier release has derived, since the next fleet epoch may never come.
func (maintainer *Maintainer) upgradeRules(ctx context.Context, shard ids.ShardID) {
	group := maintainer.groups.GetGroup(shard.Group())
	// It fails only when the term ends.
	_ = poll.WaitUntil(ctx, sweepInterval, func() error { return maintainer.syncRules(ctx, group) })
}

func (maintainer *Maintainer) syncRules(ctx context.Context, group replication.Group) error {
	if version := group.GetFeatureVersion(); version != feature.Latest {
		return fmt.Errorf("feature version is %d, expected %d", version, feature.Latest)
	}
	var stored *shardpb.FleetRow
	err := group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		stored, err = readRow[shardpb.FleetRow](store, fleetKey)
		return err
	})
	if err != nil || stored.GetEpoch() == 0 {
		return err
	}
	command := newFleetDelta(maintainer.selectors.GetSelector(), fleet.Epoch(stored.GetEpoch()), feature.Latest)
	derived := command.GetFleetDelta().GetFleet()
	stored.SurvivalRulesSince = 0
	if derived.Epoch != stored.Epoch || proto.Equal(derived, stored) {
		return nil // feedFleet sends a later epoch.
	}
	_, err = Propose(ctx, group, command)
	return err
}
