package controlapi

import (
	"context"
	"log/slog"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// logStateChanges logs each change of a node's state until ctx ends. It runs on every
// coordinator, so that a change of leader leaves no gap in a log.
func logStateChanges(ctx context.Context, state *control.State, logger *slog.Logger) {
	view, changed := state.GetView()
	for {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
		previousNodes := view.Nodes
		view, changed = state.GetView()
		for _, node := range view.Nodes.ListChanges(previousNodes.GetEpoch()) {
			before := describeState(previousNodes.GetNode(node.Alias))
			if after := describeState(&node); after != before {
				logger.Info("node state changed", "node", node.ID, "from", before, "to", after,
					"region", state.GetRegionName(node.Region), "fleet_epoch", node.ChangedAt)
			}
		}
	}
}

func describeState(node *fleet.Node) string {
	if node == nil {
		return "unknown"
	}
	return node.Facts.DescribeState()
}
