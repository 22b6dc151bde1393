package metadata

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func (shard *testShard) readSegment(id []byte) *record.Segment {
	segment, err := ReadSegment(shard.CloneStore(), ids.SegmentID(id))
	shard.expectError(err, nil)
	return segment
}

func (shard *testShard) createSegment(pieceCount int) *record.Segment {
	put := shard.newPut("key", &shardpb.NewContent{Record: shard.encodeRecord(1, pieceCount)})
	shard.expectMutation(put, nil)
	return shard.readSegment(put.GetId())
}

// isReplacementAllowed is the reference for slotEditor.replaceHolder. It keeps no state between replacements.
func isReplacementAllowed(segment *record.Segment, nodes *fleet.Table, goals placement.Goals, change Replacement) bool {
	node := nodes.GetNode(change.NewHolder)
	if change.SlotRef != NewSlotRef(segment, change.Number) || node == nil || !node.Facts.IsEligible() {
		return false
	}
	if number, isHolder := segment.FindSlot(node.Alias); isHolder && number != change.Number {
		return false
	}
	layout := goals.NewLayout()
	for number, slot := range segment.Slots {
		if !slot.IsOnHealthyNode(nodes) {
			continue
		}
		holder := nodes.GetNode(slot.Alias)
		if holder.Subnet == node.Subnet && ids.PieceNumber(number) != change.Number {
			return false
		}
		layout.AddHolder(holder)
	}
	return !segment.Slots[change.Number].IsOnHealthyNode(nodes) || layout.MovePiece(nodes.GetNode(change.Holder), node)
}

func TestStaleSlotChangesMatchTheModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random, shard := rand.New(rand.NewPCG(seed, 0)), newTestShard(t)
			expected := shard.createSegment(50)
			history := []record.Segment{*expected}
			var hasCleared, isClearingDisabled bool
			for range 200 {
				// Skewed regions and shared subnets and owners make every placement rule bind.
				shard.changeNodes(fleet.Node{
					Owner:  fleet.OwnerID(random.IntN(4) / 3),
					Alias:  1 + ids.NodeAlias(random.IntN(nodeCount)),
					Region: fleet.RegionID(random.IntN(2)),
					Subnet: fleet.SubnetID(random.IntN(nodeCount)),
					Facts:  []fleet.Facts{0, 0, fleet.Offline, fleet.Exiting, fleet.Contained}[random.IntN(5)],
				})
				goals := placement.NewGoals(fleet.View{Nodes: shard.nodes})
				stale := &history[len(history)-1-random.IntN(min(len(history), 10))]
				pickSlot := func() SlotRef { return NewSlotRef(stale, ids.PieceNumber(random.IntN(ids.TotalPieces))) }
				change := SegmentChange{
					Segment:   expected.ID,
					Deadline:  shard.GetTime(),
					MarkLost:  []SlotRef{pickSlot(), pickSlot()},
					ClearLost: []SlotRef{pickSlot()},
				}
				for index, slot := range append(change.MarkLost[:2:2], change.ClearLost...) {
					if slot.Holder != 0 && slot == NewSlotRef(expected, slot.Number) {
						isLost, isMark := &expected.Slots[slot.Number].Lost, index < len(change.MarkLost)
						isClearingDisabled = isClearingDisabled || isMark && (*isLost || hasCleared)
						if isMark || *isLost && !isClearingDisabled {
							*isLost, hasCleared = isMark, hasCleared || !isMark
						}
					}
				}
				for range 20 {
					replacement := Replacement{pickSlot(), ids.NodeAlias(random.IntN(nodeCount + 2))}
					if random.IntN(10) == 0 {
						replacement.NewHolder = replacement.Holder
					}
					change.Replacements = append(change.Replacements, replacement)
					if isReplacementAllowed(expected, shard.nodes, goals, replacement) {
						expected.Slots[replacement.Number] = record.Slot{
							Alias:      replacement.NewHolder,
							Generation: replacement.Generation + 1,
						}
					}
				}
				_, err := ChangeSegments(t.Context(), shard, ChangeBatch{Segments: []SegmentChange{change}})
				if actual := shard.readSegment(expected.ID[:]); err != nil || actual.Slots != expected.Slots {
					t.Fatalf("change %+v gave %v and error %v, expected %v", change, actual.Slots, err, expected.Slots)
				}
				history = append(history, *expected)
				shard.Reload(NewStateMachine(StateMachineConfig{}))
			}
		})
	}
}

func TestDelayedClearDoesNotUndoALaterMark(t *testing.T) {
	const markStep, clearStep = true, false
	for name, test := range map[string]struct {
		steps        []bool
		expectedLost bool
	}{
		"timely clear":                  {[]bool{markStep, clearStep, clearStep}, false},
		"clear after a second mark":     {[]bool{markStep, markStep, clearStep}, true},
		"repeated clear after new mark": {[]bool{markStep, clearStep, markStep, clearStep}, true},
	} {
		shard := newTestShard(t)
		segment := shard.createSegment(40)
		for _, isMark := range test.steps {
			change := SegmentChange{Segment: segment.ID, MarkLost: []SlotRef{NewSlotRef(segment, 0)}}
			if !isMark {
				change.MarkLost, change.ClearLost = nil, change.MarkLost
			}
			_, err := ChangeSegments(t.Context(), shard, ChangeBatch{Segments: []SegmentChange{change}})
			shard.expectError(err, nil)
		}
		if isLost := shard.readSegment(segment.ID[:]).Slots[0].Lost; isLost != test.expectedLost {
			t.Errorf("%s: the lost flag is %t, expected %t", name, isLost, test.expectedLost)
		}
	}
}

func TestPausedRepairCannotCommitAfterItsDeadlineOrADeletion(t *testing.T) {
	shard := newTestShard(t)
	segment := shard.createSegment(40)
	expectOutcome := func(number ids.PieceNumber, expected SlotOutcome) {
		t.Helper()
		outcomes, err := ChangeSegments(
			t.Context(),
			shard,
			ChangeBatch{IsRepair: true, BytesRead: 10, Segments: []SegmentChange{{
				Segment:      segment.ID,
				Deadline:     replicationtest.StartTime,
				Replacements: []Replacement{{NewSlotRef(segment, number), 50 + ids.NodeAlias(number)}},
			}}},
		)
		if err != nil || outcomes[0].Replacements[0] != expected {
			t.Fatalf("replacement of slot %d returned %v and %v, expected outcome %d", number, outcomes, err, expected)
		}
	}
	expectOutcome(40, SlotApplied)
	expectOutcome(40, SlotAlreadyApplied)
	counters, err := ReadRepairCounters(shard.CloneStore())
	if err != nil || counters != (RepairCounters{SegmentsRepaired: 1, BytesRead: 10}) {
		t.Fatalf("counters are %+v with error %v, expected one repair of 10 bytes", counters, err)
	}
	expectOutcome(0, SlotHealthy)
	shard.setFacts(91, fleet.Exiting)
	expectOutcome(41, SlotNodeIneligible)
	shard.AdvanceTime(1)
	expectOutcome(42, SlotDeadlinePassed)
	shard.expectMutation(shard.newDelete("key"), nil)
	expectOutcome(43, SlotSegmentNotFound)
	shard.sweepAfter(ticketTTL)
	shard.expectNoDataRows()
}

func TestGenerationDoesNotWrap(t *testing.T) {
	shard := newTestShard(t)
	segment := shard.createSegment(40)
	segment.Slots[0] = record.Slot{Alias: 1, Generation: record.MaxGeneration, Lost: true}
	machine := NewStateMachine(StateMachineConfig{})
	shard.Reload(machine)
	editor := newTestEditor(machine, 0, segment)
	if outcome := editor.applyReplacement(Replacement{NewSlotRef(segment, 0), 100}); outcome != SlotGenerationExhausted {
		t.Fatalf("outcome is %d, expected %d", outcome, SlotGenerationExhausted)
	}
}

func TestCommitDropsIneligibleAndCollocatedHolders(t *testing.T) {
	shard := newTestShard(t)
	shard.setFacts(1, fleet.Exiting)
	shard.changeNodes(fleet.Node{Alias: 3, Region: 3, Subnet: 2})
	shard.expectMutation(
		shard.newPut("key", &shardpb.NewContent{Record: shard.encodeRecord(1, 36)}), objecterror.ErrTooFewPieces,
	)
	if slots := shard.createSegment(37).Slots; !slots[0].IsEmpty() || slots[1].IsEmpty() || !slots[2].IsEmpty() {
		t.Fatalf("the first slots are %v, expected only the second to have a holder", slots[:3])
	}
}

func TestFleetDeltaThatIsStaleOrLeavesAGapIsIgnored(t *testing.T) {
	shard := newTestShard(t)
	stale := newSelectorDelta(placement.NewSelector(fleet.View{Nodes: shard.nodes}), 0)
	shard.setFacts(1, fleet.Exiting)
	afterGap := newSelectorDelta(
		placement.NewSelector(fleet.View{Nodes: shard.nodes.WithChanges(9, nil)}), 3,
	)
	for _, delta := range []*shardpb.Command{stale, afterGap} {
		if result, err := Propose(t.Context(), shard, delta); err != nil || result.GetFleetEpoch() != 2 {
			t.Fatalf("delta returned %v and %v, expected epoch 2", result, err)
		}
	}
	if slot := shard.createSegment(40).Slots[0]; !slot.IsEmpty() {
		t.Fatalf("slot 0 is %+v, expected no piece on the exiting node", slot)
	}
}
