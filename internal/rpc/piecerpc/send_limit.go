package piecerpc

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/waitqueue"
)

// sendClass separates the responses that must not wait for each other under the owner's limit.
type sendClass uint8

const (
	classReportedSmall sendClass = iota
	classReportedLarge
	classUnreportedSmall
	classUnreportedLarge
	sendClassCount
)

// sendWeights divide the limit between the classes that have a backlog. At the lowest limit, 250 kB/s,
// large reads of reporters keep 150 kB/s, which is over twice the default of service.minimum_rate.
var sendWeights = [sendClassCount]float64{
	classReportedSmall: 2, classReportedLarge: 6, classUnreportedSmall: 1, classUnreportedLarge: 1,
}

const (
	// maxBurstSize bytes of unused limit accumulate, and at most those of a second.
	maxBurstSize = 1 << 20
	// maxTurnSize covers the calls of a transfer.Scheduler. A larger response then goes to the end of its queue.
	maxTurnSize = 272 << 10
)

func classifyResponse(size int64, isUnreported bool) sendClass {
	switch isSmall := size <= maxSmallTransferSize; {
	case isUnreported && isSmall:
		return classUnreportedSmall
	case isUnreported:
		return classUnreportedLarge
	case isSmall:
		return classReportedSmall
	default:
		return classReportedLarge
	}
}

// sendRequest is one response under the owner's limit.
type sendRequest struct {
	connection *serverConnection
	class      sendClass
	size       int64
	// maxDelay is the expected wait for earlier responses beyond which it is refused.
	maxDelay time.Duration

	// grantedSize is guarded by the limiter's mutex. The request is admitted when it reaches size.
	grantedSize int64
}

type sendWaiter = waitqueue.Waiter[sendRequest]

type sendQueue struct {
	waiters waitqueue.Queue[sendRequest]
	// virtualTime advances by the granted bytes divided by the weight of the class.
	virtualTime float64
}

// sendLimiter is a token bucket with weighted fair queuing. A response starts once all its bytes are
// granted, so one that is canceled before returns them, and leaves no debt to other readers.
// It is safe for concurrent use. A nil sendLimiter admits everything at once.
type sendLimiter struct {
	bytesPerSecond float64

	mutex  sync.Mutex
	queues [sendClassCount]sendQueue
	// virtualTime is that of the last grant.
	virtualTime float64
	// tokens is the unused limit in bytes at the monotonic time refilledAt. A grant can make it negative.
	tokens     float64
	refilledAt time.Duration
	isTimerSet bool
}

// newSendLimiter returns nil if bytesPerSecond is 0.
func newSendLimiter(bytesPerSecond int64) *sendLimiter {
	if bytesPerSecond == 0 {
		return nil
	}
	return &sendLimiter{bytesPerSecond: float64(bytesPerSecond), refilledAt: getMonotonicTime()}
}

// hasRoom reports whether waitForGrant would queue request now.
func (limiter *sendLimiter) hasRoom(request sendRequest) bool {
	if limiter == nil {
		return true
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return limiter.admitsRequest(&request)
}

func (limiter *sendLimiter) admitsRequest(request *sendRequest) bool {
	var backlogSize int64
	isFirstOfConnection := true
	for waiter := range limiter.queues[request.class].waiters.IterateUnordered() {
		queued := &waiter.Request
		backlogSize += min(queued.size-queued.grantedSize, maxTurnSize)
		isFirstOfConnection = isFirstOfConnection && queued.connection != request.connection
	}
	// A gateway's small reads thus cannot keep a worker's audit out. Only those two roles have such orders.
	if request.class == classReportedSmall && isFirstOfConnection {
		return true
	}
	var totalWeight float64
	for class := range sendClassCount {
		if class == request.class || limiter.queues[class].waiters.Len() > 0 {
			totalWeight += sendWeights[class]
		}
	}
	classRate := limiter.bytesPerSecond * sendWeights[request.class] / totalWeight
	// "Busy" lets the reader turn to another holder, which a long wait would delay.
	endsInTime := float64(min(request.size, maxTurnSize)) <= classRate*maxReporterLag.Seconds()
	return endsInTime && float64(backlogSize) <= classRate*request.maxDelay.Seconds()
}

// waitForGrant reports whether the response may be sent. It returns false at once for a full queue.
func (limiter *sendLimiter) waitForGrant(ctx context.Context, request sendRequest) bool {
	if limiter == nil {
		return true
	}
	waiter := limiter.enqueueRequest(request)
	if waiter == nil {
		return false
	}
	if waiter.WaitForAdmission(ctx) != nil {
		limiter.cancelRequest(waiter)
		return false
	}
	return true
}

func (limiter *sendLimiter) enqueueRequest(request sendRequest) *sendWaiter {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if !limiter.admitsRequest(&request) {
		return nil
	}
	queue := &limiter.queues[request.class]
	queue.virtualTime = max(queue.virtualTime, limiter.virtualTime)
	waiter := queue.waiters.Add(request, 0)
	limiter.grantTokens()
	return waiter
}

func (limiter *sendLimiter) cancelRequest(waiter *sendWaiter) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.queues[waiter.Request.class].waiters.Remove(waiter)
	limiter.tokens += float64(waiter.Request.grantedSize)
	limiter.grantTokens()
}

// grantTokens serves the queues while tokens remain, and sets a timer for the rest. The mutex is held.
func (limiter *sendLimiter) grantTokens() {
	now := getMonotonicTime()
	accrued := limiter.bytesPerSecond * (now - limiter.refilledAt).Seconds()
	limiter.tokens = min(limiter.tokens+accrued, limiter.bytesPerSecond, maxBurstSize)
	limiter.refilledAt = now
	queue, weight := limiter.selectQueue()
	for queue != nil && limiter.tokens >= 0 {
		grantedSize := float64(queue.grantBytes())
		limiter.tokens -= grantedSize
		limiter.virtualTime = queue.virtualTime
		queue.virtualTime += grantedSize / weight
		queue, weight = limiter.selectQueue()
	}
	if queue != nil && !limiter.isTimerSet {
		limiter.isTimerSet = true
		delay := time.Duration(-limiter.tokens / limiter.bytesPerSecond * float64(time.Second))
		time.AfterFunc(max(delay, time.Millisecond), limiter.handleTimer)
	}
}

func (limiter *sendLimiter) handleTimer() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.isTimerSet = false
	limiter.grantTokens()
}

// selectQueue returns the queue with a backlog and the lowest virtual time, or nil.
func (limiter *sendLimiter) selectQueue() (selected *sendQueue, weight float64) {
	for class := range sendClassCount {
		queue := &limiter.queues[class]
		if queue.waiters.Len() > 0 && (selected == nil || queue.virtualTime < selected.virtualTime) {
			selected = queue
			weight = sendWeights[class]
		}
	}
	return selected, weight
}

// grantBytes grants the first request, or one share of it if it is large, and returns that size.
func (queue *sendQueue) grantBytes() int64 {
	waiter := queue.waiters.GetFirst()
	request := &waiter.Request
	size := min(request.size-request.grantedSize, maxShareSize)
	if request.size <= maxSmallTransferSize {
		size = request.size
	}
	request.grantedSize += size
	switch {
	case request.grantedSize == request.size:
		queue.waiters.Admit(waiter)
	case request.grantedSize%maxTurnSize == 0:
		queue.waiters.MoveToBack(waiter)
	}
	return size
}
