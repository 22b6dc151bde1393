package ranking

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

var holderFactChoices = []fleet.Facts{
	fleet.Offline, offlineBeyondGrace, vanished, fleet.Suspended, fleet.Unserving, fleet.ContainmentOverdue,
	fleet.Exiting, fleet.Exiting | fleet.Offline, fleet.Exiting | vanished, fleet.Exiting | fleet.AwaitsSample,
	fleet.Exiting | fleet.AwaitsSample | vanished, fleet.Exiting | fleet.AwaitsSample | fleet.Suspended,
}

// holderCounts classifies the slots that are not lost, independently of counter.
type holderCounts struct {
	healthyCount, onlineCount int
	// graceCount and backgroundCount include the slots that may postpone a repair or a background repair.
	graceCount, backgroundCount int
}

func countHolders(view fleet.View, slots *record.Slots) (holders holderCounts) {
	for _, slot := range slots {
		if slot.Alias == 0 || slot.Lost {
			continue
		}
		facts := view.Nodes.GetFacts(slot.Alias)
		if !facts.HasAny(fleet.Offline) {
			holders.onlineCount++
		}
		if facts == 0 {
			holders.healthyCount++
		}
		if facts == 0 || facts == fleet.Offline {
			holders.graceCount++
		}
		if facts&^(offlineBeyondGrace|fleet.Exiting|fleet.AwaitsSample) == 0 {
			holders.backgroundCount++
		}
	}
	return holders
}

// The first 80 of 700 nodes hold the segments, so targets are ample and no cap binds.
func TestEverySegmentThatCanBeRebuiltIsQueuedWithinItsBound(t *testing.T) {
	const stepCount, stepDuration, maxPostponement = 60, 10 * time.Second, 5*time.Minute + 10*time.Second
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		segments := make([]*record.Slots, 20)
		for index := range segments {
			segments[index] = newSlots(ids.MinimumCommitPieces + random.IntN(46))
			segments[index][random.IntN(ids.MinimumCommitPieces)].Lost = true
		}
		var monitor ReturnMonitor
		waitDurations := make([]time.Duration, len(segments))
		view := fleettest.NewEvenView(7, 100)
		for step := range stepCount {
			view = changeHolders(view, random)
			assessor := NewAssessor(view)
			assessor.AreNodesReturning = monitor.ObserveView(view, time.Unix(0, 0).Add(time.Duration(step)*stepDuration))
			for index, slots := range segments {
				holders := countHolders(view, slots)
				assessment := assessor.AssessSlots(slots, 0)
				isReadable := holders.onlineCount >= ids.RequiredPieces
				isUrgent := isReadable && holders.healthyCount < assessor.UrgentThreshold
				if isUrgent && (!assessment.Action.IsQueued() || int(assessment.Rank) != holders.healthyCount) {
					t.Fatalf("seed %d, step %d: %+v has %+v, expected work with its health as the rank", seed, step, holders, assessment)
				}
				needsWork := isReadable &&
					(holders.graceCount < assessor.Threshold || holders.backgroundCount < assessor.BackgroundThreshold)
				waitDurations[index] += stepDuration
				if !needsWork || assessment.Action.IsQueued() {
					waitDurations[index] = 0
				} else if !assessor.AreNodesReturning || waitDurations[index] > maxPostponement {
					t.Fatalf("seed %d, step %d: %+v has %+v after %v, expected work", seed, step, holders, assessment, waitDurations[index])
				}
			}
		}
	}
}

// changeHolders gives a random share of the holders one set of facts, or lets some of them recover.
func changeHolders(view fleet.View, random *rand.Rand) fleet.View {
	var facts fleet.Facts
	if random.IntN(3) == 0 {
		facts = holderFactChoices[random.IntN(len(holderFactChoices))]
	}
	changedFraction := random.Float64() * 0.6
	return fleettest.ModifyNodes(view, func(node *fleet.Node) {
		if node.Alias <= ids.TotalPieces && random.Float64() < changedFraction {
			node.Facts = facts
		}
	})
}

func TestUrgentRepairDoesNotWaitForReturningNodes(t *testing.T) {
	for offlineCount, expected := range map[ids.NodeAlias]Action{51: ActionRepair, 40: ActionRepair, 39: ActionNone} {
		assessor := NewAssessor(fleettest.SetFacts(fleettest.NewEvenView(7, 20), 1, offlineCount, offlineBeyondGrace))
		assessor.AreNodesReturning = true
		if action := assessor.AssessSlots(newSlots(ids.TotalPieces), 0).Action; action != expected {
			t.Errorf("with %d offline holders the action is %d, expected %d", offlineCount, action, expected)
		}
	}
}

func TestExitingSlotsThatMayNeverMoveAreReplaced(t *testing.T) {
	const unsampled, exitingCount = fleet.Exiting | fleet.AwaitsSample, 21
	for _, facts := range []fleet.Facts{unsampled | vanished, unsampled | fleet.Suspended} {
		plan := segmentState{holderCount: ids.TotalPieces, faultyCount: exitingCount, facts: facts}.planJob()
		if plan.Action != ActionRepair || len(plan.Slots) != exitingCount {
			t.Errorf("holders with facts %b give the plan %+v, expected a repair of %d slots", facts, plan, exitingCount)
		}
	}
}
