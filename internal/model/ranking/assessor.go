package ranking

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// Assessor applies the Policy of one fleet view to segment records. It is immutable.
type Assessor struct {
	Policy
	view fleet.View
	// tallies is the contribution of a slot that is not lost, indexed by alias.
	tallies []Tally
}

// NewAssessor returns the Assessor of view. It visits every node.
func NewAssessor(view fleet.View) *Assessor {
	assessor := &Assessor{Policy: NewPolicy(view), view: view, tallies: make([]Tally, view.Nodes.GetAliasLimit())}
	for node := range view.Nodes.AllNodes() {
		assessor.tallies[node.Alias] = TallySlot(node.Facts, false)
	}
	return assessor
}

// GetView returns the view that NewAssessor received.
func (assessor *Assessor) GetView() fleet.View { return assessor.view }

// AssessSegment counts the slots of stored and returns the work that it needs.
func (assessor *Assessor) AssessSegment(stored record.View) (Counts, Action) {
	var sum Tally
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if slot := stored.GetSlot(number); int(slot.Alias) < len(assessor.tallies) {
			tally := assessor.tallies[slot.Alias]
			if slot.Lost {
				tally = tally.AsLost()
			}
			sum += tally
		}
	}
	counts := sum.Unpack()
	return counts, assessor.ChooseRecordAction(counts, stored.GetFlags())
}

// ChooseRecordAction is ChooseAction for a record with flags. The pieces of an
// inconsistently coded segment can be copied, but not rebuilt.
func (policy Policy) ChooseRecordAction(counts Counts, flags record.Flags) Action {
	action := policy.ChooseAction(counts)
	if !action.IsQueued() || flags&record.InconsistentCoding == 0 {
		return action
	}
	if counts.Copyable > 0 {
		return ActionMove
	}
	return ActionWait
}

// IsRebuildable reports whether a segment's pieces can be computed without reading lost slots.
func IsRebuildable(counts Counts, flags record.Flags) bool {
	return counts.Retrievable >= ids.RequiredPieces && flags&record.InconsistentCoding == 0
}
