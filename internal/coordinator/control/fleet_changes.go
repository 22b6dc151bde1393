package control

import (
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/restorepb"
)

var (
	reinstatementCountKey = []byte{byte(TagIncarnation), 'n'}
	fleetBaselineKey      = []byte{byte(TagIncarnation), 'f'}
)

func (module *incarnationModule) recordReinstatement(change *Change) {
	if change.FeatureVersion >= feature.Version5 {
		count := wrapperspb.UInt32(module.reinstatementCount.Load().GetValue() + 1)
		change.Store.Set(reinstatementCountKey, encodeRecord(count))
		module.reinstatementCount.Store(count)
	}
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
		change.Store.Set(fleetBaselineKey, encodeRecord(baseline))
		module.fleetBaseline.Store(baseline)
	}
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
	view, _ := state.GetView()
	leaseFleet, _ := state.GetLeaseFleet(view.Nodes)
	changeCount := state.CountFleetChanges(view.Nodes)
	// The record is read last: if it is absent, no command has changed the values above.
	if baseline := state.incarnation.fleetBaseline.Load(); baseline != nil {
		return baseline
	}
	return &restorepb.FleetBaseline{
		Nodes: restorepb.NewLeaseFleet(fleet.NewLeaseFleet(view.Nodes)), Lease: restorepb.NewLeaseFleet(leaseFleet),
		ChangeCount: uint32(changeCount), OfflineTimeout: int64(settings.NodeOfflineTimeout.Get(view.Settings)),
	}
}
