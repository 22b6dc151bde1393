package gc

import (
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/gcpb"
)

var cycleKey = []byte{byte(control.TagGC), 'c'}

// State is the control module that records the last cycle, so that the schedule
// survives a failover and every coordinator announces the same filter generation.
type State struct {
	lastCycle atomic.Pointer[gcpb.Cycle]
}

// Register adds the module to core, before core is loaded, and returns it.
func Register(core *control.State) *State {
	state := &State{}
	control.AddModule(core, control.TagGC, state)
	return state
}

// Load implements control.Module.
func (state *State) Load(store kv.Reader) error {
	encoded, _, err := store.Get(cycleKey)
	if err != nil {
		return err
	}
	cycle := &gcpb.Cycle{}
	if err := proto.Unmarshal(encoded, cycle); err != nil {
		return fmt.Errorf("decode the last cycle: %w", err)
	}
	state.lastCycle.Store(cycle)
	return nil
}

// Apply implements control.Module. The command is a gcpb.Cycle.
func (state *State) Apply(change *control.Change, cycle *gcpb.Cycle) (any, error) {
	cycle.Generation = state.lastCycle.Load().GetGeneration() + 1
	cycle.CompletedAt = int64(change.Time)
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(cycle)
	if err != nil {
		return nil, err
	}
	change.Store.Set(cycleKey, encoded)
	state.lastCycle.Store(cycle)
	return nil, nil
}

// GetFilterGeneration implements controlapi.NodeHooks.GetFilterGeneration.
func (state *State) GetFilterGeneration(ids.NodeAlias) uint64 {
	return state.lastCycle.Load().GetGeneration()
}
