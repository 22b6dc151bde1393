package readiness

const (
	// failuresToLeave consecutive failed self-tests make a problem, so that one timeout does not.
	failuresToLeave = 2
	// passesToReturn consecutive passes end it, so that an intermittent fault does not oscillate.
	passesToReturn = 5
)

// testHistory turns the results of single self-tests into a stable state.
type testHistory struct {
	// problem is nil while the gateway counts as able to serve.
	problem   error
	hasPassed bool
	// contraryCount is the number of consecutive results that contradict problem.
	contraryCount int
}

func (history *testHistory) recordResult(err error) {
	requiredCount := failuresToLeave
	if err == nil {
		requiredCount = passesToReturn
	}
	history.contraryCount++
	isUnchanged := (err == nil) == (history.problem == nil)
	if isUnchanged || !history.hasPassed || history.contraryCount >= requiredCount {
		history.problem = err
		history.contraryCount = 0
	}
	history.hasPassed = history.hasPassed || err == nil
}

// peerState is what a gateway with a problem knows about the other gateways.
type peerState int

const (
	peersUnknown     peerState = iota + 1 // It has never reached the control leader.
	peerServes                            // At least one can serve.
	noPeerServes                          // There is none, or those that answer have a problem too.
	peersUnreachable                      // Neither the control leader nor any of them answers.
)

// isFaultShared reports whether a gateway with a problem stays ready, because the load
// balancer has no better one.
func isFaultShared(state peerState, reachesNodes bool) bool {
	switch state {
	case noPeerServes:
		return true
	case peersUnreachable:
		return reachesNodes // A gateway that reaches nothing at all is itself cut off.
	case peersUnknown, peerServes:
	}
	return false
}
