package replication

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// ReadAppliedReplica is ReadLocalReplica with a store that has every entry for which StateMachine.Apply
// was called before.
func (h *Host) ReadAppliedReplica(id ids.GroupID, visit func(kv.Reader) error) error {
	group := h.groups[id]
	group.applyMutex.Lock()
	view := group.store.OpenView()
	group.applyMutex.Unlock()
	defer view.Close()
	if view.Record.State == nil {
		return nil
	}
	return visit(view)
}
