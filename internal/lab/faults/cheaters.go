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

// recordCheater notes whether the cheater name has pieces while it is unserving. Without any it
// recovers after its penalty, since no read can test it.
func (r *run) recordCheater(name string, facts fleet.Facts, pieceCount uint64) {
	if facts.HasAny(fleet.Unserving) {
		r.wasEmptyWhileUnserving[name] = pieceCount == 0
	}
}

// isCaught reports whether facts show the consequence that the cheater name deserves.
func (r *run) isCaught(name string, facts fleet.Facts) bool {
	// Only a scenario wipes a cheater's disk. That node fails audits, whatever its cheat.
	if facts.HasAny(verdictFacts) && slices.Contains(r.schedule.ListTargets(schedule.KindWipe), name) {
		return true
	}
	if slices.Contains(serviceCheats, r.listCheats()[slices.Index(r.schedule.Cheaters, name)]) {
		return facts.HasAny(fleet.Unserving) || r.wasEmptyWhileUnserving[name]
	}
	return facts.HasAny(verdictFacts)
}
