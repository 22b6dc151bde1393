// Package fleetwait waits for a fleet.Source to catch up with another process.
package fleetwait

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// WaitForEpoch returns the first view of source whose epoch is at least epoch.
func WaitForEpoch(ctx context.Context, source fleet.Source, epoch fleet.Epoch) (fleet.View, error) {
	for {
		view, changed := source.GetView()
		if view.Nodes.GetEpoch() >= epoch {
			return view, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fleet.View{}, fmt.Errorf("wait for fleet epoch %d at epoch %d: %w",
				epoch, view.Nodes.GetEpoch(), ctx.Err())
		}
	}
}
