package faults

import (
	"context"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// CheckHonestService requires that an honest node is never unserving, which costs it pay and pieces.
// CheckHonestNode cannot detect that, because the fact is cleared before the run ends.
const CheckHonestService Check = "honest_service"

// maxExemptOutages is the number of a node's own outages that must not make it unserving.
const maxExemptOutages = 1

// observeService reports its cases when ctx ends.
func (r *run) observeService(ctx context.Context) {
	observedFacts := map[ids.NodeAlias]fleet.Facts{}
	for poll.SleepFor(ctx, observationInterval) == nil {
		view, _ := r.Fleet.GetView()
		for node := range view.Nodes.AllNodes() {
			if newFacts := node.Facts &^ observedFacts[node.Alias]; newFacts.HasAny(fleet.Unserving) {
				r.Logf("%s is unserving", r.nodes[node.Alias].Name)
			}
			observedFacts[node.Alias] |= node.Facts
		}
	}
	r.checkHonestService(observedFacts)
}

func (r *run) checkHonestService(observedFacts map[ids.NodeAlias]fleet.Facts) {
	outageCounts := r.schedule.CountNodeOutages()
	for alias, facts := range observedFacts {
		name := r.nodes[alias].Name
		if r.isDamaged[alias] || outageCounts[name] > maxExemptOutages {
			continue
		}
		r.report.expect(CheckHonestService, !facts.HasAny(fleet.Unserving),
			"the honest %s became unserving with %d outages in the schedule", name, outageCounts[name])
	}
}
