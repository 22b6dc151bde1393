package control

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// MaxMaintenanceDuration bounds the time for which a forgotten announcement postpones repair.
	MaxMaintenanceDuration  = 7 * 24 * time.Hour
	maxRetirementReasonSize = 256
)

// listActiveNodes returns the records of aliases, without those of nodes that have left permanently.
func (change *Change) listActiveNodes(aliases []uint32) ([]*controlpb.NodeRecord, error) {
	var nodes []*controlpb.NodeRecord
	for _, alias := range aliases {
		node, err := change.requireNode(alias)
		if err != nil {
			return nil, err
		}
		if !fleet.Facts(node.Facts).IsFinal() {
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

func (change *Change) drainNodes(command *controlpb.DrainNodes) error {
	nodes, err := change.listActiveNodes(command.Aliases)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		change.UpdateFacts(ids.NodeAlias(node.Alias), fleet.Exiting, 0)
	}
	return nil
}

// retireNodes changes nothing if one of the nodes has returned since the operator selected it.
func (change *Change) retireNodes(command *controlpb.RetireNodes) error {
	if len(command.Reason) > maxRetirementReasonSize {
		return newInvalidArgument("reason has %d bytes, expected at most %d",
			len(command.Reason), maxRetirementReasonSize)
	}
	nodes, err := change.listActiveNodes(command.Aliases)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if fleet.Facts(node.Facts).IsReachable() {
			return newInvalidArgument("node %x is online, expected only offline nodes", node.Id)
		}
	}
	change.RetirementReason = "retired: " + command.Reason
	for _, node := range nodes {
		change.UpdateFacts(ids.NodeAlias(node.Alias), fleet.Disqualified, 0)
	}
	// This includes the nodes that were disqualified before.
	for _, alias := range command.Aliases {
		if facts, _ := change.GetFacts(ids.NodeAlias(alias)); !facts.IsReachable() {
			change.setRetired(ids.NodeAlias(alias), true)
		}
	}
	return nil
}

// setRetired ignores an unknown alias.
func (change *Change) setRetired(alias ids.NodeAlias, isRetired bool) {
	node := change.GetNode(alias)
	if change.FeatureVersion < feature.Version3 || node == nil || node.IsRetired == isRetired {
		return
	}
	node = proto.CloneOf(node)
	node.IsRetired = isRetired
	change.putNode(node)
}

func (change *Change) setMaintenance(command *controlpb.SetMaintenance) error {
	duration := time.Duration(command.Duration)
	if duration < 0 || duration > MaxMaintenanceDuration {
		return newInvalidArgument("maintenance duration is %s, expected 0s to %s", duration, MaxMaintenanceDuration)
	}
	nodes, err := change.listActiveNodes(command.Aliases)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		node = proto.CloneOf(node)
		node.MaintenanceUntil = int64(change.Time.Add(duration))
		if duration > 0 {
			// An outage that has already begun is within its grace periods again.
			node.Facts &^= uint32(fleet.OfflineBeyondEveryGrace &^ fleet.Offline)
		}
		change.putNode(node)
	}
	return nil
}
