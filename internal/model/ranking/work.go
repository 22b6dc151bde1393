package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// readSlotsFunc decodes the slots of a segment, which only the planner needs.
type readSlotsFunc func() record.Slots

// assessSegment also returns the healthy holders whose pieces the work replaces.
func (assessor *Assessor) assessSegment(
	holders *record.Holders, flags record.Flags, readSlots readSlotsFunc,
) (assessment Assessment, sources []ids.NodeAlias) {
	aliases := holders.GetAliases()
	assessment.Counts = assessor.countAliases(aliases, holders.GetLostAliases())
	counts := &assessment.Counts
	assessment.Priority = assessor.getPriority(counts)
	if assessment.Priority != PriorityNone || counts.Movable > 0 {
		sources = assessor.chooseWork(&assessment, aliases, flags, readSlots)
		return assessment, sources
	}
	if counts.minSurvivors < ids.RequiredPieces && counts.Health >= assessor.getSettledHealth() &&
		IsRebuildable(*counts, flags) && assessor.maySurviveAgain(counts, aliases, readSlots) {
		if repair := assessor.estimateRepair(PriorityBackground, counts, aliases, readSlots); repair.RestoresSurvival {
			assessment.Priority = PriorityBackground
			assessor.setRepair(&assessment, &repair)
			return assessment, repair.Sources
		}
	}
	if assessor.hasVettingTargets && assessor.countUnvettedHolders(aliases) < assessor.goals.VettingSlotCount {
		if source := assessor.selector.FindVettingSource(aliases); source != 0 {
			assessment.setWork(ActionMove, RankMove, 1)
			assessment.TargetCount = 1
			assessment.movesHealthyPieces = true
			return assessment, []ids.NodeAlias{source}
		}
	}
	return assessment, nil
}

// isListed reports whether a holder is healthy, or is expected to be healthy again.
func isListed(facts fleet.Facts) bool { return facts.IsHealthy() || isWithinRetention(facts) }

// maySurviveAgain reports whether a failure is fatal even after the return of the offline holders, and the segment has
// enough repaired slots to change that. Free slots count only for a failure that an upload must survive, or new segments
// would be queued at once.
func (assessor *Assessor) maySurviveAgain(counts *Counts, aliases []ids.NodeAlias, readSlots readSlotsFunc) bool {
	layout := assessor.goals.NewLayout()
	for _, alias := range aliases {
		if node := assessor.view.Nodes.GetNode(alias); node != nil && isListed(node.Facts) {
			layout.AddHolder(node)
		}
	}
	if layout.ListFatalFailures() == 0 {
		return false
	}
	repairedCount := len(listRepairedHolders(readSlots))
	return slices.ContainsFunc(placement.AllFailures[:], func(failure placement.Failures) bool {
		survivorCount := layout.GetSurvival().CountSurvivors(failure) + repairedCount
		if assessor.goals.UploadFailures.HasAny(failure &^ placement.OwnerFailure) {
			survivorCount += assessor.countAdditions(PriorityBackground, counts)
		}
		return layout.ListFatalFailures().HasAny(failure) && survivorCount >= ids.RequiredPieces
	})
}

func listRepairedHolders(readSlots readSlotsFunc) (aliases []ids.NodeAlias) {
	for _, slot := range readSlots() {
		if slot.Generation > 0 && !slot.Lost {
			aliases = append(aliases, slot.Alias)
		}
	}
	return aliases
}

func (assessor *Assessor) countUnvettedHolders(aliases []ids.NodeAlias) (holderCount int) {
	for _, alias := range aliases {
		if facts := assessor.view.Nodes.GetFacts(alias); facts.HasAny(fleet.Unvetted) && isListed(facts) {
			holderCount++
		}
	}
	return holderCount
}

// repairEstimate is what a repair can do with the current targets.
type repairEstimate struct {
	placement.Improvement
	// slotCount is the number of slots to fill if targets exist for all, without those of Sources.
	slotCount int
	// minTargetCount is 0 if the gain does not justify the transfers.
	minTargetCount int
}

// estimateRepair runs the planner, unless the segment is within the caps and the fleet has enough targets for any such.
func (assessor *Assessor) estimateRepair(
	priority Priority, counts *Counts, aliases []ids.NodeAlias, readSlots readSlotsFunc,
) (estimate repairEstimate) {
	purpose := GetRepairPurpose(priority)
	minGain := assessor.getMinHealthGain(priority, counts)
	estimate.slotCount = assessor.countAdditions(priority, counts)
	healthySlotCount := counts.Health + counts.Excess
	estimate.AddCount = min(estimate.slotCount, assessor.reachableHealths[purpose]-healthySlotCount)
	missingCount := assessor.getSettledHealth() - counts.goalHealth
	if counts.goalHealth == healthySlotCount && missingCount > 0 && estimate.AddCount >= minGain {
		estimate.HealthGain = estimate.AddCount
		// The planner omits no piece up to the settled health.
		estimate.minTargetCount = min(minGain, missingCount)
		return estimate
	}
	scope := placement.Scope{
		Holders: aliases, Purpose: purpose, AddCount: estimate.slotCount, MaxAddCount: ids.TotalPieces - healthySlotCount,
		MayMove: !assessor.KeepsHealthySlots, MaxHealth: assessor.MaxRestoredHealth,
	}
	takesAnyPiece := assessor.takesAnyPiece(priority, counts)
	if !takesAnyPiece {
		scope.MinHealthGain = 1
	}
	if counts.minSurvivors < ids.RequiredPieces {
		scope.RepairedHolders = listRepairedHolders(readSlots)
	}
	estimate.Improvement = assessor.selector.PlanImprovement(scope)
	estimate.slotCount = max(estimate.slotCount, estimate.AddCount)
	if estimate.AddCount == 0 {
		estimate.slotCount = 0
		minGain = 1
	}
	if estimate.HealthGain >= minGain || estimate.RestoresSurvival || (takesAnyPiece && estimate.AddCount >= minGain) {
		estimate.minTargetCount = 1 // A worker draws other targets, and may find fewer.
	}
	return estimate
}

// takesAnyPiece reports whether pieces beyond the caps justify a repair. An outage raises no cap, so they must be able
// to replace the offline ones.
func (policy *Policy) takesAnyPiece(priority Priority, counts *Counts) bool {
	minSlotCount := policy.Threshold
	if priority == PriorityBackground {
		minSlotCount = policy.getSettledHealth()
	}
	missingCount := minSlotCount - counts.Health - counts.Excess
	return priority == PriorityUrgent || (missingCount > 0 && missingCount <= counts.Offline)
}

// countAnyTargets returns the number of nodes, up to maxCount, that can take a piece with or without a gain of health.
func (assessor *Assessor) countAnyTargets(maxCount int, counts *Counts, aliases []ids.NodeAlias) int {
	if assessor.reachableHealths[placement.ForExit]-counts.Health-counts.Excess >= maxCount {
		return maxCount
	}
	scope := placement.Scope{Holders: aliases, Purpose: placement.ForExit, AddCount: maxCount}
	return assessor.selector.PlanImprovement(scope).AddCount
}

// setRepair queues a repair. Background work that only replaces healthy slots copies their pieces instead.
func (assessor *Assessor) setRepair(assessment *Assessment, repair *repairEstimate) {
	writeCount := repair.slotCount + len(repair.Sources)
	isBackground := assessment.Priority == PriorityBackground
	switch {
	case isBackground && repair.slotCount == 0:
		assessment.setWork(ActionMove, RankRestoringMove, writeCount)
		assessment.movesHealthyPieces = true
	// One job does both, so that neither the exit waits for background work nor the repair for a slow exiting node.
	case isBackground && assessment.Counts.Movable > 0:
		assessment.setWork(ActionRepair, RankMove, writeCount)
	default:
		assessment.setWork(ActionRepair, assessor.getRank(assessment.Priority, &assessment.Counts), writeCount)
		assessment.MinTargetCount = repair.minTargetCount
	}
	assessment.TargetCount = max(assessment.TargetCount, repair.AddCount+len(repair.Sources))
}

// chooseWork completes an assessment that has a Priority or movable slots, and returns the sources of its work.
func (assessor *Assessor) chooseWork(
	assessment *Assessment, aliases []ids.NodeAlias, flags record.Flags, readSlots readSlotsFunc,
) (sources []ids.NodeAlias) {
	counts := &assessment.Counts
	var repair repairEstimate
	if assessment.Priority != PriorityNone && !counts.IsUnrecoverable() {
		repair = assessor.estimateRepair(assessment.Priority, counts, aliases, readSlots)
		assessment.healthGain = repair.HealthGain
	}
	isRepairUseful := repair.minTargetCount > 0
	isSalvageable := counts.IsUnrecoverable() && counts.Reachable >= ids.RequiredPieces
	if counts.Movable > 0 || isSalvageable {
		assessment.TargetCount = assessor.countAnyTargets(max(counts.Movable, 1), counts, aliases)
	}
	hasTarget := assessment.TargetCount > 0
	isRebuildable := IsRebuildable(*counts, flags)
	if assessment.Priority == PriorityBackground && counts.Movable > 0 && (!isRebuildable || repair.AddCount == 0) {
		isRepairUseful = false // Unlike background work, the exit may use the repair reserve.
	}
	if assessment.Priority == PriorityBackground && counts.Movable > 0 && !isRepairUseful {
		assessment.Priority = PriorityNone
	}
	switch {
	case isRebuildable && isRepairUseful:
		assessor.setRepair(assessment, &repair)
		return repair.Sources
	case isRebuildable && counts.Movable > 0 && hasTarget:
		assessment.setWork(ActionMove, RankMove, counts.Movable)
	// Salvage precedes a copy, which may fail for as long as its one source stays online. See Plan.FallbackSlots.
	case isSalvageable && hasTarget:
		assessment.setWork(ActionSalvage, RankSalvage, assessor.countAdditions(assessment.Priority, counts))
	// The next two have record.InconsistentCoding, which a faulty worker can cause too.
	case isRepairUseful:
		assessment.setWork(ActionSalvage, RankSalvage, repair.slotCount+len(repair.Sources))
		return repair.Sources
	case !counts.IsUnrecoverable() && counts.Movable > counts.Copyable && hasTarget:
		assessment.setWork(ActionSalvage, RankSalvage, counts.Movable)
	case counts.Copyable > 0 && hasTarget:
		assessment.setWork(ActionMove, RankMove, counts.Copyable)
	case assessment.Priority != PriorityBackground:
		assessment.Action = ActionWait
	}
	return nil
}
