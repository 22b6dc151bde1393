package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestSelectionForVersion2WaivesNoCap(t *testing.T) {
	view := fleettest.NewEvenView(6, 100)
	for name, modifyNode := range map[string]func(node *fleet.Node){
		"one region has the vetted nodes": func(node *fleet.Node) {
			if node.Region != 0 {
				node.Facts = fleet.Unvetted
			}
		},
		"two regions have free space": func(node *fleet.Node) {
			if node.Region >= 2 {
				node.Facts = fleet.Full
			}
		},
	} {
		selector := NewSelector(fleettest.ModifyNodes(view, modifyNode)).NewRotatingSubset(150, 1, 0)
		for version, expectsExcess := range map[uint32]bool{feature.Version2: false, feature.Version3: true} {
			versioned := selector.WithRulesOf(version)
			occupancy := versioned.GetRules().NewOccupancy()
			request := Request{Count: ids.TotalPieces, IsNewSegment: true}
			for _, node := range versioned.SelectNodes(request, rand.New(rand.NewPCG(1, 1))) {
				occupancy.AddSlot(versioned.GetView().Nodes, node.Alias, false)
			}
			if occupancy.healthyCount == 0 || (occupancy.excessCount > 0) != expectsExcess {
				t.Errorf("%s: version %d selects %d healthy and %d excess slots, expected healthy slots and excess=%t",
					name, version, occupancy.healthyCount, occupancy.excessCount, expectsExcess)
			}
		}
	}
}
