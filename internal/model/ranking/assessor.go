package ranking

import (
	"sync"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// Assessor applies the Policy of one fleet view to segment records. It is safe for concurrent use.
type Assessor struct {
	Policy
	view    fleet.View
	rules   placement.Rules
	space   SpaceBudget
	classes *nodeClasses
	// backgroundTargets excludes the nodes that have only their repair reserve free.
	repairTargets, backgroundTargets targetSet
	// vettedRoom is the number of healthy pieces of a segment that vetted nodes can take. needsUnvettedTargets holds if
	// that is below ids.TotalPieces, and unvetted nodes can take others.
	vettedRoom           int
	needsUnvettedTargets bool
	// vettingTargets are unvetted nodes that need pieces, and vettedTargets may replace a lost vetted piece.
	// Both are truncated, which bounds the cost of a segment.
	vettingTargets, vettedTargets []*fleet.Node
	vettedMoveTargets             vettedMoveTargets
	regionMoveTargets             map[fleet.RegionID]*regionMoveTargets
	// counters holds values of type *counter.
	counters *sync.Pool
	// graceCounters is the result of newGraceCounters.
	graceCounters *sync.Pool
}

// NewAssessor returns the Assessor of view. It visits every node.
func NewAssessor(view fleet.View) *Assessor {
	rules := placement.NewRules(view)
	classes := newNodeClasses(view.Nodes, rules)
	reserve := fleet.NewReserve(view.Settings)
	isBackgroundTarget := func(node *fleet.Node) bool {
		return node.Facts.IsSelectable() && !reserve.IsReached(node.Space)
	}
	// The reserve counts, because a repair that may use it would replace vetted slots there.
	unvettedRoom := countRoom(view.Nodes, rules, func(node *fleet.Node) bool {
		return node.Facts.HasAny(fleet.Unvetted) && node.Facts.IsSelectable()
	})
	var vettedTargets []*fleet.Node
	if unvettedRoom > 0 {
		vettedTargets = listVettedTargets(view.Nodes, rules, isBackgroundTarget)
	}
	vettedRoom := rules.CountMinHealth(vettedTargets)
	space := MeasureSpace(view)
	return &Assessor{
		Policy:  newPolicy(view.Settings, space),
		space:   space,
		view:    view,
		rules:   rules,
		classes: classes,
		repairTargets: newTargetSet(classes, view.Nodes, rules, func(node *fleet.Node) bool {
			return node.Facts.IsSelectable()
		}),
		backgroundTargets:    newTargetSet(classes, view.Nodes, rules, isBackgroundTarget),
		vettedRoom:           vettedRoom,
		needsUnvettedTargets: vettedRoom < ids.TotalPieces && unvettedRoom > 0,
		vettingTargets:       listVettingTargets(view.Nodes, rules),
		vettedTargets:        vettedTargets[:min(len(vettedTargets), 2*ids.TotalPieces)],
		vettedMoveTargets:    newVettedMoveTargets(view.Nodes, rules, isBackgroundTarget),
		regionMoveTargets:    newRegionMoveTargets(view, rules, isBackgroundTarget),
		graceCounters:        newGraceCounters(view, rules),
		counters:             &sync.Pool{New: func() any { return newCounter(classes, view.Nodes, rules) }},
	}
}

// NewAssessorWithout returns the Assessor of view as it would be if the nodes for which isLost
// holds had been offline beyond every grace period.
func NewAssessorWithout(view fleet.View, isLost func(*fleet.Node) bool) *Assessor {
	var changes []fleet.Node
	for node := range view.Nodes.AllNodes() {
		if isLost(node) {
			lostNode := *node
			lostNode.Facts |= fleet.OfflineBeyondEveryGrace
			changes = append(changes, lostNode)
		}
	}
	view.Nodes = view.Nodes.WithChanges(view.Nodes.GetEpoch(), changes)
	return NewAssessor(view)
}

// GetView returns the view that NewAssessor received.
func (assessor *Assessor) GetView() fleet.View { return assessor.view }

// GetRules returns the limits of the failure domains in the view.
func (assessor *Assessor) GetRules() placement.Rules { return assessor.rules }

// GetHealth returns Counts.Health of a segment whose slots that are not lost name aliases.
func (assessor *Assessor) GetHealth(aliases []ids.NodeAlias) int {
	slotCounter := assessor.counters.Get().(*counter)
	defer assessor.counters.Put(slotCounter)
	return slotCounter.countAliases(aliases, nil).Health
}

// AssessHolders counts the slots of a segment and returns the work that it needs. It omits vetted and region
// moves, which depend on the generations of the slots.
func (assessor *Assessor) AssessHolders(holders *record.Holders, flags record.Flags) Assessment {
	slotCounter := assessor.counters.Get().(*counter)
	defer assessor.counters.Put(slotCounter)
	assessment := Assessment{Counts: slotCounter.countSlots(holders)}
	if assessor.graceCounters != nil && assessment.Counts.Health < assessor.getSettledHealth() {
		assessor.raiseGraceCounts(&assessment.Counts, holders)
	}
	assessment.Priority = assessor.getPriority(&assessment.Counts)
	if assessment.Priority == PriorityNone && assessment.Counts.Movable == 0 {
		isSettled := assessment.Counts.Health >= assessor.getSettledHealth()
		if isSettled && slotCounter.dependsOnRegion(&assessment.Counts, holders.GetAliases()) {
			// Each such repair raises the health, so the repairs of a segment end.
			repair := Assessment{Counts: assessment.Counts, Priority: PriorityBackground}
			assessor.assessWork(&repair, slotCounter, holders, flags)
			if repair.Action.IsQueued() {
				return repair
			}
		}
		writeCount := assessor.countVettedReplacements(holders, &assessment.Counts)
		if writeCount > 0 && IsRebuildable(assessment.Counts, flags) {
			assessment.Priority = PriorityBackground
			assessment.TargetCount = writeCount
			assessment.setWork(ActionRepair, assessor.getRank(PriorityBackground, &assessment.Counts), writeCount)
		} else if len(assessor.vettingTargets) > 0 {
			assessment.setVettingMove(assessor.findVettingSource(holders.GetAliases()))
		}
		return assessment
	}
	assessor.assessWork(&assessment, slotCounter, holders, flags)
	return assessment
}

// assessWork completes an assessment that has a Priority or movable slots. slotCounter has counted holders last.
func (assessor *Assessor) assessWork(
	assessment *Assessment, slotCounter *counter, holders *record.Holders, flags record.Flags,
) {
	if counts := &assessment.Counts; counts.Excess+counts.Kept > 0 && assessor.needsUnvettedTargets {
		counts.Retained, counts.RetainedOffline = assessor.countRetainedSlots(holders.GetAliases())
	}
	targets := &assessor.repairTargets
	if assessment.Priority == PriorityBackground {
		targets = &assessor.backgroundTargets
	}
	assessor.chooseWork(assessment, flags, targets.countTargets(slotCounter, holders.GetAliases()))
	if assessment.Priority == PriorityBackground && assessment.Counts.Movable > 0 && assessment.Action != ActionRepair {
		// Unlike the background repair, the move may use the repair reserve.
		*assessment = Assessment{Counts: assessment.Counts}
		assessor.chooseWork(assessment, flags, assessor.repairTargets.countTargets(slotCounter, holders.GetAliases()))
	}
}

// AssessRecord is AssessHolders for a stored record, with those moves.
func (assessor *Assessor) AssessRecord(stored record.View) Assessment {
	var holders record.Holders
	stored.ReadHolders(&holders)
	return assessor.AssessRecordWithHolders(stored, &holders)
}

// AssessRecordWithHolders is AssessRecord for a caller that has read the holders of stored.
func (assessor *Assessor) AssessRecordWithHolders(stored record.View, holders *record.Holders) Assessment {
	assessment := assessor.AssessHolders(holders, stored.GetFlags())
	if assessor.mayNeedVettedMoves(&assessment, holders) {
		slots := decodeSlots(stored)
		assessor.assessVettedMoves(&assessment, holders, &slots)
	}
	if targets, missingCount := assessor.countMissingRegionPieces(&assessment, holders); missingCount > 0 {
		slots := decodeSlots(stored)
		assessor.assessRegionMoves(&assessment, &slots, targets, missingCount)
	}
	return assessment
}

// AssessSlots is AssessRecord for decoded slots.
func (assessor *Assessor) AssessSlots(slots *record.Slots, flags record.Flags) Assessment {
	var holders record.Holders
	slots.ReadHolders(&holders)
	assessment := assessor.AssessHolders(&holders, flags)
	if assessor.mayNeedVettedMoves(&assessment, &holders) {
		assessor.assessVettedMoves(&assessment, &holders, slots)
	}
	if targets, missingCount := assessor.countMissingRegionPieces(&assessment, &holders); missingCount > 0 {
		assessor.assessRegionMoves(&assessment, slots, targets, missingCount)
	}
	return assessment
}

// CountSlots classifies the slots of a decoded record.
func (assessor *Assessor) CountSlots(segment *record.Segment) Counts {
	return assessor.AssessSlots(&segment.Slots, segment.Flags).Counts
}
