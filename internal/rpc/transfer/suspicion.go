package transfer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// The coordinators mark a dead node offline only after node.offline_timeout. Until then, the transfers of a process
// share what they have seen: a node or a region is suspected from an overdue call until its next answer. No transfer
// waits for a suspected node if another can replace it (journal/undetected-loss.md).
const (
	// suspicionLifetime follows the last overdue call. It is the default of node.offline_timeout.
	suspicionLifetime = 30 * time.Second
	// A region is suspected after regionOverdueCount calls since whose start none of its nodes has answered.
	regionOverdueCount = 3
	// An exponentially distributed delay exceeds overdueDelayFactor times its mean in 2% of the calls.
	overdueDelayFactor = 4
)

// instant is a time that is read and written atomically. Its zero value is the zero time.
type instant struct{ sinceOrigin atomic.Int64 }

// instantOrigin precedes every reading of the clock, and has a monotonic reading.
var instantOrigin = time.Now().Add(-time.Second)

func (instant *instant) load() time.Time {
	if sinceOrigin := instant.sinceOrigin.Load(); sinceOrigin != 0 {
		return instantOrigin.Add(time.Duration(sinceOrigin))
	}
	return time.Time{}
}

func (instant *instant) store(value time.Time) {
	instant.sinceOrigin.Store(int64(value.Sub(instantOrigin)))
}

// overdueRun describes the overdue calls of a node or a region since its last answer. Concurrent updates may lose one.
type overdueRun struct {
	firstAt, lastAt instant
	callCount       atomic.Int32
}

func (run *overdueRun) isCurrent(answeredAt, now time.Time) bool {
	return run.firstAt.load().After(answeredAt) && now.Sub(run.lastAt.load()) < suspicionLifetime
}

func (run *overdueRun) addCall(answeredAt, now time.Time) {
	if !run.isCurrent(answeredAt, now) {
		run.callCount.Store(0)
		run.firstAt.store(now)
	}
	run.lastAt.store(now)
	run.callCount.Add(1)
}

// getStart returns the zero time unless the run is current and has at least minCallCount calls.
func (run *overdueRun) getStart(minCallCount int32, answeredAt, now time.Time) time.Time {
	if run.callCount.Load() < minCallCount || !run.isCurrent(answeredAt, now) {
		return time.Time{}
	}
	return run.firstAt.load()
}

// regionState is common to the nodes of one region.
type regionState struct {
	id         fleet.RegionID
	answeredAt instant
	overdue    overdueRun
}

func (region *regionState) getSuspicionStart(now time.Time) time.Time {
	return region.overdue.getStart(regionOverdueCount, region.answeredAt.load(), now)
}

func (scheduler *Scheduler) getRegion(peer *peer, id fleet.RegionID) *regionState {
	if region := peer.region.Load(); region != nil && region.id == id {
		return region
	}
	stored, _ := scheduler.regions.LoadOrStore(id, &regionState{id: id})
	peer.region.Store(stored.(*regionState))
	return stored.(*regionState)
}

// ListSuspectedRegions returns, in ascending order, the regions that have recently left all calls unanswered.
func (scheduler *Scheduler) ListSuspectedRegions() (regions []uint32) {
	now := time.Now()
	for _, stored := range scheduler.regions.Range {
		if region := stored.(*regionState); !region.getSuspicionStart(now).IsZero() {
			regions = append(regions, uint32(region.id))
		}
	}
	slices.Sort(regions)
	return regions
}

// getSuspicionStart returns since when a node or its region is suspected, or the zero time.
func getSuspicionStart(peer *peer, region *regionState, connection piecerpc.ConnectionStatus, now time.Time) time.Time {
	nodeStart := peer.overdue.getStart(1, connection.AnsweredAt, now)
	regionStart := region.getSuspicionStart(now)
	switch {
	case regionStart.IsZero():
		return nodeStart
	case !connection.AnsweredAt.Before(regionStart):
		// Only the pool has seen this answer, because its call was canceled.
		region.answeredAt.store(connection.AnsweredAt)
		return nodeStart
	case nodeStart.IsZero() || regionStart.Before(nodeStart):
		return regionStart
	default:
		return nodeStart
	}
}

// recordOverdue takes a call that has waited for its node since startedAt.
func (call *call) recordOverdue(startedAt, now time.Time) {
	connection := call.session.scheduler.config.Pool.GetConnectionStatus(call.node.ID)
	call.link.peer.overdue.addCall(connection.AnsweredAt, now)
	if answeredAt := call.region.answeredAt.load(); !answeredAt.After(startedAt) {
		call.region.overdue.addCall(answeredAt, now)
	}
}

// recordResponsiveness takes a call that has ended.
func (call *call) recordResponsiveness() {
	switch {
	case call.err == nil:
		call.region.answeredAt.store(call.endedAt)
	case call.hasConnectionFailed():
		call.recordOverdue(call.createdAt, call.endedAt)
	}
}

// getOverdueThreshold returns the time without progress after which a call in phase is overdue. It compares the call
// with the earlier ones to its node, and with the served ones of its session. That is far sooner than a stall.
func getOverdueThreshold(phase callPhase, forecast callForecast, served *latencySummary) time.Duration {
	meanLatency, _ := served.getMeanLatency()
	usualDuration := max(meanLatency, forecast.usualDuration)
	if phase == phaseDialing {
		return hedgeLatencyFactor * max(usualDuration, dialLatencyFactor*forecast.roundTrip)
	}
	// The round trip varies far less than the time beyond it.
	nodeDelay := max(served.nodeDelaySum/time.Duration(served.servedCount), forecast.usualDuration-forecast.roundTrip)
	return min(hedgeLatencyFactor*usualDuration, forecast.roundTrip*5/4+overdueDelayFactor*nodeDelay)
}

// detectOverdue is called with the session's mutex held.
func (session *Session) detectOverdue(call *call, forecast callForecast, now time.Time) {
	served := &session.latencies[call.direction]
	_, isComparable := served.getMeanLatency()
	phase, startedAt := call.getPhase()
	if call.isOverdue || !isComparable || phase == phaseWaiting {
		return
	}
	threshold := getOverdueThreshold(phase, forecast, served)
	if now.Sub(startedAt) < threshold ||
		now.Sub(session.scheduler.config.Pool.GetConnectionStatus(call.node.ID).ProgressAt) < threshold {
		return
	}
	call.isOverdue = true
	call.recordOverdue(startedAt, now)
	for index := range call.requests {
		if write := call.requests[index].write; write != nil && write.inbox != nil {
			write.inbox.addEvent(write, writeOverdue)
		}
	}
}

// isBehindOverdueCall reports whether the node has yet to answer an overdue call on its current connection.
func (call *call) isBehindOverdueCall(connection piecerpc.ConnectionStatus) bool {
	return connection.HasUnansweredCalls &&
		!call.link.peer.overdue.getStart(1, connection.AnsweredAt, time.Now()).IsZero()
}
