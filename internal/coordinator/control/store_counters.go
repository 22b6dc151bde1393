package control

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// GetStoreCounter returns the highest store counter that alias has reported, or 0.
func (state *State) GetStoreCounter(alias ids.NodeAlias) int64 {
	return state.storeCounters.get(uint32(alias)).GetValue()
}

// raiseStoreCounters does not advance the fleet epoch, because only heartbeats read the counters.
func (change *Change) raiseStoreCounters(command *controlpb.RaiseStoreCounters) {
	for _, counter := range command.Counters {
		alias := ids.NodeAlias(counter.Alias)
		if change.GetNode(alias) != nil && counter.Value > change.state.GetStoreCounter(alias) {
			change.state.storeCounters.put(change.Store, counter)
		}
	}
}
