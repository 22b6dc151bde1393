package ranking

import (
	"errors"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// vettedCounts classifies the slots of a segment on vetted nodes.
type vettedCounts struct {
	healthy, excess int
	// displaced counts the healthy slots on unvetted nodes, each of which may use the room of a vetted one.
	displaced int
	// kept counts the offline slots within repair.slot_retention, and withinGrace those within repair.offline_grace.
	kept, withinGrace int
}

func (assessor *Assessor) countVettedSlots(holders []ids.NodeAlias) (counts vettedCounts) {
	occupancy := assessor.rules.NewOccupancy()
	for _, alias := range holders {
		state := occupancy.AddSlot(assessor.view.Nodes, alias, false)
		facts := assessor.view.Nodes.GetFacts(alias)
		switch {
		case facts.HasAny(fleet.Unvetted):
			if state == placement.SlotHealthy {
				counts.displaced++
			}
		case state == placement.SlotHealthy:
			counts.healthy++
		case state == placement.SlotExcess:
			counts.excess++
		case facts.IsWithinGrace():
			counts.withinGrace++
			counts.kept++
		case isWithinRetention(facts):
			counts.kept++
		}
	}
	return counts
}

// countRetainedSlots returns the numbers of excess and of offline slots on vetted nodes that a repair leaves listed,
// because only unvetted nodes could replace them and the segment would then depend on those.
//
// The excess slots leave enough others to reach the settled health, so the two-region guarantee holds too, or else
// Policy.Threshold. The offline ones leave 49, and are retained only within repair.offline_grace.
func (assessor *Assessor) countRetainedSlots(holders []ids.NodeAlias) (excessCount, offlineCount int) {
	vetted := assessor.countVettedSlots(holders)
	if assessor.vettedRoom-vetted.displaced >= ids.MinimumCommitPieces {
		return 0, 0
	}
	missingCount := max(placement.GuaranteedPieceCount-vetted.healthy, 0)
	excessCount = min(vetted.excess, missingCount, ids.TotalPieces-assessor.getSettledHealth())
	maxExcessCount := min(vetted.excess, missingCount, ids.TotalPieces-assessor.Threshold)
	requiredCount := ids.RequiredPieces - vetted.healthy - vetted.kept
	if excessCount < requiredCount && requiredCount <= maxExcessCount {
		excessCount = maxExcessCount
	}
	if vetted.excess < requiredCount {
		return excessCount, 0
	}
	maxOfflineCount := min(missingCount, ids.TotalPieces-assessor.UrgentThreshold) - excessCount
	return excessCount, min(vetted.withinGrace, max(maxOfflineCount, 0))
}

// countVettedReplacements returns the number of pieces that a segment which needs no other repair must get on vetted
// nodes. The loss of a vetted piece lowers no health while an excess slot takes its place, so no threshold notices it.
func (assessor *Assessor) countVettedReplacements(holders *record.Holders, counts *Counts) int {
	// Otherwise the segment may be one of a new cluster, whose first vetted nodes must not receive all such repairs.
	isLimitedByCaps := counts.Excess > 0 ||
		(assessor.rules.MustSurviveUnvetted && assessor.vettedRoom < ids.MinimumCommitPieces)
	if !assessor.needsUnvettedTargets || !isLimitedByCaps || counts.Health < assessor.getSettledHealth() {
		return 0
	}
	freeCount := ids.TotalPieces - counts.Health - counts.Excess - counts.Kept - counts.KeptForRegion - counts.Exiting
	if freeCount <= 0 {
		return 0
	}
	vetted := assessor.countVettedSlots(holders.GetAliases())
	pieceCount := vetted.healthy + vetted.excess + vetted.kept
	if pieceCount > ids.RequiredPieces {
		return 0
	}
	occupancy := assessor.newOccupancyWithout(holders.GetAliases(), 0)
	for _, alias := range holders.GetLostAliases() {
		occupancy.AddSlot(assessor.view.Nodes, alias, true)
	}
	maxWriteCount := min(placement.GuaranteedPieceCount-pieceCount, freeCount)
	writeCount := 0
	for _, target := range assessor.vettedTargets {
		if writeCount < maxWriteCount && occupancy.IsTargetBeyondCaps(target) && !occupancy.ExceedsBothCaps(target) {
			occupancy.AddHolderBeyondCaps(target)
			writeCount++
		}
	}
	if vetted.healthy+vetted.excess+writeCount < ids.RequiredPieces {
		return 0
	}
	return writeCount
}

// listVettedTargets returns the included vetted nodes, one of each subnet.
func listVettedTargets(
	nodes *fleet.Table, rules placement.Rules, includes func(*fleet.Node) bool,
) (targets []*fleet.Node) {
	isSubnetListed := make(map[fleet.SubnetID]bool, nodes.GetAliasLimit())
	for node := range nodes.AllNodes() {
		if includes(node) && !node.Facts.HasAny(fleet.Unvetted) && !isSubnetListed[node.Subnet] {
			isSubnetListed[node.Subnet] = rules.DistinctSubnets
			targets = append(targets, node)
		}
	}
	return targets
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
