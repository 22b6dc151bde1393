package version3

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// HasUncappedRegion reports whether a segment must survive a region to which no cap applies.
func (rules Rules) HasUncappedRegion() bool {
	return rules.MustSurviveRegion && rules.RegionCap > ids.TotalPieces-ids.RequiredPieces
}

// CheckRegionMove reports whether target may replace the holder of slot number, so that the segment stops depending on
// that holder's region.
//
// The slot may be healthy. That is safe for any writer, however stale, because a shard calls this on the current
// slots: the segment keeps its number of pieces and its health, and does not come to depend on unvetted nodes or on
// target's owner.
func (rules Rules) CheckRegionMove(
	nodes *fleet.Table, slots *record.Slots, number ids.PieceNumber, target *fleet.Node,
) bool {
	source := nodes.GetNode(slots[number].Alias)
	if !rules.MustSurviveRegion || source == nil || !slots[number].IsOnHealthyNode(nodes) ||
		!target.Facts.IsHealthy() || target.Region == source.Region {
		return false
	}
	before := rules.NewOccupancy()
	after := rules.NewOccupancy()
	var outsideRegionCount, outsideOwnerCount int
	for index, slot := range slots {
		state := before.AddSlot(nodes, slot.Alias, slot.Lost)
		if index == int(number) {
			after.AddSlot(nodes, target.Alias, false)
			continue
		}
		after.AddSlot(nodes, slot.Alias, slot.Lost)
		if state == SlotUnhealthy {
			continue
		}
		holder := nodes.GetNode(slot.Alias)
		if holder.Region != source.Region {
			outsideRegionCount++
		}
		if holder.Owner != target.Owner {
			outsideOwnerCount++
		}
	}
	survivesOwner := target.Owner == fleet.NoOwner || target.Owner == source.Owner ||
		outsideOwnerCount >= guaranteedPieceCount
	survivesUnvetted := after.countVettedPieces() >= min(before.countVettedPieces(), guaranteedPieceCount)
	isConcentrated := outsideRegionCount < ids.MinimumCommitPieces &&
		before.countRegionPieces(source.Region) > outsideRegionCount+1
	return isConcentrated && survivesOwner && survivesUnvetted && before.HasRoomBeyondCaps(target) &&
		after.healthyCount >= before.healthyCount
}
