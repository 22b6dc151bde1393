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
	view     fleet.View
	selector *placement.Selector
	goals    placement.Goals
	space    SpaceBudget
	classes  *nodeClasses
	// reachableHealths has the health that the targets of each placement.Purpose give a segment without holders. Each
	// holder takes the place of at most one of those targets.
	reachableHealths  [placement.ForExit + 1]int
	hasVettingTargets bool
	// failingRegions is the argument of WithFailingRegions.
	failingRegions []fleet.RegionID
	// counters holds values of type *counter.
	counters *sync.Pool
}

// NewAssessor returns the Assessor of view. It visits every node.
func NewAssessor(view fleet.View) *Assessor {
	selector := placement.NewSelector(view)
	goals := selector.GetGoals()
	classes := newNodeClasses(selector)
	space := MeasureSpace(view)
	assessor := &Assessor{
		Policy: newPolicy(view.Settings, space), view: view, selector: selector, goals: goals, space: space, classes: classes,
		hasVettingTargets: selector.HasVettingTargets(),
		counters:          &sync.Pool{New: func() any { return newCounter(classes, view.Nodes, goals) }},
	}
	for purpose := range placement.ForExit + 1 {
		assessor.reachableHealths[purpose] = selector.FindReachableHealth(purpose)
	}
	return assessor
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

// GetSelector returns the selector of the view.
func (assessor *Assessor) GetSelector() *placement.Selector { return assessor.selector }

// GetGoals returns the goals of the view.
func (assessor *Assessor) GetGoals() placement.Goals { return assessor.goals }

// GetHealth returns Counts.Health of a segment whose slots that are not lost name aliases.
func (assessor *Assessor) GetHealth(aliases []ids.NodeAlias) int {
	return assessor.countAliases(aliases, nil).Health
}

func (assessor *Assessor) countAliases(aliases, lostAliases []ids.NodeAlias) Counts {
	slotCounter := assessor.counters.Get().(*counter)
	defer assessor.counters.Put(slotCounter)
	return slotCounter.countAliases(aliases, lostAliases)
}

// AssessHolders counts the slots of a segment and returns the work that it needs. It omits the moves that depend on the
// generations of the slots. See placement.Scope.RepairedCount.
func (assessor *Assessor) AssessHolders(holders *record.Holders, flags record.Flags) Assessment {
	assessment, _ := assessor.assessSegment(&segmentInput{
		holders: holders, flags: flags, readSlots: func() (slots record.Slots) { return slots },
	})
	return assessment
}

// AssessRecord is AssessHolders for a stored record, with those moves.
func (assessor *Assessor) AssessRecord(stored record.View) Assessment {
	var holders record.Holders
	stored.ReadHolders(&holders)
	return assessor.AssessRecordWithHolders(stored, &holders)
}

// AssessRecordWithHolders is AssessRecord for a caller that has read the holders of stored.
func (assessor *Assessor) AssessRecordWithHolders(stored record.View, holders *record.Holders) Assessment {
	assessment, _ := assessor.assessSegment(&segmentInput{
		holders: holders, flags: stored.GetFlags(), readSlots: func() record.Slots { return decodeSlots(stored) },
	})
	return assessment
}

// AssessSlots is AssessRecord for decoded slots.
func (assessor *Assessor) AssessSlots(slots *record.Slots, flags record.Flags) Assessment {
	assessment, _ := assessor.assessSlots(slots, flags, false)
	return assessment
}

func (assessor *Assessor) assessSlots(
	slots *record.Slots, flags record.Flags, needsSources bool,
) (_ Assessment, sources []ids.NodeAlias) {
	var holders record.Holders
	slots.ReadHolders(&holders)
	return assessor.assessSegment(&segmentInput{&holders, flags, func() record.Slots { return *slots }, needsSources})
}

// CountSlots classifies the slots of a decoded record.
func (assessor *Assessor) CountSlots(segment *record.Segment) Counts {
	var holders record.Holders
	segment.Slots.ReadHolders(&holders)
	return assessor.countAliases(holders.GetAliases(), holders.GetLostAliases())
}
