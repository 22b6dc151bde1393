package fleet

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
	state := facts.Summarize()
	if state != StateOffline && facts.MatchesState(StateOffline) {
		return string(state + "," + StateOffline)
	}
	return string(state)
}
