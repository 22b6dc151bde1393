package fleet

// State is the one-word summary of Facts that operators see.
type State string

// The states, from least to most restrictive.
const (
	StateOnline       State = "online"
	StateContained    State = "contained"
	StateOffline      State = "offline"
	StateExiting      State = "exiting"
	StateSuspended    State = "suspended"
	StateDisqualified State = "disqualified"
	StateExited       State = "exited"
)

// States lists every State, from least to most restrictive.
var States = []State{
	StateOnline, StateContained, StateOffline, StateExiting,
	StateSuspended, StateDisqualified, StateExited,
}

// Summarize returns the most restrictive state that facts imply.
func (facts Facts) Summarize() State {
	switch {
	case facts.HasAny(Exited):
		return StateExited
	case facts.HasAny(Disqualified):
		return StateDisqualified
	case facts.HasAny(Suspended):
		return StateSuspended
	case facts.HasAny(Exiting):
		return StateExiting
	case facts.HasAny(Offline):
		return StateOffline
	case facts.HasAny(Contained | Unserving):
		return StateContained
	default:
		return StateOnline
	}
}

// MatchesState reports whether a list of the nodes in state includes the node. An offline node
// that is exiting or suspended is in both lists.
func (facts Facts) MatchesState(state State) bool {
	if state == StateOffline {
		return facts.HasAny(Offline) && !facts.IsFinal()
	}
	return facts.Summarize() == state
}

// DescribeState returns every State that facts match, separated by a comma.
func (facts Facts) DescribeState() string {
	return facts.Summarize().DescribeWith(facts.HasAny(Offline))
}

// DescribeWith is Facts.DescribeState for a node in state that may also be offline.
func (state State) DescribeWith(isOffline bool) string {
	if isOffline && (state == StateExiting || state == StateSuspended) {
		return string(state + "," + StateOffline)
	}
	return string(state)
}
