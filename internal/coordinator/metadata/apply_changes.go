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

func validateSegmentChange(change *shardpb.ChangeSegments_Segment) error {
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
		if action < actionMarkLost || action > actionReplace || slot.Number >= ids.TotalPieces {
			return reject(
				shardpb.Rejection_REJECTION_MALFORMED, "invalid action %d on piece number %d", action, slot.Number,
			)
		}
	}
	return checkIDSize("segment ID", change.GetSegmentId())
}

func (apply *applier) changeSegments(command *shardpb.ChangeSegments) (*shardpb.Result, error) {
	for _, change := range command.GetSegments() {
		if err := validateSegmentChange(change); err != nil {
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

// slotEditor judges the changes to one segment.
type slotEditor struct {
	apply    *applier
	deadline clustertime.Time
	// isRepair is set if the replacements have been rebuilt, and verified against the segment root.
	isRepair bool
	segment  *record.Segment
	// occupancy matches the segment's healthy slots while hasOccupancy is set. It may
	// also list holders that were replaced.
	occupancy    placement.Occupancy
	hasOccupancy bool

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
		if action, slot := decodeSlotChange(encoded); action == actionReplace {
			outcome = editor.replaceHolder(slot)
		} else {
			outcome = editor.setLost(slot.SlotRef, action == actionMarkLost)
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
	editor.hasOccupancy = false
	editor.hasMarkedLost = editor.hasMarkedLost || isLost
	return SlotApplied
}

func (editor *slotEditor) replaceHolder(change Replacement) SlotOutcome {
	slot := &editor.segment.Slots[change.Number]
	node := editor.apply.nodes.GetNode(change.NewHolder)
	isRestoringMove := node != nil && editor.isRestoringMove(change.Number, node)
	switch {
	case !slot.IsEmpty() && slot.Alias == change.NewHolder && int(slot.Generation) == int(change.Generation)+1:
		editor.isRepetition = true
		return SlotAlreadyApplied
	case change.SlotRef != NewSlotRef(editor.segment, change.Number):
		return SlotChanged
	case !isRestoringMove && editor.isSlotHealthy(change.Number) && !editor.isVettingMove(change):
		return SlotHealthy
	case editor.apply.now > editor.deadline:
		return SlotDeadlinePassed
	case node == nil || !node.Facts.IsEligible():
		return SlotNodeIneligible
	case slot.Generation == record.MaxGeneration:
		return SlotGenerationExhausted
	}
	if isRestoringMove {
		editor.hasOccupancy = false
	} else if !editor.reserveRoom(change.Number, node) {
		return SlotPlacementViolated
	}
	*slot = record.Slot{Alias: node.Alias, Generation: slot.Generation + 1}
	editor.hasReplaced = true
	return SlotApplied
}

// isSlotHealthy reports whether slot number must not be replaced.
func (editor *slotEditor) isSlotHealthy(number ids.PieceNumber) bool {
	if !editor.segment.Slots[number].IsOnHealthyNode(editor.apply.nodes) {
		return false
	}
	if editor.apply.featureVersion < feature.Version2 {
		return true
	}
	occupancy := editor.apply.rules.NewOccupancy()
	var state placement.SlotState
	for _, slot := range editor.segment.Slots[:number+1] {
		state = occupancy.AddSlot(editor.apply.nodes, slot.Alias, slot.Lost)
	}
	return state == placement.SlotHealthy
}

// isVettingMove reports whether change moves a piece from a vetted to an unvetted node within
// placement.Rules.VettingSlotCount. It lowers no health, because reserveRoom waives no cap for a healthy slot.
func (editor *slotEditor) isVettingMove(change Replacement) bool {
	nodes := editor.apply.nodes
	if nodes.GetFacts(change.Holder).HasAny(fleet.Unvetted) || !nodes.GetFacts(change.NewHolder).HasAny(fleet.Unvetted) {
		return false
	}
	occupancy := editor.apply.rules.NewOccupancy()
	for _, slot := range editor.segment.Slots {
		occupancy.AddSlot(nodes, slot.Alias, slot.Lost)
	}
	return occupancy.HasRoomForVetting()
}

// isRestoringMove reports whether the move ends a dependence on unvetted nodes or on one region, and so may replace a
// healthy slot.
func (editor *slotEditor) isRestoringMove(number ids.PieceNumber, node *fleet.Node) bool {
	if editor.apply.featureVersion < feature.Version3 {
		return false
	}
	rules := editor.apply.rules
	_, isVettedMove := rules.CheckVettedMove(editor.apply.nodes, &editor.segment.Slots, number, node)
	if editor.apply.featureVersion < feature.Version4 && !rules.HasUncappedRegion() {
		return isVettedMove
	}
	return isVettedMove || rules.CheckRegionMove(editor.apply.nodes, &editor.segment.Slots, number, node)
}

// reserveRoom reports whether node may replace the holder of slot number, and if so updates
// the occupancy.
func (editor *slotEditor) reserveRoom(number ids.PieceNumber, node *fleet.Node) bool {
	if !editor.hasOccupancy || editor.occupancy.CheckRoom(node) != nil {
		if heldNumber, isHolder := editor.segment.FindSlot(node.Alias); isHolder && heldNumber != number {
			return false
		}
		editor.rebuildOccupancy(number)
		if editor.occupancy.CheckRoom(node) != nil {
			editor.hasOccupancy = false // It omits a slot that has a holder.
			return editor.areCapsWaived(number, node) && editor.occupancy.HasRoomBeyondCaps(node)
		}
	}
	editor.occupancy.AddHolder(node)
	return true
}

// areCapsWaived reports whether slot number may become excess on node: for an exit, for a segment
// with few pieces, or to add a vetted piece to a segment with few of those.
func (editor *slotEditor) areCapsWaived(number ids.PieceNumber, node *fleet.Node) bool {
	nodes := editor.apply.nodes
	slot := editor.segment.Slots[number]
	hasVettedPiece := slot.IsOnHealthyNode(nodes) && !nodes.GetFacts(slot.Alias).HasAny(fleet.Unvetted)
	addsVettedPiece := !hasVettedPiece && !node.Facts.HasAny(fleet.Unvetted)
	if editor.apply.featureVersion >= feature.Version3 && addsVettedPiece && editor.occupancy.NeedsVettedPieces() {
		return true
	}
	if editor.apply.featureVersion < feature.Version2 || slot.IsOnHealthyNode(nodes) {
		return false
	}
	return nodes.GetFacts(slot.Alias).HasAny(fleet.Exiting) || editor.occupancy.CountWaivedPieces() > 0
}

// rebuildOccupancy records every slot except the one that is being replaced.
func (editor *slotEditor) rebuildOccupancy(omitted ids.PieceNumber) {
	nodes := editor.apply.nodes
	editor.occupancy = editor.apply.rules.NewOccupancy()
	editor.hasOccupancy = true
	for number, slot := range editor.segment.Slots {
		switch {
		case ids.PieceNumber(number) == omitted:
		case editor.apply.featureVersion < feature.Version2 && slot.IsOnHealthyNode(nodes):
			editor.occupancy.AddHolder(nodes.GetNode(slot.Alias)) // That version has no excess slots.
		default:
			editor.occupancy.AddSlot(nodes, slot.Alias, slot.Lost)
		}
	}
}
