package audit

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

// Urgent repair is not paced, so a challenge that it may have delayed contains no node. A customer can cause urgent
// repair by committing few pieces, so both limits are below the default of containment.overdue.
const (
	// urgentTimeoutCount times audit.timeout applies to a node that urgent repair reads.
	urgentTimeoutCount = 20
	// sharedLineTimeoutCount times audit.timeout applies to every other node. It may share a line with such a node, or its
	// own reads may not have ended yet.
	sharedLineTimeoutCount = 4
)

// roundConditions is what all attempts of one report have in common.
type roundConditions struct {
	breaker        schedule.BreakerState
	reachedAliases map[ids.NodeAlias]bool
	sendingAliases map[ids.NodeAlias]bool
	// urgentExemptions has the age up to which urgent repair explains the timeouts of a challenge.
	urgentExemptions   map[ids.NodeAlias]time.Duration
	unreachableRegions []fleet.RegionID
}

// findCause returns the first cause that applies to attempt.
func (conditions *roundConditions) findCause(attempt *reportedAttempt) timeoutCause {
	otherReachedCount := len(conditions.reachedAliases)
	if conditions.reachedAliases[attempt.node.Alias] {
		otherReachedCount--
	}
	switch {
	case !conditions.breaker.AllowsDeadlines():
		return causeCluster
	case otherReachedCount == 0:
		return causeWorker
	case !attempt.NodeOnline:
		return causeOffline
	case attempt.confirmation == unconfirmed:
		return causeRoute
	case attempt.kind == kindIssued && conditions.sendingAliases[attempt.node.Alias]:
		return causeLoad
	case attempt.isOpenForLessThan(conditions.urgentExemptions[attempt.node.Alias]):
		return causeLoad
	case slices.Contains(conditions.unreachableRegions, attempt.node.Region):
		return causeRegion
	default:
		return causeNode
	}
}

// isOpenForLessThan is false for a challenge that already contains its node, or that decides a verdict.
func (attempt *reportedAttempt) isOpenForLessThan(maxAge time.Duration) bool {
	if attempt.kind == kindIssued {
		return maxAge > 0
	}
	pending := attempt.nodeReputation.FindPending(attempt.challenge.ID)
	return pending != nil && !pending.Attributed && max(attempt.Time.Sub(pending.OpenedAt), 0) < maxAge
}

// getUrgentExemption requires current.mutex.
func (current *term) getUrgentExemption(policy *reputation.Policy, attempt *reportedAttempt) time.Duration {
	switch {
	case current.scores.HasUrgentLoad(attempt.node, attempt.Time):
		return urgentTimeoutCount * policy.Timeout
	case current.scores.HasAnyUrgentLoad(attempt.Time):
		return sharedLineTimeoutCount * policy.Timeout
	default:
		return 0
	}
}

// attributeAttempts sets the Outcome and Attributable of each attempt of worker, queues
// the attempts of the coordinators, and returns whether the circuit breaker is open.
func (service *Service) attributeAttempts(
	current *term, policy *reputation.Policy, worker string, attempts []reportedAttempt,
) (isBreakerOpen bool) {
	view, _ := service.config.Control.GetView()
	servicePolicy := servicescore.NewPolicy(view.Settings)
	conditions := roundConditions{
		reachedAliases:     map[ids.NodeAlias]bool{},
		sendingAliases:     map[ids.NodeAlias]bool{},
		urgentExemptions:   map[ids.NodeAlias]time.Duration{},
		unreachableRegions: schedule.ListUnreachableRegions(view.Nodes),
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for index := range attempts {
		attempt := &attempts[index]
		current.observeAttempt(worker, attempt)
		current.scoreAttempt(servicePolicy, worker, attempt)
		if attempt.Outcome == reputation.OutcomePassed {
			conditions.reachedAliases[attempt.node.Alias] = true
		} else if current.scores.IsSending(attempt.node, attempt.Time) {
			conditions.sendingAliases[attempt.node.Alias] = true
		}
		if attempt.Outcome == reputation.OutcomeUnanswered {
			conditions.urgentExemptions[attempt.node.Alias] = current.getUrgentExemption(policy, attempt)
		}
	}
	conditions.breaker = service.getBreakerState(current, policy)

	fallbacks := map[ids.NodeAlias][]fallbackAttempt{}
	for index := range attempts {
		attempt := &attempts[index]
		key := attempt.getFallbackKey()
		known := attempt.collectEvidence(policy, conditions.findCause(attempt), current.fallbackResults[key])
		result := decideAttempt(known)
		attempt.Outcome, attempt.Attributable = applyDecision(result, known)
		// The pay of an unserving node is deferred unless it is overdue, which a proof to a coordinator therefore ends.
		attempt.LacksOnlyWorkersRoute = known.isOverdue && !known.isEarly && result == decisionExempt &&
			known.fallback.answer == reputation.OutcomePassed && attempt.node.Facts.HasAny(fleet.Unserving)
		if result == decisionNeedsRouteCheck || result == decisionNeedsConfirmation {
			fallback := fallbackAttempt{key, attempt.challenge, result == decisionNeedsConfirmation}
			fallbacks[key.alias] = append(fallbacks[key.alias], fallback)
		}
	}
	for _, nodeAttempts := range fallbacks {
		current.queueFallback(nodeAttempts)
	}
	return conditions.breaker.Open
}

// observeAttempt feeds the worker set and the circuit breaker, and completes attempt from
// the term's state. It requires current.mutex.
func (current *term) observeAttempt(worker string, attempt *reportedAttempt) {
	alias := attempt.node.Alias
	isTimeout := attempt.Outcome == reputation.OutcomeUnanswered
	if isTimeout && attempt.NodeOnline {
		attempt.confirmation = current.workers.recordTimeout(worker, attempt.node, attempt.challenge.ID, attempt.Time)
	}
	if attempt.confirmation == unconfirmed {
		return
	}
	hadTimeout := len(attempt.nodeReputation.Pending) > 0
	// The breaker has not seen the unconfirmed timeout that made this challenge pending.
	if attempt.kind == kindPending && attempt.confirmation == newlyConfirmed {
		hadTimeout = len(attempt.nodeReputation.Pending) > 1 || attempt.node.Facts.HasAny(fleet.Contained)
	}
	wasSuspect := hadTimeout || !attempt.kind.isScored() || attempt.challenge.Directed ||
		attempt.nodeReputation.Score > 0 || attempt.nodeReputation.IsSuspended()
	// Repair reports many nodes of a lost region at once, and their probes time out together.
	isExpectedTimeout := isTimeout && (!attempt.NodeOnline || current.planner.WasReported(alias, attempt.Time))
	current.breaker.RecordOutcome(alias, attempt.Outcome, wasSuspect || isExpectedTimeout, attempt.Time)
}

// isEvidenceOfService holds for the first attempt at a random challenge, unless it is a failure,
// which counts in the audit score instead. It also holds for the retries of a node that has too
// many pending challenges to get a new one.
func (attempt *reportedAttempt) isEvidenceOfService() bool {
	if attempt.kind == kindPending {
		return len(attempt.nodeReputation.Pending) >= reputation.MaxOpenChallenges
	}
	return attempt.kind == kindIssued && !attempt.challenge.Directed && !attempt.Outcome.IsFailure()
}

// scoreAttempt requires current.mutex.
func (current *term) scoreAttempt(policy *servicescore.Policy, worker string, attempt *reportedAttempt) {
	if !attempt.NodeOnline || !attempt.isEvidenceOfService() {
		return
	}
	isServed := attempt.Outcome == reputation.OutcomePassed && !attempt.isLate
	shareBytes := min(attempt.challenge.ShareSize, attempt.challenge.PieceSize)
	reads := servicescore.NewSingleRead(uint64(shareBytes), isServed)
	if attempt.Outcome.IsFailure() {
		reads = reads.MarkRefused()
	}
	current.scores.RecordShare(policy, newWorkerReporter(worker), attempt.node, reads, attempt.Time)
}

func (attempt *reportedAttempt) collectEvidence(
	policy *reputation.Policy, cause timeoutCause, fallback fallbackResult,
) evidence {
	timeout := reputation.Attempt{Outcome: reputation.OutcomeUnanswered, NodeOnline: true, Attributable: true}
	pending := attempt.nodeReputation.FindPending(attempt.challenge.ID)
	needsEarlyCheck := pending != nil && attempt.node.Facts.HasAny(fleet.Unserving) && pending.Age >= policy.Overdue/2
	return evidence{
		kind:      attempt.kind,
		answer:    attempt.Outcome,
		cause:     cause,
		isOverdue: pending != nil && pending.Overdue || needsEarlyCheck,
		isEarly:   needsEarlyCheck && !pending.Overdue,
		expiry:    attempt.nodeReputation.ClassifyRetry(policy, attempt.challenge.ID, timeout),
		fallback:  fallback,
	}
}
