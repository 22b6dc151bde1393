package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/linkshare"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// maxWindowedCallSize is the largest call that counts against directionState.ownWindow.
const maxWindowedCallSize = 2 * maxSmallCallSize

// start does not block. The session's goroutine finishes a call that has no goroutine of its own.
func (call *call) start() {
	if call.ctx == nil && (call.isThrottled() || call.session.scheduler.config.Pool.IsSaturated()) {
		call.createContext()
	}
	if call.ctx == nil {
		lease, isGranted := call.getWindow().TryAcquire(call.size)
		if isGranted {
			call.setLease(lease)
			call.prepareSend()
			call.session.scheduler.config.Pool.Start(context.Background(), &call.rpc, call.session.completions)
			return
		}
		call.createContext()
	}
	go call.execute()
}

// createContext lets abort end the wait of a call that was expected to need none.
func (call *call) createContext() {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.ctx, call.cancel = context.WithCancel(context.Background())
	if call.abortCause != nil {
		call.cancel()
	}
}

func (call *call) isLargePut() bool { return call.direction == directionWrite && call.lane == laneBulk }

// execute ends once the call is admitted. The pool's goroutines sign, send and verify it, so only they have a
// grown stack, and not the 10,000 calls that a worker has in progress.
func (call *call) execute() {
	err := call.waitForPace()
	if err == nil && call.isLargePut() {
		call.stopWatching = call.watchNode()
	}
	if err == nil {
		err = call.enterBatchWindow()
	}
	if err == nil {
		err = call.waitForThrottle()
	}
	if err == nil {
		call.pin = call.session.scheduler.config.Pool.PinNode(call.node.ID)
		err = call.sendRequest(call.handleResponse)
	}
	if err != nil {
		call.deliverResult(err)
	}
}

func (call *call) waitForPace() error {
	pace := call.session.config.Pace
	if pace == nil {
		return nil
	}
	err := call.waitInAdmit(func(ctx context.Context, byteCount int64) error { return pace(ctx, len(call.requests), byteCount) })
	if err != nil {
		return fmt.Errorf("%w: %w", piecerpc.ErrLocal, err)
	}
	return nil
}

// handleResponse takes the completion of the first request, which it may repeat.
func (call *call) handleResponse() {
	if call.rpc.Err == nil || !call.mayHaveFailedInUplinkQueue() {
		call.deliverResult(call.rpc.Err)
		return
	}
	if err := call.waitForDrainedUplink(); err != nil {
		call.deliverResult(fmt.Errorf("%w: %w", piecerpc.ErrLocal, err))
		return
	}
	if err := call.sendRequest(func() { call.deliverResult(call.rpc.Err) }); err != nil {
		call.deliverResult(err)
	}
}

func (call *call) deliverResult(err error) {
	if call.stopWatching != nil {
		call.stopWatching()
	}
	call.pin.Release()
	call.finish(err)
	call.session.completions <- &call.rpc
}

// sendRequest either returns an error or passes the call to onDone.
func (call *call) sendRequest(onDone func()) error {
	if err := call.connectNode(); err != nil {
		return err
	}
	if err := call.waitForAdmission(); err != nil {
		return fmt.Errorf("%w: %w", piecerpc.ErrLocal, err)
	}
	if call.isLargePut() {
		call.rpc.ExpectedIdleTime = call.getUnobservedTime(call.link.getCallForecast(call, time.Now()))
	}
	call.session.scheduler.config.Pool.StartFunc(&call.rpc, call.prepareSend, onDone)
	return nil
}

// mustWaitForAnswer reports whether call would lease bandwidth, or hold a permit, that it probably cannot use.
func (call *call) mustWaitForAnswer(connection piecerpc.ConnectionStatus) bool {
	if call.session.config.IsCustomer && call.isLargePut() {
		return call.isBehindOverdueCall(connection)
	}
	return connection.IsUnreachable && call.session.config.Admit != nil
}

// waitForAnswer returns when the node responds, or when the pool closes its connection.
func (call *call) waitForAnswer() error {
	const minPollInterval, maxPollInterval = 10 * time.Millisecond, 250 * time.Millisecond
	pool := call.session.scheduler.config.Pool
	call.setPhase(phaseDialing)
	for interval := minPollInterval; call.mustWaitForAnswer(pool.GetConnectionStatus(call.node.ID)); {
		if err := poll.SleepFor(call.ctx, interval); err != nil {
			return err
		}
		interval = poll.DoubleDelay(interval, minPollInterval, maxPollInterval)
	}
	call.setPhase(phaseWaiting)
	call.isStalled.Store(false)
	return nil
}

// connectNode precedes the admission, so that a node that is down uses no permit and no bandwidth lease.
func (call *call) connectNode() error {
	pool := call.session.scheduler.config.Pool
	connection := pool.GetConnectionStatus(call.node.ID)
	if call.mustWaitForAnswer(connection) {
		if err := call.waitForAnswer(); err != nil {
			return fmt.Errorf("%w: %w", piecerpc.ErrLocal, err)
		}
		connection = pool.GetConnectionStatus(call.node.ID)
	}
	if connection.State != piecerpc.Connected {
		if call.session.config.CallTimeout != 0 {
			// The node is evaluated by this call, so an earlier dial does not stand in for it.
			pool.ExpireDialFailure(call.node.ID)
		}
		// If the new connection is lost, sending the call dials again.
		if err := call.dialNode(); err != nil && !errors.Is(err, piecerpc.ErrConnectionLost) {
			return err
		}
		call.setPhase(phaseWaiting)
		call.isStalled.Store(false)
		connection = pool.GetConnectionStatus(call.node.ID)
	}
	call.handshakeDuration = connection.HandshakeDuration
	return nil
}

func (call *call) waitForAdmission() error {
	session := call.session
	if call.lane == laneBulk {
		if err := call.acquirePermit(); err != nil {
			return err
		}
	}
	if session.config.Admit != nil {
		if err := call.waitInAdmit(session.config.Admit); err != nil {
			return err
		}
	}
	if call.size <= maxWindowedCallSize {
		lease, err := call.getWindow().Acquire(call.ctx, call.size, session.getPriority() == piecerpc.Foreground)
		if err != nil {
			return err
		}
		call.setLease(lease)
	}
	return call.ctx.Err()
}

// waitInAdmit exempts call from reviews meanwhile, because a substitute would wait as long.
func (call *call) waitInAdmit(admit func(ctx context.Context, byteCount int64) error) error {
	scheduler := call.session.scheduler
	startedAt := time.Now()
	call.isInAdmit.Store(true)
	scheduler.pendingCallCount.Add(-1)
	call.session.admitWaiterCount.Add(1)
	err := admit(call.ctx, int64(call.size-len(call.requests)*requestOverhead))
	call.session.admitWaiterCount.Add(-1)
	scheduler.pendingCallCount.Add(1)
	call.admitDuration.Add(int64(time.Since(startedAt)))
	call.isInAdmit.Store(false)
	return err
}

func (call *call) getWindow() *linkshare.Window {
	return &call.session.scheduler.directions[call.direction].ownWindow
}

func (call *call) setLease(lease linkshare.Lease) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.lease = lease
}

// takeLease passes the lease, if the call still has one, to the caller.
func (call *call) takeLease() linkshare.Lease {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	lease := call.lease
	call.lease = linkshare.Lease{}
	return lease
}

// admitWaitersAfterOutage takes a call that has ended. If nothing crossed the link during its whole timeout, the
// window prevents no congestion, and the calls that wait for it would time out in batches.
func (call *call) admitWaitersAfterOutage() {
	if !errors.Is(call.err, piecerpc.ErrTimeout) || call.isThrottled() {
		return
	}
	window := call.getWindow()
	phase, _ := call.getPhase()
	isBlocked := phase == phaseSent && window.HasWaiters() && window.GetCompletedSize() == call.completedSizeAtSend
	if isBlocked && call.hasConnectionFailed() && !call.session.scheduler.config.Pool.HasRecentProgress() {
		window.AdmitAllWaiters()
	}
}

func (call *call) getOwnLink() *linkshare.Limiter {
	return &call.session.scheduler.directions[call.direction].ownLink
}

func (call *call) acquirePermit() (err error) {
	session := call.session
	var clientID uint64
	if call.direction == directionWrite && session.isPromoted.Load() {
		health := session.getHealth()
		clientID = session.scheduler.permitWaiters.addWaiter(health)
		defer session.scheduler.permitWaiters.removeWaiter(health)
	}
	isUrgent := session.getPriority() == piecerpc.Foreground
	call.permit, err = call.getOwnLink().AcquireForClient(call.ctx, clientID, isUrgent)
	return err
}

func (call *call) prepareSend() {
	call.rpc.ExpectedIdleTime = max(call.rpc.ExpectedIdleTime, call.getRetransmissionTime())
	if call.isThrottled() {
		call.rpc.ExpectedIdleTime = max(call.rpc.ExpectedIdleTime, throttledBackoffTime)
	}
	call.completedSizeAtSend = call.getWindow().GetCompletedSize()
	call.rpc.Priority = call.session.getPriority()
	if call.direction == directionRead {
		call.buildGets()
	} else {
		call.buildPuts()
	}
	call.setPhase(phaseSent)
}
