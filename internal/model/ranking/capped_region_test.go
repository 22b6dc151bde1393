package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// newCappedRegionView has 4 online nodes in region 2. Region 0 has offlineCount offline holders of newConcentratedSlots.
func newCappedRegionView(offlineCount ids.NodeAlias) fleet.View {
	return fleettest.ModifyNodes(fleettest.NewView(100, 100, 100), func(node *fleet.Node) {
		if (node.Region == 2 && node.Alias > 3*4) || (node.Region == 0 && node.Alias <= 3*offlineCount) {
			node.Facts = fleet.Offline
		}
	})
}

func TestSegmentStopsDependingOnACappedRegionWithOfflineHolders(t *testing.T) {
	const maxJobCount = 3
	for offlineCount := range ids.NodeAlias(21) {
		view := newCappedRegionView(offlineCount)
		assessor := NewAssessor(view)
		slots := newConcentratedSlots(0, 1)
		random := rand.New(rand.NewPCG(1, 1))
		for range maxJobCount {
			executePlan(view, slots, assessor.PlanSlots(slots, 0), random)
		}
		outsideCount := 0
		for number, original := range newConcentratedSlots(0, 1) {
			if view.Nodes.GetNode(slots[number].Alias).Region != 0 {
				outsideCount++
			}
			if !original.IsOnHealthyNode(view.Nodes) && slots[number] != original {
				t.Errorf("%d offline holders: offline slot %d was replaced, expected it to stay listed", offlineCount, number)
			}
		}
		if action := assessor.AssessSlots(slots, 0).Action; outsideCount < ids.RequiredPieces || action != ActionNone {
			t.Errorf("%d offline holders: %d pieces are outside the region with action %v, expected at least %d and no work",
				offlineCount, outsideCount, action, ids.RequiredPieces)
		}
	}
}
