package placement

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestRegionCapRisesOnlyToReachThreshold(t *testing.T) {
	for _, test := range []struct {
		regionSizes []int
		expectedCap int
	}{
		{[]int{100, 1, 1, 1, 1}, 48},
		{[]int{100, 10, 10, 10, 10}, 17},
		{[]int{30, 1, 1, 1, 1}, 30},
		{[]int{100, 100}, 40},
	} {
		var nodes []fleet.Node
		for region, size := range test.regionSizes {
			for range size {
				nodes = append(nodes, fleet.Node{Alias: ids.NodeAlias(len(nodes) + 1), Region: fleet.RegionID(region)})
			}
		}
		rules := NewRules(fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)})
		if rules.RegionCap != test.expectedCap {
			t.Errorf("RegionCap for regions of %v nodes is %d, expected %d", test.regionSizes, rules.RegionCap, test.expectedCap)
		}
	}
}
