package control

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/restorepb"
)

var (
	reinstatementCountKey = []byte{byte(TagIncarnation), 'n'}
	reinstatedNodesKey    = []byte{byte(TagIncarnation), 'i'}
	fleetBaselineKey      = []byte{byte(TagIncarnation), 'f'}
)

func (module *incarnationModule) recordReinstatement(change *Change, alias ids.NodeAlias) {
	if change.FeatureVersion >= feature.Version5 {
		count := wrapperspb.UInt32(module.reinstatementCount.Load().GetValue() + 1)
		change.Store.Set(reinstatementCountKey, encodeRecord(count))
		module.reinstatementCount.Store(count)
		if aliases := module.reinstatedNodes.Load().GetAliases(); !slices.Contains(aliases, uint32(alias)) {
			module.storeReinstatedNodes(change, append(slices.Clone(aliases), uint32(alias)))
		}
	}
}

// forgetDepartedNodes follows each new lease record. Its successor is computed later, and so lacks the nodes that are departed now.
func (module *incarnationModule) forgetDepartedNodes(change *Change) {
	aliases := module.reinstatedNodes.Load().GetAliases()
	if len(aliases) == 0 {
		return
	}
	recorded := module.leaseFleet.Load().ToLeaseFleet()
	module.storeReinstatedNodes(change, slices.DeleteFunc(slices.Clone(aliases), func(alias uint32) bool {
		facts, _ := change.GetFacts(ids.NodeAlias(alias))
		return facts.IsFinal() || !recorded.HasDeparted(ids.NodeAlias(alias))
	}))
}

func (module *incarnationModule) storeReinstatedNodes(change *Change, aliases []uint32) {
	record := &restorepb.ReinstatedNodes{Aliases: aliases}
	change.Store.Set(reinstatedNodesKey, encodeRecord(record))
	module.reinstatedNodes.Store(record)
}

// CountFleetChanges returns fleet.CountChanges for nodes, the table of a view. The result is too high, and never too low,
// if a node has been reinstated since that view.
func (state *State) CountFleetChanges(nodes *fleet.Table) int {
	return fleet.CountChanges(nodes, int(state.incarnation.reinstatementCount.Load().GetValue()))
}

// recordFleetBaseline precedes each command.
//
// Invariant: no command under the access lock changes the baseline, because none changes the lost history. A further
// restore or override of the locked cluster keeps it too.
func (module *incarnationModule) recordFleetBaseline(change *Change) {
	if change.FeatureVersion < feature.Version5 || module.fleetBaseline.Load() != nil {
		return
	}
	if baseline := change.state.GetFleetBaseline(); baseline != nil {
		baseline.OfflineTimeout = int64(settings.NodeOfflineTimeout.Get(change.settings)) // The view has this program's default.
		module.storeFleetBaseline(change, baseline)
	}
}

// recordRecountedFleet precedes a new access lock. If the cluster was locked already, its history is a further lost one,
// which a recount may have given other nodes than those of the baseline.
func (module *incarnationModule) recordRecountedFleet(change *Change) {
	baseline := proto.CloneOf(module.fleetBaseline.Load())
	if baseline == nil {
		return
	}
	present := change.state.describePresentFleet()
	present.OfflineTimeout = int64(settings.NodeOfflineTimeout.Get(change.settings))
	hasSameLease := func(other *restorepb.FleetBaseline) bool { return proto.Equal(other.Lease, present.Lease) }
	if !slices.ContainsFunc(baseline.ListFleets(), hasSameLease) {
		baseline.RecountedFleets = append(baseline.RecountedFleets, present)
		module.storeFleetBaseline(change, baseline)
	}
}

func (module *incarnationModule) storeFleetBaseline(change *Change, baseline *restorepb.FleetBaseline) {
	change.Store.Set(fleetBaselineKey, encodeRecord(baseline))
	module.fleetBaseline.Store(baseline)
}

func (module *incarnationModule) deleteFleetBaseline(change *Change) {
	if module.fleetBaseline.Swap(nil) != nil {
		change.Store.Delete(fleetBaselineKey)
	}
}

// GetFleetBaseline returns the fleet at the start of the access lock, or nil while access is unlocked. Below
// feature.Version5, it returns the present fleet instead.
func (state *State) GetFleetBaseline() *restorepb.FleetBaseline {
	if state.GetAccessLock() == nil {
		return nil
	}
	present := state.describePresentFleet()
	// The record is read last: if it is absent, no command has changed the values above.
	return cmp.Or(state.incarnation.fleetBaseline.Load(), present)
}

func (state *State) describePresentFleet() *restorepb.FleetBaseline {
	view, _ := state.GetView()
	leaseFleet, _ := state.GetLeaseFleet(view.Nodes)
	nodes, lease := fleet.NewLeaseFleet(view.Nodes), restorepb.NewLeaseFleet(leaseFleet)
	// A node that was reinstated and has left again is in neither, but may be in a successor that waits for its quorum.
	for _, alias := range state.incarnation.reinstatedNodes.Load().GetAliases() {
		if nodes.HasDeparted(ids.NodeAlias(alias)) && leaseFleet.HasDeparted(ids.NodeAlias(alias)) {
			lease.DepartedBitmap[alias/8] &^= 1 << (alias % 8)
		}
	}
	return &restorepb.FleetBaseline{
		Nodes: restorepb.NewLeaseFleet(nodes), Lease: lease,
		ChangeCount: uint32(state.CountFleetChanges(view.Nodes)), OfflineTimeout: int64(settings.NodeOfflineTimeout.Get(view.Settings)),
	}
}
