package ranking

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// expectSettledSegment runs the jobs of a segment, and requires a health of 60 after at most two.
func expectSettledSegment(t *testing.T, view fleet.View, slots *record.Slots, random *rand.Rand) {
	t.Helper()
	assessor := NewAssessor(view)
	for range 2 {
		executePlan(view, slots, assessor.PlanSlots(slots, 0), random)
	}
	if after := assessor.AssessSlots(slots, 0); after.Action != ActionNone || after.Counts.Health < assessor.BackgroundThreshold {
		t.Errorf("the jobs left %+v, expected a health of 60 and no work", after)
	}
}

func TestUploadsAndRepairsContinueDuringAnOutageOfAnySize(t *testing.T) {
	for _, regionCount := range []int{2, 3, 4, 7} {
		for lostCount := 1; lostCount < regionCount; lostCount++ {
			t.Run(fmt.Sprintf("%d of %d regions", lostCount, regionCount), func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 1))
				online := fleettest.NewEvenView(regionCount, 100)
				outage := fleettest.ModifyNodes(online, func(node *fleet.Node) {
					if int(node.Region) < lostCount {
						node.Facts = fleet.OfflineBeyondEveryGrace &^ fleet.OfflineBeyondRetention
					}
				})
				earlier := newUploadedSlots(t, online, random)
				if counts := NewAssessor(outage).AssessSlots(earlier, 0).Counts; !counts.IsUnrecoverable() {
					expectSettledSegment(t, outage, earlier, random)
				}
				later := newUploadedSlots(t, outage, random)
				if health := NewAssessor(outage).AssessSlots(later, 0).Counts.Health; health != ids.TotalPieces {
					t.Errorf("an upload during the outage has a health of %d, expected %d", health, ids.TotalPieces)
				}
				expectSettledSegment(t, online, earlier, random)
				expectSettledSegment(t, online, later, random)
			})
		}
	}
}

func TestRepairThatAddsNoHealthLeavesItsTargetsToExits(t *testing.T) {
	// Only the nodes of one owner have space. The segment has 6 pieces there, 40 elsewhere, and 34 on offline nodes.
	view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
		switch {
		case node.Alias <= 6 || node.Alias > 132:
			node.Owner = 1
		case node.Alias > 46 && node.Alias <= 80:
			node.Facts = offlineBeyondGrace
		default:
			node.Facts = fleet.Full
		}
	})
	if assessment := NewAssessor(view).AssessSlots(newSlots(ids.TotalPieces), 0); assessment.Action != ActionWait {
		t.Errorf("the assessment is %+v, expected a wait for targets", assessment)
	}
}
