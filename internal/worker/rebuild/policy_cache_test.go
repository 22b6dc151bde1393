package rebuild

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

func TestFailingNodesDoNotChangeTheRulesOfAWorker(t *testing.T) {
	var failingNodes []ids.NodeAlias
	view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
		switch {
		case node.Alias <= 49:
			node.Owner = 1
		case node.Alias <= 98:
			failingNodes = append(failingNodes, node.Alias)
		default:
			node.Facts = fleet.Unvetted
		}
	})
	actual := newTargetPolicy(placement.NewSelector(view), failingNodes, nil).responsive.GetGoals()
	if expected := placement.NewGoals(view); actual != expected {
		t.Errorf("the worker selects under %+v, expected the shards' rules %+v", actual, expected)
	}
}
