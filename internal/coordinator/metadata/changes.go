package metadata

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// MaxBatchSegments is the limit of ChangeBatch.Segments. It bounds one entry to
// about 3 MB and some tens of milliseconds of apply time.
const MaxBatchSegments = 1024

// SlotRef names a slot as its writer last read it. A change applies only while the
// slot has that holder and generation.
type SlotRef struct {
	Number ids.PieceNumber
	// Holder is 0 for an empty slot.
	Holder     ids.NodeAlias
	Generation record.Generation
}

// NewSlotRef returns the reference to slot number of segment.
func NewSlotRef(segment *record.Segment, number ids.PieceNumber) SlotRef {
	return SlotRef{Number: number, Holder: segment.Slots[number].Alias, Generation: segment.Slots[number].Generation}
}

// Replacement gives an unhealthy slot to a node whose receipt the proposer has
// verified. NewHolder may equal Holder if the slot is lost.
type Replacement struct {
	SlotRef
	NewHolder ids.NodeAlias
}

// SegmentChange lists changes to one segment. They are evaluated one by one, in the
// order of the fields. MarkLost and ClearLost leave the generation unchanged.
type SegmentChange struct {
	Segment  ids.SegmentID
	MarkLost []SlotRef
	// ClearLost lists slots whose holder has given a valid proof since it was marked.
	// They get SlotChanged under record.ClearingDisabled.
	ClearLost    []SlotRef
	Replacements []Replacement
	// MarkResent lists lost slots whose holder may have received the piece again. One that no replacement has changed stays
	// lost in a new generation, so that a proof of that piece clears no earlier failure. It needs feature.Version5.
	MarkResent []SlotRef
	// Deadline is the earliest commit deadline of the replacements' receipts.
	Deadline clustertime.Time
	// FlagInconsistent sets record.InconsistentCoding.
	FlagInconsistent bool
}

// ChangeBatch is the content of one entry. All of its segments are in one shard.
type ChangeBatch struct {
	Segments []SegmentChange
	// IsRepair counts each segment with an applied replacement in the shard's
	// RepairCounters.
	IsRepair bool
	// BytesRead and BytesWritten are added to the shard's RepairCounters, unless the
	// batch repeats an applied replacement.
	BytesRead, BytesWritten uint64
}

// SlotOutcome is the result of one change to one slot.
type SlotOutcome uint8

// The values are exchanged between Apply and its proposer only.
const (
	SlotApplied             SlotOutcome = iota + 1 // The change took effect.
	SlotAlreadyApplied                             // The slot already was in the requested state.
	SlotSegmentNotFound                            // The segment is deleted.
	SlotChanged                                    // The slot has another holder or generation.
	SlotHealthy                                    // The piece needs no replacement.
	SlotDeadlinePassed                             // Garbage collection may have removed the new piece.
	SlotNodeIneligible                             // The new holder is ineligible or unknown to the shard.
	SlotPlacementViolated                          // The new holder holds another slot, or its subnet or region is full.
	SlotGenerationExhausted                        // The slot is at record.MaxGeneration.
)

// IsApplied reports whether the slot is in the requested state.
func (outcome SlotOutcome) IsApplied() bool {
	return outcome == SlotApplied || outcome == SlotAlreadyApplied
}

// SegmentOutcome has one outcome per element of the same field of a SegmentChange.
type SegmentOutcome struct {
	MarkLost, ClearLost, Replacements, MarkResent []SlotOutcome
}

// CountReplaced returns the number of replacements that are in effect.
func (outcome SegmentOutcome) CountReplaced() (count int) {
	for _, replacement := range outcome.Replacements {
		if replacement.IsApplied() {
			count++
		}
	}
	return count
}

// ChangeSegments applies batch in one entry of the shard's group and returns one
// outcome per segment. It is safe to repeat.
func ChangeSegments(ctx context.Context, group replication.Group, batch ChangeBatch) ([]SegmentOutcome, error) {
	if len(batch.Segments) > MaxBatchSegments {
		return nil, fmt.Errorf("batch has %d segments, expected at most %d", len(batch.Segments), MaxBatchSegments)
	}
	result, err := Propose(ctx, group, batch.toCommand())
	if err != nil {
		return nil, err
	}
	return batch.splitOutcomes(result.GetOutcomes()), nil
}

// slotAction is the first byte of an encoded slot change.
type slotAction byte

const (
	actionMarkLost slotAction = iota + 1
	actionClearLost
	actionReplace
	actionMarkResent
)

// slotChangeSize is the size of the action, piece number, generation (2 bytes),
// holder (4) and new holder (4).
const slotChangeSize = 12

func appendSlotChange(encoded []byte, action slotAction, change Replacement) []byte {
	encoded = binary.LittleEndian.AppendUint16(
		append(encoded, byte(action), byte(change.Number)), uint16(change.Generation),
	)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(change.Holder))
	return binary.LittleEndian.AppendUint32(encoded, uint32(change.NewHolder))
}

func decodeSlotChange(encoded []byte) (slotAction, Replacement) {
	return slotAction(encoded[0]), Replacement{
		SlotRef: SlotRef{
			Number:     ids.PieceNumber(encoded[1]),
			Generation: record.Generation(binary.LittleEndian.Uint16(encoded[2:])),
			Holder:     ids.NodeAlias(binary.LittleEndian.Uint32(encoded[4:])),
		},
		NewHolder: ids.NodeAlias(binary.LittleEndian.Uint32(encoded[8:])),
	}
}

func (batch ChangeBatch) toCommand() *shardpb.Command {
	command := &shardpb.ChangeSegments{
		IsRepair:     batch.IsRepair,
		BytesRead:    batch.BytesRead,
		BytesWritten: batch.BytesWritten,
	}
	for index := range batch.Segments {
		change := &batch.Segments[index]
		encoded := make([]byte, 0, slotChangeSize*(len(change.MarkLost)+len(change.ClearLost)+len(change.Replacements)))
		for _, slot := range change.MarkLost {
			encoded = appendSlotChange(encoded, actionMarkLost, Replacement{SlotRef: slot})
		}
		for _, slot := range change.ClearLost {
			encoded = appendSlotChange(encoded, actionClearLost, Replacement{SlotRef: slot})
		}
		for _, replacement := range change.Replacements {
			encoded = appendSlotChange(encoded, actionReplace, replacement)
		}
		for _, slot := range change.MarkResent {
			encoded = appendSlotChange(encoded, actionMarkResent, Replacement{SlotRef: slot})
		}
		command.Segments = append(command.Segments, &shardpb.ChangeSegments_Segment{
			SegmentId:        change.Segment[:],
			Deadline:         int64(change.Deadline),
			SlotChanges:      encoded,
			FlagInconsistent: change.FlagInconsistent,
		})
	}
	return &shardpb.Command{Command: &shardpb.Command_ChangeSegments{ChangeSegments: command}}
}

func (batch ChangeBatch) splitOutcomes(encoded []byte) []SegmentOutcome {
	remaining := make([]SlotOutcome, len(encoded))
	for index, outcome := range encoded {
		remaining[index] = SlotOutcome(outcome)
	}
	takeOutcomes := func(count int) (taken []SlotOutcome) {
		taken = remaining[:count:count]
		remaining = remaining[count:]
		return taken
	}
	outcomes := make([]SegmentOutcome, len(batch.Segments))
	for index, change := range batch.Segments {
		outcomes[index].MarkLost = takeOutcomes(len(change.MarkLost))
		outcomes[index].ClearLost = takeOutcomes(len(change.ClearLost))
		outcomes[index].Replacements = takeOutcomes(len(change.Replacements))
		outcomes[index].MarkResent = takeOutcomes(len(change.MarkResent))
	}
	return outcomes
}
