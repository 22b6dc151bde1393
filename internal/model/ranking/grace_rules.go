package ranking

import (
	"sync"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
)

// newGraceCounters returns a pool of *counter for the owner cap that applies once the nodes within
// repair.background_grace have returned. It returns nil unless their outage has lowered that cap. The region cap stays
// that of rules, because the two-region guarantee depends on it.
func newGraceCounters(view fleet.View, rules placement.Rules) *sync.Pool {
	var returnedNodes []fleet.Node
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsWithinBackgroundGrace() {
			returned := *node
			returned.Facts &^= fleet.OfflineBeyondEveryGrace
			returnedNodes = append(returnedNodes, returned)
		}
	}
	if len(returnedNodes) == 0 {
		return nil
	}
	returnedView := view
	returnedView.Nodes = view.Nodes.WithChanges(view.Nodes.GetEpoch(), returnedNodes)
	returnedRules := rules
	returnedRules.OwnerCap = placement.NewRules(returnedView).OwnerCap
	if returnedRules.OwnerCap <= rules.OwnerCap {
		return nil
	}
	classes := newNodeClasses(view.Nodes, returnedRules)
	return &sync.Pool{New: func() any { return newCounter(classes, view.Nodes, returnedRules) }}
}

// raiseGraceCounts counts the offline slots under that owner cap. Excess slots still add nothing, and the urgency is
// unchanged, so it postpones a repair only for offline holders within their grace.
func (assessor *Assessor) raiseGraceCounts(counts *Counts, holders *record.Holders) {
	graceCounter := assessor.graceCounters.Get().(*counter)
	defer assessor.graceCounters.Put(graceCounter)
	returned := graceCounter.countSlots(holders)
	counts.WithinGrace = max(counts.WithinGrace, returned.WithinGrace)
	counts.WithinBackgroundGrace = max(counts.WithinBackgroundGrace, returned.WithinBackgroundGrace)
}
