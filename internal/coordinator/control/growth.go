package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/restorepb"
)

var growthKey = []byte{byte(TagIncarnation), 'g'}

func (module *incarnationModule) loadGrowth(store kv.Reader) error {
	encoded, _, err := store.Get(growthKey)
	if err != nil {
		return err
	}
	growth := &restorepb.Growth{}
	if err := proto.Unmarshal(encoded, growth); err != nil {
		return fmt.Errorf("decode the growth record: %w", err)
	}
	module.growth.Store(growth)
	return nil
}

// recordOneCoordinator raises the announced incarnation when the cluster has grown from one coordinator.
func (module *incarnationModule) recordOneCoordinator(change *Change, hasOneCoordinator bool) {
	if change.state.HasOneCoordinator() && !hasOneCoordinator {
		module.supersedeDiskImages(change)
	}
	module.storeGrowth(change, &restorepb.Growth{
		HasOneCoordinator: hasOneCoordinator, Incarnation: module.growth.Load().GetIncarnation(),
	})
}

// supersedeDiskImages raises the announced incarnation, so that the nodes grant no lease to any earlier state.
func (module *incarnationModule) supersedeDiskImages(change *Change) {
	module.storeGrowth(change, &restorepb.Growth{
		HasOneCoordinator: change.state.HasOneCoordinator(), Incarnation: uint64(change.state.GetAnnouncedIncarnation()) + 1,
	})
}

func (module *incarnationModule) storeGrowth(change *Change, growth *restorepb.Growth) {
	change.Store.Set(growthKey, encodeRecord(growth))
	module.growth.Store(growth)
}

// HasOneCoordinator returns the value of the last restorepb.Command_RecordOneCoordinator.
func (state *State) HasOneCoordinator() bool {
	return state.incarnation.growth.Load().GetHasOneCoordinator()
}

// GetAnnouncedIncarnation returns the cluster incarnation by which other processes order histories. It exceeds
// GetIncarnation after a growth from one coordinator or an upgrade, which lose no entry and so end no ticket or lease.
func (state *State) GetAnnouncedIncarnation() ids.Incarnation {
	return max(state.GetIncarnation(), ids.Incarnation(state.incarnation.growth.Load().GetIncarnation()))
}
