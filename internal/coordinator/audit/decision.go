package audit

import "github.com/nimbara/nimbara/internal/model/reputation"

// challengeKind says which state a reported challenge is in.
type challengeKind int

const (
	kindIssued challengeKind = iota
	kindPending
	// kindRecheck and kindSampled are the failures and the random challenges of
	// reputation.Record.ListVerdictChallenges.
	kindRecheck
	kindSampled
	// kindWithdrawable is one of reputation.Record.ListWithdrawableFailures.
	kindWithdrawable
)

// isScored reports whether a failure of the challenge is recorded as one, and marks its slot lost.
func (kind challengeKind) isScored() bool { return kind == kindIssued || kind == kindPending }

func (kind challengeKind) decidesVerdict() bool { return kind == kindRecheck || kind == kindSampled }

// hasFailed reports whether the challenge is already recorded as a failure.
func (kind challengeKind) hasFailed() bool { return kind == kindRecheck || kind == kindWithdrawable }

// timeoutCause is the most likely reason why a worker would receive no answer from a node.
type timeoutCause int

const (
	// causeNode is left when no other cause applies.
	causeNode timeoutCause = iota
	// causeCluster means that the circuit breaker is open, or has too few results.
	causeCluster
	// causeWorker means that the worker reached no other node in the round.
	causeWorker
	// causeOffline means that the node sends no heartbeats.
	causeOffline
	// causeRoute means that another worker has yet to attempt the challenge.
	causeRoute
	// causeLoad means that the node's link carries the cluster's other reads. Only those of urgent repair, which
	// are not paced, explain more than the first attempt.
	causeLoad
	// causeRegion means that most online nodes of the node's region are contained.
	causeRegion
)

// evidence is everything that the decision about one attempt depends on.
type evidence struct {
	kind challengeKind
	// answer is the outcome that the worker reported.
	answer reputation.Outcome
	cause  timeoutCause
	// isOverdue is reputation.PendingChallenge.Overdue. For a node with fleet.Unserving it holds from
	// half of that age, so that a proof to a coordinator stops the clocks before it is overdue.
	isOverdue bool
	// isEarly is set while isOverdue holds only for that reason.
	isEarly bool
	// expiry is the failure with which an expired pending challenge ends, and otherwise
	// reputation.OutcomeUnanswered.
	expiry   reputation.Outcome
	fallback fallbackResult
}

// decision is what one attempt means for its challenge.
type decision int

const (
	// decisionAnswered records the node's answer to the worker.
	decisionAnswered decision = iota + 1
	// decisionExempt keeps the challenge open, contains no node and advances no clock.
	decisionExempt
	// decisionTimedOut keeps the challenge open, contains the node and advances the clocks.
	decisionTimedOut
	// decisionNeedsRouteCheck is decisionTimedOut, and has the coordinators make one
	// attempt, which shows the operator a broken route before anything fails.
	decisionNeedsRouteCheck
	// decisionNeedsConfirmation is decisionTimedOut, and has the coordinators make an
	// attempt that counts toward fallbackAttemptLimit.
	decisionNeedsConfirmation
	// decisionAnsweredToCoordinator records the node's answer to a coordinator.
	decisionAnsweredToCoordinator
	// decisionExpired fails a pending challenge, or counts an unanswered challenge of a verdict.
	decisionExpired
)

// decideAttempt has no side effects. applyDecision executes its result.
func decideAttempt(known evidence) decision {
	if known.answer != reputation.OutcomeUnanswered {
		return decisionAnswered
	}
	switch known.cause {
	case causeCluster, causeWorker, causeRoute, causeLoad:
		return decisionExempt
	case causeOffline:
		return decisionTimedOut
	case causeNode, causeRegion:
	}
	isExpired := known.expiry.IsFailure() || known.kind.decidesVerdict()
	// While most of a region is unreachable, a timeout fails nothing. The age of a pending
	// challenge still counts toward containment.overdue.
	canFail := isExpired && known.cause != causeRegion
	switch {
	case !isExpired && !known.isOverdue:
		return decisionTimedOut
	case known.fallback.answer == reputation.OutcomePassed && known.kind == kindPending:
		// The challenge stays open, so a node that refuses only the workers stays contained.
		return decisionExempt
	case known.fallback.answer != reputation.OutcomeVoid:
		return decisionAnsweredToCoordinator
	case canFail && known.fallback.timeoutCount >= fallbackAttemptLimit:
		return decisionExpired
	case known.fallback.isRunning:
		return decisionTimedOut
	case canFail:
		return decisionNeedsConfirmation
	case !known.fallback.hasAttempted:
		return decisionNeedsRouteCheck
	default:
		return decisionTimedOut
	}
}

// applyDecision returns the Outcome and the Attributable flag of the reputation.Attempt to record.
func applyDecision(result decision, known evidence) (outcome reputation.Outcome, isAttributable bool) {
	switch result {
	case decisionAnswered:
		// A failure counts toward a verdict only if the worker's results are plausible.
		return known.answer, known.cause != causeCluster && known.cause != causeWorker
	case decisionTimedOut, decisionNeedsRouteCheck, decisionNeedsConfirmation:
		// Only a timeout that the coordinators have confirmed advances the clock of a verdict.
		// An overdue node loses its deferred pay, so that clock waits for the route check, also at a new leader.
		awaitsRouteCheck := known.isEarly && !known.fallback.hasAttempted && known.cause != causeOffline
		return reputation.OutcomeUnanswered, !known.kind.decidesVerdict() && !awaitsRouteCheck
	case decisionAnsweredToCoordinator:
		return known.fallback.answer, true
	case decisionExpired:
		return known.expiry, true
	default:
		return reputation.OutcomeUnanswered, false
	}
}
