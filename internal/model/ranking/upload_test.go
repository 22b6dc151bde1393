package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

func newUploadedSlots(t *testing.T, view fleet.View, random *rand.Rand) *record.Slots {
	t.Helper()
	upload, err := placement.NewSelector(view).SelectForUpload(random)
	testcheck.RequireNoError(t, err)
	slots := &record.Slots{}
	for number, node := range upload.Nodes {
		slots[number].Alias = node.Alias
	}
	return slots
}

// newViewWithSpanningOwner has the full region 1. The others can hold 20, 19 and 20 pieces within the caps, if owner 13
// has at most 2 in region 0.
func newViewWithSpanningOwner() fleet.View {
	var nodes []fleet.Node
	for _, group := range []struct {
		region    fleet.RegionID
		owner     fleet.OwnerID
		nodeCount int
	}{
		{0, 23, 4}, {0, 25, 14}, {0, 5, 7}, {1, 24, 9}, {1, 28, 6}, {1, 6, 19}, {1, 9, 6},
		{2, 12, 1}, {2, 13, 18}, {3, 1, 10}, {3, 14, 14}, {0, 13, 42},
	} {
		for range group.nodeCount {
			alias := ids.NodeAlias(len(nodes) + 1)
			node := fleet.Node{Alias: alias, Subnet: fleet.SubnetID(alias), Region: group.region, Owner: group.owner}
			if group.region == 1 {
				node.Facts = fleet.Full
			}
			nodes = append(nodes, node)
		}
	}
	return fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)}
}

func TestUploadBesideAFullRegionReachesTheRepairThreshold(t *testing.T) {
	view := newViewWithSpanningOwner()
	assessor := NewAssessor(view)
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		assessment := assessor.AssessSlots(newUploadedSlots(t, view, random), 0)
		if assessment.Counts.Health != 59 || assessment.Action != ActionNone {
			t.Fatalf("the upload has %+v, expected a health of 59 and no work", assessment)
		}
	}
}

func TestUploadBesideAFullRegionReachesTheRepairThresholdOnUnvettedNodes(t *testing.T) {
	view := fleettest.ModifyNodes(newViewWithSpanningOwner(), func(node *fleet.Node) {
		if node.Region == 0 && node.Owner != 13 {
			node.Facts = fleet.Unvetted
		}
	})
	assessor := NewAssessor(view)
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		slots := newUploadedSlots(t, view, random)
		executePlan(view, slots, assessor.PlanSlots(slots, 0), random)
		if after := assessor.AssessSlots(slots, 0); after.Action == ActionWait {
			t.Fatalf("the segment stays injured with a health of %d", after.Counts.Health)
		}
	}
}
