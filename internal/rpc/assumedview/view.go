// Package assumedview computes the fleet view that an operator's command would cause.
package assumedview

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ApplyAssumption returns view as it would be under assumption, which may be nil.
func ApplyAssumption(view fleet.View, assumption *shardpb.Assumption) (fleet.View, error) {
	var changes []fleet.Node
	for _, assumed := range assumption.GetNodes() {
		node := view.Nodes.GetNode(ids.NodeAlias(assumed.GetAlias()))
		if node == nil {
			return fleet.View{}, fmt.Errorf("node alias %d is unknown", assumed.GetAlias())
		}
		changed := *node
		changed.Facts |= fleet.Facts(assumed.GetAddedFacts())
		if assumed.Region != nil {
			changed.Region = fleet.RegionID(assumed.GetRegion())
		}
		if assumed.OwnerId != nil {
			changed.Owner = fleet.OwnerID(assumed.GetOwnerId())
		}
		if assumed.Subnet != nil {
			changed.Subnet = fleet.SubnetID(assumed.GetSubnet())
		}
		changes = append(changes, changed)
	}
	view.Nodes = view.Nodes.WithChanges(view.Nodes.GetEpoch(), changes)
	var err error
	view.Settings, err = view.Settings.WithOverrides(assumption.GetSettings())
	return view, err
}
