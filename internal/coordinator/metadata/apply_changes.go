package metadata

import (
	"errors"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/placement/version3"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// RepairCounters are the totals of one shard since the cluster's creation.
type RepairCounters struct {
	SegmentsRepaired, BytesRead, BytesWritten uint64
}

// ReadRepairCounters returns the counters in store.
func ReadRepairCounters(store kv.Reader) (RepairCounters, error) {
	row, err := readRow[shardpb.RepairCountersRow](store, repairCountersKey)
	return RepairCounters{row.GetSegmentsRepaired(), row.GetBytesRead(), row.GetBytesWritten()}, err
}

func (apply *applier) addRepairCounters(added RepairCounters) error {
	if added == (RepairCounters{}) {
		return nil
	}
	counters, err := ReadRepairCounters(apply.store)
	if err != nil {
		return err
	}
	return writeRow(apply.store, repairCountersKey, &shardpb.RepairCountersRow{
		SegmentsRepaired: counters.SegmentsRepaired + added.SegmentsRepaired,
		BytesRead:        counters.BytesRead + added.BytesRead,
		BytesWritten:     counters.BytesWritten + added.BytesWritten,
	})
}

func (apply *applier) validateSegmentChange(change *shardpb.ChangeSegments_Segment) error {
	lastAction := actionReplace
	if apply.featureVersion >= feature.Version5 {
		lastAction = actionMarkResent
	}
	if len(change.GetSlotChanges())%slotChangeSize != 0 {
		return reject(
			shardpb.Rejection_REJECTION_MALFORMED,
			"slot changes have %d bytes, expected a multiple of %d",
			len(change.GetSlotChanges()),
			slotChangeSize,
		)
	}
	for encoded := range slices.Chunk(change.GetSlotChanges(), slotChangeSize) {
		action, slot := decodeSlotChange(encoded)
		if action < actionMarkLost || action > lastAction || slot.Number >= ids.TotalPieces {
			return reject(
				shardpb.Rejection_REJECTION_MALFORMED, "invalid action %d on piece number %d", action, slot.Number,
			)
		}
	}
	return checkIDSize("segment ID", change.GetSegmentId())
}

func (apply *applier) changeSegments(command *shardpb.ChangeSegments) (*shardpb.Result, error) {
	for _, change := range command.GetSegments() {
		if err := apply.validateSegmentChange(change); err != nil {
			return nil, err
		}
	}
	result := &shardpb.Result{}
	counters := RepairCounters{BytesRead: command.GetBytesRead(), BytesWritten: command.GetBytesWritten()}
	for _, change := range command.GetSegments() {
		editor := slotEditor{apply: apply, deadline: clustertime.Time(change.GetDeadline()), isRepair: command.GetIsRepair()}
		var err error
		if result.Outcomes, err = editor.changeSegment(change, result.GetOutcomes()); err != nil {
			return nil, err
		}
		if editor.hasReplaced && command.GetIsRepair() {
			counters.SegmentsRepaired++
		}
		if editor.isRepetition {
			counters.BytesRead = 0
			counters.BytesWritten = 0
		}
	}
	return result, apply.addRepairCounters(counters)
}

// slotEditor evaluates the changes to one segment.
type slotEditor struct {
	apply    *applier
	deadline clustertime.Time
	// isRepair is set if the replacements have been rebuilt, and verified against the segment root.
	isRepair bool
	segment  *record.Segment
	// layout is nil, or has the holders of the segment's slots on healthy nodes.
	layout *placement.Layout
	// occupancy replaces it below feature.Version4. It may also list holders that were replaced.
	occupancy *version3.Occupancy

	hasMarkedLost, hasReplaced, isRepetition bool
}

// changeSegment appends one SlotOutcome per slot change to outcomes.
func (editor *slotEditor) changeSegment(change *shardpb.ChangeSegments_Segment, outcomes []byte) ([]byte, error) {
	var err error
	editor.segment, err = ReadSegment(editor.apply.store, ids.SegmentID(change.GetSegmentId()))
	if errors.Is(err, objecterror.ErrSegmentNotFound) {
		return append(
			outcomes,
			slices.Repeat([]byte{byte(SlotSegmentNotFound)}, len(change.GetSlotChanges())/slotChangeSize)...), nil
	}
	if err != nil {
		return nil, err
	}
	isModified, previousFlags := false, editor.segment.Flags
	if change.GetFlagInconsistent() {
		editor.segment.Flags |= record.InconsistentCoding
	}
	for encoded := range slices.Chunk(change.GetSlotChanges(), slotChangeSize) {
		var outcome SlotOutcome
		switch action, slot := decodeSlotChange(encoded); action {
		case actionMarkLost, actionClearLost:
			outcome = editor.setLost(slot.SlotRef, action == actionMarkLost)
		case actionReplace:
			outcome = editor.replaceHolder(slot)
		case actionMarkResent:
			outcome = editor.markResent(slot.SlotRef)
		}
		isModified = isModified || outcome == SlotApplied
		outcomes = append(outcomes, byte(outcome))
	}
	if editor.isRepair && editor.hasReplaced && editor.apply.featureVersion >= feature.Version4 {
		editor.segment.Flags &^= record.InconsistentCoding
	}
	if !isModified && editor.segment.Flags == previousFlags {
		return outcomes, nil
	}
	return outcomes, editor.apply.writeSegment(editor.segment, editor.hasMarkedLost)
}

func (editor *slotEditor) setLost(reference SlotRef, isLost bool) SlotOutcome {
	slot := &editor.segment.Slots[reference.Number]
	flags := &editor.segment.Flags
	if slot.IsEmpty() || reference != NewSlotRef(editor.segment, reference.Number) {
		return SlotChanged
	}
	if isLost && (slot.Lost || *flags&record.HasClearedSlot != 0) {
		*flags |= record.ClearingDisabled
	}
	switch {
	case slot.Lost == isLost:
		return SlotAlreadyApplied
	case !isLost && *flags&record.ClearingDisabled != 0:
		return SlotChanged
	case !isLost:
		*flags |= record.HasClearedSlot
	}
	slot.Lost = isLost
	editor.layout = nil
	editor.occupancy = nil
	editor.hasMarkedLost = editor.hasMarkedLost || isLost
	return SlotApplied
}

func (editor *slotEditor) markResent(reference SlotRef) SlotOutcome {
	slot := &editor.segment.Slots[reference.Number]
	switch {
	case !slot.Lost || reference != NewSlotRef(editor.segment, reference.Number):
		return SlotChanged
	case slot.Generation >= record.MaxResentGeneration:
		return SlotGenerationExhausted
	default:
		slot.Generation++
		return SlotApplied
	}
}

func (editor *slotEditor) replaceHolder(change Replacement) SlotOutcome {
	slot := &editor.segment.Slots[change.Number]
	if !slot.IsEmpty() && slot.Alias == change.NewHolder && int(slot.Generation) == int(change.Generation)+1 {
		editor.isRepetition = true
		return SlotAlreadyApplied
	}
	if change.SlotRef != NewSlotRef(editor.segment, change.Number) {
		return SlotChanged
	}
	admitHolder := editor.admitHolder
	if editor.apply.featureVersion < feature.Version4 {
		admitHolder = editor.admitVersion3Holder
	}
	outcome := admitHolder(change)
	if outcome == SlotApplied {
		*slot = record.Slot{Alias: change.NewHolder, Generation: slot.Generation + 1}
		editor.hasReplaced = true
	}
	return outcome
}

// checkReplacement applies the conditions that do not depend on the other slots.
func (editor *slotEditor) checkReplacement(change Replacement) SlotOutcome {
	switch {
	case editor.apply.now > editor.deadline:
		return SlotDeadlinePassed
	case !editor.apply.nodes.GetFacts(change.NewHolder).IsEligible():
		return SlotNodeIneligible
	case editor.segment.Slots[change.Number].Generation == record.MaxGeneration:
		return SlotGenerationExhausted
	default:
		return SlotApplied
	}
}

// admitHolder accepts a replacement that adds a piece, or that moves a healthy one and lowers the segment's deficit.
func (editor *slotEditor) admitHolder(change Replacement) SlotOutcome {
	if outcome := editor.checkReplacement(change); outcome != SlotApplied {
		return outcome
	}
	nodes := editor.apply.nodes
	if editor.layout == nil {
		editor.layout = &editor.apply.layout
		*editor.layout = editor.apply.goals.NewLayout()
		var holders record.Holders
		editor.segment.Slots.ReadHolders(&holders)
		editor.layout.AddHealthyHolders(nodes, holders.GetAliases())
	}
	node := nodes.GetNode(change.NewHolder)
	heldNumber, isHolder := editor.segment.FindSlot(node.Alias)
	holdsOtherSlot := isHolder && heldNumber != change.Number
	if editor.segment.Slots[change.Number].IsOnHealthyNode(nodes) {
		if holdsOtherSlot || !editor.layout.MovePiece(nodes.GetNode(change.Holder), node) {
			return SlotHealthy
		}
		return SlotApplied
	}
	if holdsOtherSlot || !editor.layout.HasRoom(node) {
		return SlotPlacementViolated
	}
	editor.layout.AddHolder(node)
	return SlotApplied
}
