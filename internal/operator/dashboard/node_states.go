package dashboard

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// displayedStates are the columns of the region table, and the choices of the node filter.
var displayedStates = slices.Insert(slices.Clone(fleet.States), 1, admin.StateUnknown)

// listStates returns summary, followed by the node's reachability unless summary implies it.
func listStates(summary fleet.State, isOffline, isUnreported bool) []fleet.State {
	switch {
	case isOffline && summary != fleet.StateOffline:
		return []fleet.State{summary, fleet.StateOffline}
	case isUnreported && summary == fleet.StateOnline:
		return []fleet.State{admin.StateUnknown}
	case isUnreported:
		return []fleet.State{summary, admin.StateUnknown}
	default:
		return []fleet.State{summary}
	}
}

func listMemberStates(member admin.Member) []fleet.State {
	return listStates(member.State, member.Facts.MatchesState(fleet.StateOffline), member.IsUnreported())
}
