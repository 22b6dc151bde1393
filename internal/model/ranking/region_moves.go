package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// regionMoveTargets is the part of a view from which region moves are planned. They restore the pieces outside an
// uncapped region that repair had to replace inside it. See placement.Rules.CheckRegionMove.
type regionMoveTargets struct {
	// nodes is nil if no segment can need such a move.
	nodes []*fleet.Node
	// isOutside is indexed by alias. It is set for the other regions' nodes that are healthy or within their retention.
	isOutside []bool
	region    fleet.RegionID
}

func newRegionMoveTargets(
	nodes *fleet.Table, rules placement.Rules, includes func(*fleet.Node) bool,
) (targets regionMoveTargets) {
	if !rules.HasUncappedRegion() {
		return targets
	}
	sizes := map[fleet.RegionID]int{}
	for node := range nodes.AllNodes() {
		if node.Facts.IsHealthy() {
			sizes[node.Region]++
		}
		if sizes[node.Region] > sizes[targets.region] {
			targets.region = node.Region
		}
	}
	targets.isOutside = make([]bool, nodes.GetAliasLimit())
	for node := range nodes.AllNodes() {
		if node.Region == targets.region {
			continue
		}
		targets.isOutside[node.Alias] = node.Facts.IsHealthy() || isWithinRetention(node.Facts)
		if includes(node) {
			targets.nodes = append(targets.nodes, node)
		}
	}
	return targets
}

// isInside also holds for a node that has joined or recovered after the view, so that it omits no node of the region.
func (targets *regionMoveTargets) isInside(alias ids.NodeAlias) bool {
	return int(alias) >= len(targets.isOutside) || !targets.isOutside[alias]
}

// countMissingRegionPieces returns the number of moves that a segment without other work needs to survive the region.
func (assessor *Assessor) countMissingRegionPieces(assessment *Assessment, holders *record.Holders) int {
	targets := &assessor.regionMoveTargets
	if len(targets.nodes) == 0 || assessment.Action != ActionNone || assessment.Priority != PriorityNone ||
		assessment.Counts.Health < assessor.getSettledHealth() {
		return 0
	}
	missingCount := ids.RequiredPieces
	for _, alias := range holders.GetAliases() {
		if !targets.isInside(alias) {
			missingCount--
		}
	}
	return max(missingCount, 0)
}

// assessRegionMoves queues background work if one move is possible. Each job thus adds a piece outside the region,
// so the jobs of a segment end.
func (assessor *Assessor) assessRegionMoves(assessment *Assessment, slots *record.Slots, missingCount int) {
	// A segment that once survived the region has a replaced slot in it for each missing piece. Any other is left as it
	// is, or old data would fill the small regions, without which uploads are refused.
	replacedCount := 0
	for _, slot := range slots {
		if slot.Generation > 0 && assessor.isRegionMoveSource(slot) {
			replacedCount++
		}
	}
	if replacedCount < missingCount {
		return
	}
	if numbers, _ := assessor.listRegionMoves(*slots, 1); len(numbers) > 0 {
		moveCount := missingCount + ids.MinimumCommitPieces - ids.RequiredPieces
		assessment.Priority = PriorityBackground
		rank := min(assessor.getRank(PriorityBackground, &assessment.Counts), RankSalvage-1)
		assessment.setWork(ActionMove, rank, moveCount)
		assessment.TargetCount = moveCount
		assessment.isRegionMove = true
	}
}

func (assessor *Assessor) isRegionMoveSource(slot record.Slot) bool {
	node := assessor.view.Nodes.GetNode(slot.Alias)
	return node != nil && slot.IsOnHealthyNode(assessor.view.Nodes) && node.Region == assessor.regionMoveTargets.region
}

// listRegionMoves returns up to maxCount slots and their targets. For each slot it tries the first vetted candidate
// within the caps, or else the first unvetted one. It prefers those that need no room which a move vacates, because a
// shard applies the moves in any order.
func (assessor *Assessor) listRegionMoves(
	slots record.Slots, maxCount int,
) (numbers []ids.PieceNumber, targets []*fleet.Node) {
	nodes := assessor.view.Nodes
	candidates := assessor.listMoveCandidates(&slots, assessor.regionMoveTargets.nodes)
	slices.SortStableFunc(candidates, func(left, right *fleet.Node) int {
		return int(left.Facts&fleet.Unvetted) - int(right.Facts&fleet.Unvetted)
	})
	unvacated := assessor.rules.NewOccupancy()
	for _, slot := range slots {
		unvacated.AddSlot(nodes, slot.Alias, slot.Lost)
	}
	for number := 0; number < len(slots) && len(numbers) < min(maxCount, len(candidates)); number++ {
		if !assessor.isRegionMoveSource(slots[number]) {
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
