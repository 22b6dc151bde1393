package coordinator

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
)

func TestControlWeightFollowsTheNodesThatHaveNotLeft(t *testing.T) {
	view := fleettest.NewEvenView(4, 5000)
	for name, test := range map[string]struct {
		view     fleet.View
		expected int
	}{
		"small fleet":        {fleettest.NewEvenView(4, 100), 0},
		"large fleet":        {view, 10},
		"offline nodes":      {fleettest.SetFacts(view, 1, 10_000, fleet.Offline), 10},
		"disqualified nodes": {fleettest.SetFacts(view, 1, 10_000, fleet.Disqualified), 5},
		"beyond the limit":   {fleettest.NewEvenView(4, 12_500), 16},
	} {
		if actual := getControlWeight(test.view.Nodes, 128); actual != test.expected {
			t.Errorf("%s: weight is %d, expected %d", name, actual, test.expected)
		}
	}
}
