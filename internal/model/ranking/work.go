package ranking

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// segmentInput is what an assessment reads of a segment.
type segmentInput struct {
	holders *record.Holders
	flags   record.Flags
	// readSlots decodes the slots, which only the planner needs.
	readSlots func() record.Slots
	// needsSources is set for a Plan. Otherwise the write count of a segment beyond the caps may be an estimate.
	needsSources bool
}

// assessSegment also returns the healthy holders whose pieces the work replaces.
func (assessor *Assessor) assessSegment(segment *segmentInput) (assessment Assessment, sources []ids.NodeAlias) {
	aliases := segment.holders.GetAliases()
	assessment.Counts = assessor.countAliases(aliases, segment.holders.GetLostAliases())
	counts := &assessment.Counts
	assessment.Priority, _ = assessor.getPriority(counts)
	if assessment.Priority != PriorityNone || counts.Movable > 0 {
		sources = assessor.chooseWork(&assessment, segment)
		assessor.predictUrgency(&assessment, aliases)
		return assessment, sources
	}
	if counts.minSurvivors < ids.RequiredPieces && counts.Health >= assessor.getSettledHealth() &&
		IsRebuildable(*counts, segment.flags) && assessor.maySurviveAgain(counts, segment) {
		if repair := assessor.estimateRepair(PriorityBackground, counts, segment); repair.RestoresSurvival {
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
// enough repaired or vacated slots to change that. Slots that never had a holder do not count, or the first vetted nodes
// of a new cluster would get pieces of most segments. Vacated ones count only for a failure that an upload must survive.
func (assessor *Assessor) maySurviveAgain(counts *Counts, segment *segmentInput) bool {
	layout := assessor.goals.NewLayout()
	vacatedCount := len(segment.holders.GetLostAliases())
	for _, alias := range segment.holders.GetAliases() {
		if node := assessor.view.Nodes.GetNode(alias); node != nil && isListed(node.Facts) {
			layout.AddHolder(node)
		} else {
			vacatedCount++
		}
	}
	if layout.ListFatalFailures() == 0 {
		return false
	}
	repairedCount := segment.countRepairedSlots()
	return slices.ContainsFunc(placement.AllFailures[:], func(failure placement.Failures) bool {
		// The first vetted nodes of a new cluster must not get a third of its data.
		if failure == placement.UnvettedFailure && !assessor.goals.UploadFailures.HasAny(failure) {
			return false
		}
		survivorCount := layout.GetSurvival().CountSurvivors(failure) + repairedCount
		if assessor.goals.UploadFailures.HasAny(failure &^ placement.OwnerFailure) {
			survivorCount += min(vacatedCount, assessor.countAdditions(PriorityBackground, counts))
		}
		return layout.ListFatalFailures().HasAny(failure) && survivorCount >= ids.RequiredPieces
	})
}

func (segment *segmentInput) countRepairedSlots() (slotCount int) {
	for _, slot := range segment.readSlots() {
		if slot.Generation > 0 && !slot.Lost {
			slotCount++
		}
	}
	return slotCount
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
	// slotCount is the number of slots to fill if targets exist for all. moveCount is that of Sources, or its estimate.
	slotCount, moveCount int
	// minTargetCount is 0 if the gain does not justify the transfers.
	minTargetCount int
}

// estimateRepair runs the planner only as far as it must. A scan after a regional loss needs none.
func (assessor *Assessor) estimateRepair(priority Priority, counts *Counts, segment *segmentInput) repairEstimate {
	minGain := assessor.getMinHealthGain(priority, counts)
	healthySlotCount := counts.Health + counts.Excess
	excessCount := healthySlotCount - counts.goalHealth
	scope := placement.Scope{
		Holders: segment.holders.GetAliases(), Purpose: GetRepairPurpose(priority), MayMove: !assessor.KeepsHealthySlots,
		AddCount: assessor.countAdditions(priority, counts), MaxAddCount: ids.TotalPieces - healthySlotCount,
		MaxHealth: assessor.MaxRestoredHealth,
	}
	maxGain := min(assessor.reachableHealths[scope.Purpose], scope.MaxHealth) - counts.goalHealth
	missingCount := assessor.getSettledHealth() - counts.goalHealth
	if maxGain < minGain || missingCount <= 0 || (excessCount > 0 && segment.needsSources) {
		return assessor.planRepair(priority, counts, segment, scope)
	}
	estimate := repairEstimate{slotCount: scope.AddCount, minTargetCount: min(minGain, missingCount)}
	estimate.AddCount = min(scope.AddCount, maxGain)
	if scope.MayMove {
		estimate.moveCount = min(excessCount, maxGain-estimate.AddCount)
	}
	estimate.HealthGain = estimate.AddCount + estimate.moveCount
	// Each holder takes the place of at most one target of the reachable health, so the additions are certain. A fleet
	// that reaches the highest health is assumed to have the targets of the moves too.
	isAmple := assessor.reachableHealths[scope.Purpose] == ids.TotalPieces
	if (estimate.AddCount >= minGain || (isAmple && estimate.HealthGain >= minGain)) && !counts.exceedsSharedDomain {
		return estimate
	}
	probe := scope
	probe.AddCount = min(scope.AddCount, minGain)
	probe.MaxHealth = counts.goalHealth + minGain
	if !segment.needsSources && estimate.HealthGain >= minGain && assessor.selector.PlanImprovement(probe).HealthGain >= minGain {
		return estimate
	}
	return assessor.planRepair(priority, counts, segment, scope)
}

func (assessor *Assessor) planRepair(
	priority Priority, counts *Counts, segment *segmentInput, scope placement.Scope,
) (estimate repairEstimate) {
	// Other repairs leave the nodes that add no health to exits and urgent segments.
	takesAnyPiece := priority == PriorityUrgent
	if !takesAnyPiece {
		scope.MinHealthGain = 1
	}
	if counts.minSurvivors < ids.RequiredPieces {
		scope.RepairedCount = segment.countRepairedSlots()
	}
	estimate.Improvement = assessor.selector.PlanImprovement(scope)
	estimate.moveCount = len(estimate.Sources)
	minGain := 1
	if estimate.AddCount > 0 {
		estimate.slotCount = max(scope.AddCount, estimate.AddCount)
		minGain = assessor.getMinHealthGain(priority, counts)
	}
	if estimate.HealthGain >= minGain || estimate.RestoresSurvival || (takesAnyPiece && estimate.AddCount >= minGain) {
		estimate.minTargetCount = 1 // A worker draws other targets, and may find fewer.
	}
	return estimate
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
	writeCount := repair.slotCount + repair.moveCount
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
	assessment.TargetCount = max(assessment.TargetCount, repair.AddCount+repair.moveCount)
}

// getSalvageRank returns the rank of an unrecoverable segment. It is that of an urgent repair unless the attempt
// needs pieces that are known to be lost or inconsistent.
func (assessor *Assessor) getSalvageRank(counts *Counts, segment *segmentInput) Rank {
	sourceCount := counts.Reachable
	for _, alias := range segment.holders.GetLostAliases() {
		if assessor.view.Nodes.GetFacts(alias).IsReachable() {
			sourceCount--
		}
	}
	if sourceCount < ids.RequiredPieces || segment.flags&record.InconsistentCoding != 0 {
		return RankSalvage
	}
	return assessor.getRank(PriorityUrgent, counts)
}

// chooseWork completes an assessment that has a Priority or movable slots, and returns the sources of its work.
func (assessor *Assessor) chooseWork(assessment *Assessment, segment *segmentInput) (sources []ids.NodeAlias) {
	counts := &assessment.Counts
	var repair repairEstimate
	if assessment.Priority != PriorityNone && !counts.IsUnrecoverable() {
		repair = assessor.estimateRepair(assessment.Priority, counts, segment)
		assessment.healthGain = repair.HealthGain
	}
	isRepairUseful := repair.minTargetCount > 0
	isSalvageable := counts.IsUnrecoverable() && counts.Reachable >= ids.RequiredPieces
	if counts.Movable > 0 || isSalvageable {
		assessment.TargetCount = assessor.countAnyTargets(max(counts.Movable, 1), counts, segment.holders.GetAliases())
	}
	hasTarget := assessment.TargetCount > 0
	isRebuildable := IsRebuildable(*counts, segment.flags)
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
		assessment.setWork(ActionSalvage, assessor.getSalvageRank(counts, segment), assessor.countAdditions(assessment.Priority, counts))
	// The next two have record.InconsistentCoding, which a faulty worker can cause too.
	case isRepairUseful:
		assessment.setWork(ActionSalvage, RankSalvage, repair.slotCount+repair.moveCount)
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
