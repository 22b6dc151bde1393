package metadata

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// nodeRowSize is the size of a node's facts (2 bytes), region (2) and subnet (8).
	nodeRowSize = 12
	// ownedNodeRowSize adds the owner (8) of a node that has one.
	ownedNodeRowSize = nodeRowSize + 8
)

// ReadFleetEpoch returns the fleet epoch that the shard had applied in store. No
// entry after store places a piece on a node that is ineligible at that epoch,
// unless a later epoch makes it eligible again.
func ReadFleetEpoch(store kv.Reader) (fleet.Epoch, error) {
	row, err := readRow[shardpb.FleetRow](store, fleetKey)
	return fleet.Epoch(row.GetEpoch()), err
}

// newFleetDelta returns the command that brings a shard of featureVersion from epoch since to view. It carries the
// derived goals, so that replicas with different binaries or defaults still apply entries identically.
func newFleetDelta(view fleet.View, goals placement.Goals, featureVersion uint32, since fleet.Epoch) *shardpb.Command {
	row := encodeGoals(goals, featureVersion)
	row.Epoch = uint64(view.Nodes.GetEpoch())
	row.TrashLifetime = int64(settings.GCInterval.Get(view.Settings) + settings.GCTrashRetention.Get(view.Settings))
	delta := &shardpb.FleetDelta{SinceEpoch: uint64(since), Fleet: row}
	changes := view.Nodes.ListChanges(since)
	hasOwners := slices.ContainsFunc(changes, func(node fleet.Node) bool { return node.Owner != fleet.NoOwner })
	for _, node := range changes {
		if hasOwners {
			delta.Owners = append(delta.Owners, uint64(node.Owner))
		}
		delta.Aliases = append(delta.Aliases, uint32(node.Alias))
		delta.Facts = append(delta.Facts, uint32(node.Facts))
		delta.Regions = append(delta.Regions, uint32(node.Region))
		delta.Subnets = append(delta.Subnets, uint64(node.Subnet))
	}
	return &shardpb.Command{Command: &shardpb.Command_FleetDelta{FleetDelta: delta}}
}

// applyFleetDelta ignores a delta that is stale or that would leave a gap. The result always has the shard's epoch.
func (apply *applier) applyFleetDelta(delta *shardpb.FleetDelta) (*shardpb.Result, error) {
	epoch := uint64(apply.nodes.GetEpoch())
	minEpoch := epoch + 1
	if apply.featureVersion >= feature.Version3 && delta.GetSinceEpoch() == epoch {
		minEpoch = epoch // An upgrade changes the rules without an epoch.
	}
	if delta.GetSinceEpoch() > epoch || delta.GetFleet().GetEpoch() < minEpoch {
		return &shardpb.Result{FleetEpoch: epoch}, nil
	}
	count := len(delta.GetAliases())
	owners := delta.GetOwners()
	if len(owners) == 0 {
		owners = make([]uint64, count)
	}
	if len(delta.GetFacts()) != count || len(delta.GetRegions()) != count ||
		len(delta.GetSubnets()) != count || len(owners) != count {
		return nil, reject(shardpb.Rejection_REJECTION_MALFORMED, "the arrays of a fleet delta differ in length")
	}
	nodes := make([]fleet.Node, 0, count)
	for index, alias := range delta.GetAliases() {
		// A node whose alias fits no slot stays unknown, and therefore ineligible.
		if alias != 0 && ids.NodeAlias(alias) <= record.MaxAlias {
			nodes = append(nodes, fleet.Node{
				Alias:  ids.NodeAlias(alias),
				Facts:  fleet.Facts(delta.GetFacts()[index]) & fleet.ShardFacts,
				Region: fleet.RegionID(delta.GetRegions()[index]),
				Subnet: fleet.SubnetID(delta.GetSubnets()[index]),
				Owner:  fleet.OwnerID(owners[index]),
			})
		}
	}
	for _, node := range nodes {
		apply.store.Set(makeNodeKey(node.Alias), encodeNodeRow(&node))
	}
	row := delta.GetFleet()
	row.SurvivalRulesSince = int64(apply.survivalRulesSince)
	if apply.tightensUploadRules(decodeGoals(row)) {
		row.SurvivalRulesSince = int64(apply.now)
	}
	previousTrashLifetime := apply.trashLifetime
	apply.setFleet(apply.nodes, row, nodes)
	if apply.featureVersion >= feature.Version3 && apply.trashLifetime < previousTrashLifetime {
		if err := apply.shortenTrashExpiries(); err != nil {
			return nil, err
		}
	}
	return &shardpb.Result{FleetEpoch: row.GetEpoch()}, writeRow(apply.store, fleetKey, row)
}

// tightensUploadRules reports whether goals may refuse an upload that the stored ones accept.
func (apply *applier) tightensUploadRules(goals placement.Goals) bool {
	stored := apply.goals
	addedFailures := goals.UploadFailures &^ stored.UploadFailures
	if apply.featureVersion < feature.Version4 {
		return addedFailures.HasAny(placement.RegionFailure | placement.UnvettedFailure)
	}
	return addedFailures != 0 || goals.CommitOwnerCap < stored.CommitOwnerCap ||
		goals.HealthCaps.Region < stored.HealthCaps.Region || goals.HealthCaps.Owner < stored.HealthCaps.Owner
}

func encodeNodeRow(node *fleet.Node) []byte {
	value := binary.BigEndian.AppendUint16(make([]byte, 0, ownedNodeRowSize), uint16(node.Facts))
	value = binary.BigEndian.AppendUint16(value, uint16(node.Region))
	value = binary.BigEndian.AppendUint64(value, uint64(node.Subnet))
	if node.Owner != fleet.NoOwner {
		value = binary.BigEndian.AppendUint64(value, uint64(node.Owner))
	}
	return value
}

func (machine *StateMachine) setFleet(base *fleet.Table, row *shardpb.FleetRow, changes []fleet.Node) {
	machine.nodes = machine.config.Tables.ApplyChanges(base, fleet.Epoch(row.GetEpoch()), changes)
	machine.survivalRulesSince = clustertime.Time(row.GetSurvivalRulesSince())
	machine.trashLifetime = time.Duration(row.GetTrashLifetime())
	machine.goals = decodeGoals(row)
	machine.rules = decodeVersion3Rules(row)
}

func (machine *StateMachine) loadFleet(store kv.Reader) error {
	row, err := readRow[shardpb.FleetRow](store, fleetKey)
	if err != nil {
		return err
	}
	var nodes []fleet.Node
	err = kv.ScanPrefix(store, []byte{tableNode}, func(key, value []byte) error {
		owner := fleet.NoOwner
		if len(value) == ownedNodeRowSize {
			owner = fleet.OwnerID(binary.BigEndian.Uint64(value[nodeRowSize:]))
		} else if len(value) != nodeRowSize {
			return fmt.Errorf("node row %x has %d bytes, expected %d or %d",
				key, len(value), nodeRowSize, ownedNodeRowSize)
		}
		nodes = append(nodes, fleet.Node{
			Owner:  owner,
			Alias:  ids.NodeAlias(binary.BigEndian.Uint32(key[1:])),
			Facts:  fleet.Facts(binary.BigEndian.Uint16(value)),
			Region: fleet.RegionID(binary.BigEndian.Uint16(value[2:])),
			Subnet: fleet.SubnetID(binary.BigEndian.Uint64(value[4:])),
		})
		return nil
	})
	machine.setFleet(&fleet.Table{}, row, nodes)
	return err
}
