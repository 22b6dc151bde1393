package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// maxMoveCandidates bounds the cost of a segment.
	maxMoveCandidates = 2 * ids.TotalPieces
	// candidateStride is a prime, so it visits distinct nodes of any smaller fleet.
	candidateStride = 1_000_003
)

// vettedMoveTargets is the part of a view from which vetted moves are planned. They restore the vetted pieces that
// repair had to replace on unvetted nodes, for example during an outage. See placement.Rules.CheckVettedMove.
type vettedMoveTargets struct {
	// nodes is nil if no segment can need such a move.
	nodes []*fleet.Node
	// isHealthyVetted is indexed by alias.
	isHealthyVetted []bool
	// maxHealth is the number of healthy slots that the region cap admits on vetted nodes.
	maxHealth int
}

func newVettedMoveTargets(nodes *fleet.Table, rules placement.Rules, includes func(*fleet.Node) bool) vettedMoveTargets {
	if !rules.MustSurviveUnvetted {
		return vettedMoveTargets{}
	}
	isHealthyVetted := make([]bool, nodes.GetAliasLimit())
	regions := map[fleet.RegionID]bool{}
	unvettedCount := 0
	for node := range nodes.AllNodes() {
		switch {
		case !node.Facts.IsHealthy():
		case node.Facts.HasAny(fleet.Unvetted):
			unvettedCount++
		default:
			isHealthyVetted[node.Alias] = true
			regions[node.Region] = true
		}
	}
	if unvettedCount+ids.RequiredPieces < rules.SettledHealth {
		return vettedMoveTargets{}
	}
	return vettedMoveTargets{listVettedTargets(nodes, rules, includes), isHealthyVetted, len(regions) * rules.RegionCap}
}

// mayNeedVettedMoves is the part of the decision that a scan can afford for every segment.
func (assessor *Assessor) mayNeedVettedMoves(assessment *Assessment, holders *record.Holders) bool {
	targets := &assessor.vettedMoveTargets
	if len(targets.nodes) == 0 || assessment.Action != ActionNone || assessment.Priority != PriorityNone ||
		assessment.Counts.Health < assessor.getSettledHealth() {
		return false
	}
	vettedCount := 0
	for _, alias := range holders.GetAliases() {
		if int(alias) < len(targets.isHealthyVetted) && targets.isHealthyVetted[alias] {
			vettedCount++
		}
		if vettedCount > ids.RequiredPieces {
			return false
		}
	}
	return true
}

// assessVettedMoves completes an assessment for which mayNeedVettedMoves holds. It queues background work if one move
// is possible, and enough of them might be. Each job thus adds a vetted piece, so the jobs of a segment end.
func (assessor *Assessor) assessVettedMoves(assessment *Assessment, holders *record.Holders, slots *record.Slots) {
	vetted := assessor.countVettedSlots(holders.GetAliases())
	onlineCount := vetted.healthy + vetted.excess
	missingCount := ids.RequiredPieces - onlineCount - vetted.kept
	// A segment that once had enough vetted pieces has a replaced slot for each missing one. Any other is left as it is,
	// or the first vetted nodes of a new cluster would get a third of its data.
	replacedCount := 0
	for _, slot := range slots {
		if slot.Generation > 0 && placement.IsVettedMoveSource(assessor.view.Nodes, slot) {
			replacedCount++
		}
	}
	counts := &assessment.Counts
	minExcessCount := max(onlineCount+missingCount-assessor.vettedMoveTargets.maxHealth, 0)
	if missingCount < 0 || replacedCount < max(missingCount, 1) ||
		counts.Health+counts.Excess-minExcessCount < assessor.getSettledHealth() {
		return
	}
	candidates := assessor.listMoveCandidates(slots, assessor.vettedMoveTargets.nodes)
	if len(candidates) < missingCount {
		return
	}
	for number := range slices.Backward(slots[:]) {
		if assessor.findVettedMove(slots, ids.PieceNumber(number), candidates, placement.VettedMoveResult{}) != nil {
			moveCount := missingCount + placement.GuaranteedPieceCount - ids.RequiredPieces
			assessment.Priority = PriorityBackground
			assessment.setWork(ActionMove, RankRestoringMove, moveCount)
			assessment.TargetCount = moveCount
			assessment.isVettedMove = true
			return
		}
	}
}

// listMoveCandidates returns some of nodes that hold none of slots. The checker and the workers derive the same
// list, which differs between segments.
func (assessor *Assessor) listMoveCandidates(slots *record.Slots, nodes []*fleet.Node) (candidates []*fleet.Node) {
	occupancy := assessor.rules.NewOccupancy()
	var hash uint64
	for _, slot := range slots {
		occupancy.AddSlot(assessor.view.Nodes, slot.Alias, slot.Lost)
		hash = hash*candidateStride + uint64(slot.Alias)
	}
	index := int(hash >> 8 % uint64(len(nodes)))
	for range min(len(nodes), maxMoveCandidates) {
		if occupancy.IsTargetBeyondCaps(nodes[index]) {
			candidates = append(candidates, nodes[index])
		}
		index = (index + candidateStride) % len(nodes)
	}
	return candidates
}

// findVettedMove returns a candidate that can take the piece of slot number with at least minResult, or nil. It tries
// only the first of those that exceed the fewest caps.
func (assessor *Assessor) findVettedMove(
	slots *record.Slots, number ids.PieceNumber, candidates []*fleet.Node, minResult placement.VettedMoveResult,
) *fleet.Node {
	nodes := assessor.view.Nodes
	if !placement.IsVettedMoveSource(nodes, slots[number]) {
		return nil
	}
	occupancy := assessor.rules.NewOccupancy()
	for index, slot := range slots {
		occupancy.AddSlot(nodes, slot.Alias, slot.Lost || index == int(number))
	}
	for _, hasRoom := range []func(*fleet.Node) bool{
		func(node *fleet.Node) bool { return occupancy.CheckRoom(node) == nil },
		func(node *fleet.Node) bool {
			return occupancy.HasRoomBeyondCaps(node) && !occupancy.ExceedsBothCaps(node)
		},
		occupancy.HasRoomBeyondCaps,
	} {
		if index := slices.IndexFunc(candidates, hasRoom); index >= 0 {
			result, isAllowed := assessor.rules.CheckVettedMove(nodes, slots, number, candidates[index])
			if !isAllowed || result.Health < minResult.Health || result.SurvivingCount < minResult.SurvivingCount {
				return nil
			}
			return candidates[index]
		}
	}
	return nil
}

// planVettedMoves sets the slots and targets of plan. The moves that cost the segment least go first. Later slots
// precede earlier ones, because a piece beyond the caps takes the room only of those after it.
func (assessor *Assessor) planVettedMoves(plan *Plan, slots record.Slots) {
	candidates := assessor.listMoveCandidates(&slots, assessor.vettedMoveTargets.nodes)
	for _, minResult := range []placement.VettedMoveResult{
		{Health: plan.Counts.Health, SurvivingCount: ids.MinimumCommitPieces},
		{SurvivingCount: ids.MinimumCommitPieces},
		{},
	} {
		for index := range slices.Backward(slots[:]) {
			if len(plan.Slots) == plan.WriteCount {
				return
			}
			number := ids.PieceNumber(index)
			if target := assessor.findVettedMove(&slots, number, candidates, minResult); target != nil {
				slots[number].Alias = target.Alias
				plan.Slots = append(plan.Slots, number)
				plan.Targets = append(plan.Targets, target)
			}
		}
	}
	plan.WriteCount = len(plan.Slots)
}
