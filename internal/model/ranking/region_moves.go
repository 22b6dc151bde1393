package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// regionMoveTargets is the part of a view from which region moves are planned. They restore the pieces outside a
// region that repair had to replace inside it. See placement.Rules.CheckRegionMove.
type regionMoveTargets struct {
	nodes []*fleet.Node
	// isOutside is indexed by alias. It is set for the other regions' nodes that are healthy or within their retention.
	isOutside []bool
	region    fleet.RegionID
}

// newRegionMoveTargets returns the targets for each region that has enough nodes for most pieces of a settled segment.
func newRegionMoveTargets(
	view fleet.View, rules placement.Rules, includes func(*fleet.Node) bool,
) map[fleet.RegionID]*regionMoveTargets {
	if !rules.MustSurviveRegion || rules.SettledHealth-rules.RegionCap >= ids.RequiredPieces {
		return nil
	}
	nodes := view.Nodes
	sizes := map[fleet.RegionID]int{}
	targetsByRegion := map[fleet.RegionID]*regionMoveTargets{}
	for node := range nodes.AllNodes() {
		if node.Facts.IsHealthy() {
			sizes[node.Region]++
		}
		if sizes[node.Region] > rules.SettledHealth/2 && targetsByRegion[node.Region] == nil {
			targetsByRegion[node.Region] = listRegionMoveTargets(nodes, node.Region, includes)
		}
	}
	return targetsByRegion
}

func listRegionMoveTargets(
	nodes *fleet.Table, region fleet.RegionID, includes func(*fleet.Node) bool,
) *regionMoveTargets {
	targets := &regionMoveTargets{region: region, isOutside: make([]bool, nodes.GetAliasLimit())}
	for node := range nodes.AllNodes() {
		if node.Region == region {
			continue
		}
		targets.isOutside[node.Alias] = node.Facts.IsHealthy() || isWithinRetention(node.Facts)
		if includes(node) {
			targets.nodes = append(targets.nodes, node)
		}
	}
	return targets
}

// findMajorityRegion returns the region with most of the healthy holders, if one has over half. It is the
// Boyer-Moore majority vote.
func (assessor *Assessor) findMajorityRegion(holders []ids.NodeAlias) (region fleet.RegionID) {
	voteCount := 0
	for _, alias := range holders {
		switch node := assessor.view.Nodes.GetNode(alias); {
		case node == nil || !node.Facts.IsHealthy():
		case voteCount == 0 || node.Region == region:
			region = node.Region
			voteCount++
		default:
			voteCount--
		}
	}
	return region
}

// isInside also holds for a node that has joined or recovered after the view, so that it omits no node of the region.
func (targets *regionMoveTargets) isInside(alias ids.NodeAlias) bool {
	return int(alias) >= len(targets.isOutside) || !targets.isOutside[alias]
}

// countMissingRegionPieces returns the number of moves that a segment without other work needs to survive the region
// with most of its pieces, and their targets.
func (assessor *Assessor) countMissingRegionPieces(
	assessment *Assessment, holders *record.Holders,
) (*regionMoveTargets, int) {
	if len(assessor.regionMoveTargets) == 0 || assessment.Action != ActionNone || assessment.Priority != PriorityNone ||
		assessment.Counts.Health < assessor.getSettledHealth() {
		return nil, 0
	}
	survivesByCap := assessment.Counts.Health-assessor.rules.RegionCap >= ids.RequiredPieces
	if survivesByCap || (assessor.SkipsCappedRegions && !assessor.rules.HasUncappedRegion()) {
		return nil, 0
	}
	targets := assessor.regionMoveTargets[assessor.findMajorityRegion(holders.GetAliases())]
	if targets == nil || len(targets.nodes) == 0 {
		return nil, 0
	}
	missingCount := ids.RequiredPieces
	for _, alias := range holders.GetAliases() {
		if !targets.isInside(alias) {
			missingCount--
		}
	}
	return targets, max(missingCount, 0)
}

// assessRegionMoves queues background work if one move is possible. Each job thus adds a piece outside the region,
// so the jobs of a segment end.
func (assessor *Assessor) assessRegionMoves(
	assessment *Assessment, slots *record.Slots, targets *regionMoveTargets, missingCount int,
) {
	// A segment that once survived the region has a replaced slot in it for each missing piece. Any other is left as it
	// is, or old data would fill the small regions, without which uploads are refused.
	replacedCount := 0
	for _, slot := range slots {
		if slot.Generation > 0 && assessor.isRegionMoveSource(slot, targets.region) {
			replacedCount++
		}
	}
	if replacedCount < missingCount {
		return
	}
	if numbers, _ := assessor.listRegionMoves(*slots, targets, 1); len(numbers) > 0 {
		moveCount := missingCount + ids.MinimumCommitPieces - ids.RequiredPieces
		assessment.Priority = PriorityBackground
		assessment.setWork(ActionMove, RankRestoringMove, moveCount)
		assessment.TargetCount = moveCount
		assessment.regionTargets = targets
	}
}

func (assessor *Assessor) isRegionMoveSource(slot record.Slot, region fleet.RegionID) bool {
	node := assessor.view.Nodes.GetNode(slot.Alias)
	return node != nil && slot.IsOnHealthyNode(assessor.view.Nodes) && node.Region == region
}

// listRegionMoves returns up to maxCount slots and their targets. For each slot it tries the first vetted candidate
// within the caps, or else the first unvetted one. It prefers those that need no room which a move vacates, because a
// shard applies the moves in any order.
func (assessor *Assessor) listRegionMoves(
	slots record.Slots, available *regionMoveTargets, maxCount int,
) (numbers []ids.PieceNumber, targets []*fleet.Node) {
	nodes := assessor.view.Nodes
	candidates := assessor.listMoveCandidates(&slots, available.nodes)
	slices.SortStableFunc(candidates, func(left, right *fleet.Node) int {
		return int(left.Facts&fleet.Unvetted) - int(right.Facts&fleet.Unvetted)
	})
	unvacated := assessor.rules.NewOccupancy()
	for _, slot := range slots {
		unvacated.AddSlot(nodes, slot.Alias, slot.Lost)
	}
	for number := 0; number < len(slots) && len(numbers) < min(maxCount, len(candidates)); number++ {
		if !assessor.isRegionMoveSource(slots[number], available.region) {
			continue
		}
		occupancy := assessor.rules.NewOccupancy()
		for index, slot := range slots {
			occupancy.AddSlot(nodes, slot.Alias, slot.Lost || index == number)
		}
		index := slices.IndexFunc(candidates, func(node *fleet.Node) bool { return unvacated.CheckRoom(node) == nil })
		if index < 0 {
			index = slices.IndexFunc(candidates, func(node *fleet.Node) bool { return occupancy.CheckRoom(node) == nil })
		}
		if index >= 0 && assessor.rules.CheckRegionMove(nodes, &slots, ids.PieceNumber(number), candidates[index]) {
			unvacated.AddHolder(candidates[index])
			slots[number].Alias = candidates[index].Alias
			numbers = append(numbers, ids.PieceNumber(number))
			targets = append(targets, candidates[index])
		}
	}
	return numbers, targets
}
