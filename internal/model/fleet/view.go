package fleet

import "github.com/nimbara/nimbara/internal/model/settings"

// View is the fleet and the settings at one epoch. It is immutable.
type View struct {
	Nodes    *Table
	Settings settings.Values
}

// Source provides the newest View known to this process: the local control
// replica on a coordinator, and a copy that follows it on a worker.
type Source interface {
	// GetView returns the current view and a channel that is closed when a newer
	// one exists.
	GetView() (view View, changed <-chan struct{})
}
