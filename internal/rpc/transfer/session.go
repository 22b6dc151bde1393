package transfer

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// SessionConfig is the policy of a Session. The zero value is valid.
type SessionConfig struct {
	Priority piecerpc.Priority
	// Slack is how much later than now the results are needed. The calls of one priority leave a node's
	// queue in the order of their session's creation plus Slack.
	Slack time.Duration
	// CallTimeout, if not 0, is the time that a node gets for the dial and the answer of each call. Waits within
	// this process do not count. "Busy" is then a final answer. Without it, calls continue while they progress.
	CallTimeout time.Duration
	// IdleTimeout, if not 0, ends a call whose node is silent for that long, before the pool's StallTimeout.
	IdleTimeout time.Duration
	// BusyTimeout, if not 0, makes "busy" a final answer once it has lasted that long without a served read.
	BusyTimeout time.Duration
	// Pace, if not nil, is called first for each call, while it holds nothing that a promoted call needs. It is called
	// concurrently, and may block until ctx ends.
	Pace func(ctx context.Context, pieceCount int, byteCount int64) error
	// Admit, if not nil, is called last before each call is sent, with its piece bytes. It is called
	// concurrently, and may block until ctx ends.
	Admit func(ctx context.Context, byteCount int64) error
	// MaxCallSize, if not 0, lowers the size up to which pieces share a call.
	MaxCallSize int
	// IsCustomer and IsRetry are passed to the recorder, unless IsUnrecorded is set.
	IsUnrecorded bool
	IsCustomer   bool
	IsRetry      bool
}

// Events holds what has happened in a Session since the previous Events.
type Events struct {
	// Reads have ended, and the caller releases each.
	Reads []*Read
	// Writes have ended, and their data is no longer referenced.
	Writes []*Write
	// Stragglers are writes in progress whose pieces should also be sent to other nodes. A write is listed
	// at most once, and never after it was listed in Writes.
	Stragglers []*Write
}

func (events *Events) isEmpty() bool {
	return len(events.Reads)+len(events.Writes)+len(events.Stragglers) == 0
}

// Session is a group of transfers with one policy, such as those of a segment or of a repair batch. Its
// nodes are compared with each other to find the stalled ones. It is safe for concurrent use, and only Wait
// and Close block.
type Session struct {
	scheduler *Scheduler
	config    SessionConfig
	createdAt time.Time
	// seed orders equally fast holders.
	seed       uint32
	isPromoted atomic.Bool
	// completions receives the rpc field of each call that has ended.
	completions chan *piecerpc.Call
	ready       chan struct{}
	// batchWindow counts bytes. It is nil unless config has the priority Background.
	batchWindow *semaphore.Weighted
	// admitWaiterCount counts the calls with isInAdmit.
	admitWaiterCount atomic.Int32
	// neededCalls counts the calls that are neither delivered nor observed.
	neededCalls sync.WaitGroup
	// probeTrigger ends when startProbes is called. Both are set before the first large put starts.
	probeTrigger   context.Context
	startProbes    context.CancelFunc
	hasStoredPiece atomic.Bool

	// mutex guards the following fields, and the unexported fields of the session's reads and writes.
	mutex         sync.Mutex
	isLoopRunning bool
	isClosed      bool
	// health is that of the last call of Promote.
	health int
	// calls holds those that have not been delivered, by the Tag of their rpc field.
	calls     map[int]*call
	lastTag   int
	latencies [directionCount]latencySummary
	events    Events
	// These are the argument and lastTag of the last CancelCallsToOfflineNodes.
	checkedNodes *fleet.Table
	checkedTag   int
	// longestRead covers the calls of a customer's reads that have been delivered.
	longestRead nodeWait
	// busySince is the end of the first busy read since the last served one, or zero.
	busySince time.Time
	// hasObsoleteRequests is set when a read ends before all of its requests have.
	hasObsoleteRequests bool
	// isDownlinkFast is set once a read has exceeded maxSlowDownlinkRate by itself.
	isDownlinkFast bool
	// isDownlinkIdle is set if the last sample during a late read was below minSlowDownlinkRate.
	isDownlinkIdle bool
}

// NewSession returns an empty session, which the caller must close.
func (scheduler *Scheduler) NewSession(config SessionConfig) *Session {
	session := &Session{
		scheduler:   scheduler,
		config:      config,
		createdAt:   time.Now(),
		seed:        rand.Uint32(),
		completions: make(chan *piecerpc.Call, ids.TotalPieces),
		ready:       make(chan struct{}, 1),
	}
	if config.Priority == piecerpc.Background {
		session.batchWindow = semaphore.NewWeighted(batchWindowPerCore * int64(scheduler.coreCount))
	}
	return session
}

// Ready returns a channel that has a value whenever TakeEvents would return an event.
func (session *Session) Ready() <-chan struct{} { return session.ready }

// TakeEvents returns the events since the previous call, which may be none.
func (session *Session) TakeEvents() Events {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	events := session.events
	session.events = Events{}
	return events
}

// Wait returns at least one event, or the error of ctx.
func (session *Session) Wait(ctx context.Context) (Events, error) {
	for {
		select {
		case <-session.ready:
			if events := session.TakeEvents(); !events.isEmpty() {
				return events, nil
			}
		case <-ctx.Done():
			return Events{}, ctx.Err()
		}
	}
}

// Promote gives foreground priority to all calls that have not been sent. They leave a node's queue before
// those of promoted sessions with a higher health, which is from 0 to ids.TotalPieces. A later call replaces health.
func (session *Session) Promote(health int) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.isPromoted.Load() && session.health == health {
		return
	}
	session.isPromoted.Store(true)
	session.health = health
	for _, call := range session.calls {
		call.link.promoteCall(call, session.getRank())
	}
}

// Close cancels the transfers in progress, and releases the reads that no Events has listed. When it returns,
// the data of no write is referenced. It does not wait for any node. Observed calls continue, and
// runLoop ends with the last of them.
func (session *Session) Close() {
	session.mutex.Lock()
	session.isClosed = true
	for _, call := range session.calls {
		if !call.isObserved {
			call.abort(context.Canceled)
		}
	}
	session.mutex.Unlock()
	session.neededCalls.Wait()
	for _, read := range session.TakeEvents().Reads {
		read.Release()
	}
}

func (session *Session) getPriority() piecerpc.Priority {
	if session.isPromoted.Load() {
		return piecerpc.Foreground
	}
	return session.config.Priority
}

func (session *Session) getHealth() int {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return session.health
}

// getRank is called with the mutex held.
func (session *Session) getRank() rank {
	return rank{
		priority: session.getPriority(),
		health:   session.health,
		dueAt:    session.createdAt.Add(session.config.Slack),
	}
}

// submitPlan queues the calls of plan on their links, and signals new events. The mutex is held.
func (session *Session) submitPlan(plan *plan) {
	defer plan.release()
	if !session.events.isEmpty() {
		select {
		case session.ready <- struct{}{}:
		default:
		}
	}
	if len(plan.calls) == 0 {
		return
	}
	if session.calls == nil {
		session.calls = make(map[int]*call, len(plan.calls))
	}
	if !session.isLoopRunning {
		session.isLoopRunning = true
		go session.runLoop(plan.getFirstReviewDelay())
	}
	session.neededCalls.Add(len(plan.calls))
	session.scheduler.pendingCallCount.Add(int64(len(plan.calls)))
	for _, planned := range plan.calls {
		call := planned.call
		call.lane = selectLane(call.size)
		if call.lane == laneBulk || !planned.isConnected || session.config.Admit != nil || session.config.Pace != nil {
			call.ctx, call.cancel = context.WithCancel(context.Background())
		}
		if call.isLargePut() && session.probeTrigger == nil {
			session.probeTrigger, session.startProbes = context.WithCancel(context.Background())
		}
		session.lastTag++
		call.rpc.Tag = session.lastTag
		session.calls[session.lastTag] = call
		session.latencies[call.direction].pendingCount++
		call.link.enqueueCall(call)
	}
}

// runLoop handles completions and reviews the calls periodically, until no call is left.
func (session *Session) runLoop(firstReviewDelay time.Duration) {
	timer := time.NewTimer(firstReviewDelay)
	defer timer.Stop()
	for isRunning := true; isRunning; {
		select {
		case completed := <-session.completions:
			isRunning = session.handleCompletions(completed)
		case <-timer.C:
			timer.Reset(session.reviewCalls())
		}
	}
}

// handleCompletions handles first and the completions behind it, and reports whether any call is left.
func (session *Session) handleCompletions(first *piecerpc.Call) bool {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	plan := session.newPlan(directionRead)
	session.handleCompletion(session.calls[first.Tag], plan)
	furtherCount := len(session.completions)
	session.scheduler.pendingCallCount.Add(int64(-1 - furtherCount))
	for range furtherCount {
		completed := <-session.completions
		session.handleCompletion(session.calls[completed.Tag], plan)
	}
	if len(session.calls) <= maxImmediateAbortCalls {
		session.abortObsoleteCalls()
	}
	session.submitPlan(plan)
	session.isLoopRunning = len(session.calls) > 0
	return session.isLoopRunning
}

// maxImmediateAbortCalls keeps the completions of a batch from visiting all of its calls each. Beyond it, a review does.
const maxImmediateAbortCalls = 512

func (session *Session) abortObsoleteCalls() {
	if !session.hasObsoleteRequests {
		return
	}
	session.hasObsoleteRequests = false
	for _, call := range session.calls {
		call.abortIfObsolete()
	}
}

func (session *Session) handleCompletion(call *call, plan *plan) {
	defer call.removeReference()
	delete(session.calls, call.rpc.Tag)
	if call.endedAt.IsZero() {
		call.finish(call.rpc.Err)
	}
	if call.cancel != nil {
		call.cancel()
	}
	session.latencies[call.direction].addCall(call)
	if call.isLargePut() {
		session.recordPutResult(call)
	}
	if call.direction == directionRead {
		if session.config.IsCustomer {
			session.longestRead.addCall(call, call.endedAt)
		}
		session.applyReadResults(call, plan)
	} else {
		session.applyWriteResults(call)
	}
	call.releaseRequests()
	if call.isObserved {
		session.scheduler.endObservation(call.getObservationState(), call.outcome == OutcomeOK)
	} else {
		session.neededCalls.Done()
	}
}

// abortIfObsolete cancels or observes a call of which no request is needed any longer. The session's mutex is held.
func (call *call) abortIfObsolete() {
	if call.isObserved {
		return
	}
	for index := range call.requests {
		if !call.requests[index].isObsolete() {
			return
		}
	}
	call.observeOrCancel()
}

func (request *request) isObsolete() bool {
	if request.read != nil {
		return request.read.hasEnded
	}
	return request.write.isCanceled
}
