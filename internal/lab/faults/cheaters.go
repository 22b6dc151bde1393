package faults

import (
	"slices"

	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// serviceCheats fail no audit, so only the service score detects them.
var serviceCheats = []host.Cheat{host.CheatAuditOnly, host.CheatRetriesOnly}

// listCheats is parallel to schedule.Schedule.Cheaters. The lowest bit of the seed already selects
// the number of coordinators.
func (r *run) listCheats() [schedule.CheaterCount]host.Cheat {
	serviceCheat := serviceCheats[r.options.Seed/2%uint64(len(serviceCheats))]
	return [...]host.Cheat{host.CheatDrop, host.CheatStall, host.CheatCorrupt, serviceCheat}
}

// isCaught reports whether facts show the consequence that the cheater name deserves.
func (r *run) isCaught(name string, facts fleet.Facts) bool {
	if slices.Contains(serviceCheats, r.listCheats()[slices.Index(r.schedule.Cheaters, name)]) {
		return facts.HasAny(fleet.Unserving)
	}
	return facts.HasAny(verdictFacts)
}
