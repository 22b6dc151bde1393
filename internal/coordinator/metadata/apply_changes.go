package metadata

import (
	"errors"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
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
	slotChangeCount := 0
	for _, change := range command.GetSegments() {
		if err := apply.validateSegmentChange(change); err != nil {
			return nil, err
		}
		slotChangeCount += len(change.GetSlotChanges()) / slotChangeSize
	}
	result := &shardpb.Result{Outcomes: slices.Grow([]byte(nil), slotChangeCount)}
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
	// subnets and layout are each nil, or have the holders of the segment's slots on healthy nodes.
	subnets *placement.SubnetSet
	layout  *placement.Layout
	// mayHaveLostSlot is valid while subnets is not nil.
	mayHaveLostSlot bool
	// occupancy replaces them below feature.Version4. It may also list holders that were replaced.
	occupancy *version3.Occupancy

	hasMarkedLost, hasReplaced, isRepetition bool
}

// slotChange is a decoded element of shardpb.ChangeSegments_Segment.SlotChanges.
type slotChange struct {
	Replacement
	action         slotAction
	newHolderFacts fleet.Facts
}

// decodeSlotChanges returns a slice that is valid until the next call. Its loop has no unpredictable branch, so that
// the processor overlaps the cache misses on the new holders.
func (apply *applier) decodeSlotChanges(encodedChanges []byte) []slotChange {
	changes := apply.memory.slotChanges[:0]
	for encoded := range slices.Chunk(encodedChanges, slotChangeSize) {
		action, replacement := decodeSlotChange(encoded)
		changes = append(changes, slotChange{replacement, action, apply.nodes.GetFacts(replacement.NewHolder)})
	}
	apply.memory.slotChanges = changes
	return changes
}

// changeSegment appends one SlotOutcome per slot change to outcomes.
func (editor *slotEditor) changeSegment(change *shardpb.ChangeSegments_Segment, outcomes []byte) ([]byte, error) {
	stored, err := ReadSegmentView(editor.apply.store, ids.SegmentID(change.GetSegmentId()))
	if errors.Is(err, objecterror.ErrSegmentNotFound) {
		return append(
			outcomes,
			slices.Repeat([]byte{byte(SlotSegmentNotFound)}, len(change.GetSlotChanges())/slotChangeSize)...), nil
	}
	if err != nil {
		return nil, err
	}
	editor.segment = &editor.apply.memory.segment
	stored.DecodeInto(editor.segment)
	isModified, previousFlags := false, editor.segment.Flags
	if change.GetFlagInconsistent() {
		editor.segment.Flags |= record.InconsistentCoding
	}
	slotChanges := editor.apply.decodeSlotChanges(change.GetSlotChanges())
	for index := range slotChanges {
		var outcome SlotOutcome
		switch slot := &slotChanges[index]; slot.action {
		case actionMarkLost, actionClearLost:
			outcome = editor.setLost(slot.SlotRef, slot.action == actionMarkLost)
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
	editor.subnets = nil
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

func (editor *slotEditor) replaceHolder(change *slotChange) SlotOutcome {
	slot := &editor.segment.Slots[change.Number]
	if !slot.IsEmpty() && slot.Alias == change.NewHolder && int(slot.Generation) == int(change.Generation)+1 {
		editor.isRepetition = true
		return SlotAlreadyApplied
	}
	if change.SlotRef != NewSlotRef(editor.segment, change.Number) {
		return SlotChanged
	}
	outcome := editor.admitHolder(change)
	if outcome == SlotApplied {
		*slot = record.Slot{Alias: change.NewHolder, Generation: slot.Generation + 1}
		editor.hasReplaced = true
	}
	return outcome
}

// checkReplacement applies the conditions that do not depend on the other slots.
func (editor *slotEditor) checkReplacement(change *slotChange) SlotOutcome {
	switch {
	case editor.apply.now > editor.deadline:
		return SlotDeadlinePassed
	case !change.newHolderFacts.IsEligible():
		return SlotNodeIneligible
	case editor.segment.Slots[change.Number].Generation == record.MaxGeneration:
		return SlotGenerationExhausted
	default:
		return SlotApplied
	}
}

// admitHolder accepts a replacement that adds a piece, or that moves a healthy one and lowers the segment's deficit.
func (editor *slotEditor) admitHolder(change *slotChange) SlotOutcome {
	if editor.apply.featureVersion < feature.Version4 {
		return editor.admitVersion3Holder(change)
	}
	if outcome := editor.checkReplacement(change); outcome != SlotApplied {
		return outcome
	}
	if editor.subnets == nil {
		holders := editor.readHolders()
		editor.subnets = &editor.apply.memory.subnets
		editor.subnets.Reset(&editor.apply.goals, editor.apply.nodes, holders.GetAliases())
		editor.mayHaveLostSlot = len(holders.GetLostAliases()) > 0
	}
	if editor.segment.Slots[change.Number].IsOnHealthyNode(editor.apply.nodes) {
		return editor.admitMove(change)
	}
	// An eligible node is healthy, so subnets has it unless its slot is lost.
	holdsLostSlot := editor.mayHaveLostSlot && editor.holdsOtherSlot(change)
	if holdsLostSlot || !editor.subnets.TryAddHolder(change.NewHolder) {
		return SlotPlacementViolated
	}
	if editor.layout != nil {
		editor.layout.AddHolder(editor.apply.nodes.GetNode(change.NewHolder))
	}
	return SlotApplied
}

// admitMove takes the change of a slot on a healthy node.
func (editor *slotEditor) admitMove(change *slotChange) SlotOutcome {
	nodes := editor.apply.nodes
	if editor.layout == nil {
		editor.layout = &editor.apply.memory.layout
		*editor.layout = editor.apply.goals.NewLayout()
		editor.layout.AddHealthyHolders(nodes, editor.readHolders().GetAliases())
	}
	if editor.holdsOtherSlot(change) || !editor.layout.MovePiece(nodes.GetNode(change.Holder), nodes.GetNode(change.NewHolder)) {
		return SlotHealthy
	}
	editor.subnets = nil
	return SlotApplied
}

// readHolders returns memory that is valid until the next call.
func (editor *slotEditor) readHolders() *record.Holders {
	holders := &editor.apply.memory.holders
	editor.segment.Slots.ReadHolders(holders)
	return holders
}

func (editor *slotEditor) holdsOtherSlot(change *slotChange) bool {
	heldNumber, isHolder := editor.segment.FindSlot(change.NewHolder)
	return isHolder && heldNumber != change.Number
}
