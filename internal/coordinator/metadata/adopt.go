package metadata

import (
	"errors"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// MaxAdoptions keeps the apply time of one AdoptPieces at a few milliseconds.
const MaxAdoptions = 1024

// adoptPieces returns one SlotOutcome per adoption.
func (apply *applier) adoptPieces(command *shardpb.AdoptPieces) (*shardpb.Result, error) {
	for _, adoption := range command.GetAdoptions() {
		if err := checkIDSize("segment ID", adoption.GetSegmentId()); err != nil {
			return nil, err
		}
		if number := adoption.GetPieceNumber(); number >= ids.TotalPieces {
			return nil, reject(shardpb.Rejection_REJECTION_MALFORMED, "piece number %d is out of range", number)
		}
	}
	result := &shardpb.Result{}
	for _, adoption := range command.GetAdoptions() {
		outcome := SlotSegmentNotFound
		segment, err := ReadSegment(apply.store, ids.SegmentID(adoption.GetSegmentId()))
		if err == nil {
			outcome = apply.adoptPiece(segment, adoption)
		}
		if outcome == SlotApplied {
			err = apply.writeSegment(segment, true)
		}
		if err != nil && !errors.Is(err, objecterror.ErrSegmentNotFound) {
			return nil, err
		}
		result.Outcomes = append(result.Outcomes, byte(outcome))
	}
	return result, nil
}

// adoptPiece ignores the placement rules, because the piece exists already and may be the last copy.
func (apply *applier) adoptPiece(segment *record.Segment, adoption *shardpb.Adoption) SlotOutcome {
	number := ids.PieceNumber(adoption.GetPieceNumber())
	slot := segment.Slots[number]
	node := apply.nodes.GetNode(ids.NodeAlias(adoption.GetNewHolder()))
	isUnchanged := uint32(slot.Alias) == adoption.GetHolder() && uint32(slot.Generation) == adoption.GetGeneration()
	switch {
	case node == nil || node.Facts.IsFinal():
		return SlotNodeIneligible
	// From version 3 on, an exit waits for the node's reconciliation, so the piece is moved like any other.
	case node.Facts.HasAny(fleet.Exiting) && apply.featureVersion < feature.Version3:
		return SlotNodeIneligible
	case slot.Alias == node.Alias && !slot.Lost:
		return SlotAlreadyApplied
	case !isUnchanged && !slot.IsEmpty(): // An earlier adoption may have vacated the slot.
		return SlotChanged
	case slot.Generation == record.MaxGeneration:
		return SlotGenerationExhausted
	}
	if heldNumber, isHolder := segment.FindSlot(node.Alias); isHolder && heldNumber != number {
		if adoption.VacatedNumber == nil || adoption.GetVacatedNumber() != uint32(heldNumber) {
			return SlotPlacementViolated
		}
		segment.Slots[heldNumber] = record.Slot{}
	}
	segment.Slots[number] = record.Slot{Alias: node.Alias, Generation: slot.Generation + 1}
	return SlotApplied
}
