package replication

import "github.com/nimbara/nimbara/internal/model/ids"

// FlushControlState makes durable whatever the control group's state machine has shown. Until it
// has recovered, a restarted replica has only its flushed state, even if its log has later entries.
func (h *Host) FlushControlState() error {
	return h.useStorage(func() error {
		h.groups[ids.ControlGroup].waitForApply()
		return h.flushState()
	})
}

func (g *hostedGroup) waitForApply() {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
}
