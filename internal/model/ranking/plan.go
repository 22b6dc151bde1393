package ranking

import (
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// Plan is the work of one job.
type Plan struct {
	Assessment
	// Slots has the WriteCount slots to fill, the most important first, and those on healthy nodes last. They receive
	// the targets in the order of placement.Selector.SelectNodes.
	Slots []ids.PieceNumber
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
	replaceNever
)

func decodeSlots(stored record.View) (slots record.Slots) {
	for number := range slots {
		slots[number] = stored.GetSlot(ids.PieceNumber(number))
	}
	return slots
}

// PlanSlots returns the work that a segment needs.
func (assessor *Assessor) PlanSlots(slots *record.Slots, flags record.Flags) Plan {
	assessment, sources := assessor.assessSlots(slots, flags, true)
	plan := Plan{Assessment: assessment}
	switch {
	case !plan.Action.IsQueued():
	case plan.Rank == RankRestoringMove && plan.movesHealthyPieces:
		plan.Purpose = placement.ForUpload
	case plan.movesHealthyPieces:
		plan.Purpose = placement.ForVetting
		plan.Priority = PriorityNormal
	case plan.Action == ActionMove:
		plan.Purpose = placement.ForExit
		plan.Priority = PriorityNormal
		plan.Slots = assessor.listMovedSlots(slots, IsRebuildable(plan.Counts, flags))
	default:
		plan.Purpose = GetRepairPurpose(plan.Priority)
		plan.Slots = assessor.listRepairedSlots(slots, plan.WriteCount-len(sources))
	}
	for _, source := range sources {
		number := slices.IndexFunc(slots[:], func(slot record.Slot) bool { return slot.Alias == source })
		plan.Slots = append(plan.Slots, ids.PieceNumber(number))
	}
	if plan.Action == ActionSalvage {
		plan.FallbackSlots = assessor.listMovedSlots(slots, false)
	}
	if plan.Rank == RankSalvage {
		plan.Priority = PriorityNormal // Such work must not delay urgent repairs.
	}
	return plan
}

// SelectTargets returns the target of each of plan.Slots, or nil where it has none. plan must be that of slots.
func (plan *Plan) SelectTargets(slots *record.Slots, selector *placement.Selector, random *rand.Rand) []*fleet.Node {
	var holders record.Holders
	slots.ReadHolders(&holders)
	request := placement.Request{Holders: holders.GetAliases(), Excluded: holders.GetLostAliases(), Purpose: plan.Purpose}
	for _, number := range plan.Slots {
		if slots[number].IsOnHealthyNode(selector.GetView().Nodes) {
			request.Sources = append(request.Sources, slots[number].Alias)
		} else {
			request.Count++
		}
	}
	targets := selector.SelectNodes(request, random)
	targets = append(targets, make([]*fleet.Node, len(plan.Slots)-len(targets))...)
	// As in a worker, the holder of a lost slot is the last resort.
	for index, number := range plan.Slots {
		holder := selector.GetView().Nodes.GetNode(slots[number].Alias)
		if targets[index] == nil && slots[number].Lost && holder != nil && holder.Facts.IsSelectable() {
			targets[index] = holder
		}
	}
	return targets
}

// GetRepairPurpose returns the Plan.Purpose of a repair. A higher priority never has a lower value.
func GetRepairPurpose(priority Priority) placement.Purpose {
	if priority == PriorityBackground {
		return placement.ForUpload
	}
	return placement.ForRepair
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

// listRepairedSlots returns slotCount of the slots that are not on healthy nodes.
func (assessor *Assessor) listRepairedSlots(slots *record.Slots, slotCount int) []ids.PieceNumber {
	var orders [ids.TotalPieces]replacementOrder
	var orderCounts [replaceNever + 1]int
	for number, slot := range slots {
		orders[number] = assessor.getReplacementOrder(slot)
		orderCounts[orders[number]]++
	}
	numbers := make([]ids.PieceNumber, 0, slotCount)
	for order := range replaceNever {
		maxLength := slotCount
		if order < replaceRewritable {
			// A holder is a target only for its own slot, and the segment may have no other target.
			maxLength -= orderCounts[replaceRewritable]
		}
		for number := 0; orderCounts[order] > 0 && number < len(orders) && len(numbers) < maxLength; number++ {
			if orders[number] == order {
				numbers = append(numbers, ids.PieceNumber(number))
			}
		}
	}
	return numbers
}

func (assessor *Assessor) getReplacementOrder(slot record.Slot) replacementOrder {
	node := assessor.view.Nodes.GetNode(slot.Alias)
	switch {
	case node == nil || node.Facts.IsFinal():
		return replaceEmpty
	case !slot.Lost && node.Facts.IsHealthy():
		return replaceNever
	case isMovable(node.Facts):
		return replaceExiting
	case slot.Lost && node.Facts.IsSelectable():
		return replaceRewritable
	case slot.Lost:
		return replaceLost
	case isKeptForExit(node.Facts) || isWithinRetention(node.Facts):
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
