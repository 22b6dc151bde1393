package ranking

import (
	"errors"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

// countRetainedSlots returns the number of excess slots on vetted nodes that a repair leaves listed, because only
// unvetted nodes could replace them and the segment would then depend on those. It leaves enough other slots to reach
// the settled health, so the two-region guarantee holds too, or else Policy.Threshold.
func (assessor *Assessor) countRetainedSlots(holders []ids.NodeAlias) int {
	occupancy := assessor.rules.NewOccupancy()
	var listedCount, healthyCount, excessCount int
	for _, alias := range holders {
		state := occupancy.AddSlot(assessor.view.Nodes, alias, false)
		if facts := assessor.view.Nodes.GetFacts(alias); facts.IsFinal() || facts.HasAny(fleet.Unvetted) {
			continue
		}
		listedCount++
		switch state {
		case placement.SlotHealthy:
			healthyCount++
		case placement.SlotExcess:
			excessCount++
		case placement.SlotUnhealthy:
		}
	}
	missingCount := max(placement.GuaranteedPieceCount-healthyCount, 0)
	retainedCount := min(excessCount, missingCount, ids.TotalPieces-assessor.getSettledHealth())
	maxRetainedCount := min(excessCount, missingCount, ids.TotalPieces-assessor.Threshold)
	requiredCount := ids.RequiredPieces - (listedCount - excessCount)
	if retainedCount < requiredCount && requiredCount <= maxRetainedCount {
		return maxRetainedCount
	}
	return retainedCount
}

// listVettingTargets returns at most ids.TotalPieces targets of vetting moves, which bounds the cost of a segment.
// Later views list the others.
func listVettingTargets(nodes *fleet.Table, rules placement.Rules) (targets []*fleet.Node) {
	if rules.VettingSlotCount == 0 {
		return nil
	}
	for node := range nodes.AllNodes() {
		if placement.IsVettingTarget(node) && len(targets) < ids.TotalPieces {
			targets = append(targets, node)
		}
	}
	return targets
}

// findVettingSource returns a vetted holder whose piece can move to a vetting target, or 0.
func (assessor *Assessor) findVettingSource(holders []ids.NodeAlias) ids.NodeAlias {
	occupancy := assessor.newOccupancyWithout(holders, 0)
	if !occupancy.HasRoomForVetting() {
		return 0
	}
	for _, target := range assessor.vettingTargets {
		if !occupancy.HasRoomBeyondCaps(target) {
			continue
		}
		roomError := occupancy.CheckRoom(target)
		for _, alias := range holders {
			source := assessor.view.Nodes.GetNode(alias)
			switch {
			case source == nil || !source.Facts.IsHealthy() || source.Facts.HasAny(fleet.Unvetted):
			case errors.Is(roomError, placement.ErrRegionFull) && source.Region != target.Region:
			case errors.Is(roomError, placement.ErrOwnerFull) && source.Owner != target.Owner:
			default:
				if vacated := assessor.newOccupancyWithout(holders, alias); vacated.CheckRoom(target) == nil {
					return alias
				}
			}
		}
	}
	return 0
}

func (assessor *Assessor) newOccupancyWithout(holders []ids.NodeAlias, omitted ids.NodeAlias) placement.Occupancy {
	occupancy := assessor.rules.NewOccupancy()
	for _, alias := range holders {
		occupancy.AddSlot(assessor.view.Nodes, alias, alias == omitted)
	}
	return occupancy
}
