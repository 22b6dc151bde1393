package version3

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// isVettedMoveSource reports whether slot is a piece on a healthy unvetted node.
func isVettedMoveSource(nodes *fleet.Table, slot record.Slot) bool {
	return slot.IsOnHealthyNode(nodes) && nodes.GetFacts(slot.Alias).HasAny(fleet.Unvetted)
}

// CheckVettedMove reports whether target may replace the holder of slot number, so that the segment stops depending
// on unvetted nodes.
//
// The slot may be healthy. That is safe for any writer, however stale, because a shard calls this on the current
// slots: the number of pieces stays the same, the segment needs no repair afterwards, and it does not come to depend on
// target's region or owner. No piece moves back, because Occupancy.HasRoomForVetting needs more vetted pieces.
func (rules Rules) CheckVettedMove(
	nodes *fleet.Table, slots *record.Slots, number ids.PieceNumber, target *fleet.Node,
) bool {
	if !rules.MustSurviveUnvetted || rules.SettledHealth == 0 || !isVettedMoveSource(nodes, slots[number]) ||
		!target.Facts.IsHealthy() || target.Facts.HasAny(fleet.Unvetted) {
		return false
	}
	occupancy := rules.NewOccupancy()
	var outsideRegionCount, outsideOwnerCount int
	for index, slot := range slots {
		if index == int(number) {
			occupancy.AddSlot(nodes, target.Alias, false)
			continue
		}
		if slot.Alias == target.Alias {
			return false
		}
		if occupancy.AddSlot(nodes, slot.Alias, slot.Lost) == SlotUnhealthy {
			continue
		}
		holder := nodes.GetNode(slot.Alias)
		if rules.DistinctSubnets && holder.Subnet == target.Subnet {
			return false
		}
		if holder.Region != target.Region {
			outsideRegionCount++
		}
		if holder.Owner != target.Owner {
			outsideOwnerCount++
		}
	}
	source := nodes.GetNode(slots[number].Alias)
	survivingCount := ids.TotalPieces
	if source.Region != target.Region {
		survivingCount = outsideRegionCount
	}
	if source.Owner != target.Owner && target.Owner != fleet.NoOwner {
		survivingCount = min(survivingCount, outsideOwnerCount)
	}
	return occupancy.healthyCount >= rules.SettledHealth && survivingCount >= guaranteedPieceCount &&
		occupancy.countVettedPieces() <= guaranteedPieceCount
}
