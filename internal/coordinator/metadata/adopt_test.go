package metadata

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestAdoptionChangesOnlyTheSlotThatItsProposerRead(t *testing.T) {
	shard := newTestShard(t)
	put := shard.newPut("key", &shardpb.NewContent{Record: shard.encodeRecord(100, 40)})
	shard.expectMutation(put, nil)
	shard.setFacts(101, fleet.Exiting|fleet.Exited)
	shard.setFacts(103, fleet.Exiting)
	for _, step := range []struct {
		adoption *shardpb.Adoption
		expected SlotOutcome
	}{
		{&shardpb.Adoption{PieceNumber: 0, Holder: 1, NewHolder: 100}, SlotApplied},
		{&shardpb.Adoption{PieceNumber: 0, Holder: 1, NewHolder: 100}, SlotAlreadyApplied},
		{&shardpb.Adoption{PieceNumber: 0, Holder: 1, NewHolder: 102}, SlotChanged},
		{&shardpb.Adoption{PieceNumber: 50, NewHolder: 101}, SlotNodeIneligible},
		{&shardpb.Adoption{PieceNumber: 51, NewHolder: 103}, SlotApplied},
		{&shardpb.Adoption{PieceNumber: 50, NewHolder: 2}, SlotPlacementViolated},
		{&shardpb.Adoption{PieceNumber: 50, NewHolder: 100, VacatedNumber: new(uint32(0))}, SlotApplied},
	} {
		step.adoption.SegmentId = put.GetId()
		command := &shardpb.AdoptPieces{Adoptions: []*shardpb.Adoption{step.adoption}}
		result, err := Propose(
			t.Context(), shard, &shardpb.Command{Command: &shardpb.Command_AdoptPieces{AdoptPieces: command}},
		)
		shard.expectError(err, nil)
		if actual := SlotOutcome(result.GetOutcomes()[0]); actual != step.expected {
			t.Errorf("the outcome of %v is %d, expected %d", step.adoption, actual, step.expected)
		}
	}
	segment, err := ReadSegment(shard.CloneStore(), ids.SegmentID(put.GetId()))
	shard.expectError(err, nil)
	slots := segment.Slots
	if !slots[0].IsEmpty() || slots[1].Alias != 2 || slots[50] != (record.Slot{Alias: 100, Generation: 1}) {
		t.Errorf("the slots are %v, expected alias 100 in slot 50 only", slots)
	}
}
