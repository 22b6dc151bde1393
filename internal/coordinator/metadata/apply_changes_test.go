package metadata

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

func newTestEditor(machine *StateMachine, featureVersion uint32, segment *record.Segment) *slotEditor {
	apply := &applier{StateMachine: machine, memory: &applyMemory{}, featureVersion: featureVersion}
	return &slotEditor{apply: apply, segment: segment}
}

func (editor *slotEditor) applyReplacement(replacement Replacement) SlotOutcome {
	return editor.replaceHolder(&editor.apply.decodeSlotChanges(appendSlotChange(nil, actionReplace, replacement))[0])
}

// evaluateWithNewLayout is the reference of slotEditor.admitHolder. It keeps no state between replacements.
func evaluateWithNewLayout(machine *StateMachine, segment *record.Segment, change Replacement) SlotOutcome {
	nodes := machine.nodes
	if !nodes.GetFacts(change.NewHolder).IsEligible() {
		return SlotNodeIneligible
	}
	var holders record.Holders
	segment.Slots.ReadHolders(&holders)
	layout := machine.goals.NewLayout()
	layout.AddHealthyHolders(nodes, holders.GetAliases())
	target := nodes.GetNode(change.NewHolder)
	heldNumber, isHolder := segment.FindSlot(change.NewHolder)
	holdsOtherSlot := isHolder && heldNumber != change.Number
	if segment.Slots[change.Number].IsOnHealthyNode(nodes) {
		if holdsOtherSlot || !layout.MovePiece(nodes.GetNode(change.Holder), target) {
			return SlotHealthy
		}
		return SlotApplied
	}
	if holdsOtherSlot || !layout.HasRoom(target) {
		return SlotPlacementViolated
	}
	return SlotApplied
}

func TestSequenceOfSlotChangesMatchesANewLayoutForEach(t *testing.T) {
	const nodeCount = 300
	random := rand.New(rand.NewPCG(1, 2))
	view := fleettest.ModifyNodes(fleettest.NewView(150, 50, 50, 50), func(node *fleet.Node) {
		node.Subnet = fleet.SubnetID(random.IntN(nodeCount))
		node.Facts = []fleet.Facts{0, 0, 0, fleet.Unvetted, fleet.Contained, fleet.Offline, fleet.Exiting}[random.IntN(7)]
	})
	machine := newMachineWithRow(view.Nodes, encodeGoals(ranking.NewAssessor(view).GetGoals(), feature.Version4))
	outcomeCounts := map[SlotOutcome]int{}
	for round := range 200 {
		machine.goals.DistinctSubnets = round%2 == 0
		segment := &record.Segment{}
		for number, index := range random.Perm(nodeCount)[:40+random.IntN(40)] {
			segment.Slots[number] = record.Slot{Alias: ids.NodeAlias(index + 1), Lost: round%3 == 0 && random.IntN(8) == 0}
		}
		editor := newTestEditor(machine, feature.Version4, segment)
		for step := range 100 {
			slot := NewSlotRef(segment, ids.PieceNumber(random.IntN(ids.TotalPieces)))
			if random.IntN(20) == 0 {
				editor.setLost(slot, random.IntN(2) == 0)
				continue
			}
			change := Replacement{slot, ids.NodeAlias(random.IntN(nodeCount + 2))}
			expected := evaluateWithNewLayout(machine, segment, change)
			if actual := editor.applyReplacement(change); actual != expected {
				t.Fatalf("round %d, step %d: outcome of %+v is %d, expected %d", round, step, change, actual, expected)
			}
			outcomeCounts[expected]++
		}
	}
	for _, outcome := range []SlotOutcome{SlotApplied, SlotHealthy, SlotNodeIneligible, SlotPlacementViolated} {
		if outcomeCounts[outcome] < 100 {
			t.Errorf("outcome %d occurred %d times, expected at least 100", outcome, outcomeCounts[outcome])
		}
	}
}
