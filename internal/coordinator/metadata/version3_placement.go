package metadata

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement/version3"
	"github.com/nimbara/nimbara/internal/model/record"
)

// admitVersion3Holders is admitHolders below feature.Version4.
func (apply *applier) admitVersion3Holders(slots *record.Slots) (pieceCount uint32, survivalError error) {
	occupancy := apply.rules.NewOccupancy()
	proposed := *slots
	var excessNodes []*fleet.Node
	for number, slot := range &proposed {
		if slot.IsEmpty() {
			continue
		}
		slots[number] = record.Slot{}
		switch node := apply.nodes.GetNode(slot.Alias); {
		case node == nil || !node.Facts.IsEligible():
		case occupancy.CheckRoom(node) != nil:
			excessNodes = append(excessNodes, node)
		default:
			occupancy.AddHolder(node)
			slots[number].Alias = slot.Alias
			pieceCount++
		}
	}
	if apply.featureVersion >= feature.Version3 {
		for _, node := range occupancy.AddWaivedHolders(excessNodes) {
			number := slices.IndexFunc(proposed[:], func(slot record.Slot) bool { return slot.Alias == node.Alias })
			slots[number].Alias = node.Alias
			pieceCount++
		}
	}
	return pieceCount, occupancy.CheckSurvival()
}

// admitVersion3Holder is admitHolder below feature.Version4.
func (editor *slotEditor) admitVersion3Holder(change *slotChange) SlotOutcome {
	node := editor.apply.nodes.GetNode(change.NewHolder)
	isRestoringMove := node != nil && editor.isRestoringMove(change.Number, node)
	if !isRestoringMove && editor.isSlotHealthy(change.Number) && !editor.isVettingMove(change.Replacement) {
		return SlotHealthy
	}
	if outcome := editor.checkReplacement(change); outcome != SlotApplied {
		return outcome
	}
	if isRestoringMove {
		editor.occupancy = nil
	} else if !editor.reserveRoom(change.Number, node) {
		return SlotPlacementViolated
	}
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
	var state version3.SlotState
	for _, slot := range editor.segment.Slots[:number+1] {
		state = occupancy.AddSlot(editor.apply.nodes, slot.Alias, slot.Lost)
	}
	return state == version3.SlotHealthy
}

// isVettingMove reports whether change moves a piece from a vetted to an unvetted node within
// version3.Rules.VettingSlotCount. It lowers no health, because reserveRoom waives no cap for a healthy slot.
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
	isVettedMove := rules.CheckVettedMove(editor.apply.nodes, &editor.segment.Slots, number, node)
	if !rules.HasUncappedRegion() {
		return isVettedMove
	}
	return isVettedMove || rules.CheckRegionMove(editor.apply.nodes, &editor.segment.Slots, number, node)
}

// reserveRoom reports whether node may replace the holder of slot number, and if so updates
// the occupancy.
func (editor *slotEditor) reserveRoom(number ids.PieceNumber, node *fleet.Node) bool {
	if editor.occupancy == nil || editor.occupancy.CheckRoom(node) != nil {
		if heldNumber, isHolder := editor.segment.FindSlot(node.Alias); isHolder && heldNumber != number {
			return false
		}
		editor.rebuildOccupancy(number)
		if editor.occupancy.CheckRoom(node) != nil {
			hasRoom := editor.areCapsWaived(number, node) && editor.occupancy.HasRoomBeyondCaps(node)
			editor.occupancy = nil // It omits a slot that has a holder.
			return hasRoom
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
	editor.occupancy = new(editor.apply.rules.NewOccupancy())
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
