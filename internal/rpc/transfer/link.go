package transfer

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// maxSmallCallSize is one TLS record. The duration of such a call is latency, not transfer time.
	maxSmallCallSize = 16 << 10
	// The small lane has a fixed window, in bytes and in calls.
	smallWindowSize      = 256 << 10
	smallWindowCallCount = piecerpc.MaxCallsPerConnection / 4
	// queueTarget is the transfer time, beyond one round trip, that the bulk lane keeps in flight. It
	// covers a disk seek and the errors of the estimates.
	queueTarget = 100 * time.Millisecond
	// initialWindowSize bounds the bytes in flight on a link whose rate is unknown.
	initialWindowSize = 512 << 10
	// maxWindowSize is a quarter of the memory that a node gives one connection.
	maxWindowSize = 16 << 20
)

// peer is the state of one node.
type peer struct {
	// mutex guards roundTrip, links, and the rank of the calls in them.
	mutex     sync.Mutex
	roundTrip roundTripEstimate
	links     [directionCount]link

	overdue overdueRun
	// region caches the result of Scheduler.getRegion.
	region atomic.Pointer[regionState]
}

// link is one direction of the path to one node: the unit of flow control.
type link struct {
	peer    *peer
	typical *typicalSpeed

	lanes     [laneCount]lane
	rate      rateEstimate
	responses responseRate
	latency   latencyEstimate
	// failures is active while the node is a last choice.
	failures        backoff
	dialObservation observationState
	// timer, once created, calls startAdmittedCalls when a window opens by the passing of time.
	timer *time.Timer
}

// laneKind separates calls by size, so that a small call never waits for a bulk one.
type laneKind uint8

const (
	laneSmall laneKind = iota
	laneBulk
	laneCount
)

func selectLane(size int) laneKind {
	if size <= maxSmallCallSize {
		return laneSmall
	}
	return laneBulk
}

type lane struct {
	// queued is sorted by rank. active is in the order of admission.
	queued []*call
	active []*call
	// activeSize is the size of the active calls.
	activeSize      int
	lastCompletedAt time.Time
	// activeSince is when active last became non-empty.
	activeSince time.Time
	// pause is active after the node has answered "busy".
	pause       backoff
	observation observationState
}

// rank orders the calls in a queue.
type rank struct {
	priority piecerpc.Priority
	// health is that of Session.Promote, and otherwise 0.
	health int
	dueAt  time.Time
}

// lastRank follows the rank of every call.
var lastRank = rank{priority: piecerpc.Background + 1}

func compareRanks(left, right rank) int {
	return cmp.Or(
		cmp.Compare(left.priority, right.priority),
		cmp.Compare(left.health, right.health),
		left.dueAt.Compare(right.dueAt),
	)
}

// findPosition returns the index at which a call of the given rank would be queued.
func (lane *lane) findPosition(rank rank) int {
	index := len(lane.queued)
	for index > 0 && compareRanks(lane.queued[index-1].rank, rank) > 0 {
		index--
	}
	return index
}

func (lane *lane) activateCall(call *call, now time.Time) {
	if len(lane.active) == 0 {
		lane.activeSince = now
	}
	lane.active = append(lane.active, call)
	lane.activeSize += call.size
}

func sumSizes(calls []*call) (size int) {
	for _, call := range calls {
		size += call.size
	}
	return size
}

// updateLink runs change with the mutex held, and then starts the calls that the windows admit.
func (link *link) updateLink(change func()) {
	link.peer.mutex.Lock()
	change()
	admitted := link.admitCalls()
	link.peer.mutex.Unlock()
	for _, call := range admitted {
		call.start()
	}
}

func (link *link) startAdmittedCalls() { link.updateLink(func() {}) }

func (link *link) enqueueCall(call *call) {
	link.updateLink(func() {
		lane := &link.lanes[call.lane]
		lane.queued = slices.Insert(lane.queued, lane.findPosition(call.rank), call)
	})
}

// withdrawCall reports whether call was still queued.
func (link *link) withdrawCall(call *call) bool {
	link.peer.mutex.Lock()
	defer link.peer.mutex.Unlock()
	return removeCall(&link.lanes[call.lane].queued, call)
}

func (link *link) promoteCall(promoted *call, rank rank) {
	link.updateLink(func() {
		promoted.rank = rank
		slices.SortStableFunc(link.lanes[promoted.lane].queued, func(left, right *call) int {
			return compareRanks(left.rank, right.rank)
		})
	})
}

func removeCall(calls *[]*call, removed *call) bool {
	index := slices.Index(*calls, removed)
	if index >= 0 {
		*calls = slices.Delete(*calls, index, index+1)
	}
	return index >= 0
}

// admitCalls activates queued calls, returns them, and sets the timer for the next.
func (link *link) admitCalls() (admitted []*call) {
	if len(link.lanes[laneSmall].queued)+len(link.lanes[laneBulk].queued) == 0 {
		return nil
	}
	now := time.Now()
	nextDelay := untilCompletion
	for kind := range laneCount {
		lane := &link.lanes[kind]
		for index := 0; index < len(lane.queued); {
			call := lane.queued[index]
			if delay := link.getAdmissionDelay(call, now); delay > 0 {
				nextDelay = min(nextDelay, delay)
				// Each priority has its own window, so the first call of the next one may fit.
				index = lane.findPosition(rank{priority: call.rank.priority + 1})
				continue
			}
			call.wasLinkIdle = len(link.lanes[laneSmall].active)+len(link.lanes[laneBulk].active) == 0
			lane.queued = slices.Delete(lane.queued, index, index+1)
			lane.activateCall(call, now)
			admitted = append(admitted, call)
		}
	}
	if nextDelay != untilCompletion {
		link.setTimer(max(nextDelay, time.Millisecond))
	}
	return admitted
}

func (link *link) setTimer(delay time.Duration) {
	if link.timer == nil {
		link.timer = time.AfterFunc(delay, link.startAdmittedCalls)
	} else {
		link.timer.Reset(delay)
	}
}

// untilCompletion is the admission delay of a call that only the end of another can admit.
const untilCompletion time.Duration = math.MaxInt64

// getAdmissionDelay returns a value of at most 0 if the window admits call. In the bulk lane, background calls do
// not count against a foreground one, and one call of each priority is always admitted.
func (link *link) getAdmissionDelay(call *call, now time.Time) time.Duration {
	lane := &link.lanes[call.lane]
	if lane.pause.isActive(now) {
		return lane.pause.endsAt.Sub(now)
	}
	if call.lane == laneSmall {
		if lane.activeSize < smallWindowSize && len(lane.active) < smallWindowCallCount {
			return 0
		}
		return untilCompletion
	}
	activeSize := 0
	isPriorityActive := false
	for _, active := range lane.active {
		if active.rank.priority <= call.rank.priority {
			activeSize += active.size
		}
		isPriorityActive = isPriorityActive || active.rank.priority == call.rank.priority
	}
	switch {
	case !isPriorityActive:
		return 0
	case activeSize >= maxWindowSize, lane.pause.period > 0:
		return untilCompletion
	case !link.rate.hasSample() && activeSize >= initialWindowSize:
		return untilCompletion
	}
	service := link.getBulkService(now)
	return service.predictCompletion(activeSize) - link.getRoundTrip() - queueTarget
}
