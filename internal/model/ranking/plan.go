package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// Plan is the work of one job.
type Plan struct {
	Assessment
	// Slots has the WriteCount slots to fill, the most important first. They receive the targets
	// in the order of placement.Selector.SelectNodes.
	Slots []ids.PieceNumber
	// Targets is nil unless the plan depends on the nodes that receive Slots. It then has their first choices.
	Targets []*fleet.Node
	// IsExcludedTarget, if not nil, holds for the nodes that a shard would refuse as replacements of Targets.
	IsExcludedTarget func(ids.NodeAlias) bool
	// FallbackSlots are copied from their exiting holders if an ActionSalvage stores no piece.
	FallbackSlots []ids.PieceNumber
	// Purpose is that of the job's placement.Request.
	Purpose placement.Purpose
}

// replacementOrder decides which slots are replaced if a job does not replace all.
type replacementOrder uint8

const (
	replaceExiting replacementOrder = iota
	replaceEmpty
	replaceLost
	// replaceRewritable is a lost slot whose holder can be its target, so the preceding ones get the spare nodes.
	replaceRewritable
	// replaceUnhealthy is a slot whose holder may become healthy again, but is not expected to.
	replaceUnhealthy
	// replaceKeptForRegion is a slot that is kept only because its region is offline.
	replaceKeptForRegion
	// replaceKeptUnvetted precedes replaceKept, because a repair may have only unvetted targets.
	replaceKeptUnvetted
	replaceKept
	// replaceExcess is last, so that it never receives a target beyond the caps.
	replaceExcess
	replaceNever
)

// PlanJob returns the work that stored needs.
func (assessor *Assessor) PlanJob(stored record.View) Plan {
	slots := decodeSlots(stored)
	return assessor.PlanSlots(&slots, stored.GetFlags())
}

func decodeSlots(stored record.View) (slots record.Slots) {
	for number := range slots {
		slots[number] = stored.GetSlot(ids.PieceNumber(number))
	}
	return slots
}

// PlanSlots is PlanJob for decoded slots.
func (assessor *Assessor) PlanSlots(slots *record.Slots, flags record.Flags) Plan {
	plan := Plan{Assessment: assessor.AssessSlots(slots, flags)}
	switch {
	case !plan.Action.IsQueued():
	case plan.isVettedMove:
		plan.Purpose = placement.ForVettedMove
		assessor.planVettedMoves(&plan, *slots)
		return plan
	case plan.regionTargets != nil:
		plan.Slots, plan.Targets = assessor.listRegionMoves(*slots, plan.regionTargets, plan.WriteCount)
		plan.WriteCount = len(plan.Slots)
		plan.IsExcludedTarget = plan.regionTargets.isInside
		return plan
	case plan.vettingSource != 0:
		plan.Purpose = placement.ForVetting
		number := slices.IndexFunc(slots[:], func(slot record.Slot) bool { return slot.Alias == plan.vettingSource })
		plan.Slots = []ids.PieceNumber{ids.PieceNumber(number)}
	case plan.Action == ActionMove:
		plan.Purpose = placement.ForExit
		plan.Slots = assessor.listMovedSlots(slots, IsRebuildable(plan.Counts, flags))
	default:
		plan.Purpose = GetRepairPurpose(plan.Priority)
		plan.Slots = assessor.listRepairedSlots(slots, &plan.Assessment)
	}
	if plan.Action == ActionSalvage {
		plan.FallbackSlots = assessor.listMovedSlots(slots, false)
	}
	if plan.Action == ActionMove || plan.Action == ActionSalvage {
		plan.Priority = PriorityNormal // Such work must not delay urgent repairs.
	}
	return plan
}

// GetRepairPurpose returns the Plan.Purpose of a repair. A higher priority never has a lower value.
func GetRepairPurpose(priority Priority) placement.Purpose {
	switch priority {
	case PriorityUrgent:
		return placement.ForUrgentRepair
	case PriorityBackground:
		return placement.ForUpload
	default:
		return placement.ForRepair
	}
}

func (assessor *Assessor) listMovedSlots(slots *record.Slots, isRebuildable bool) (numbers []ids.PieceNumber) {
	for number, slot := range slots {
		facts := assessor.view.Nodes.GetFacts(slot.Alias)
		isCopyable := !slot.Lost && facts.IsReachable()
		if isMovable(facts) && (isRebuildable || isCopyable) {
			numbers = append(numbers, ids.PieceNumber(number))
		}
	}
	return numbers
}

func (assessor *Assessor) listRepairedSlots(slots *record.Slots, assessment *Assessment) []ids.PieceNumber {
	var orders [ids.TotalPieces]replacementOrder
	occupancy := assessor.rules.NewOccupancy()
	var retainedCount, retainedOfflineCount, rewritableCount int
	for number, slot := range slots {
		state := occupancy.AddSlot(assessor.view.Nodes, slot.Alias, slot.Lost)
		orders[number] = assessor.getReplacementOrder(slot, state)
		switch facts := assessor.view.Nodes.GetFacts(slot.Alias); {
		case orders[number] == replaceRewritable:
			rewritableCount++
		case slot.Lost || facts.HasAny(fleet.Unvetted):
		case state == placement.SlotExcess && retainedCount < assessment.Counts.Retained:
			orders[number] = replaceNever
			retainedCount++
		case facts.IsWithinGrace() && retainedOfflineCount < assessment.Counts.RetainedOffline:
			orders[number] = replaceNever
			retainedOfflineCount++
		}
	}
	numbers := make([]ids.PieceNumber, 0, assessment.WriteCount)
	for order := range replaceNever {
		maxLength := assessment.WriteCount
		switch {
		case order < replaceRewritable:
			// A holder is a target only for its own slot, and the segment may have no other target.
			maxLength -= rewritableCount
		case order >= replaceKeptForRegion && order <= replaceKept:
			// A kept slot is replaced only if the excess slots do not suffice.
			maxLength -= assessment.Counts.Excess - assessment.Counts.Retained
		}
		for number := 0; number < len(orders) && len(numbers) < maxLength; number++ {
			if orders[number] == order {
				numbers = append(numbers, ids.PieceNumber(number))
			}
		}
	}
	return numbers
}

func (assessor *Assessor) getReplacementOrder(slot record.Slot, state placement.SlotState) replacementOrder {
	node := assessor.view.Nodes.GetNode(slot.Alias)
	switch {
	case state == placement.SlotHealthy:
		return replaceNever
	case state == placement.SlotExcess:
		return replaceExcess
	case node == nil || node.Facts.IsFinal():
		return replaceEmpty
	case isMovable(node.Facts):
		return replaceExiting
	case slot.Lost && node.Facts.IsSelectable():
		return replaceRewritable
	case slot.Lost:
		return replaceLost
	case node.Facts.HasAny(fleet.Exiting) || isWithinRetention(node.Facts):
		if node.Facts.HasAny(fleet.Unvetted) {
			return replaceKeptUnvetted
		}
		return replaceKept
	case assessor.classes.isKeptForRegion(slot.Alias):
		return replaceKeptForRegion
	default:
		return replaceUnhealthy
	}
}
