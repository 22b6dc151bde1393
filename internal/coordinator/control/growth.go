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
	previous := module.growth.Load()
	growth := &restorepb.Growth{HasOneCoordinator: hasOneCoordinator, Incarnation: previous.GetIncarnation()}
	if previous.GetHasOneCoordinator() && !hasOneCoordinator {
		growth.Incarnation = uint64(change.state.GetAnnouncedIncarnation()) + 1
	}
	change.Store.Set(growthKey, encodeRecord(growth))
	module.growth.Store(growth)
}

// HasOneCoordinator returns the value of the last restorepb.Command_RecordOneCoordinator.
func (state *State) HasOneCoordinator() bool {
	return state.incarnation.growth.Load().GetHasOneCoordinator()
}

// GetAnnouncedIncarnation returns the cluster incarnation by which other processes order histories. It exceeds
// GetIncarnation after a growth from one coordinator, which loses no entry and so ends no ticket or lease.
func (state *State) GetAnnouncedIncarnation() ids.Incarnation {
	return max(state.GetIncarnation(), ids.Incarnation(state.incarnation.growth.Load().GetIncarnation()))
}
