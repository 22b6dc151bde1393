// Package pacing sends background bytes just below the rate of a link that is neither known nor constant, so that
// their queue forms in the sender, where other messages pass it, and not in a modem (journal/background-pacing.md).
//
// The receiver acknowledges marked frames with its clock. The rise of the one-way delay above its minimum is the
// queue on the path. Unlike the kernel's round trip, it covers TCP proxies and excludes the opposite direction.
package pacing

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minQuantumSize = 2 << 10
	// usualMaxGrantSize is what a connection writes at once. A larger quantum is several grants without a pause.
	usualMaxGrantSize = 128 << 10
	// timerSlack is the error of a timer that costs no throughput, in either direction.
	timerSlack = 2 * time.Millisecond
	// maxUnpacedDelay bounds the pause for unpaced bytes, because the rate may be underestimated.
	maxUnpacedDelay = 250 * time.Millisecond
)

// Pacer divides one direction of a link between flows, in turn. It is safe for concurrent use.
type Pacer struct {
	// isActive is set from a grant until the link has long been without one. Unpaced bytes are ignored otherwise.
	isActive atomic.Bool

	mutex      sync.Mutex
	controller rateController
	// idleAt is when the link is predicted to have sent totalSize bytes.
	idleAt    time.Time
	totalSize int64
	// floorDueAt is when the last grant ends at MinBytesPerSecond. The next one waits no longer.
	floorDueAt time.Time
	// markedSize is the totalSize of the last mark.
	markedSize int64
	// needsProbe is set from a pause that empties the queue until the next grant.
	needsProbe bool
	// waiters are the flows to resume. The timer is set or running while there are any.
	waiters      []*Flow
	timer        *time.Timer
	isTimerArmed bool
}

// NewPacer returns a pacer that assumes initialBytesPerSecond until it has a sample.
func NewPacer(initialBytesPerSecond float64) *Pacer {
	return &Pacer{controller: rateController{bytesPerSecond: initialBytesPerSecond, tolerance: &customerTolerance}}
}

// GetRate returns the estimated bytes per second of the link.
func (pacer *Pacer) GetRate() float64 {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.controller.bytesPerSecond
}

// AddUnpacedBytes makes the flows yield to size bytes that have been sent without a grant.
func (pacer *Pacer) AddUnpacedBytes(size int) {
	if size == 0 || !pacer.isActive.Load() {
		return
	}
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := time.Now()
	limit := getLaterTime(pacer.idleAt, now.Add(maxUnpacedDelay))
	pacer.addBytes(size, now)
	pacer.idleAt = getEarlierTime(pacer.idleAt, limit)
	if now.Sub(pacer.floorDueAt) > time.Second {
		pacer.isActive.Store(false)
	}
}

func (pacer *Pacer) addBytes(size int, now time.Time) {
	pacer.totalSize += int64(size)
	pacer.idleAt = getLaterTime(pacer.idleAt, now.Add(-timerSlack)).Add(pacer.getLinkTime(int64(size)))
}

func (pacer *Pacer) getLinkTime(size int64) time.Duration {
	return getTransferTime(size, pacer.controller.bytesPerSecond)
}

func (pacer *Pacer) getQuantumSize() int {
	controller := &pacer.controller
	return max(int(controller.bytesPerSecond*controller.tolerance.quantumDuration.Seconds()), minQuantumSize)
}

func (pacer *Pacer) getDueTime() time.Time { return getEarlierTime(pacer.idleAt, pacer.floorDueAt) }

func (pacer *Pacer) isDue(now time.Time) bool {
	slack := timerSlack
	// The first round trips need a sample from each grant.
	if !pacer.controller.isStarting() {
		slack += max(pacer.controller.tolerance.quantumDuration-pacer.getLinkTime(usualMaxGrantSize), 0)
	}
	return pacer.getDueTime().Sub(now) < slack
}

// addFirstSample takes the mark of a flow without a base delay, which has just been acknowledged. In a wide fleet, each
// flow sends one message in several seconds.
func (pacer *Pacer) addFirstSample(acknowledged mark, now time.Time) {
	previousRate := pacer.controller.bytesPerSecond
	pacer.controller.addRoundTrip(acknowledged, now)
	pacer.shortenPause(previousRate, now)
}

// shortenPause applies a large increase of the rate to the bytes that have been granted.
func (pacer *Pacer) shortenPause(previousRate float64, now time.Time) {
	if gain := pacer.controller.bytesPerSecond / previousRate; gain >= minStartupGain && pacer.idleAt.After(now) {
		pacer.idleAt = now.Add(time.Duration(float64(pacer.idleAt.Sub(now)) / gain))
		// A timer that has fired is armed again by its function.
		if pacer.isTimerArmed && pacer.timer.Stop() {
			pacer.armTimer(now)
		}
	}
}

// addSample takes the queue delay of an acknowledged mark.
func (pacer *Pacer) addSample(acknowledged sample, now time.Time) {
	previousRate := pacer.controller.bytesPerSecond
	excessDelay, isDecreased := pacer.controller.addSample(acknowledged, now)
	pacer.shortenPause(previousRate, now)
	if isDecreased {
		// A queue that never empties would become part of the base delay.
		excessDelay = acknowledged.queueDelay - acknowledged.getLinkTime()/2
		pacer.needsProbe = true
	}
	if excessDelay > 0 {
		// The bytes since the mark follow it through the queue, so a repeated report of one queue adds no pause.
		laterTime := pacer.getLinkTime(pacer.totalSize - acknowledged.totalSize)
		pacer.idleAt = getLaterTime(pacer.idleAt, acknowledged.sentAt.Add(excessDelay+laterTime))
	}
}

func (pacer *Pacer) addWaiter(flow *Flow, now time.Time) {
	if !flow.isWaiting {
		flow.isWaiting = true
		pacer.waiters = append(pacer.waiters, flow)
	}
	if !pacer.isTimerArmed {
		pacer.armTimer(now)
	}
}

func (pacer *Pacer) armTimer(now time.Time) {
	pacer.isTimerArmed = true
	delay := pacer.getDueTime().Sub(now)
	if pacer.timer == nil {
		pacer.timer = time.AfterFunc(delay, pacer.resumeWaiters)
	} else {
		pacer.timer.Reset(delay)
	}
}

// resumeWaiters passes over a flow whose connection cannot send, because that takes no grant.
func (pacer *Pacer) resumeWaiters() {
	for flow := pacer.takeDueWaiter(); flow != nil; flow = pacer.takeDueWaiter() {
		flow.resume()
	}
}

func (pacer *Pacer) takeDueWaiter() *Flow {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := time.Now()
	switch {
	case len(pacer.waiters) == 0:
		pacer.isTimerArmed = false
		return nil
	case !pacer.isDue(now):
		pacer.armTimer(now)
		return nil
	}
	flow := pacer.waiters[0]
	pacer.waiters = slices.Delete(pacer.waiters, 0, 1)
	flow.isWaiting = false
	flow.hasTurn = true
	return flow
}

func getTransferTime(size int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

func getLaterTime(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}

func getEarlierTime(left, right time.Time) time.Time {
	if left.Before(right) {
		return left
	}
	return right
}
