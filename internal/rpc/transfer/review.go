package transfer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// A session reviews its calls at an interval that grows with their number and with its age.
	minReviewInterval     = 10 * time.Millisecond
	maxReviewInterval     = 200 * time.Millisecond
	reviewIntervalPerCall = 50 * time.Microsecond
	// No customer waits for a background session, and the repair of a large segment has hundreds of queued calls.
	minBackgroundReviewInterval = 100 * time.Millisecond
	// With many pending calls in the process, it rises to reviewIntervalPerCall for each of them and core, which bounds
	// the CPU time of all reviews. Half of the session's age and maxOverloadedReviewInterval bound their delay.
	maxOverloadedReviewInterval = time.Second

	// Once most calls of a session are answered, a call may be duplicated at hedgeLatencyFactor times their
	// mean latency. Until then this process or the whole fleet may be slow, so the other two values apply.
	hedgeLatencyFactor  = 2
	minorityHedgeFactor = 8
	unansweredHedgeAge  = 5 * time.Second
	// minHedgeSpeedup is the factor by which a duplicate must be predicted to end sooner.
	minHedgeSpeedup = 2
	// The substitutes of a call with minSharedCallRequests are about as many calls, which a busy fleet can least afford.
	// Background sessions therefore wait minSharedCallDelay for it.
	minSharedCallRequests = 4
	minSharedCallDelay    = time.Second
	// A background session of minWideSessionCalls takes seconds in any case, and a ranking of its holders visits most of the
	// fleet. It waits as long for any call, and at least stallLatencyFactor times its mean latency. Few of its reads can end
	// while many calls are unsent, so it also waits for those.
	minWideSessionCalls = 4096
	// An unsent call moves to a holder that is predicted to end a fifth and minMoveGain sooner.
	minMoveGain = 10 * time.Millisecond

	// A node is stalled after an idle time of stallLatencyFactor times the mean latency, and at least
	// minStallTimeout, which is above the fsync of a busy disk. Without a comparison it takes
	// uncomparedStallTimeout, which is above the time after which a loaded node answers "busy".
	stallLatencyFactor     = 4
	minStallTimeout        = 250 * time.Millisecond
	uncomparedStallTimeout = 1500 * time.Millisecond
	maxUnobservedTime      = 40 * time.Second

	// A read that makes progress trickles after trickleLatencyFactor times the mean latency, and at least
	// minTrickleAge. A small one has no bytes on the link by then, so minSmallTrickleAge applies.
	trickleLatencyFactor = 8
	minTrickleAge        = time.Second
	minSmallTrickleAge   = 50 * time.Millisecond
	// outliersPerServedCall lets a read with all but one of its ranges replace every other holder.
	outliersPerServedCall = 2

	// A write that makes progress straggles only if it needs minStragglerRemainder more than
	// stragglerLatencyFactor times the mean latency. Slow nodes would otherwise lose their share of the pieces.
	stragglerLatencyFactor = 4
	minStragglerRemainder  = 4 * time.Second

	// The pool's timeouts measure the idle time of a connection. maxCallAge, plus the call's size at
	// minBytesPerSecond, ends a call that its node ignores while it answers others.
	maxCallAge        = time.Minute
	minBytesPerSecond = 2 << 10
)

// unobservedSizes are the bytes that can cross a link without any sign of progress: one TLS record of a
// response, and the contents of the path's buffers for a put.
var unobservedSizes = [directionCount]int{directionRead: 16 << 10, directionWrite: 512 << 10}

// getUnobservedTime returns twice the time for which call may progress without any sign of it.
func (call *call) getUnobservedTime(forecast callForecast) time.Duration {
	rate := min(forecast.bytesPerSecond, call.getOwnLink().GetShare())
	return min(2*getTransferTime(min(call.size, unobservedSizes[call.direction]), rate), maxUnobservedTime)
}

// getRetransmissionTime returns the time for which TCP may back off while small calls congest the process's link.
func (call *call) getRetransmissionTime() time.Duration {
	return min(stallLatencyFactor*call.getWindow().GetCongestedDuration(), maxUnobservedTime)
}

// latencySummary describes the calls of one session in one direction.
type latencySummary struct {
	pendingCount int
	servedCount  int
	latencySum   time.Duration
	nodeDelaySum time.Duration
	// outlierCount counts the calls that tryReplaceOutlier has approved.
	outlierCount int
}

func (summary *latencySummary) addCall(ended *call) {
	summary.pendingCount--
	if ended.outcome == OutcomeOK {
		summary.servedCount++
		summary.latencySum += ended.getAge(ended.endedAt)
		summary.nodeDelaySum += ended.nodeDelay
	}
}

// getMeanLatency reports whether enough calls have been served for a comparison.
func (summary *latencySummary) getMeanLatency() (mean time.Duration, isComparable bool) {
	if summary.servedCount == 0 {
		return 0, false
	}
	return summary.latencySum / time.Duration(summary.servedCount), summary.servedCount >= summary.pendingCount
}

// getFirstReviewDelay spares most sessions of small calls any review, also in a process whose latencies are high.
func (plan *plan) getFirstReviewDelay() time.Duration {
	first := plan.calls[0].call
	if selectLane(first.size) == laneBulk {
		return minReviewInterval
	}
	return min(max(first.link.typical.getLatency()*3/2, minReviewInterval), maxReviewInterval)
}

// reviewCalls acts on the calls that have fallen behind, and returns the time until the next review.
func (session *Session) reviewCalls() time.Duration {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if len(session.completions) > 0 {
		// This goroutine is late, not a node.
		return time.Millisecond
	}
	session.abortObsoleteCalls()
	plan := session.newPlan(directionRead)
	age := plan.now.Sub(session.createdAt)
	// The oldest call gets the best substitute.
	for _, tag := range slices.Sorted(maps.Keys(session.calls)) {
		switch call := session.calls[tag]; {
		case call.isObserved:
			session.reviewObservedCall(call, plan.now)
		case !session.isClosed && !call.isInAdmit.Load():
			session.reviewCall(call, plan)
		}
	}
	session.submitPlan(plan)
	interval := minReviewInterval + time.Duration(len(session.calls))*reviewIntervalPerCall + age/16
	if session.getPriority() == piecerpc.Background {
		interval = max(interval, minBackgroundReviewInterval)
	}
	return max(min(interval, maxReviewInterval), min(session.scheduler.getMinReviewInterval(), age/2))
}

func (scheduler *Scheduler) getMinReviewInterval() time.Duration {
	interval := time.Duration(scheduler.pendingCallCount.Load()) * reviewIntervalPerCall
	return min(interval/time.Duration(scheduler.coreCount), maxOverloadedReviewInterval)
}

func (session *Session) reviewCall(call *call, plan *plan) {
	if call.getAbortCause() != nil || session.abortIfExpired(call, plan.now) {
		return
	}
	if call.getAge(plan.now) >= maxBatchWindowAge {
		call.leaveBatchWindow()
	}
	forecast := call.link.getCallForecast(call, plan.now)
	call.reviewDownlink(forecast, plan.now)
	session.detectOverdue(call, forecast, plan.now)
	session.detectStall(call, forecast, plan.now)
	switch {
	case call.isReplaced:
		call.yieldConnection()
	case call.isCheaperToAwait(forecast.remaining, plan.now):
	case call.direction == directionRead:
		session.dialSpareHolder(call, plan)
		session.replaceSlowRead(call, forecast, plan)
	default:
		session.reportSlowWrite(call, forecast.remaining, plan.now)
	}
}

// isCheaperToAwait reports whether call is a shared one of a background session, or any of a wide one, and has been
// delayed only briefly. The session's mutex is held.
func (call *call) isCheaperToAwait(remaining time.Duration, now time.Time) bool {
	session := call.session
	if session.getPriority() != piecerpc.Background {
		return false
	}
	if call.direction == directionRead && session.lastTag >= minWideSessionCalls {
		meanLatency, _ := session.latencies[directionRead].getMeanLatency()
		isRecent := max(call.getNodeTime(now), remaining/2) < max(minSharedCallDelay, stallLatencyFactor*meanLatency)
		return isRecent || session.admitWaiterCount.Load() >= minWideSessionCalls/4
	}
	return len(call.requests) >= minSharedCallRequests && max(call.getNodeTime(now), remaining) < minSharedCallDelay
}

func (session *Session) abortIfExpired(call *call, now time.Time) bool {
	age := call.getNodeTime(now)
	timeout := cmp.Or(session.config.CallTimeout, maxCallAge+getTransferTime(call.size, minBytesPerSecond))
	if age < timeout {
		return false
	}
	call.abort(fmt.Errorf("call to node at %s is unanswered after %s: %w",
		call.node.Address, age.Round(time.Millisecond), piecerpc.ErrTimeout))
	return true
}

func (session *Session) detectStall(call *call, forecast callForecast, now time.Time) {
	idleTime := call.getAge(now)
	if idleTime > minStallTimeout {
		progressAt := session.scheduler.config.Pool.GetConnectionStatus(call.node.ID).ProgressAt
		idleTime = min(idleTime, now.Sub(progressAt))
	}
	if idleTimeout := session.config.IdleTimeout; idleTimeout != 0 && idleTime > idleTimeout {
		call.abort(fmt.Errorf("node at %s was silent for %s: %w", call.node.Address, idleTimeout, piecerpc.ErrTimeout))
	}
	meanLatency, isComparable := session.latencies[call.direction].getMeanLatency()
	threshold := uncomparedStallTimeout
	if isComparable {
		threshold = minStallTimeout
	}
	threshold = max(threshold, stallLatencyFactor*meanLatency) + 3*forecast.roundTrip
	if idleTime > threshold {
		threshold += max(call.getUnobservedTime(forecast), call.getRetransmissionTime())
	}
	if call.isThrottled() {
		threshold = call.adjustStallThreshold(threshold, forecast)
	}
	call.isStalled.Store(idleTime > threshold)
	if idleTime > threshold {
		// A silent node uses none of the link, and must not delay the calls to others.
		call.takeLease().Release()
		call.releaseThrottle()
	}
}

// isOldEnoughToDuplicate compares the time since the creation of call with the session's other calls.
func (session *Session) isOldEnoughToDuplicate(call *call, now time.Time) bool {
	meanLatency, isComparable := session.latencies[call.direction].getMeanLatency()
	age := now.Sub(call.createdAt) - time.Duration(call.admitDuration.Load())
	switch {
	case isComparable:
		return age >= hedgeLatencyFactor*meanLatency
	case meanLatency > 0:
		return age >= max(minorityHedgeFactor*meanLatency, minStallTimeout)
	default:
		return age >= unansweredHedgeAge
	}
}

// delaysCustomer reports whether a read is duplicated without a predicted gain. The session's mutex is held.
func (call *call) delaysCustomer() bool { return call.isOverdue && call.session.config.IsCustomer }

// replaceSlowRead asks other holders for the ranges of call if that is worthwhile. A call that has been sent
// continues, and the first answer is used.
func (session *Session) replaceSlowRead(call *call, forecast callForecast, plan *plan) {
	remaining := forecast.remaining
	phase, _ := call.getPhase()
	if !call.isStalled.Load() && !call.delaysCustomer() {
		if remaining < minMoveGain || (phase != phaseWaiting && !session.isOldEnoughToDuplicate(call, plan.now)) {
			return
		}
		if plan.keepsPlannedHolder(call, forecast) {
			return
		}
	}
	plan.lane = call.lane
	isApproved := false
	isReplaced := true
	for index := range call.requests {
		request := &call.requests[index]
		if request.isSuperseded || request.isObsolete() {
			continue
		}
		candidates := plan.rankHolders(make([]candidate, 0, ids.TotalPieces), request.read)
		if len(candidates) == 0 {
			isReplaced = false
			continue
		}
		if !call.isThrottled() {
			promoteFasterSuspect(candidates)
		}
		// The first request decides for the whole call, which bounds the cost of a review.
		if !isApproved && !session.approveSubstitute(call, remaining, candidates[0], plan.now) {
			return
		}
		isApproved = true
		request.isSuperseded = true
		request.read.expectedCount--
		plan.requestRange(request.read, plan.selectSubstitute(call, request.read, candidates).getHolderIndex())
	}
	call.isReplaced = isReplaced
	if isReplaced && phase != phaseSent {
		call.abort(context.Canceled)
	}
}

// promoteFasterSuspect moves the best candidate of tierFailing to the front of the ranked candidates, if the first
// needs far longer even than finding it silent takes. One late answer would otherwise leave a read to trickling holders.
func promoteFasterSuspect(candidates []candidate) {
	index := slices.IndexFunc(candidates, func(other candidate) bool { return other.getTier() == tierFailing })
	if index > 0 && minHedgeSpeedup*(candidates[index].getCompletion()+uncomparedStallTimeout) < candidates[0].getCompletion() {
		candidates[0], candidates[index] = candidates[index], candidates[0]
	}
}

// approveSubstitute charges the budget of bytes for a substitute that adds to the bytes on the links. That of
// an unsent, a stalled or a trickling call does not.
func (session *Session) approveSubstitute(call *call, remaining time.Duration, best candidate, now time.Time) bool {
	phase, _ := call.getPhase()
	switch {
	case call.isStalled.Load():
		return session.approveStallDuplicate(call, now)
	case best.getTier() >= tierFailing && remaining < uncomparedStallTimeout:
		return false
	case phase == phaseWaiting:
		return best.getCompletion()+minMoveGain < remaining*4/5
	case best.getCompletion()*minHedgeSpeedup > remaining && !call.delaysCustomer():
		return false
	case phase == phaseDialing, session.isTrickling(call, call.getAge(now)), session.tryReplaceOutlier(call, now):
		return true
	default:
		hasBandwidth := !call.isThrottled() || session.isDownlinkIdle
		return hasBandwidth && session.scheduler.directions[directionRead].duplicates.tryCharge(call.getDuplicateCost(), now)
	}
}

// approveStallDuplicate takes a stalled call. If most calls of the session have been served, its node is an outlier,
// and such calls cannot outnumber the served ones. Otherwise all nodes may be overloaded, so a budget applies.
func (session *Session) approveStallDuplicate(call *call, now time.Time) bool {
	_, isComparable := session.latencies[call.direction].getMeanLatency()
	return isComparable || session.scheduler.directions[call.direction].stallDuplicates.tryCharge(1, now)
}

// isTrickling reports whether age is so much longer than most calls of the session take that call uses little
// of any link. Nodes that send just enough to avoid a stall could otherwise exhaust the duplicate budget.
func (session *Session) isTrickling(call *call, age time.Duration) bool {
	meanLatency, isComparable := session.latencies[call.direction].getMeanLatency()
	minAge := minTrickleAge
	if call.lane == laneSmall {
		minAge = minSmallTrickleAge
	}
	return isComparable && age >= max(trickleLatencyFactor*meanLatency, minAge)
}

// tryReplaceOutlier is isTrickling for a session in which most calls are pending, perhaps because every node is slow.
// Each served call permits outliersPerServedCall substitutes, so those continue only as fast as nodes serve them.
func (session *Session) tryReplaceOutlier(call *call, now time.Time) bool {
	summary := &session.latencies[call.direction]
	meanLatency, isComparable := summary.getMeanLatency()
	if isComparable || summary.outlierCount >= outliersPerServedCall*summary.servedCount || call.isThrottled() ||
		call.getAge(now) < max(trickleLatencyFactor*meanLatency, minTrickleAge) {
		return false
	}
	summary.outlierCount++
	return true
}

// approveStraggler reports whether the pieces of call may also be sent to other nodes, and charges the budgets for that.
func (session *Session) approveStraggler(call *call, remaining time.Duration, now time.Time) bool {
	if call.isStalled.Load() {
		return session.approveStallDuplicate(call, now)
	}
	meanLatency, isComparable := session.latencies[directionWrite].getMeanLatency()
	if remaining < minStragglerRemainder+stragglerLatencyFactor*meanLatency {
		return false
	}
	if !isComparable {
		return session.tryReplaceOutlier(call, now)
	}
	phase, _ := call.getPhase()
	return phase != phaseSent ||
		session.scheduler.directions[directionWrite].duplicates.tryCharge(call.getDuplicateCost(), now)
}

func (session *Session) reportSlowWrite(call *call, remaining time.Duration, now time.Time) {
	if !session.approveStraggler(call, remaining, now) {
		return
	}
	call.isReplaced = true
	for index := range call.requests {
		switch write := call.requests[index].write; {
		case write.isCanceled:
		case write.inbox != nil:
			write.inbox.addEvent(write, writeStraggling)
		default:
			session.events.Stragglers = append(session.events.Stragglers, write)
		}
	}
}
