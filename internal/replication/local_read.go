package replication

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// ReadLocalReplica calls visit with the store of group id, which may be arbitrarily stale. It does
// nothing on a coordinator without a replica of that group.
func (h *Host) ReadLocalReplica(id ids.GroupID, visit func(kv.Reader) error) error {
	view := h.groups[id].store.OpenView()
	defer view.Close()
	if view.Record.State == nil {
		return nil
	}
	return visit(view)
}
