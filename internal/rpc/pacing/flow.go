package pacing

import (
	"slices"
	"time"
)

const (
	// minMarkDistance bytes separate two marks while the pacer delays nothing.
	minMarkDistance = 16 << 10
	// minWindowSize bytes may follow a mark however late its acknowledgment is.
	minWindowSize = 12 << 10
	// Until the first congestion, a flow has at most initialWindowSize plus windowGain times its acknowledged bytes
	// in flight. That bounds the queue behind a traffic shaper, which passes the first bytes at once.
	initialWindowSize = 64 << 10
	windowGain        = 3
	// initialRoundTrip applies until the first acknowledgment.
	initialRoundTrip = 150 * time.Millisecond
	// maxPendingMarkCount covers a round trip of several seconds.
	maxPendingMarkCount = 512
	// probeDivisor shortens a grant that meets an empty queue. Its delay is then nearly that of the path alone.
	probeDivisor = 8
)

// AckMode is the acknowledgment that a frame requests.
type AckMode uint8

const (
	// AckNone is for a frame without a mark.
	AckNone AckMode = iota
	// AckDeferred travels with the receiver's next message.
	AckDeferred
	// AckImmediate is sent before the receiver next waits.
	AckImmediate
)

// Clock is a reading of the receiver's clock in microseconds. It wraps, and has any origin.
type Clock uint32

// ReadClock returns the Clock for an acknowledgment.
func ReadClock() Clock { return convertToClock(time.Now()) }

var clockOrigin = time.Now()

func convertToClock(instant time.Time) Clock { return Clock(instant.Sub(clockOrigin).Microseconds()) }

// Request describes the background bytes that a flow has ready.
type Request struct {
	// A grant has MinSize to MaxSize bytes.
	MinSize, MaxSize int
	// BacklogSize is at least MaxSize.
	BacklogSize int
	// HasCustomers is set if the link carries requests whose latency matters.
	HasCustomers bool
}

// Grant is the permission to send one frame at once.
type Grant struct {
	// Size is 0 if the flow must wait.
	Size int
	Ack  AckMode
	// MustWait is set if the flow may not make its next request until it is resumed.
	MustWait bool
}

// mark is a frame that the receiver will acknowledge.
type mark struct {
	sentAt time.Time
	size   int
	// bytesPerSecond is the rate at the grant.
	bytesPerSecond float64
	// totalSize and flowSize are the bytes of the link and of the flow, this frame included.
	totalSize, flowSize int64
	ack                 AckMode
	// isLimited is set if the pacer has delayed any bytes since the previous mark.
	isLimited bool
}

// Flow is one connection's use of a Pacer. It is safe for concurrent use.
type Flow struct {
	pacer  *Pacer
	resume func()

	// The pacer's mutex guards the following fields. hasTurn lets a resumed flow pass the other waiters.
	isWaiting, hasTurn, isStalled bool
	isLimited                     bool
	sentSize, acknowledgedSize    int64
	markedAt                      time.Time
	// marks are unacknowledged, and follow acknowledgedCount others.
	marks             []mark
	acknowledgedCount uint32
	// clockOffset is the first difference between the two clocks. The delays are relative to it.
	clockOffset             Clock
	baseDelay, minRoundTrip windowedMinimum
	previous                sample
}

// NewFlow returns a flow that calls resume, without any lock, when it may make a request again.
func (pacer *Pacer) NewFlow(resume func()) *Flow { return &Flow{pacer: pacer, resume: resume} }

// RequestGrant does not block.
func (flow *Flow) RequestGrant(request Request) Grant {
	pacer := flow.pacer
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := time.Now()
	pacer.controller.tolerance = &auditTolerance
	if request.HasCustomers {
		pacer.controller.tolerance = &customerTolerance
	}
	hasTurn := flow.hasTurn || len(pacer.waiters) == 0
	// A message that has waited needs a prompt sample too, until the rate is known.
	flow.isLimited = flow.isLimited || (flow.hasTurn && pacer.controller.isStarting())
	flow.hasTurn = false
	flow.isStalled = flow.isAckOverdue(now)
	if flow.isStalled {
		return Grant{MustWait: true}
	}
	if !hasTurn || !pacer.isDue(now) {
		pacer.addWaiter(flow, now)
		return Grant{MustWait: true}
	}

	size := pacer.getQuantumSize()
	lacksBase := len(flow.marks) == 0 && !flow.baseDelay.isValid(now)
	probeSize := size / probeDivisor
	isProbe := (lacksBase || pacer.needsProbe) && size < request.BacklogSize && max(probeSize, request.MinSize) < request.MaxSize
	pacer.needsProbe = false
	if isProbe {
		size = probeSize
	}
	grant := Grant{Size: max(size, request.MinSize)}
	// A short remainder is not worth a write of its own.
	if grant.Size+grant.Size/4 >= request.MaxSize {
		grant.Size = request.MaxSize
	}
	pacer.isActive.Store(true)
	pacer.addBytes(grant.Size, now)
	pacer.floorDueAt = now.Add(getTransferTime(int64(grant.Size), MinBytesPerSecond))
	flow.sentSize += int64(grant.Size)

	hasBacklog := grant.Size < request.BacklogSize
	isExhausted := isProbe || !pacer.isDue(now)
	flow.isLimited = flow.isLimited || (isExhausted && (hasBacklog || len(pacer.waiters) > 0))
	grant.Ack = flow.selectAckMode(isProbe, now)
	if grant.Ack != AckNone {
		flow.markedAt = now
		pacer.markedSize = pacer.totalSize
		flow.marks = append(flow.marks, mark{
			sentAt: now, size: grant.Size, totalSize: pacer.totalSize, flowSize: flow.sentSize,
			bytesPerSecond: pacer.controller.bytesPerSecond, ack: grant.Ack, isLimited: flow.isLimited,
		})
		flow.isLimited = false
	}
	grant.MustWait = hasBacklog && isExhausted
	if grant.MustWait {
		pacer.addWaiter(flow, now)
	}
	return grant
}

func (flow *Flow) selectAckMode(isProbe bool, now time.Time) AckMode {
	pacer := flow.pacer
	switch {
	case isProbe, flow.isLimited && pacer.controller.isStarting():
		return AckImmediate
	case now.Sub(flow.markedAt) < pacer.controller.tolerance.getMarkInterval():
		return AckNone
	case flow.isLimited:
		return AckImmediate
	case pacer.totalSize-pacer.markedSize < minMarkDistance:
		return AckNone
	case len(flow.marks) > 1:
		return AckImmediate
	default:
		return AckDeferred
	}
}

func (flow *Flow) isAckOverdue(now time.Time) bool {
	index := slices.IndexFunc(flow.marks, func(pending mark) bool { return pending.ack == AckImmediate })
	if index < 0 {
		return false
	}
	roundTrip := initialRoundTrip
	if flow.minRoundTrip.isValid(now) {
		roundTrip = flow.minRoundTrip.getValue()
	}
	oldest := &flow.marks[index]
	controller := &flow.pacer.controller
	timeout := roundTrip + controller.tolerance.ackTimeout + controller.getJitterMargin()
	isLate := now.Sub(oldest.sentAt) > timeout && flow.sentSize-oldest.flowSize >= minWindowSize
	exceedsWindow := controller.isStarting() && flow.sentSize > initialWindowSize+(1+windowGain)*flow.acknowledgedSize
	return isLate || exceedsWindow || len(flow.marks) >= maxPendingMarkCount
}

// HandleAck takes the number of marks that the peer has received, modulo 2^32, and its clock at the last. It
// reports whether that many were sent. The caller holds no lock that resume takes.
func (flow *Flow) HandleAck(markCount uint32, receivedAt Clock) (isValid bool) {
	flow.pacer.mutex.Lock()
	isValid = flow.acknowledgeMarks(markCount, receivedAt)
	wasStalled := flow.isStalled
	flow.isStalled = false
	flow.pacer.mutex.Unlock()
	if wasStalled {
		flow.resume()
	}
	return isValid
}

func (flow *Flow) acknowledgeMarks(markCount uint32, receivedAt Clock) bool {
	newCount := markCount - flow.acknowledgedCount
	if newCount == 0 || newCount > uint32(len(flow.marks)) {
		return false
	}
	now := time.Now()
	measured := sample{mark: flow.marks[newCount-1]}
	flow.marks = slices.Delete(flow.marks, 0, int(newCount))
	flow.acknowledgedCount = markCount
	flow.acknowledgedSize = measured.flowSize
	if measured.ack == AckImmediate {
		flow.minRoundTrip.addSample(now.Sub(measured.sentAt), now)
	}

	offset := receivedAt - convertToClock(measured.sentAt)
	hasBase := flow.baseDelay.isValid(now)
	if !hasBase {
		flow.clockOffset = offset
	}
	delay := time.Duration(int32(offset-flow.clockOffset)) * time.Microsecond
	flow.baseDelay.addSample(delay, now)
	// The peer's clock cannot claim a longer queue than the time that has passed.
	measured.queueDelay = min(delay-flow.baseDelay.getValue(), now.Sub(measured.sentAt))
	if hasBase {
		measured.gapSize = measured.totalSize - flow.previous.totalSize
		measured.gapDuration = measured.getDepartureTime().Sub(flow.previous.getDepartureTime())
		measured.delayDecrease = flow.previous.queueDelay - measured.queueDelay
		flow.pacer.addSample(measured, now)
	} else if measured.ack == AckImmediate {
		flow.pacer.addFirstSample(measured.mark, now)
	}
	flow.previous = measured
	return true
}
