package dashboard

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// stateUnknown is that of a node for which admin.Member.IsUnreported holds. It replaces fleet.StateOnline.
const stateUnknown fleet.State = "unknown"

// displayedStates are the columns of the region table, and the choices of the node filter.
var displayedStates = slices.Insert(slices.Clone(fleet.States), 1, stateUnknown)

// listStates returns summary, followed by the node's reachability unless summary implies it.
func listStates(summary fleet.State, isOffline, isUnreported bool) []fleet.State {
	switch {
	case isOffline && summary != fleet.StateOffline:
		return []fleet.State{summary, fleet.StateOffline}
	case isUnreported && summary == fleet.StateOnline:
		return []fleet.State{stateUnknown}
	case isUnreported:
		return []fleet.State{summary, stateUnknown}
	default:
		return []fleet.State{summary}
	}
}

func listMemberStates(member admin.Member) []fleet.State {
	return listStates(member.State, member.Facts.MatchesState(fleet.StateOffline), member.IsUnreported())
}
