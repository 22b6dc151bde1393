package ranking

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

func TestChooseAction(t *testing.T) {
	policy := Policy{Threshold: 52, UrgentThreshold: 41, SelectableNodeCount: 100}
	for _, test := range []struct {
		name     string
		counts   Counts
		flags    record.Flags
		expected Action
	}{
		{"at the threshold", Counts{Health: 52, Reachable: 52}, 0, ActionNone},
		{"below the threshold", Counts{Health: 51, Reachable: 51}, 0, ActionRepair},
		{"grace covers the deficit", Counts{Health: 41, WithinGrace: 11, Reachable: 41}, 0, ActionNone},
		{"grace does not cover the deficit", Counts{Health: 41, WithinGrace: 10, Reachable: 41}, 0, ActionRepair},
		{"urgent ignores grace", Counts{Health: 40, WithinGrace: 40, Reachable: 40}, 0, ActionRepair},
		{"too few reachable holders", Counts{Health: 28, Reachable: 28}, 0, ActionWait},
		{"lost slots are a last resort", Counts{Health: 28, Retrievable: 28, Reachable: 29}, 0, ActionRepair},
		{"every selectable node is a holder", Counts{Health: 50, Reachable: 50, Selectable: 100}, 0, ActionWait},
		{"exit at full health", Counts{Health: 79, Reachable: 80, Exiting: 1}, 0, ActionMove},
		{"exit of an injured segment", Counts{Health: 51, Reachable: 52, Exiting: 1}, 0, ActionRepair},
		{"inconsistent coding", Counts{Health: 51, Reachable: 51}, record.InconsistentCoding, ActionWait},
		{"inconsistent coding with an exit", Counts{Health: 51, Retrievable: 52, Reachable: 52, Exiting: 1, Copyable: 1}, record.InconsistentCoding, ActionMove},
		{"inconsistent coding with a lost exiting slot", Counts{Health: 79, Retrievable: 79, Reachable: 80, Exiting: 1}, record.InconsistentCoding, ActionWait},
		{"exit of an unrecoverable segment", Counts{Health: 20, Retrievable: 21, Reachable: 21, Exiting: 1, Copyable: 1}, 0, ActionMove},
		{"unrecoverable segment with an offline exiting node", Counts{Health: 20, Retrievable: 20, Reachable: 20, Exiting: 1}, 0, ActionWait},
	} {
		if action := policy.ChooseRecordAction(test.counts, test.flags); action != test.expected {
			t.Errorf("%s: action for %+v is %d, expected %d", test.name, test.counts, action, test.expected)
		}
	}
}

func TestAssessorMatchesSlotBySlotCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		segment := record.Segment{PlaintextSize: 1, PieceSize: 64, ShareSize: 4096}
		var nodes []fleet.Node
		var expected Counts
		count := func(field *int, holds bool) {
			if holds {
				*field++
			}
		}
		for number := range segment.Slots {
			if rapid.IntRange(0, 9).Draw(t, "emptiness") == 9 {
				continue
			}
			facts, isLost := fleet.Facts(rapid.IntRange(0, 1023).Draw(t, "facts")), rapid.Bool().Draw(t, "isLost")
			segment.Slots[number] = record.Slot{Alias: ids.NodeAlias(number + 1), Lost: isLost}
			nodes = append(nodes, fleet.Node{Alias: ids.NodeAlias(number + 1), Facts: facts})
			count(&expected.Health, !isLost && facts.IsHealthy())
			count(&expected.WithinGrace, !isLost && facts.IsWithinGrace())
			count(&expected.Retrievable, !isLost && facts.IsReachable())
			count(&expected.Selectable, !isLost && facts.IsSelectable())
			count(&expected.Copyable, !isLost && facts.IsReachable() && facts.HasAny(fleet.Exiting) && !facts.IsFinal())
			count(&expected.Reachable, facts.IsReachable())
			count(&expected.Exiting, facts.HasAny(fleet.Exiting) && !facts.IsFinal())
		}
		encoded, err := segment.Encode()
		if err != nil {
			t.Fatal(err)
		}
		stored, err := record.NewView(segment.ID, encoded)
		if err != nil {
			t.Fatal(err)
		}
		assessor := NewAssessor(fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)})
		if counts, _ := assessor.AssessSegment(stored); counts != expected {
			t.Fatalf("counts are %+v, expected %+v", counts, expected)
		}
	})
}
