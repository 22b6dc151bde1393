package faults

import (
	"slices"

	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// cheats is parallel to schedule.Schedule.Cheaters.
var cheats = [schedule.CheaterCount]host.Cheat{host.CheatDrop, host.CheatStall, host.CheatCorrupt, host.CheatRetriesOnly}

// isCaught reports whether facts show the consequence that the cheater name deserves.
func (r *run) isCaught(name string, facts fleet.Facts) bool {
	if cheats[slices.Index(r.schedule.Cheaters, name)] == host.CheatRetriesOnly {
		return facts.HasAny(fleet.Unserving)
	}
	return facts.HasAny(verdictFacts)
}
